# A backlog kept the read budget to its end

**Found by** the simulator, in seed 84555700015057: a reader got nothing for two minutes. Our guess had been a gap in the checker. The trace showed that only a feed's consumers got anything.

**Cause.** A read that finds the lane's budget used up looks again after 10 ms. A subscription that has just delivered its window asks at once, so it always came first. A feed's long backlog made that last.

**Fix.** A read of a backlog yields to any that has waited over twice as long. To yield only to one that had waited a second gave that one a read a second. A queue would be fairer, but every place that frees a window would have to wake it.
`a_backlog_that_fills_the_read_budget_does_not_keep_it_to_its_end` shows it. [The seed still fails](open-seeds.md), for want of time.
