# A start or a seek at the latest tore a commit

**Found by** an independent test of an earlier fix, with Java's stock client and no fault.

**How it showed.** Two transactions interleaved, and one committed. A subscription that then began at the latest got the second half of that commit. And after a seek to the latest, a consumer got only the second half of a later commit.

**Cause.** A start took the first undecided entry, which can lie inside a finished transaction. A seek took the end of the log, which can lie inside an open one. No single offset is right.

**Fix.** Both go to the first undecided entry, and a durable subscription has all that is decided beyond it acked (`operations/latest.rs`). So does a device's subscription.

**Readers, bookmarks and filters** had only a position, and still got half a commit. An independent test of clients showed it for a subscription on a topic that had grown. A place now saves those *gaps*, and a reader has them again after each reconnection.
Its client compares its position with the last message ID, so it is told of none in a gap. A view of a compacted topic [may have fewer gaps](a-view-at-the-latest-missed-a-deletion.md).
A device's further filter begins at the end, and also saves the entries that are undecided then. The format `state-ledger` has the records `Gaps` and `Undecided`.

**Test.** `a_subscription_that_is_put_at_the_latest_tears_neither_an_earlier_commit_nor_a_later_one`, `pulsar/src/tests/at_the_latest.rs`, and the case `devices/adds-a-filter-inside-a-transaction`.
