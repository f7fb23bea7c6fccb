# Go's reader got its last message again at each reconnection

**How it showed.** In [the promise check](../promise-check.md) a reader got a chunked message a second time after every unload. An inclusive reader does so with any message. Python's does so only
inside a batch, since its client drops an entry that it has acked, and Java's code has the same filter.

**Cause.** A reader that reconnects names the last message that its application took. The broker sends that entry, since only the client knows whether it is wanted. But the
client applies "inclusive" to this start too, and it compares a chunked message under another batch index than the one that it has noted.

**Fix.** The broker [knows that the reader is returning](a-go-restart-was-taken-for-a-return.md). Unless it has sought since, a start that differs from its last one is therefore a message that
it has taken. That is saved with its place, and the entry is passed over.

The same is done for Java's reader, whose request ids begin at a random number, and for Python's and C++'s if the connection is the same or the client has drawn the subscription's name. Otherwise
it may be an application that has restarted, and wants the start that it names.

These clients also say how far they are in a batch, and the messages up to there are marked as acked in its delivery.

**Still open.** Go's subscribe names only the batch, and its reader acks nothing of one until it has taken all. So the bytes are the same however much it has taken, and no broker can know what to
leave out. An inclusive Go reader gets one message of it twice. `topics/go-inclusive-reader-in-a-batch` is expected to fail.

[Its permits](go-discards-after-a-seek.md) could show how many messages of the batch it discards. But an inclusive reader that has taken three discards two, just as another does that has taken two. The first wants
the third left out, and the second would lose it.

Java's releases before 3.0 announce only their number, and their start was not taken for a message that they have had. An inclusive reader of 2.10.6 had read five messages of two batches of three. After two unloads it went on
with the fourth. The request ids of 2.10 begin at a random number too, which tells it from an old release of C++'s and from an application that has restarted. So its reader is now treated as a later one is
(`an_old_inclusive_reader_of_javas_is_not_sent_what_it_has_taken_of_a_batch`). Stock 2.10.6 then read each message once through four unloads, inclusive or not, with and without batches and a seek.

The ids of 2.8.4 and earlier releases begin at zero; 2.9 was not examined. But their readers draw a subscription's name just as C++'s do, so such a reader is now known by that
(`an_inclusive_reader_of_javas_2_7_is_known_by_the_name_that_it_has_drawn`). Inclusive readers of stock 2.7.5 and 2.8.4 were unloaded before their first message, between messages and after seeks. Ten kinds of run had repeated a message with each release, and they no longer do.

That leaves a reader whose name is chosen, has a prefix, or is that of a reader of partitions, and the one in a hundred that draws ten digits, which look like a time in seconds.
Such a reader that returns sends what a restarted application sends that wants the message which it names, and to pass over that would lose it.
`known_issue_an_inclusive_reader_of_javas_2_7_is_not_sent_what_it_has_taken_of_a_batch` is expected to fail.

**Two subscribes that mean two things.** Python's client names the message before the first in its queue. For the first message of a batch that is the batch itself, without an index. For a message that is in no batch
it is the entry before, also without an index. So a batch of which it has had nothing and one of which it has had everything are named alike, and its acks do not tell them apart, because it acks only at a batch's first message.
Likewise an inclusive reader that has taken only the message at which it began repeats its first subscribe. To pass over either could lose messages, so both came again.

[Spaced IDs](../spaced-ids.md) have ended the first doubt, and `topics/reader-behind-a-batch` passes. The second remains.

**What Python's client makes of it.** At a reconnection it forgets which message was its last, and keeps only its new start. If the reader is inclusive, `has_message_available` then counts that start as unread. It used to be
right, since the message came again; now a read waits for the next one. No answer to its question mends that, because it first goes by the last ID that it remembers. A wait was preferred to a second copy.
`topics/inclusive-reader-asks-after-a-move` is expected to fail.

No broker can serve both, as the code of C++'s client 4.2.0 shows. Take a reader that asks before each read, and has read the last message, L. It remembers L as the last ID. After a reconnection its start is L, and it answers yes
by itself as long as the remembered ID is not below its start and it has handed over nothing since. It asks the broker only after a no, so no answer can lower that ID. Its start rises only at a reconnection with a later message queued, and
only its application's read counts as handing over. So until a new message comes, the yes stays, and it is true only if L comes again.

The old bug was the worse of the two. Every inclusive reader got a message twice at each move, whether it asked or not, and could take it for a new one. Now only one that asks is affected, and only on an idle topic. Its
next read waits, or times out, and no message is doubled or missed.

**Cost.** A few more bytes in a reader's place, and one more commit after a seek.

**Tests.** `gos_reader_is_not_sent_the_last_message_that_it_took_unless_it_seeks_to_it`, `an_inclusive_reader_that_surely_returns_is_not_sent_the_last_message_that_it_took`,
`an_inclusive_reader_is_not_sent_what_it_has_taken_of_a_batch`, and the cases `topics/go-reader-repeats-its-last` and `topics/inclusive-reader-in-a-batch`.

**A false alarm of the simulator.** Seed 9118300083005 at `735bd6f` reported a reader that never read its topic's only message. That reader had read it, and had then sought to it, but the
seek was lost with its connection. The simulated client went back as soon as it sent a seek, whereas Go's goes back only when it hears of success. The simulated one now does the same for
the one message that it names. It still demands every later message, and that one too after a seek that succeeded.
