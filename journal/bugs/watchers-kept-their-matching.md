# Each topic watcher kept megabytes of its matching

**How it showed.** 400 watchers whose pattern had 250 empty groups took a broker to 3,079 MiB, with `memory_bytes` at 2,048.

**Cause.** A compiled expression keeps its scratch space, which grows with its states times its groups. Each watcher kept its own between the steps of a listing.

**Fix.** Each step matches with a copy of the expression, which shares the program, and whose scratch space goes with it. Only a few steps run at once.

**Cost.** One allocation of that space for each step.

**Test.** `a_watcher_keeps_nothing_of_its_matching_between_steps`.
