# Restores before a rebuild lost topics, and changed what messages meant

**What happened.** All three were found on real processes, before any release had the rebuild.

1. After two restores, or one and the return of the newer data, a rebuild went back to the backup's catalogue. A consumer got none of 30 acknowledged messages, and a revoked right was back.
2. Under a restored etcd, a producer was given the number of a lost schema version for another schema. After the rebuild its `cents` were read as `kilos`. Another made a lost partitioned topic afresh as a plain one, and the rebuild hid its messages.
3. A node that was down during the restore made the rebuild undo later changes.

**The causes.** A node chose between two copies by their revisions, which mean nothing across histories. Nothing kept clients from the lost names. And any node's view of the restored store was taken for the first.

**The fixes.** A node merges the earlier copy into the later before it sets that aside. It writes lost partitions and schemas back, and a broker makes no topic or schema until two nodes have met the store. A rebuild uses the earliest view, and deletes no topic.
Refusing all changes under a restored etcd would have been simpler, but a backup of a cluster at rest must stay usable.

**Since replaced.** These fixes left more of the same kind, so [the catalogue now has one history](../one-catalogue.md).

**The test** is `the_catalogue_outlives_any_number_of_restores`, in `tests/scenarios/rebuild.rs`.
