# A deletion could hide a restore of etcd

**How it showed.** It was found by reading, and then shown against the store in memory. A restore took back a change of the limits, and nothing noticed, so [a lifted limit](restored-limits.md) could have dropped messages.

**Cause.** A roll call notes the revision at which the limits were last changed, and a node that has seen a later one proves a restore. A restored etcd answers a moment before its roll call begins, and uses the lost revisions again.
So a change of a limit is refused in that moment. But the deletion of a namespace, or of a topic with limits of its own, counts as such a change too, and was not refused. If it got a revision as high as the lost one, the roll call noted that.

**Fix.** Those deletions make the same check, in `limits::forget`. No other attempt was made.

**Cost.** One more read of etcd. They are answered with an error in the moment after an election in etcd. A topic's deletion then finishes by itself, and a namespace's must be repeated.

**Test.** `a_deletion_just_after_a_restore_does_not_hide_that_a_change_of_the_limits_was_lost`.
