# Go's client discarded messages after a seek

**How it showed.** A consumer that had once sought to an ID got 99 of 100 messages after a crash. If its subscription was later put back before that ID, it got nothing of the messages up to there.

**Cause.** The client discards, and acks, every message whose ID is not above its *start ID*. A consumer has one once it has sought to an ID. Whenever it reconnects with entries queued, it sets that to just before its
queue's first entry. So it discards the entry that it held apart from the queue, and every earlier one that comes again. [A reader that seeks back to a time](go-reader-skipped-after-a-seek-back.md) met the same filter.

No broker can undo that. Nothing that it sends lowers a consumer's start ID, and a message could pass only under another ID. The start ID stays put only if the queue is empty at each reconnection, which a crash can bring at any moment.

**Fix.** The broker keeps that queue empty (`quirks/empty_queue.rs`). It sends such a consumer an entry only once the client has handed the last one over. Acks cannot show that: they are grouped for 100 ms, and an application
may ack much later. Permits can. The client counts each message that it hands over or passes over, and grants the count when that reaches half of its queue. So each entry follows a batch of empty messages, all marked as acked, which is just
so long that the entry's last message completes a grant. The client passes over them before any interceptor sees them, and they have no ID that could be acked.

A queue may scale by itself. It doubles when a message is handed over, and the client adds the growth to its count. That brings a grant which is larger than a step, but so does a batch that it passes over. So after any such grant the broker
sends a whole queue of padding, and looks at the next. If that has the old step, nothing has grown. If it has twice that, the broker follows. Otherwise the queue has reached its limit, and the consumer is sent nothing more until housekeeping
has sent it away, since a new attach tells the length. The doubling from one to two looks just like a message. So after each of the first two entries, a queue of one must grant one permit too many, or ack, or wait for 3 s.
A client that is short of memory [puts that doubling off](a-late-doubling-was-taken-for-a-message.md), so after each later entry it waits for 10 ms.

A queue of over 131,072 would need too much padding, so that consumer's seek to an ID is refused, with an error that says so.

A client that cannot read an entry does not count it. Once it has acked that entry, or given back an encrypted one, and still owes permits at two looks of housekeeping, it is sent away, which resets its count.
So is one [whose queue has shrunk](a-paced-consumer-stalled-after-a-nack.md).

The broker learns of the start ID at the seek, and saves it until the consumer has been given [a mark](a-go-restart-was-taken-for-a-return.md) that holds it (`operations/kept_start.rs`). So every later owner knows, and a restarted application
is not slowed. The consumer's own seek to a time before that ID fails with an error, and it goes on where it was. An operator's request to go back there is refused, and names the consumer
(`topics/go-is-rewound-after-a-seek`). At first it was carried out, which closed the consumer for good. The refusal also holds while the consumer is awaited after an eviction or a takeover, for which the subscription saves that ID.
If another consumer takes the subscription back there, or an operator does while its connection is broken, it is refused with an error that says to create it anew.
Release 0.21 then closes it. Earlier ones keep trying, and receive nothing. An unload spares such a consumer only if it is not paced.

A consumer that is not durable is paced too. It then names the same ID at each attach, and goes on at its first unacked entry, which its place holds. Unpaced, one got 1,237 of 2,096 messages through six faults.

**What the fix broke at first.** Each was shown with the real client, but for the last.

- A client that passes over much of a long batch, as after a seek into it, grants early, and needs more padding while it holds that batch. Releases 0.17 and 0.18 [queue an empty list](old-go-panicked-at-a-second-reconnection.md) for a batch of padding,
  and so panicked at the next seek. That padding now consists of middle chunks of a message that does not exist, which every release counts and drops, with a warning for each.
- An application that nacked one message of a batch, and took over ten seconds for the rest, was sent away. It got that batch from its start again and again, and never finished it. The nack of a batch now counts only if that is encrypted.
- After a seek to a time before its ID, the consumer was refused, and its application's next `Seek` never returned. So that seek to a time is now refused instead, unless it comes while the consumer is not attached.
- An application that always nacked a message of some batch, and took longer for the rest than its nack's delay, got nothing but that batch. What is given back goes before new entries, and a paced consumer takes only one.
  Its nacks now wait until it has been sent half a queue of new messages, unless there are none, or it has been ready for one for a second. To wait for just one new entry left the real client crawling.
- An unload had stopped sparing the consumers that are not paced.

**Cost.** It gets one entry for each round trip: with the default queue, 1,300 single messages a second on a busy machine, or 38,000 in batches of 70 with a short queue. Each entry takes 3 KB more on the wire with the default queue. The client's own count of received messages includes the empty ones,
and from release 0.19 it logs a warning, "all filtered", for each batch of them.
A queue that scales by itself logs a warning for each message of that further padding, and may pause for 10 s when it reaches its limit; what it has not acked then comes again. A nack waits behind new messages, as it would in a queue.
With a fixed queue of one and an application that acks late, it pauses twice for 3 s after each reconnection. It makes no progress while those come faster.
An entry that it cannot decrypt holds up the later ones. No other consumer is affected, and one that subscribes anew after its seek is as fast as before. The protocol is stretched by the padding and by a longer mark.

**What failed.** To send a queue that scales by itself away at each growth would itself cause the loss, since the first doubling looks like a message that was handed over. To stop pacing it at its first large grant lost 29 to 43 of 2,000 messages
through ten faults.

**What is left.** Three queues can still lose a message. One whose limit is a power of two plus one grows by a single permit at the end, and no grant looks any different for it. One that first doubles within a batch has granted as much as a fixed
queue of one when a message is still in hand, and only time tells them apart: it is misjudged if the application leaves that message for 3 s, or for 10 ms if the client has put that doubling off for want of memory. To wait for the ack instead would stall a fixed queue whose
application acks late. And the length of a very long queue is unknown if the seek overtakes its first grant, or comes while the consumer is not attached. Its seek has then succeeded, and it is not paced.

Any queue can lose one if its client [reads a connection that it has closed](shared-go-seeker-missed-messages.md), since that spoils the count.

The pacing cannot end while the consumer lives. Any reconnection with a queue would move its start ID, however far the subscription has gone on, and what is before the new one would be discarded.

**Tests.** `pulsar/src/tests/seekers.rs`, and the cases `topics/go-consumer-after-seek`, `topics/go-consumer-after-seek-through-a-crash`, `topics/go-consumers-after-seeks` and
`topics/go-seekers-through-faults`, which passed with releases 0.17 and 0.21. None of them uses TLS or a partition. The tests in that file that begin with `known_issue` show what is left.
