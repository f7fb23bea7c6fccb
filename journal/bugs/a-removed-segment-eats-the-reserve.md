# A removed segment stays open, and eats a small reserve

**Found by** a model tester, on real processes.

**How it showed.** A node with a reserve of 32 MiB is slow for a while, and fills as it fetches its holes. It replaces its last segment, and is left with 4 MiB, so it refuses all appends. After another rack's loss, no topic can be read. Three runs with the default sizes held.

**Cause.** `Directory::remove` in `storage-node/src/directory.rs` leaves the journal's file open, and `Preparation::run` counts on a removed segment's room for the next. The node never commits again, and so never closes that file.

**Fix.** The journal's file is closed when its name is removed or renamed.

**Cost.** None.

**Tests.** `a_segment_that_is_removed_or_renamed_does_not_stay_open`, and the case `storage/removed-segment-eats-the-reserve`.
