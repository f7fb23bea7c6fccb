# A cluster with over 10,000 shards can never have a feed

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** For 180 brokers of eight threads, `cluster init` chooses 16,384 shards. Creating a feed is then refused, because a topic has 10,000 partitions at most.

**Cause.** The default has no upper bound, and `metadata-core/src/catalogue/feeds.rs` holds a feed to the limit of a topic's partitions.

**Proposed fix.** Cap the default at 8,192 and refuse more, or exempt feeds.

**Test.** The case `limits/no-feed-in-a-large-cluster`, which is expected to fail.
