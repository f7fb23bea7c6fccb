# A catch-up slows publishes in some runs

**Open.** Nothing is lost or doubled.

**How it showed.** The auditor's workload `catch-up` allows a publish p99 of 12 ms while 4 GB are read. It missed that in two runs of two at `51757b8`, and in one of three at `3ebacfa`. The same program as `51757b8` later passed three runs of three
on another machine. `e6206ed` passed all six of its runs, though the earlier `5a66a01` had missed once. [The benchmarks](../measurements.md#what-the-fixes-since-e6206ed-cost) have the figures.

**What is known.** Most seconds have the usual p99 of 7 ms. A few have 12 to 56 ms, and they decide the verdict.

- It is not the disk, nor our writes. In two runs with ten such seconds, no bare sync beside them took 6 ms. At the same pace of reading, both builds wrote, flushed and read the same amounts, within a few percent.
- It comes with busy lanes. The runs with slow seconds had a lane at 0.68 of a core or more on average, and the run without them had 0.57. In four slow seconds under a profiler, the busiest lane was at 0.79 to 0.84.
- No function stands out in those seconds: none took more than 10 ms above its usual share. On a loaded machine, a lane's own work had grown by about an eighth since `e6206ed`, relative to the kernel's, and mostly in small amounts. The largest part is in
  `operations::dispatch`, to which many fixes have each added a check.

**Likely cause, not proven.** [A backlog's pace](../backlog-pace.md) rises until the mean time of publishes suffers, and only then falls. So it finds a lane's limit by passing it, and a lane that does more for each message is there sooner.
That rule has not changed, and no single fix was found to be at fault.

**Since then** [the background window](../background-window.md) has replaced that pace. A short backlog now keeps the limit. One that is larger than memory has not been measured on a quiet machine.

**Test.** `hangs/catch-up-beside-publishes` is expected to fail by chance. It runs the drill `catch-up`, which is shorter than the auditor's workload. Its limit of 1.2 times the quiet p99 is stricter, and the first version missed it too.
