# A limit that was set on a backlog miscounted what it dropped

**Found by** the simulator, in seed 85691100092786 at `cab204dd`: 64 messages had expired, and 63 were counted.

**Cause.** Sums of unlike batches ended wherever a limit may stop only if the topic had a limit when they were made. The seed lifts its time to live for a while. A sum then reached across a ledger's end, and the drop was counted by an estimate of its part. The same befell a subscription that went back to acked messages under a limit.

**Fix.** Such sums end there in every backlog, and under a limit in all that is retained (`topics/src/backlog/tidy.rs`).

**Cost.** Those entries keep a sum for each ledger and each span of the timeline, in memory and in snapshots. Like batches and single messages need none.

**What is left.** If messages were summed with neither a limit nor a subscription that lacked them, and get both later, their drops are counted to within a sixteenth, or 16. To be exact there, every topic would bear that cost.

The same holds where acks end inside a sum whose entries the present owner has not read, as after a takeover (`known_issue_an_ack_inside_a_sum_blurs_no_count`). To be exact, it must read those entries before each drop, or keep every batch's size for a backlog of any length. Neither was tried.

**Tests.** `a_limit_that_is_set_on_a_backlog_counts_what_it_drops_exactly` and `what_expires_after_a_seek_back_is_counted_exactly`.
