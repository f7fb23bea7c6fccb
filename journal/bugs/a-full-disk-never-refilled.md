# An emptied node of a full cluster never finished its refill

**Found by** an independent test of the core. Producers filled three equal disks, and one was emptied. Its `/caught-up` then failed for good, and some entries kept two copies.

**Cause.** Publishes that are under way go into the reserve. Since repair had been kept out of that, a disk could not take back all that it had held.

**Fix.** The repair of a node's own seats goes as deep as messages do, and a full node is the target for its old disk's seat if no other has room. Empty seats still stop at the reserve, or a small third disk would always run that low.

**Test.** `a_node_takes_back_its_own_seat_as_deep_as_messages_go_and_no_deeper`.
