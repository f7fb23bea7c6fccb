# A majority of the storage nodes missed a restore

**Symptom.** Two zones were parted, the one with etcd's quorum failed, and `--recover alone` was run in the other. Half of the topics were served without an
acknowledged message, and most gave its ID to another. A deposed owner that rolled in a restored etcd also stored an entry under a lost generation's ID.

**Found by** an independent check of `7f87cef`, and there by eleven seeds of the simulator, such as 55510300031830.

**Cause.** A new generation waited for a majority of the nodes to note it, but for no more than a second. Even without that timer each history counted a majority of its
own list of nodes, so a drain or a join made the two disjoint. And the first appends left before the nodes had answered.

**Fix.** [A roll call](../roll-call.md) after each cold start of etcd, before which no swap is acknowledged.

**Tests.** `a_roll_call_waits_for_nodes_that_were_draining_in_the_backup`, `a_roll_call_waits_for_nodes_that_joined_after_the_backup_until_an_operator_skips_them`,
`a_roll_that_applies_before_the_roll_call_has_begun_sends_nothing`, and the simulator's four scripts, such as `a_restore_is_found_although_half_of_the_nodes_return_late`.
