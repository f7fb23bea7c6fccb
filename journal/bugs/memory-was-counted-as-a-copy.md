# Entries in memory were counted as intact copies

**Symptom.** A running node's journal was zeroed. `cluster verify` still found three intact copies, and 39 scrubs found nothing. With
that done to each node in turn, a restart lost every message.

**Cause.** A scrub read the generation's file, and then added the entries in the node's buffer. Their only copy on the disk was in the
journal, which nothing reads before a restart, and a quiet node never flushes. Seats also released an extra holder on the word of their indexes.

**Fix.** A scrub first has the buffer flushed, syncs the file, drops it from the page cache, and lists only what it then reads. On a disk
with no room for the flush, the buffered entries are left out. A seat scrubs before it vouches for a generation that has extra holders.

**Rejected, by reasoning.** Having the scrub append what the file lacks stores those entries twice, since the buffer is flushed later too.

**Cost.** A scrub of an open generation writes a small chunk, and waits for the flush that is under way. A generation with extra holders is
read once more.

**Tests.** `a_scrub_vouches_only_for_what_is_intact_on_the_disk` in `crates/core/storage-engine/tests/node/damage.rs`, and
`a_seat_reads_its_copy_before_it_releases_an_extra_holder` in `crates/core/storage-engine/tests/reconciler.rs`.
