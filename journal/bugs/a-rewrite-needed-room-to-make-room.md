# Retention could not free a shared file on a full disk

**Symptom.** Half of a generation of 900 MB expired on full disks, and nothing was freed.

**Cause.** Only a rewrite freed part of a file, and it needs room for a copy of all that stays.

**Fix.** A node that is full, or that has no room for the copy, first punches holes over the dead ledgers' runs, however few they are. It
rewrites the file as before once that fits.

**Cost.** None to the format: the holes read as damaged runs of ledgers that nobody wants. After a restart, a scrub may count them as
damage until the file is rewritten. A file system without holes frees nothing, as before.

**Test.** `a_file_that_is_too_large_to_rewrite_still_gives_back_its_dead_ledgers` in `crates/core/storage-engine/tests/node/full.rs`.
