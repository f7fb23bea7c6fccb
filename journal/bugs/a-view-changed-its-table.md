# A view changed its table, in two ways

**Both are mended.** The simulator's routing service found them before [compaction](../compaction.md) was merged.

**A consumer waited for a message that was gone.** A durable consumer was told the last ID, was sent nothing, and came back. It counted as untouched, and got a newer table, which lacked that message. Now the answer to that question fixes the view too.

**A reader missed deletions.** It came back and named the last entry that it had taken. Retention had trimmed that entry, but nothing after it. The reader counted as overtaken, and got the newest table, which has no tombstones. Now it goes on just after the deleted entry.

**Test.** `sim --routing`, and the tests in `pulsar/src/tests/compaction.rs`.
