# A test of freed memory failed by chance

**Found by** CI, at `1d270833`: `the_buffer_of_a_large_message_leaves_memory_when_it_is_freed`.

**Cause.** It looks at the freed pages, which other tests' threads can take meanwhile. It failed in 1 of 150 runs beside them, and in none of 3,000 alone.

**Fix.** It runs in a process of its own, with the same assertion.
