# A reset to the latest or to a time gave the first view the whole table

**Found by** an independent test of clients.

**How it showed.** Retention had emptied a compacted topic's log. A subscription that had had no view was moved to a second ago, or to the latest while a transaction was open. Its first `readCompacted` consumer got every old row.

**Cause.** Any target at the log's start was taken for the earliest, and a search by time looked at the table only for a subscription with a view.

**Fix.** That search now finds the row for any durable subscription, and saves it as the start of a later view (`ViewStart::Sought`). A reset to the latest saves the stable end.

**Test.** `a_reset_to_a_time_gives_the_first_view_no_earlier_row`.
