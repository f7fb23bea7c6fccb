# Go's reader skipped messages after a seek back to a time

**How it showed.** A reader that had begun after message 49 sought to a time before them all, and began at message 50. One that called `HasNext` did the same,
unless that call beat the first deliveries.

**Cause.** The client discards, and acks, whatever is not above its start ID. A seek to a time leaves that ID as it was, and a reconnection raises it. Only
the application's next `HasNext` lowers it to the place of the seek. [Nothing that a broker may safely send can](go-discards-after-a-seek.md).

**Fix.** The reader names its start ID whenever it subscribes, so the broker sees that it would discard (`would_discard` in `operations/readers.rs`). It then lets the
reader in, so that it can ask, sends it nothing, and has it subscribe again after 400 ms. Deliveries begin once it names a start that is early enough. After 30 s its subscribe
is refused with an error that says what to do. Release 0.21 then closes the reader, so that `Next` fails; earlier releases log the error and keep trying.

**What was weighed.** To refuse the seek would take it from the applications that call `HasNext`. To wait for ever would leave those that only call `Next` hanging without a word.

**An inclusive reader.** A subscribe does not say whether its start is inclusive. So the first fix also closed an inclusive reader whose seek landed on the very entry of its start, although that had always worked.
Such a reader is now served after 2 s. One that has not asked by then still discards what its start excludes of that one entry: the message that it names, unless it is inclusive, and those before it in a batch.
It has read those, or has once asked to start beyond them.

**Cost.** Such a seek takes up to 400 ms more, or 2 s for that inclusive reader. A reader that never calls `HasNext` is ended where it used to skip.

**Still open.** That reader does not get what it has sought. Every ID that its client can adopt as its start has first passed the old one.

One such ID turns the filter off: the latest. The client adopts it if a made-up message with that ID heads its queue at a reconnection, and between the answer to a seek and the reconnection it hands nothing
to its application. But that pause ends at any reconnection, also one that comes just before the seek is sent, and the broker cannot see whether it holds. The application would then be given a message that
nobody had published. So this was not built.

**Why the fix stays.** Before it, this very reader skipped the messages that it had sought, and was told nothing. A broker can only send it those messages, which it discards, or withhold them, so
none can serve it. An error that says what to do is the lesser harm, and the reader that calls `HasNext` is now served rightly.

**Tests.** `gos_reader_that_seeks_back_is_sent_nothing_until_it_would_keep_it`, `gos_reader_that_would_never_keep_what_it_has_sought_to_is_told_so`,
`gos_reader_that_seeks_to_the_time_of_its_start_is_served_since_it_may_be_inclusive`, and the cases `topics/go-reader-seeks-back-and-asks` and `topics/go-reader-seeks-to-its-start`.
`topics/go-reader-seeks-back` is expected to fail with that error, and never by a skip.
