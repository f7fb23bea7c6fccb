# A directory bucket lost a shard's folder, and kept deleted messages

**Found by** an independent test of power cuts, on a file system that keeps only what POSIX promises. After a kill, and a cut 40 s later, 41 archived generations were gone. After a kill during an upload, a deleted topic's message stayed in a draft.

**Cause.** The library syncs a folder's parents only in the call that makes it, and syncs no deletion. It hides drafts from listings.

**Fix.** A process syncs the whole path at its first write to a folder, and each deletion. Listings show drafts, so a sweep deletes them with their generation.

**Test.** The case `power/buckets-folders-are-synced`, and `what_a_killed_writer_left_in_a_directory_is_listed_and_can_be_deleted`.
