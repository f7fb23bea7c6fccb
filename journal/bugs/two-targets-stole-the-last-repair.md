# Two targets took the last repair from each other for ever

**Found by** seed 62060100082938 at `3b239131`.

**How it showed.** One generation lacked its third copy for two minutes, while its repair's target changed five times a second.

**Cause.** A target that has finished [takes over another's repairs](../repair.md), and after a short wait even those that may be under way. The one that it robbed was then idle too, and took the repair back at the planner's next look.
Each move throws away what was pulled, so a last generation that takes longer than a quarter of a second was never repaired. That needs no unusual setting.

**Fix.** A repair that has been taken from a target which may have begun it stays with its new target.

**Test.** `two_idle_targets_do_not_take_the_last_repair_from_each_other_for_ever`, in which the repair used to move 194 times.
