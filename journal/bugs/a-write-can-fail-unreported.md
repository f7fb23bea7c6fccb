# A write can fail without any sync reporting it

**This is open, and has never been seen.** A review of the promises found that it had become an assumption, with neither a proof nor an attempt.

**Cause.** Linux keeps a failed write's error with the file's inode. If nobody has the file open, the inode can leave the cache, and a later sync then succeeds.

The node has then lost bytes that it takes to be synced. In a cluster that is one damaged copy of three, which a read or a scrub finds.

**Nothing has been tried.** A file would have to stay open from each write until its sync.

**Test.** `known_issue_a_file_with_unsynced_pages_stays_open` shows the cause, and is expected to fail. The loss itself would take a device which really loses a page.
