# A stuck view keeps every later table

**This is open.** An independent test of the core found it.

**How it shows.** A compacted consumer stops inside a table, or a reader's client dies there. Each later compaction then takes a table's room, and frees none. With a threshold of 5 KB, 150 KB of new messages took each disk to 16 MB, against 2 MB without the view.

**Cause.** `review` in `operations/compaction.rs` trims a shelf only up to the oldest table that is being read, so the retired ones behind that stay. By the code, a dead reader's place holds them for six hours.

**Nothing has been tried.** A shelf for each table could mend both this and [a stranded compaction](a-restart-strands-a-compaction.md).

**Test.** `compaction/stuck-view-pins-every-table` is expected to fail. It passes without the view.
