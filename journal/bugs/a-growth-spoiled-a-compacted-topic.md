# A growth spoiled a compacted topic, in two ways

**Found by** an independent test of the clients, and a review of the promises.

**Deleted keys stayed.** After a growth from 2 to 3 partitions, a new view had 67 of 100 deleted keys. Each tombstone went to its key's new partition. Clients choose the partition, and nothing orders two of them, so no server can mend that.
A growth of a compacted topic that has messages is now refused, unless it is forced. The first partition with messages speaks for the topic.

**New partitions lost keys.** A topic that was compacted by hand keeps its keys, but its new partitions did not. They now inherit that before they are listed.

**Test.** `compaction/growth-keeps-the-table-exact`.
