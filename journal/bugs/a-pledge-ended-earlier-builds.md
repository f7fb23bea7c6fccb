# In a rolling upgrade with racks, the first new storage node ended every old node

**Found by** an independent test of an upgrade from `451d1bec` by that build's manual.

**Cause.** The new node gave every storage node's record [a pledge](a-lost-rack-stopped-a-cold-start.md), and a process stops at a record that it cannot read.

**Fix.** Each broker and storage node declares, on its lease, which records it reads (`metadata/src/earlier_builds.rs`). The first pledges wait until all that run have done so, and some broker runs. Until then a roll call counts nodes, as the earlier build's did.

The same upgrade showed that brokers of the two builds refused each other's statistics, which had gained a sixth reason for a drop. That is now left out while it is zero.

**What is left.** Members of etcd declare nothing, so they must come before the brokers, as in the manual's table. An old one would stop at its next cold start.

**Test.** `no_node_is_pledged_while_an_earlier_build_may_run`. Twelve real nodes of `451d1bec` in three racks were also upgraded one by one: none ended, no message was lost, and a cold start without one rack then worked.
