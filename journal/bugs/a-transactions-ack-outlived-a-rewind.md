# A transaction's ack outlived an operator's rewind

**Mended.** Found by reading, and then shown by a test.

**Conditions.** A worker has messages 1 to 3 in hand. An operator rewinds its subscription, which sends it away. It returns, and acks message 3 cumulatively in a transaction before the replay has reached it. The commit then covered the whole replay.

**Cause.** A seek voided the acks that transactions held already, and [plain ones](acks-outlived-a-seek.md) that came just after it. An ack in a transaction that came after it took neither path.

**Fix.** After a seek that was not the only consumer's own, an ack in a transaction is refused with `TransactionConflict` if it names an entry that has not been sent since. No time limits that. Once the replay has brought the entry, the two acks are the same bytes, and either counts.

**Test.** `an_ack_in_a_transaction_from_before_an_operators_rewind_takes_nothing_of_the_replay`.
