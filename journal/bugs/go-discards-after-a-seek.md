# Go's client discards messages after a seek

**This is open.** It comes from a filter in the client, release 0.21. It discards, and acks, every message whose ID is not above its *start ID*.

**A consumer that has once sought to an ID** has a start ID from then on. Whenever it reconnects with entries queued, it sets that to just before its
queue's first entry. So it discards the entry that it held apart from the queue, and every earlier one that comes again. It got 99 of 100 messages.

[A reader that seeks back to a time](go-reader-skipped-after-a-seek-back.md) met the same filter.

**Why no broker can undo it.** The start ID changes in four places: at a seek to an ID, and in a reader's `HasNext`, which only the application can cause; to the
last message that a reader's application took, which a consumer never notes and a seek forgets; and to just before a queued message, which has passed the filter and so is
no lower. Nothing that a broker sends lowers it. [Asking twice](go-reader-drops-an-entry.md) mends readers only by way of the third. A message could pass only
under another ID, which would break the promise that IDs rise and name one message each.

**Why it cannot be prevented.** The consumer's start ID stays put only if its queue is empty at each reconnection, which a crash can bring at any moment. Only an ack shows
that the application has taken an entry, so the consumer could have just one unacked entry at a time. That is ten a second with the client's grouping of acks, and
none for an application that acks in groups. Nor can the broker ignore the filter's acks, which look like the late acks of messages that the application has
handled; and this consumer would discard the message again.

Two more ways were weighed. The filter is off while the start ID is "the latest", and a made-up message at the head of the queue could set it so. But the client would
hand that message to its application. And a consumer's seek to an ID could be refused, which is the only way to keep it without a start ID. That would take seeking
from every Go consumer, among them all that seek and then keep up.

**What is mended.** An unload spares a Go consumer that holds more than one entry, if its owner has seen the subscription sought to an ID. A move or a crash cannot.

**Why it is not made an error.** [A mark in its name](a-go-restart-was-taken-for-a-return.md) could say that a consumer has a start ID, and its next subscribe could then be refused, which closes it. But
a subscribe that is durable does not name that ID, so the broker cannot see whether it has risen. It would have to refuse whenever two entries may have been under way. Acks are grouped for 100 ms,
so that would close every such consumer that gets over ten entries a second, at every move, although those that keep up lose nothing. The filter's acks cannot be told from the
application's, and its permits are counted with the others. Only a made-up entry could test the filter. The one kind that passes it and is dropped later, a batch in chunks, is first shown to the
application's interceptors, and would reach the application itself in any release that handled it.

**What to do.** Close a Go consumer after a seek to an ID and subscribe again, or seek to a time.

**Test.** `an_unload_spares_gos_consumer_that_has_sought_to_an_id_and_has_entries_queued` and the case `topics/go-consumer-after-seek` pass.
`topics/go-consumer-after-seek-through-a-crash` is expected to fail.
