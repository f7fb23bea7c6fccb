# A receipt that waited lost its ID

**Mended.** Under a time to live, a receipt may wait for the state ledger. If the retention deleted the message and 16 later ledgers meanwhile, the receipt of that new message named no ID, as if it were an old duplicate.
It takes 17 rolls within one commit, so only the simulator has met it, once it rolled fast for the sake of merges.

A topic now keeps the IDs of deleted ledgers for as long as a receipt is owed in them. The test is `a_receipt_that_waits_keeps_its_id_however_many_ledgers_are_trimmed_meanwhile`.
