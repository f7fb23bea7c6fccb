# A broker with slow consumers kept the buffers that it had freed

**How it showed.** `consumers_that_do_not_read_hold_up_only_their_own_tenant` failed once in CI, whose output did not say why. The broker's peak is usually
210 MiB in that test, and must stay under 400. With a pause of 40 s before the test's end, as a busy machine might cause, it was 241 to 396 MiB in some
twenty runs, while the broker counted 93 MiB of output. No run reached 400, so this is the likely cause, and not a proven one.

**Cause.** A message of 5 MB is copied for each consumer. Once the kernel has taken half, the rest moves to a smaller buffer, which lands in the hole that
another message has left. The next message then needs fresh memory. The allocator returns holes only after four seconds, and only when it is next busy.

**Fix.** A broker tells the allocator to return anything over 4 MiB as soon as it is freed. The same runs then peaked at 187 to 271 MiB.

**Attempts that failed.** A delay of 10 or 50 ms for all memory changed nothing, nor did turning off huge pages, nor a forced collection after every 16 MiB that
slow consumers gave up. No delay at all was as good as the fix, but would make every small buffer pay for fresh pages.

**Cost.** Each buffer of over 4 MiB begins with fresh pages.

**Test.** `the_buffer_of_a_large_message_leaves_memory_when_it_is_freed`. The test that failed keeps its limit. It also read a counter that a lane publishes only
every 100 ms, and so could have failed on a very fast machine. It now waits for that counter.
