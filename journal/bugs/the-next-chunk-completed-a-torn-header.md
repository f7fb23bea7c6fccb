# The next chunk completed a torn header, and was hidden by it

**Symptom.** A node stored, synced and scrubbed an entry, and took a seat on the strength of it. After a power cut it could not find the entry.

**Found by** the simulator, with disks that stay full: 1 of 14,000 seeds.

**Cause.** A write had stopped one byte before the end of a chunk's header. The next process found no chunk there, and put its own at the file's
end. The missing byte was an `L`, with which every chunk begins, so the torn header now passed its checksum. Once the unsynced index file was
lost, the walk from header to header believed it, and skipped all that lay in the space that it claimed.

**Fix.** The walk ignores a header inside which another chunk begins. That also mends files that are already so.

**Cost.** One more small read for each chunk that the index file lacks.

**Test.** `a_torn_header_that_the_next_chunk_happens_to_complete_hides_nothing` in `crates/core/storage-engine/tests/node/damage.rs`.
