# A write could fail without any sync reporting it

**Found by** a review of the promises, in which it had become an assumption. It has never been seen.

**Cause.** Linux keeps a failed write's error with the file's inode. If nobody has the file open, the inode can leave the cache, and a later sync then succeeds. The node opened its files for each transfer, so it could take lost bytes to be synced. In a cluster that is one damaged copy of three, and `standalone` has no other.

**Fix.** A file that is written through the page cache stays open until its sync has ended, or it is removed (`storage-node/src/directory.rs`). A direct write reports its own error.

The sync still opens the file by its name. To sync the kept descriptor would be wrong if the name had passed to another file, and is not needed: since Linux 4.17 a new descriptor is told of an error that nobody has seen, and the node stops at the first that it sees.

**Cost.** One descriptor for each file that is being written.

**Test.** `a_file_with_unsynced_pages_stays_open`. The loss itself would take a device which really loses a page.
