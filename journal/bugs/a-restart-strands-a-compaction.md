# A broker's restart stranded a compaction's blocks

**Found by** two independent tests, of the core and of full disks. 451d1bec has it too.

**How it showed.** A topic that had a table was compacted again, and its broker was killed in the middle. What was written stayed on the disks. If no whole table fitted beside that, the compaction waited until room was added, and retention freed nothing of the topic. Nothing was lost.

**Cause.** A pass is not durable. Its blocks lay behind the live table, and a shelf is trimmed only from its start. So they went only after a later pass had ended, whose room they had taken.

**Fix.** A pass writes to a shelf that has no table, and the topic gets a further one if need be. Usually two take turns. Dead blocks then always lie at a shelf's start, or on one without a table, and are trimmed. So a later pass can also give up on full disks, as a first one did.

Shelves are kept until their topic is deleted. A new one for each table was rejected, since deleting a ledger takes a roll and a snapshot.

**Cost.** The state ledger has the new records `FurtherShelf` and `TableOn`, which earlier builds refuse. Each shelf takes a topic's memory, and counts as one in its shard's limit.

**Limit.** What an earlier build has stranded goes only with the table before it.

**Tests.** `compaction/restart-strands-a-compaction`, and `a_pass_that_a_takeover_cuts_short_leaves_nothing_behind_the_old_table`.
