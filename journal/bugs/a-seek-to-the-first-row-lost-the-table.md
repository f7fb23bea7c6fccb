# A seek to the time of the first row cost a later view its table

**Found by** a model of subscriptions, on the real program with Java's stock client and no fault.

**How it showed.** Retention had emptied a compacted topic's log. A plain consumer sought to a time before the first row, and closed. A consumer with `readCompacted` then got none of the rows.

**Cause.** `finish_search` kept a place for a view only beyond the first row. At that row it relied on the cursor's being at the earliest, but in an empty log that is also the latest.

**Fix.** It keeps the place at any row.

**Test.** `a_plain_consumers_seek_to_a_time_before_the_first_row_leaves_the_table_to_a_view`.
