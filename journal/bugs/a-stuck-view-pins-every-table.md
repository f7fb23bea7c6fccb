# A stuck view kept every later table

**Found by** an independent test of the core.

**How it showed.** A compacted consumer stopped inside a table, or a reader's client died there. Each later compaction then took a table's room, and freed none. With a threshold of 5 KB, 150 KB of new messages took each disk to 16 MB, against 2 MB without the view.

**Cause.** A shelf was trimmed only up to the oldest table that was being read, so the retired ones behind that stayed.

**Fix.** [A new table goes on a shelf that has no other](a-restart-strands-a-compaction.md). The stuck view keeps its own shelf, and two others take turns.

**Tests.** `compaction/stuck-view-pins-every-table`, and `a_stuck_view_keeps_no_table_but_its_own`.
