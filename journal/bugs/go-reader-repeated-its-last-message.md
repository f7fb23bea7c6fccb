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

**Cost.** A few more bytes in a reader's place, and one more commit after a seek.

**Tests.** `gos_reader_is_not_sent_the_last_message_that_it_took_unless_it_seeks_to_it`, `an_inclusive_reader_that_surely_returns_is_not_sent_the_last_message_that_it_took`,
`an_inclusive_reader_is_not_sent_what_it_has_taken_of_a_batch`, and the cases `topics/go-reader-repeats-its-last` and `topics/inclusive-reader-in-a-batch`.
