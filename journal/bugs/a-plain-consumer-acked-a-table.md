# A consumer without `readCompacted` acked a table's rows

**Found by** an independent test of the clients.

**Symptom.** It attached, took nothing and left. The subscription's 90 unacked rows were gone, uncounted.

**Cause.** Ending a view moved the cursor to the log's start.

**Fix.** That consumer is refused while a durable subscription has such rows. If the log is whole it is admitted, and a later view goes on in the log if it is owed a deletion.

**An operator's skip** of such rows counted only the log's messages. It now counts the table's (`an_operators_skip_counts_the_rows_of_a_table`). A table knows no count for a part of its rows, so that is an estimate.

**Tests.** `a_consumer_that_has_not_asked_for_compaction_gets_no_table`, which used to expect the loss, and `a_plain_visitor_costs_a_view_no_deletion`.
