# A skip of a table's rows went on in the log

**Found by** an independent test. A skip of 9,000 rows passed 4,501, because a plain consumer had joined meanwhile.

**Cause.** The skip reads the table to count its rows. A consumer without `readCompacted` ends the subscription's view, and the rest of the count was then taken from the log, which has all the replaced messages too.

**Fix.** A consumer that asks to attach during the count is told to try again (`views::of_joiner`). It could not have been sent anything meanwhile anyway.

**Test.** `a_plain_consumer_that_joins_during_a_skip_of_rows_does_not_change_what_is_skipped`.
