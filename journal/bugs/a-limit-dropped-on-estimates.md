# A backlog limit dropped messages before it was reached

**Found by** the simulator, in seeds 42637600024067, 42637600048527, 28106100015971 and 28106100013444. The second cause came from reading the code, and an independent test of the core showed it on the real program, at a tenth of the limit: with delays of two lengths, with other subscriptions' gaps, and for a consumer that is not durable. Its three scripts now pass.

**How it showed.** A subscription skipped a ledger with up to 8% less than the limit unacked behind it.

**Causes.** We printed the sizes and the cursor at each drop.

1. A last chunk weighs what its producer says that the message has, and the simulated producers say far too much. The only bound was the ledgers' bytes, which include the acked entries. All four seeds have such a chunk unacked. We had suspected summed sizes, wrongly.
2. Summed sizes had their own fault. A limit believed a sum's estimate of its parts, so small gaps weighed as much as their large neighbours. A feed's limit could drop up to 16 KiB or a sixteenth too much.

**Fix.** A limit that evicts goes by bounds (`topics/src/backlog/bounds.rs`). A ledger counts with its bytes less the most that can be acked. Part of a sum counts less the sum's error.
Gaps in a sum count in full only while their own sum is true, and otherwise each as the sum's smallest entry. A reader that is away is judged by the same rule, and so are the gaps under a limit that holds producers back.

**Cost.** A limit may act late: by up to a ledger, or in a feed or among chunks by about a fifth, or 48 KiB. After a takeover, gaps that were summed count only once they are read again.
The errors of sums that reads have cut are taken not to add up, which we argued and tested at random, but did not prove.

**Tests.** `pulsar/src/tests/backlog_limits.rs`, and `a_feeds_backlog_limit_does_not_take_small_messages_for_their_large_neighbours`. All fail without the fix. The four seeds pass with the fix alone.

## What is left

A feed's ledgers hold only pointers, so nothing there bounds a last chunk's word. That is now mended where the chunk is sent: an upload sums its chunks' stored sizes, and a last chunk whose message claims more is refused
(`a_last_chunk_is_refused_if_its_message_claims_more_than_its_chunks_have`, and the planted bug `believe-chunked-size`). It could not be done while a replicator's chunks had to be taken. The sum is a record of level 2, so until an upgrade is
finalized, a message whose topic changes hands between its chunks is still believed. To refuse those would fail honest messages during every upgrade. Two other fixes were weighed. To count the chunks as they join is undone when a read learns the claim again. To let each chunk weigh for itself would hide every message that is delivered and not acked.

`backlogSize` still shows the estimate of summed gaps, which can be ten times too much or too little. The manual [calls it an estimate](../counting-drops.md), as Pulsar's does. To be exact it would need a size for each gap, or a sum for each subscription, in memory and in the state ledger.
