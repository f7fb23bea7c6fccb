# The receipt of a resend named message -1:-1

**Symptom.** At every failover under load, with default settings, producers were given the ID -1:-1 for messages that were stored.
One kill gave a Java producer some 500 of them. An application that keeps such an ID holds "earliest".

**Cause.** The broker copied Pulsar, which knows a duplicate only by its number and so cannot name it. Ours knows the original's offset.

**Fix.** The receipt names the original. Under Pulsar's rule the bytes are now compared before the number, so that a resend has its ID
there too. A send that is dropped for its number alone still gets -1:-1, since no stored message is that one.
If retention deletes a ledger while some of its receipts may be unread, its IDs are kept, for the latest 16 such ledgers.

**Cost.** The state ledger has a new record for those, `Bygone`. Under Pulsar's rule, up to 16 dropped sends of each attachment search the name's history in vain.

**Test.** `the_receipt_of_a_resend_names_its_original_under_either_rule`,
`the_receipt_of_a_resend_names_an_original_that_retention_has_deleted`. The simulator's checker knew a resend by its missing ID. It now
knows one by an entry that was written before the send arrived, and demands the ID. So does `History` in the Java tests.
