# A returning reader was told that a message was available, although it had read them all

**How it showed.** A Python reader of a partitioned topic had sought to a time and read everything. Its topic was unloaded, and `has_message_available` said yes. That happened in 21 of 43 rounds of a test that aimed at it.

**Cause.** After a seek to a time, a client that has taken nothing since it reconnected compares the topic's last ID with the subscription's cursor. A returning reader's cursor begins at the last entry that it has taken,
and passes that only when the entry has been read from the log and could be sent. A question that came before then found the cursor one entry short.

**Fix.** If a reader's saved place says that it has taken the topic's last message, the answer puts the cursor there (`last_id_of` in `operations/acknowledge.rs`). None of 44 rounds then failed.

The rule does not apply if the topic's last entries were given up as lost, because the size of the batch before them is not known, and a reader that had taken none of it could pass for one that had taken it all.

**Review.** Stock Python readers, inclusive or not, read some or all of plain, batched and chunked messages, sought back, and asked while their topic was unloaded. None was told that it had everything while a message was unread.
Readers that are not inclusive were wrongly told of a message 38 times without the fix, and never with it. An inclusive one still can be, if it asks just as it loses its connection;
[its client counts its last message again](go-reader-repeated-its-last-message.md).

**Cost.** None.

**Tests.** `a_reader_that_returns_with_the_last_message_is_told_at_once_that_it_is_at_the_end` fails without the fix. `a_reader_that_may_still_want_the_last_message_is_not_told_that_it_is_at_the_end` guards against the opposite mistake,
and so does `a_reader_at_a_batch_before_lost_entries_is_not_told_that_it_is_at_the_end`.
