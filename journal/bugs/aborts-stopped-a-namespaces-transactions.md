# Aborts stopped a namespace's transactions for good

**Found by** the simulator's test of budgets, and shown by an independent test of billing. After 196,700 aborted messages in a row, a broker of 256 MiB refused every send and ack in a transaction of that namespace, also after a restart.

**Cause.** Each aborted range kept an edge of 192 bytes for the last message ID, until a shown message followed. The edges overdrew the namespace, which refused the very commit that would have freed them.

**Fix.** A row of void entries keeps only its first edge, since no other is ever used. Housekeeping does the same to a state that an earlier build has saved.

**What is left.** Aborts among commits cost 96 bytes for each 64 entries, until retention deletes those. With no retention that reaches the default share after some 200 million entries on one thread. The refusal names the remedy, which is a retention.

**Tests.** `any_number_of_aborts_in_a_row_leave_room_for_the_next_transaction`, and the case `transactions/billing-goes-on-after-many-aborts`.

`known_issue_any_number_of_aborts_among_commits_leave_room_for_the_next_transaction` shows what is left under a small budget, and is expected to fail.
