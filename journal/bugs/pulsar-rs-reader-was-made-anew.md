# A reader of pulsar-rs that was made anew was taken for the old one

**How it showed.** One seed in 137,000 gave a simulated reader of pulsar-rs a gap. It closed by itself, and that close crossed an eviction. It ignored the four entries that were
on their way, and subscribed again on the same connection, with the same consumer ID and names. The broker went on after those four.

**Cause.** The real client answers an eviction with a close and keeps its queue, so the broker [passes over what it had sent](pulsar-rs-got-its-queue-twice.md).

**What the real client can do.** In 6.9.1 it subscribes again as the same reader only in its engine's `reconnect`, which keeps the queue. A reader that the application makes anew gets the next ID
of a counter, and so has a place of its own. So the simulated reader did what the real one does not do by default. It now takes another subscription's name whenever it closes of its own accord.
No checker has changed.

**What remains.** An application can set the ID with `with_consumer_id`. If it also sets both names, closes its reader just as the topic moves, and makes another with the same client, then the new
one starts behind the old one's queue. No fix is possible: the broker sees an eviction, a close, a lookup and the first subscribe again, just as in a reconnection, which must not get the queue twice. The
new reader also asks for the topic's partitions, but it may ask another broker, and so may any producer of the same client. To send the queue again to every reader with two chosen names would
give all of those repeats at every move, in order to spare a race that also needs a fixed ID.

**Test.** `known_issue_a_reader_of_pulsar_rs_that_is_made_anew_at_an_unload_begins_at_its_start`.
