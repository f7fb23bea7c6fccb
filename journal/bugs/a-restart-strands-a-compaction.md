# A broker's restart strands a compaction's blocks

**This is open.** Two independent tests found it, of the core and of full disks. 451d1bec has it too.

**How it shows.** A topic that has a table is compacted again, and its broker is killed in the middle. What was written stays on the disks. If no whole table fits beside that, the compaction waits until room is added, and retention frees nothing of the topic. Nothing is lost.

**Cause.** A pass is not durable. Its blocks lie behind the live table, and a shelf is trimmed only from its start. So they go only after a later pass has ended, whose room they have taken.

**Nothing has been tried.** Each pass could have a shelf of its own, which a new owner deletes.

**Test.** `compaction/restart-strands-a-compaction` is expected to fail. It passes without the kill.
