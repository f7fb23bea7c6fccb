# A reader of pulsar-rs that was made anew was taken for the old one

**How it showed.** An application set a reader's ID with `with_consumer_id`, and both of its names. It closed that reader, and within two minutes made another like it with the same client. The new one began
behind what the old one had acked or queued, and so missed messages. By default each reader gets the next ID of a counter, and so has a place of its own.

**Cause.** The client [also closes a reader in order to reconnect](pulsar-rs-closed-itself-to-reconnect.md), and then repeats its first subscribe. So its place is kept through a close. In both cases the broker sees
a close, a lookup and the same subscribe on the same connection.

**Fix.** A reader with two chosen names is never put beyond the start that it asks for, unless it is returning from its own seek (`surely_owns`). The first form of this spared only a close that answered no eviction,
so the loss remained at an unload.

**Rejected.** To mark the place as closed when its queue is reported. That misses a reader that had acked all, which reports no queue. And the next owner forgets a closed place, so a reader of the latest would skip messages at a move.

**Cost.** Such a reader gets messages again whenever it reconnects, as it does on Pulsar. A new one that asks for the latest begins at what the old one had left. Leave the ID or a name to the client.

**Tests.** `a_reader_of_pulsar_rs_that_is_made_anew_begins_at_its_start`, `a_reader_of_pulsar_rs_that_is_made_anew_at_an_unload_begins_at_its_start`.
