# Storage nodes that ran through a restore overwrote their copies

**Found by** an independent test of the operator's tools.

**What happened.** etcd was restored, and its revision passed theirs before they reconnected. After a rebuild a partitioned topic was gone, and a consumer got 0 of 20 confirmed messages.

**The cause.** The copy's watch resumed in any store whose revision was high enough, and added another history's writes to the file.

**The fix.** Once a watch is open again, the node checks that the roll call and its last write are the same. A copy ends at any new roll call. The bucket's restore points use the same watch. [The catalogue has one history](../one-catalogue.md).

**The test** is `metadata/running-nodes-meet-a-restore`.
