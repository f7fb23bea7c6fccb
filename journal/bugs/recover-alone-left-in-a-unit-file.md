# `--recover alone`, left behind, overwrote a healthy quorum

**Symptom.** A member that had once been recovered was restarted with the same command. It founded a cluster of one again, the other two
rejoined from it, and a write that they had acknowledged meanwhile was gone.

**Found by** an independent review that ran the documented recovery on real processes.

**Cause.** The help said "for one start", but nothing enforced it, and the setting was obeyed before the other members were even asked.

**Fix.** The setting names the end of the member's log, as in `alone@2.57`, which the start that it allows moves on. It is also the last
resort: it is ignored if the others have a quorum, and `alone` is ignored if any other member reports a log.

**Test.** `a_recover_setting_that_is_left_behind_does_nothing`.
