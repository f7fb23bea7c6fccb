# A second damaged entry beside the first was not reported

**Found by** an independent test of repair.

**How it showed.** `cluster verify` failed again and again, while the node called itself caught up and repaired nothing.

**Cause.** The reconciler was told only of a run that had not been damaged before.

**Fix.** It is told whenever an entry that was intact no longer is.

**Test.** `damage_that_spreads_is_reported_again_and_known_damage_is_not`.
