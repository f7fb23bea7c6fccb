# Go's reader got its last message again at each reconnection

**How it showed.** In [the promise check](../promise-check.md) a reader got a chunked message a second time after every unload. An inclusive reader does so with any message, in Java and Python too.

**Cause.** A reader that reconnects names the last message that its application took. The broker sends that entry, since only the client knows whether it is wanted. But the
client applies "inclusive" to this start too, and it compares a chunked message under another batch index than the one that it has noted.

**Fix.** The broker [knows that the reader is returning](a-go-restart-was-taken-for-a-return.md). Unless it has sought since, a start that differs from its last one is therefore a message that
it has taken. That is saved with its place, and the entry is passed over.

The same is done for Java's reader, whose request ids begin at a random number, and for Python's and C++'s if the connection is the same or the client has drawn the subscription's name. Otherwise
it may be an application that has restarted, and wants the start that it names.

**Still open.** A batch is sent again, so an inclusive reader still gets one message of it twice. Go's subscribe does not say how much of it was taken, so there no fix is possible. Java's
does, and the messages up to that one could be marked as acked in the delivery. That has not been tried. `topics/inclusive-reader-in-a-batch` is expected to fail.

**Cost.** One more byte in a reader's place, and one more commit after a seek.

**Tests.** `gos_reader_is_not_sent_the_last_message_that_it_took_unless_it_seeks_to_it`, `an_inclusive_reader_that_surely_returns_is_not_sent_the_last_message_that_it_took`, and the cases
`topics/go-reader-repeats-its-last` and `topics/inclusive-reader-reconnects`.
