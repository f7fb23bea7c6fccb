# After a rack was lost, a restart of etcd stopped all takeovers

**Found by** reading, and shown by an independent test of racks. Six nodes stood in three racks, and one rack died. After etcd and a broker had restarted, that broker's topics took no publish until an operator stepped in.

**Cause.** The roll call counted nodes. It could not simply count racks, since a restored etcd has old labels and states: a drain or a new label after the backup may have let the absent nodes confirm alone.

**Fix.** Each node's record has a *pledge* to a rack (`ledger/src/pledge.rs`). No generation is opened, and no change of the catalogue is confirmed, on nodes alone that are pledged to one rack.
A pledge follows the label, but it ends only once a member outside that rack has noted the end on its disk. Ends are counted, so a change that was undone still shows. A signer ends again whatever a restored etcd has forgotten, and the roll call then counts nodes as before.
A join needs witnesses in two racks, for the same reason.

**Cost.** While only one rack runs, no node can join, and a drain or a new label does not let that rack confirm alone. `cluster skip-absent` allows either, as does forgetting all the other nodes.
A restore from before such a word can then go unnoticed. No witness is to be had there, so the only other choice is that a last rack can never go on. Earlier builds refuse a record with a pledge, so [the first waits for an upgrade to end](a-pledge-ended-earlier-builds.md).

## The rack's member of etcd

If the rack took a member along, one restart of another waited too. Its disk might be old, and it might have committed a write with the absent one alone.

**Fix.** Members now look at each other every second (`etcd-supervisor/src/absence.rs`). One that has seen a quorum work after a member fell silent for everybody, and has kept the other in sight until that stopped, has every committed write. It says so, and the restarted member starts.
If it lost sight of the other while that still ran, or was frozen itself, the two may have met unseen, and the wait stays. A machine that crashes looks just like that. So the wait stays then, and if both restart; `racks/lost-before-both-members-restart` is expected to fail. So is `racks/lost-just-before-a-member-restarts`, by chance: if no quorum has worked since the loss was seen, the two may have written last. A note on the restarted member's disk cannot help, since that disk is what is doubted.

The two could still meet and part again between two looks, or behind a firewall that refuses connections as a stopped process does. A write is lost only if the disk is then also an old one. The start is cold, so the roll call treats that as it does any restore.

To remove the absent member from etcd would be exact. It was rejected, because that member could then not stand in if a partition moved from it to another.

**Tests.** Five in `ledger/tests/owner/roll_call.rs`, from `a_roll_call_does_without_one_rack_but_not_without_a_further_node` on; `a_member_restarts_even_on_an_old_disk_beside_one_that_has_outlived_the_third`; and the cases `racks/lost-at-a-cold-start` and `racks/lost-with-its-member`. The exhaustive model has no racks.
