# A time to live let retention pass an attached reader

**Found by** a review of the promises: promise 2 had been narrowed by it, with neither a proof nor an attempt.

**How it showed.** A topic retains nothing that is acked, and has a time to live. A reader that was slower than that missed messages, and got the next without an error.

**Cause.** It was meant to bound what a stopped reader can pin.

**Fix.** Retention waits for a reader that is attached or awaited, as it does without a time to live. A view that can be given a newer table is still passed, and so is a non-persistent topic's consumer.

**Cost.** A time to live no longer bounds the disk behind a reader that hangs. A backlog limit that evicts does.

**Tests.** `terms/reader-outlasts-a-time-to-live`, and `a_time_to_live_hides_nothing_from_a_reader_that_the_retention_keeps`, which used to demand the loss.

## What is left

Such a limit still lets retention pass a reader, which is counted, but not told. A reader may stop for any time while publishes go on, so no server can keep both its messages and the operator's bound. To keep the messages would take away the only limit on the disk that one hung reader can fill.
The protocol has no command that reports a gap. All that is left is to close the reader and refuse its return, which was not built: a running client only logs that, so its application would be neither told nor served.
`a_reader_that_a_backlog_limit_passes_goes_on_in_order_and_its_gap_is_counted` asserts that term of promise 2.
