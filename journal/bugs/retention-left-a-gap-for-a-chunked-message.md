# Retention left a gap where a chunked message was

**Found by** an independent test of the core. A chunked message crossed a roll, and another producer's message fell between its chunks. Once retention had taken the older ledger, a new reader got the messages before and after it, but not the message itself.

**Cause.** A message has its place at its last chunk. Its other chunks were kept only while a subscription needed it, or it was the topic's last. To keep them for every message that is left would keep every ledger, since the one with those chunks begins inside another message.

**Fix.** The topic's start still moves past the older ledger, so its own messages go on time and keep nothing. But the ledger stays on the disks until the start has passed that last chunk, and deliveries and a first compaction read chunks from before the start.
That is done only if another message ends between the chunks. Otherwise the message that is cut is the oldest, and leaves no gap.

**Cost.** Such a topic keeps about one ledger more than its retention asks for. The state ledger has a new record.

The simulator's checker learnt of a size limit's work only by a trim. In seed 89321100070598 at `770fdc6e` it therefore expected an acked message of such a ledger after a seek. It now allows for that, as it does for a volume.

**In a feed** the gap stayed at first, since each source let go of its own oldest message. A source now keeps the ledger for every message that crosses, and the feed keeps its pointers as any topic keeps chunks.
A pointer before its source's start is followed only into such a ledger, and yields nothing but an early chunk.

**What is left.** A reader can still meet the gap at a message that an earlier build stored.

**Tests.** `retention_leaves_no_gap_in_a_feed_where_a_message_crosses_a_roll`, `retention_leaves_no_gap_where_a_message_crosses_from_a_ledger_that_it_lets_go` and `the_first_table_has_a_message_whose_first_chunk_lies_before_the_topics_start`.
