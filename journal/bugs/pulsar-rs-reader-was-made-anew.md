# A reader of pulsar-rs that is made anew is taken for the old one

**How it shows.** An application sets a reader's ID with `with_consumer_id`, and both of its names. It closes that reader, and within two minutes makes another like it with the same client. If the old one closed
just after an eviction, the new one begins behind its queue. After any other close, one that asks for the latest begins at what the old one had left. By default each reader gets the next ID of a counter, and so has a place of its own.

**Cause.** The client [also closes a reader in order to reconnect](pulsar-rs-closed-itself-to-reconnect.md), and then repeats its first subscribe. So its place is kept through a close.

**Fix.** After a close that answers no eviction, a reader with chosen names is never put beyond the start that it asks for. At first it went on after the old one's acks, and so missed messages without any fault.

**No fix is possible for the rest.** In both cases the broker sees a close, a lookup and the same subscribe on the same connection. A reader that reconnects would skip messages if it began anew at the latest, and would read its topic again
if at the earliest. The new reader also asks for the topic's partitions, but it may ask another broker, and so may any producer of the same client. So the doubt goes to the reader with default settings.

**Cost.** Such a reader that closes by itself in order to reconnect may get messages again.

**Tests.** `a_reader_of_pulsar_rs_that_is_made_anew_begins_at_its_start`. `known_issue_a_reader_of_pulsar_rs_that_is_made_anew_at_an_unload_begins_at_its_start` is expected to fail.
