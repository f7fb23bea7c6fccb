# A spare copy was dropped on a release that rested on restored metadata

**Status.** Mended. The product was wrong, and the check was right.

**Symptom.** The simulator's seed 24862900072735 breaks promise 1: "s12 drops shard-0-generation-1, although the store has only forgotten that it is a holder".
No message is lost in that run. All three holders have the generation's six entries.

**Cause.** An extra holder may drop its copy once every seat has vouched for its own. A restored record can show the word of a seat that has
dropped its copy since the backup. So a node trusts a release only by `named_at`, the revision at which it was last named, and forgets that when it
loses its watch of etcd, as it does at any restore. But it also sets `named_at` while it has no watch, and then has no watch to lose.

| Time | Event |
|---|---|
| 3.697 | `s12` has no watch, but its requests are answered. It offers its copy, and sets `named_at`. Two of the three seats vouch. |
| 3.806 | etcd is restored from a backup that has those two words. `s12` keeps running, and hears of no lost watch. |
| 3.901 | The third seat vouches, which releases `s12`. |
| 4.000 | `s12` gets a watch, keeps `named_at`, and drops its copy. It should have offered it again, so that every seat is checked anew. |

**What it takes.** etcd is restored from a backup that was taken while the seats were vouching. The extra holder runs through the restore,
and has had no watch from before it was last named until after the restore. To stop the storage nodes for a restore avoids it, since `named_at` is only in memory.

**Can an acknowledged message be lost?** Not by this alone, as far as reasoning shows; no run has lost one. For the drop to matter, a seat that had vouched must have
been moved after the backup, and have dropped its copy. The node that took that seat still has the entries, keeps them, and offers them. Until they
are copied back there are fewer copies than the record says, so a further loss of disks, those of the forgotten holders among them, could lose a message.

**Fix.** Each read of a generation also brings the roll call and its vouched term. `named_at` counts only under the roll call that it was read under, and a read in a
term that nobody has vouched for counts as unanswered. Every rewrite is guarded by that roll call too. To clear `named_at` when a watch begins cured the seed, but
not a node that reads its release while it still has no watch.

**Tests.** `an_extra_holder_without_a_watch_trusts_no_release_across_a_restore` and `no_repair_applies_after_a_cold_start_that_followed_its_read`.
