# Idle blocks of numbers refused transactions

**Open.** Seed 75 of the runs that are short of memory met it, once other changes had shifted the seeds. The coordinator's code is that of before.

**How it shows.** A lane has 8 KB of elastic memory. After 23 transactions every new one is refused with "too many open transactions", for the remaining two minutes of the run. Nothing is lost.

**The likely cause.** A coordinator keeps a block of numbers for each subject and rounded timeout, and charges it to the subject until it has been idle for ten minutes. The trace has 16 blocks, of which one was used up. The bytes were not measured.

**A wrong guess** was that retired blocks, which are remembered for six hours, took the memory. They are not charged. Larger blocks made this seed pass and another fail, and a review rightly rejected that change of the test.

**The next step.** Retire idle blocks when a charge is refused, and put the seed back among the others.

**Test.** `known_issue_idle_blocks_of_numbers_leave_room_for_the_next_transaction`.
