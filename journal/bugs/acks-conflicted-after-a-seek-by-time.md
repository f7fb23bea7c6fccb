# After a seek by time, Go's acks in transactions conflicted with nothing

**Found by** an independent test of clients.

**How it showed.** After an operator's rewind to a time, a lone Go worker was told at once that its message "was delivered too long ago".

**Cause.** The sizes of the entries that the search had read were not learnt, and those entries were then delivered without another read.

**Fix.** Every read for a durable subscription teaches them (`operations/read_entries.rs`).

**Test.** Only that independent test, which failed before the fix and passed after it. The repository has none yet.
