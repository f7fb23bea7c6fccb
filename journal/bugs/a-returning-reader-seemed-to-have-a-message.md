# A returning reader was told that a message was available, although it had read them all

**How it showed.** A Python reader of a partitioned topic had sought to a time and read everything. Its topic was unloaded, and `has_message_available` said yes. That happened in 21 of 43 rounds of a test that aimed at it.

**Cause.** After a seek to a time, a client that has taken nothing since it reconnected compares the topic's last ID with the subscription's cursor. A returning reader's cursor begins at the last entry that it has taken,
and passes that only when the entry has been read from the log and could be sent. A question that came before then found the cursor one entry short.

**An attempt that worked, and is not in this release.** If a reader's saved place says that it has taken the topic's last message, `last_id_of` in `operations/acknowledge.rs` can put the cursor there. None of 44 rounds then failed,
and it cost nothing. It came too late to be reviewed, and a mistake there would tell a reader that it has everything.

**Test.** `known_issue_a_reader_that_returns_with_the_last_message_is_told_at_once_that_it_is_at_the_end` is expected to fail.
