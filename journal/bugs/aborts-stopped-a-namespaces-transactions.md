# Aborts stopped a namespace's transactions for good

**Found by** the simulator's test of budgets, and shown by an independent test of billing. After 196,700 aborted messages in a row, a broker of 256 MiB refused every send and ack in a transaction of that namespace, also after a restart.

**Cause.** Each aborted range kept an edge of 192 bytes for the last message ID, until a shown message followed. The edges overdrew the namespace, which refused the very commit that would have freed them.

**Fix.** A row of void entries keeps only its first edge, since no other is ever used. Housekeeping does the same to a state that an earlier build has saved.

**What is left.** Aborts among commits cost 96 bytes for each 64 entries, until retention deletes those. With no retention that reaches the default share after some 200 million entries on one thread. The refusal names the remedy, which is a retention.

**Two ways out were considered, and neither is built.** Packing the set into bitmaps would take an eighth or less of the memory. But every snapshot of the shard carries the whole set, so that would only trade the refusal for takeovers that read hundreds of megabytes.
The real cure keeps old parts of the set in a ledger of their own, and reads them back as [a volume's pages](../history-in-the-bucket.md) are. Dispatch, peeks, the exact count of drops, compaction, feeds and salvage all ask the set directly, and each would have to wait for its page. A lost page would have to cost its entries, or aborted messages would be shown.

**Why 0.2.0 goes without it.** It needs a new stored format, which a release fixes for good, and a mistake in it shows an aborted message or hides a committed one. What is there now only refuses, and a retention cures that. These would be its steps, each of which the simulator can check alone:

1. Give the set an owner whose answer is *shown*, *void* or *not in memory*, and make each reader wait on the third as it does for a volume's page. The simulator evicts at random.
2. Keep a count of void entries for each page in the snapshot, so that backlogs and drops stay exact without reading any.
3. Write the pages that lie before every open transaction to a ledger of the topic's own, since those no longer change. Drop one from memory only once a confirmed commit names it.
4. Teach retention, the bucket, a restore and salvage about that ledger.

**Tests.** `any_number_of_aborts_in_a_row_leave_room_for_the_next_transaction`, and the case `transactions/billing-goes-on-after-many-aborts`.

`known_issue_any_number_of_aborts_among_commits_leave_room_for_the_next_transaction` shows what is left under a small budget, and is expected to fail.
