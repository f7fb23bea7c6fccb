# A start or a seek at the latest tore a commit

**Found by** an independent test of an earlier fix, with Java's stock client and no fault.

**How it showed.** Two transactions interleaved, and one committed. A subscription that then began at the latest got the second half of that commit. And after a seek to the latest, a consumer got only the second half of a later commit.

**Cause.** A start took the first undecided entry, which can lie inside a finished transaction. A seek took the end of the log, which can lie inside an open one. No single offset is right.

**Fix.** Both go to the first undecided entry, and a durable subscription has all that is decided beyond it acked (`bookmarks::pass_decided`). So does a device's subscription.

**A limit.** A reader has only a position, and its client compares that with the last message ID. With gaps it would wait for a message that never comes. So it gets all from the first undecided entry on, as it would from any ID.
A device's further filter has only a position too. At that entry it brought old commands, and a retained message twice, as an independent test showed. So it begins at the end, and can get half of a later commit.

**Test.** `a_subscription_that_is_put_at_the_latest_tears_neither_an_earlier_commit_nor_a_later_one`.
