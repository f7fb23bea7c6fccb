# Journal sectors that became readable again stopped a later recovery

**Symptom.** A shard waited for `cluster accept-loss`, although only one disk was bad at a time and nothing was missing.

**Found by** the simulator, in 2 of the first million seeds.

**Cause.** At a start, the end of a journal segment could not be read. That looked like a torn tail, so the node saw no gap, and
called itself caught up without recycling the segment. The sectors were then readable again. At the next start the batches in them
showed the old damage as a gap, and the node admitted a loss beside another node's real one. With those sectors zeroed instead,
both seeds passed.

**Fix.** An unreadable sector in the journal counts as a gap, so the node recycles those segments before it has caught up.

**Test.** `a_journal_that_was_unreadable_at_a_start_counts_as_damaged_until_the_node_has_caught_up`.
