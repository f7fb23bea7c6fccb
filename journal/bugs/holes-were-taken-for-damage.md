# After a crash, holes were taken for damage

**Found by** an independent test of the storage engine, which killed a nearly full node while it freed a deleted topic.

**How it showed.** A sound disk counted a damaged run, so DiskDamaged fired.

**Cause.** The holes were made before the index that omits the dead runs was written.

**Fix.** The index goes first. Only on a file system without room even for that does it still follow, since the holes are then the only way to make room.

**Test.** `a_crash_while_holes_are_made_leaves_no_damage`.
