# One wrong clock blinded the backup's age

**Symptom.** The keeper ran for 4 s with a clock that was two days ahead. 20 s into a later outage of the bucket the age was still 0, and `--at 5s` reached no later point. Both would have lasted for the two days.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** Points' names only rise, so each later one was named a millisecond after the last. The age and `--at` went by the names.

**Fix.** The names stay, because they order the points and the marks of expiry. If a name is ahead of the clock, the point's mark has the clock's time, and the age and `--at` go by that. The age is also never less than the time since the broker first heard of the point.
To delete points that lie in the future would let one slow clock delete the whole backup.

**Cost.** `--at` reads the marks of the points that are named later. Such points are still shown by their names, and kept until a day after those.

**Test.** `points_after_a_fast_clock_keep_their_own_times`.
