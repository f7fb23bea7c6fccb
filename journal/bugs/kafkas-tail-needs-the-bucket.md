# Kafka's consumer needs the bucket for records that are on the disks

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** The bucket is down, and a consumer that is one batch behind connects, as it does after any takeover or rebalance. It gets none of 50 records in 30 s, while Pulsar's consumer gets all. A group's first commit at that offset timed out too.

**Cause.** `Locator::pick` in `topics/src/subscription/locator.rs` first looks as many entries back as the consumer is messages behind, and then bisects. With batches, that is far back in the history.

**Proposed fix.** A search must read no older generation than the one that has its answer. Gallop back from the end without jumping over a ledger's first entry, or keep each link's first index.

**Test.** The case `kafka/tail-needs-the-bucket`, which is expected to fail.
