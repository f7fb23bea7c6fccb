# A copy of a cluster deleted the original's archive

**Found by** a tester, who rehearsed on copied disks as the manual allowed, in another network that reached the same bucket. One of 450 messages was left.

**Cause.** A sweep deletes the generations below its owner's open one that have no record. The copy has the same cluster ID, and no record of what the original has written since.

**Fix.** Brokers leave their roll call's ID in the bucket. One that finds an ID which is not before its own has found a copy, and leaves a marker that stops all deleting. Going by the lineage would not have been enough: the copy would still have deleted the shared history that it had trimmed. A copy that runs only while the original is stopped cannot be told from a restore.

**Test.** The case `archive/copy-of-the-cluster-deletes-nothing`, which read 7 messages of 64 without the fix.
