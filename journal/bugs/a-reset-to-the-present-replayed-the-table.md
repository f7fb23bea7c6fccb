# A reset to the present replayed the table

**Found by** an independent test of views. Retention had emptied a log, and a transaction was open. After a reset to the present time, the first view got every row.

**Cause.** The search ended beyond the open entries, so it did not count as among the rows. The cursor then went before those entries, to the log's start, which stood for the earliest.

**Fix.** `finish_search` goes by where the cursor will be.

**Test.** `a_reset_to_the_present_beside_an_open_transaction_gives_the_first_view_no_row`.
