# A busy lane took half a minute to load the shards that it had inherited

**How it showed.** One of two brokers was killed under 50,000 busy topics. The survivor had claimed all 502 shards within two seconds. After 30 s it served 291 of them.

**Cause.** Each topic with recent entries needs a read, and a flush took only 32 answers, [to spare the lane's own topics](../takeover-cost.md). The survivor was overloaded, and its turns took 65 ms. So it took 500 answers a
second, of tens of thousands, although each costs microseconds. A profile showed nothing quadratic, and almost no time in loading.

**Fix.** Once a shard has been claimed for a second, its answers count by their size, so that a flush takes up to 1,024 small ones (`lane/src/shards/loads.rs`). A takeover that ends within a second, as those of the drills do, is not changed.
In one more run of the same kill, all 502 shards served within six seconds.

**Cost.** A lane whose takeover is already late has longer turns until it ends.

**What is left.** The case `hangs/many-topics` offers one thread 50,000 messages a second on as many topics. Where the thread cannot carry that, a queue grows for as long as the load lasts, and returning producers' attaches wait in it
behind the publishes on their connections. On a shared machine where it carried about 20,000, the slowest publish took 101 s before this fix, and 86 s after it. That is an overload, and the case stays an expected failure. So does `hangs/overload-on-one-core`, whose clients hold [19 s of work](../overload.md#a-drill-that-could-not-pass) when the overload ends.

**Tests.** `a_lane_with_long_turns_loads_many_busy_topics_in_seconds`.
