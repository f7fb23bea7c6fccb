# The reserve did not cover inodes

**Symptom.** With 2 GB free and no inodes, reads stopped and retention freed nothing. Each generation takes two files.

**Cause.** A node measured only bytes, so it ran out without warning, and had nothing left for the writes that a trim needs.

**Fix.** The reserve is also 8,192 inodes, or a quarter of all if that is fewer. Below twice that, the free inodes count as the same
share of the reserve's bytes, so the one rule for a full node covers both. Buffered generations count as having their files.

**Cost.** Those inodes hold no messages, and `ledgerline_storage_free_bytes` falls when they are scarce.

**Test.** `a_node_is_full_while_it_still_has_inodes_in_reserve` in `crates/core/storage-engine/tests/node/full.rs`.
