# An etcd member that went on alone lost its last write

**Symptom.** After `ledgerline meta --recover alone`, the last of ten acknowledged swaps was gone, although that very member had served it.

**Found by** `two_lost_disks_take_an_operator`, on its first run. It is now the regression test.

**Cause.** etcd's `--force-new-cluster` cuts the log at the commit index that the WAL records. That index is written lazily, so after a kill it
trails entries that were committed and acknowledged.

**Fix.** Before such a start, `wal::commit_all` appends a record that marks the whole log as committed. With no other member left, that
contradicts nobody.
