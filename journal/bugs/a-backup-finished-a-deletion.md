# A restored deletion took a newer topic

**Found by** an independent test of the operator's tools.

**What happened.** The backup was taken during a topic's deletion, and the topic was made anew. After the restore its record and schema went, and a consumer got 0 of 30 messages.

**The cause.** The nodes wrote the newer topic beside the backup's record of the deletion, which a broker then finished.

**The fix.** [The catalogue has one history](../one-catalogue.md), so that record is gone before any broker can read it.

**The test** is `metadata/backup-during-a-deletion`, and in CI the planted bug `ReinstateWithoutDeletions`.
