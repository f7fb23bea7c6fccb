# Go's reader got the batch before the time that it had sought to

**How it showed.** Random sequences of sends, reads and seeks were run with Go's client against a model. In 12 of 500, a reader that called `HasNext` after `SeekByTime` first got messages
of the batch before that time. At `e6206ed` it took a reconnection. Since a returning reader is [made to subscribe twice](go-subscribed-twice.md), it took no fault.

**Cause.** That `HasNext` makes the last entry before the seek's target the reader's start, and its next subscribe names that entry. The broker took a new start for a message that the application had taken.
Go's client names no index, so a batch was sent again, and the client passed most of it on.

**Fix.** A returning Go reader that names the entry just before the one at which it last began goes on where it began, if the broker had put it there and its own start had not (`names_what_precedes` in `operations/readers.rs`).
It has been sent nothing earlier since, so it can be missing nothing of that entry. The saved place has all that this needs, and so it also holds after a takeover.

**Cost.** None.

**Tests.** `gos_reader_that_asks_after_a_seek_to_a_time_does_not_get_the_batch_before`, and the case `topics/go-reader-seeks-past-a-batch`.
