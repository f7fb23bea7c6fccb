# The admin API's ID by time passed over messages of that time

**Found by** a model tester, on real processes.

**How it showed.** A truck that was dark delivered 200 old scans between two runs of 100 current ones. For the times of messages 65, 75, 85 and 95, the call named message 300. A seek by the same times went to the right messages.

**Cause.** `id_at` in `admin-api/src/positions.rs` searched the publish times as if they were sorted.

**Fix.** It asks the owner's timeline where that time begins, and how far out of order the times are there. It leaps only over what that allows, and reads the rest in order, as a seek does. After 1,000 entries in order it gives an early answer, which passes over nothing.

**Cost.** The call needs level 2.

**Test.** The case `admin/id-by-time-passes-messages`.
