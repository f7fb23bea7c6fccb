# Kafka's consumer needed the bucket for records that were on the disks

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** The bucket was down, and a consumer that was one batch behind connected, as it does after any takeover or rebalance. It got none of 50 records in 30 s, while Pulsar's consumer got all. A group's first commit at that offset timed out too.

**Cause.** The search for an offset first looked as many entries back as the consumer was messages behind, and then bisected. With batches, that is far back in the history.

**Fix.** A guess stops at the first entry of each of the last three ledgers, and then at the first entry on the disks. It goes beyond one of those only once that entry has turned out to be too late.

**Cost.** A search far back takes up to four more reads. One for an entry in the bucket may still read older ones there.

**Tests.** `a_search_reads_nothing_older_than_a_recent_entrys_ledger_and_nothing_from_the_bucket_for_the_disks`, and the case `kafka/tail-needs-the-bucket`.
