# Go's client discarded messages after a seek

**How it showed.** A consumer that had once sought to an ID got 99 of 100 messages after a crash. If its subscription was later put back before that ID, it got nothing of the messages up to there.

**Cause.** The client discards, and acks, every message whose ID is not above its *start ID*. A consumer has one once it has sought to an ID. Whenever it reconnects with entries queued, it sets that to just before its
queue's first entry. So it discards the entry that it held apart from the queue, and every earlier one that comes again. [A reader that seeks back to a time](go-reader-skipped-after-a-seek-back.md) met the same filter.

No broker can undo that. Nothing that it sends lowers a consumer's start ID, and a message could pass only under another ID. The start ID stays put only if the queue is empty at each reconnection, which a crash can bring at any moment.

**Fix.** The broker keeps that queue empty (`subscription/pace.rs`). It sends such a consumer an entry only once the client has handed the last one over. Acks cannot show that: they are grouped for 100 ms, and an application
may ack much later. Permits can. The client counts each message that it hands over or passes over, and grants the count when that reaches half of its queue. So each entry follows a batch of empty messages, all marked as acked, which is just
so long that the entry's last message completes a grant. The client passes over them before any interceptor sees them, and they have no ID that could be acked.

A client that cannot read an entry does not count it. Once it has acked that entry or given it back, and still owes permits at two looks of housekeeping, it is sent away, which resets its count.

The broker learns of the start ID at the seek, and saves it until the consumer has been given [a mark](a-go-restart-was-taken-for-a-return.md) that holds it (`operations/seekers.rs`). So every later owner knows, and a restarted application
is not slowed. If the subscription has gone back before that ID, the consumer is refused with an error that says to create it anew. Release 0.21 then closes it. Earlier ones keep trying, and receive nothing.
An unload no longer needs to spare such a consumer.

**Cost.** It gets one entry for each round trip: with the default queue, 1,300 single messages a second on a busy machine, or 38,000 in batches of 70 with a short queue. Each entry takes 3 KB more on the wire with the default queue. The client's own count of received messages includes the empty ones,
and from release 0.19 it logs a warning, "all filtered", for each batch of them.
An entry that it cannot decrypt holds up the later ones. No other consumer is affected, and one that subscribes anew after its seek is as fast as before. The protocol is stretched by the padding and by a longer mark.

**What failed.** To follow a queue that scales by itself. It grants its growth together with its count, so the consumer was released early, and then stalled at a step that the broker did not know. To send it away at each growth
would itself cause the loss, since the first doubling looks like a message that was handed over. So the broker stops pacing a queue whose size is a power of two at its first grant that is larger than a step.
It also does not pace a queue of over 131,072, for the size of the padding. Those consumers still have the bug.

**Tests.** `pulsar/src/tests/seekers.rs`, and the cases `topics/go-consumer-after-seek`, `topics/go-consumer-after-seek-through-a-crash` and `topics/go-consumers-after-seeks`.
`known_issue_gos_consumer_that_has_sought_to_an_id_gets_every_message_although_its_queue_grows` shows what is left.
