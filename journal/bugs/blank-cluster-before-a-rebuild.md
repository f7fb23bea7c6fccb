# A blank cluster took messages in the place of a lost one

**What happened.** After a power cut, etcd's members and one rack's storage nodes came back on empty disks. They made a new cluster, and a restarted broker served it. A producer got 15 receipts, one under the ID of an older
message, and no rebuild could keep them.

**The cause.** Only a process that had seen the loss could note it, and none had been running.

**The fix.** A broker serves an unused cluster [only once it has more nodes than may be lost with etcd](../rebuild.md#a-blank-cluster), and while no storage node of another cluster has been refused there.

**The test** is `a_restarted_broker_does_not_serve_a_blank_cluster_in_the_place_of_its_own`, in `tests/scenarios/rebuild.rs`.
