# Idle blocks of numbers refused transactions

**Found by** seed 75 of the runs that are short of memory, once other changes had shifted the seeds.

**How it showed.** A lane has 8 KB of elastic memory. After 23 transactions every new one was refused with "too many open transactions", for the remaining two minutes of the run. Nothing was lost.

**Cause.** A coordinator keeps a block of numbers for each subject and rounded timeout, and charged it to the subject until it had been idle for ten minutes. The trace has 16 blocks, of which one was used up.

**Fix.** Each second, a coordinator retires the blocks without an open transaction whose subject has no room for two more transactions. To do that at the refusal would not be enough, since a subject's blocks lie at sixteen coordinators, and the one that refuses may have none. A burst can still be refused for up to a second.

**A wrong guess** was that retired blocks, which are remembered for six hours, took the memory. They are not charged. Larger blocks made this seed pass and another fail, and a review rightly rejected that change of the test.

**Tests.** `idle_blocks_of_numbers_leave_room_for_the_next_transaction`, with the planted bug `idle-blocks-keep-memory`, and seed 75 in `holding_back_deliveries_and_refusing_acks_breaks_no_promise`.
