# A standby's idle restore points hid the backup

**Symptom.** A new site ran idle, was restored with `--promote`, and was lost before its first real point. The next restore took an idle point, and had 0 of 20 messages. A site that had been idle for a day deleted all the original's points within seconds.

**Found by** an independent test of the operator's tools, at `c85e633d`.

**Cause.** The restore left the new cluster's own earlier points. They made it count as backed up, and an old one stood for all of its predecessors' points.

**Fix.** Once the store is claimed, and before it promotes, a restore deletes those of the new cluster's points that have no shard. A point with a shard stays, in case the store was only put back to its blank state. A cluster that an earlier build has restored keeps its idle points until they are a day old.

**Tests.** `a_standbys_idle_points_do_not_hide_the_backup` and `a_standbys_idle_points_do_not_stand_for_the_originals`.
