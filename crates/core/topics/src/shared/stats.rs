//! What a lane's topics count.

use serde::Serialize;

/// Counters since the lane started, then gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TopicStats {
    /// Messages stored. A batch counts as all of its messages.
    pub published_messages: u64,
    /// Their size.
    pub published_bytes: u64,
    /// Sends that were acknowledged without being stored again.
    pub duplicates: u64,
    /// Fingerprints and producer names that were given up because no producer came back for them.
    pub fingerprints_expired: u64,
    /// Those of them that may have gone before their time, because their namespace was short of memory.
    pub fingerprints_expired_early: u64,
    /// Messages sent to consumers.
    pub delivered_messages: u64,
    /// Their size.
    pub delivered_bytes: u64,
    /// Entries delivered from the tail cache.
    pub cache_hits: u64,
    /// Entries delivered after a read from storage.
    pub cache_misses: u64,
    /// Those of them that were stored less than a second before: the cache is too small.
    pub fresh_misses: u64,
    /// Entries that acks have named.
    pub acks: u64,
    /// The published messages that took the flat path.
    pub flat_publishes: u64,
    /// The delivered messages that did.
    pub flat_deliveries: u64,
    /// The acks that did.
    pub flat_acks: u64,
    /// Bytes written to state ledgers.
    pub state_bytes: u64,
    /// Snapshots written to state ledgers.
    pub snapshots: u64,
    /// Transactions that its coordinators have committed.
    pub transactions_committed: u64,
    /// Those that they have aborted.
    pub transactions_aborted: u64,
    /// Those of them whose time was up.
    pub transactions_timed_out: u64,
    /// Acks in transactions that were refused, because their messages were acked or held.
    pub transaction_conflicts: u64,
    /// Volumes that have replaced old generations.
    pub merges: u64,
    /// Tables that compaction has made.
    pub compactions: u64,
    /// Their size.
    pub compaction_bytes: u64,

    /// Topics that exist.
    pub topics: usize,
    /// Producers that are attached.
    pub producers: usize,
    /// Consumers that are attached.
    pub consumers: usize,
    /// How much of [`TopicTuning::tail_cache_bytes`](crate::TopicTuning) is in use.
    pub tail_cache_bytes: usize,
    /// How much of [`TopicTuning::read_budget_bytes`](crate::TopicTuning) is in use.
    pub read_bytes: usize,
    /// How much of [`TopicTuning::delayed_entries_max`](crate::TopicTuning) is in use.
    pub delayed_entries: usize,
    /// How many subscriptions share it.
    pub delaying_subscriptions: usize,
}
