# A reader of pulsar-rs skipped messages when its close crossed its eviction

**How it showed.** One seed in 137,000 gave a simulated reader of pulsar-rs a gap. It closed by itself, and its close was held up on the way. Meanwhile the broker sent it four entries, which it ignored, and evicted it.
It subscribed again, and the broker went on after those four.

**Cause.** The client answers an eviction with a close and keeps its queue, so the broker took that close for [a receipt of all deliveries](pulsar-rs-got-its-queue-twice.md). But version 6.9.1 also closes and subscribes again
when any request on its connection has timed out, and when it [comes to an old eviction late](pulsar-rs-closed-itself-to-reconnect.md). It drops what arrives after such a close. That is from its source; the race has not
been staged with the real client.

**Fix.** A ping goes between the last delivery and the eviction, and only a close that follows its pong is a receipt. The client writes pongs and closes through one queue, and it answers the ping before it hands the eviction on.
After any other close the reader goes on after its acks.

**An attempt that was wrong.** We first blamed the simulator, since a reader that the application makes anew gets another ID, and let the simulated one change its name. That overlooked the client's own closes, and was undone.

**Cost.** One ping for each such reader that is evicted.

**Tests.** `a_close_of_pulsar_rs_that_crosses_its_eviction_says_nothing_of_its_queue`. The simulator now also has a reader that draws its name, repeats its first subscribe and answers evictions.
