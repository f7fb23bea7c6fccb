# One unanswered upload stopped the backup for five minutes

**Symptom.** The store took a pack of 16 MiB and never answered. It was sent again after 290 s, and no restore point was made meanwhile.

**Cause.** A write had 30 s and a second for each 64 KiB, even once its whole body had left.

**Fix.** A body may take any time to leave, and the kernel ends a connection on which nothing moves for 30 s. The answer then has 30 s, or twice what the last write of that size needed (`bucket/src/unanswered.rs`). The pack is now stored within 37 s of the case's start.

**Wrong guess.** The library offers no hook for a body's progress, so the body reports its own drop. As plain bytes it would never be dropped, because the HTTP client keeps a copy for redirects.

**Tests.** `a_write_may_take_long_to_leave_but_not_to_be_answered`, and the cases `backup/one-pack-is-never-answered` and `backup/one-pack-is-never-read`.
