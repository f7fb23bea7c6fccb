# A peek stopped at an aborted message

**Found by** an independent test of transactions. Java's `peekMessages` showed nothing beyond the first aborted message.

**Cause.** Aborted entries were counted, and answered with 404. Admin libraries take that for the backlog's end.

**Fix.** No peek counts them, whether it goes by a subscription or by steps. Steps back from the latest begin before the oldest open transaction.

**Test.** `a_peek_counts_no_aborted_message`.
