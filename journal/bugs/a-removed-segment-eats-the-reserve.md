# A removed segment stays open, and eats a small reserve

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A node with a reserve of 32 MiB is slow for a while, and fills as it fetches its holes. It replaces its last segment, and is left with 4 MiB, so it refuses all appends. After another rack's loss, no topic can be read. Three runs with the default sizes held.

**Cause.** `Directory::remove` in `storage-node/src/directory.rs` leaves the journal's file open, and `Preparation::run` counts on a removed segment's room for the next. The node never commits again, and so never closes that file.

**Proposed fix.** Close the journal's file when its name is removed or renamed. Count each new segment against the free space before repair may use that.

**Test.** The case `storage/removed-segment-eats-the-reserve`, which is expected to fail.
