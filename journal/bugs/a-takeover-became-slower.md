# A takeover became slower

**Open.** Nothing is lost or doubled.

**How it showed.** In the drill `broker-crash`, the other brokers' p99 seemed to have doubled since `e6206ed`, from 17 to 35 ms, and the last shard served again after 0.26 s, against a limit of 0.25.

**The doubling came from the comparison.** The drill kills the broker with the most topics. At `e6206ed` it could not find that metric, and fell back on `broker-1`, which has 327 shards. Since `608a0c4b` it kills one with 359.
Given the same drill, both builds have a p99 of about 36 ms, and both miss the limit. [The benchmarks](../measurements.md#what-the-fixes-since-e6206ed-cost) have the figures.

**The delay is real:** 0.27 s against 0.20. A takeover must list its shard's closed generations before it opens the next. Since [a long history could stop etcd](cluster-stops-with-age.md), a request holds eight such lists at most,
so each survivor asks over twenty times where it asked a few times. The median shard is ready to open about 80 ms after the kill, where it was after 37.

**Attempt.** A trial build without that bound was ready after about 50 ms, but served its last shard only 0.01 s sooner, which is within the spread of the runs. The time moved into the later steps, opening and loading, whose growth has not been
traced to one change. The bound stays, since without it an old cluster does not start.

**Test.** `hangs/takeover-beside-publishes` runs the drill once, and is expected to fail by chance.
