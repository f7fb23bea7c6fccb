# A reader that started in the past skipped the table

**Found by** an independent test of the clients: with `startMessageFromRollbackDuration` it got 1 of 101 keys.

**Cause.** Only a seek searched the table for its time.

**Fix.** Such a reader begins before its table, which is searched in the same way.

**Test.** `a_reader_that_starts_in_the_past_finds_its_time_in_the_table`.
