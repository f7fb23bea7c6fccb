# A skip in a table counted offsets, not rows

**Found by** reading, beside [an earlier fix](a-plain-consumer-acked-a-table.md). A directed test then showed it.

**How it showed.** An operator skipped so many of a view's messages. Fewer rows went, or none, and the count of drops was a guess.

**Cause.** The skip counted unacked offsets, and most of those before a table's horizon have no row.

**Fix.** Such a skip reads the table and counts its rows (`subscription/row_count.rs`). Like a seek, it holds deliveries up meanwhile, and changes nothing until it has ended.

**Other drops.** Clearing a backlog, an expiry and a reset do not read the table, so their count of messages is in proportion to the offsets. That is now called an estimate, and [the entries are counted exactly](../counting-drops.md).

**Test.** `a_skip_by_a_count_goes_by_the_rows_of_a_table`.
