# The simulator's checker misplaced a seek by time

**How it showed.** Seed 64427400014048 at `c2a6fd2` reported that a subscription was given an entry without the one before it.

**Cause.** The fault was the checker's. Two runs of one producer took turns, and one of them published the bytes of its last message again and again, with their old publish time. So the times in the log fell: two entries had the time 2964,
and the four after them had 1056. Retention trimmed those two, and a consumer then sought to 2964. The broker rightly began at the first kept entry of that time or a later one, which was beyond the four. The trim had not yet reached
the metadata store, so the checker expected the seek to land on the trimmed entries, and took the four to be owed.

The workload means to avoid seeks by time where times fall and retention trims. It overlooked that a repeated message makes them fall.

**Fix.** The workload stays as it is. Under a retention policy, the checker lets a seek by time skip an entry whose own time is before the one sought, if every earlier match is in an earlier ledger, and so may have been trimmed
(`check/subscription.rs`). A delivery shows where the seek has landed at the latest, so all that follows one is owed again. It judges every other entry as before, and nothing changes where times rise or nothing is trimmed.

**Cost.** None to the product, which is unchanged.

**Test.** `a_seek_by_time_may_skip_only_older_entries_that_a_trim_can_have_put_first`.
