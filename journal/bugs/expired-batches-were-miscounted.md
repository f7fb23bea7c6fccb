# A thousand expired messages were counted as 25

**Found by** an independent test of limits.

**How it showed.** A time to live dropped a compressed batch of 1,000 messages, and left 40 single ones. The statistics told 25 drops, and a backlog of 1,014.

**Cause.** [Sizes are summed](../one-backlog.md) while the error stays under 16 KiB, and a miscounted message counted as one of the mean size. Compressed ones have a few bytes each.

**Fix.** A sum also bounds its error in messages, by a sixteenth of those that follow, or 16. Under a time to live or a limit that evicts, no sum of unlike batches reaches across a place where
such a drop can end: the end of a ledger, or of a span of the timeline. Those counts are then exact.

**Cost.** Under such a limit, a backlog of unlike batches keeps about 70 bytes for each of those places.

**Limits.** A skip, and the first drops of a limit that is set on an old backlog, are only within the bound. So are sums that an earlier build made, within its own.

**Tests.** `batches_of_any_sizes_are_counted_exactly_as_they_expire_and_their_messages_nearly`, `a_skipped_batch_of_tiny_messages_is_not_taken_for_the_single_ones_that_follow_it` and `backlog/compressed-batch-expires`.
