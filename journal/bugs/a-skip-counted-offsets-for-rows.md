# A skip in a table counted offsets, not rows

**Found by** reading, beside [an earlier fix](a-plain-consumer-acked-a-table.md). A directed test then showed it.

**How it showed.** An operator skipped so many of a view's messages. Fewer rows went, or none, and the count of drops was a guess.

**Cause.** The skip counted unacked offsets, and most of those before a table's horizon have no row.

**Fix.** Such a skip reads the table and counts its rows (`subscription/row_count.rs`). Like a seek, it holds deliveries up meanwhile, and changes nothing until it has ended.

**What is left.** Clearing a backlog, an expiry and a reset drop the right rows. But if they pass only a part of a table, their count of drops is in proportion to the offsets (`known_issue_clearing_a_backlog_from_the_middle_of_a_table_counts_its_rows`).
They could count in the same way. That was left out, since they would then have to read a whole table before they answer.

**Test.** `a_skip_by_a_count_goes_by_the_rows_of_a_table`.
