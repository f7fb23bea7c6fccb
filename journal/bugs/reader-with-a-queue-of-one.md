# A reader with a queue of one read nothing after its start ID

**How it showed.** A Python reader with `receiver_queue_size=1` that started after a saved ID waited for ever.

**Cause.** The broker sends the entry that a reader names, since only the client knows whether it is wanted. The C++ and Java clients discard it,
and do not give its permit back.

**Fix.** If that entry took the last permit, and neither an ack nor a permit follows within a second, the broker gives the permit back. Doing so at
once would overfill an inclusive reader that has no queue, which drops the extra message.

**What the first fix got wrong.** An inclusive reader without a queue whose ack was over a second late was overfilled all the same. Its next `readNext` dropped the extra
message and got the one after. So nothing follows the extra message now until it is acked. If the ack names only the start, the reader is told to subscribe again, and names the
last message that it has had.

**Cost.** Such a reader waits a second at each attach, and then for one ack. A consumer that is not durable, and has been given that permit back, gets no second message until it acks the first.

**Older releases were missed.** Java's releases before 3.0 announce only their number, so the broker did not give them the permit back. Readers of 2.7.5, 2.8.4 and 2.10.6 with a queue of one waited for ever after their start.
They now get it, if they are known by their random request ids or by a drawn name (`the_only_permit_of_an_old_javas_reader_is_not_lost_with_its_start`). All three then read each message once: inclusive or not, quick or slow, after seeks and through unloads.
They were not simply given the habit of later releases, which also passes over what a returning consumer names. [That had lost nacked messages](a-nack-outlived-its-subscription.md).

**What is still open.** A reader before 2.10 that [is not known by its name](go-reader-repeated-its-last-message.md) still waits. It loses nothing. If it were given the permit, a slow inclusive one would be told to subscribe again, and could then get a message twice.
`known_issue_the_only_permit_of_a_named_reader_of_javas_2_8_is_not_lost_with_its_start` is expected to fail.

**Tests.** `a_reader_without_a_queue_skips_nothing_although_its_first_ack_is_late`, `the_only_permit_of_a_reader_is_not_lost_with_the_entry_that_it_discards`.

## A Java reader with a queue of zero

**How it showed.** Readers of 2.7.5, 2.8.4, 2.10.6 and 4.2.4 with `receiverQueueSize(0)` were created without an error, and `readNext` then waited for ever. Nothing is lost.

**Cause.** A consumer without a queue has a class of its own in Java's client, which grants a permit for each call. A reader is always built on the ordinary class. That grants the size of its queue when it attaches,
and more only for messages that have come. So such a reader never grants a permit. By its source, Apache Pulsar's broker too sends nothing to a consumer that has none; it was not run.

**Why no broker can mend it.** It would have to send messages that nobody has asked for. But C++'s reader without a queue, or a Java consumer that is paused, is just as silent until its application asks, and a consumer without a queue drops what comes before that.
For that reason no fix was built.

**Test.** `topics/java-reader-without-a-queue` is expected to fail.
