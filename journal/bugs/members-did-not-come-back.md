# Three ways in which members did not come back

**Found by** two model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A member moved to a new machine, as the runbook says. After the next cold start the two others waited for it for good. | They called it only at the address in their setting `members`. | A member keeps on its disk the addresses that the others have entered in the roster, and calls whichever answers under that name. | `operator/moved-member-returns` |
| A member that was down as a rebuild ended never rejoined. | It still named the blank cluster, and so was taken for a stranger. | Members remember the blank cluster that their Raft log held, and take it for their own. | `a_member_that_has_missed_the_end_of_a_rebuild_is_no_stranger` |
| In the middle of an upgrade, members on empty directories formed no quorum. | The newer one founded the blank cluster at its own level, which barred the others. | Members tell each other their highest level, and a cluster is founded at the lowest. | `upgrade/mixed-members-found-a-cluster` |

**What is left.** The other nodes' `etcd` lists keep a moved member's old address until an operator edits them, which the runbook now asks for. They go on with the two others meanwhile.

**Cost.** Each member reads the roster every 2 s. Its directory has two more small files, and its report two more fields, all of which 0.1.0 ignores.
