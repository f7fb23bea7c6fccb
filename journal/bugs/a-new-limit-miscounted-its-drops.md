# A limit that was set on a backlog miscounted what it dropped

**Found by** the simulator, in seed 85691100092786 at `cab204dd`: 64 messages had expired, and 63 were counted.

**Cause.** Sums of unlike batches ended wherever a limit may stop only if the topic had a limit when they were made. The seed lifts its time to live for a while. A sum then reached across a ledger's end, and the drop was counted by an estimate of its part. The same befell a subscription that went back to acked messages under a limit.

**Fix.** Such sums end there in every backlog, and under a limit in all that is retained (`topics/src/backlog/tidy.rs`).

**Cost.** Those entries keep a sum for each ledger and each span of the timeline, in memory and in snapshots. Like batches and single messages need none.

**Replaced.** That left two cases: messages that were summed before they had a limit or a subscription that lacked them, and acks that end inside a sum. Those boundaries are now gone, and [entries are counted in place of messages](../counting-drops.md).

**Tests.** `a_limit_that_is_set_on_a_backlog_counts_what_it_drops_exactly` and `what_expires_after_a_seek_back_is_counted_exactly`.
