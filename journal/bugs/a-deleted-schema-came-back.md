# After a restore, a message named a deleted topic's schema

**Found by** an independent test of the operator's tools.

**What happened.** A topic was deleted after the backup, and made anew as a feed's source. Its messages' `cents` were then read as `kilos`.

**The cause.** Neither the nodes nor a rebuild repeated a schema's deletion.

**The fix.** [The catalogue has one history](../one-catalogue.md), which comes back with its deletions.

**The test** is `metadata/plain-topic-outlives-a-restore`.
