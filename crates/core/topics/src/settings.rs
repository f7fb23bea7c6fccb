//! The settings of a lane's topics. Every size is for one lane.

use std::time::Duration;

/// The shortest time that a lane's timers can wait.
pub const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// Any shard of the lane may give some of the read budget back, so a read that found none looks again this soon.
pub const READ_BUDGET_POLL: Duration = Duration::from_millis(10);
/// Whatever waits for a client to answer a ping, to ack or to attach looks again this often.
pub const CLIENT_POLL: Duration = Duration::from_millis(20);
/// Any subscription of a namespace may free memory, but only as fast as its consumers ack.
pub const MEMORY_POLL: Duration = Duration::from_millis(500);
/// The wall clock may jump, so a message with a long delay is looked at again this often.
pub const CLOCK_POLL: Duration = Duration::from_secs(10);
/// What a stalled consumer has not taken from the tail cache is dropped after once or twice this time.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// So many sweeps in a row pass over a topic whose slowest subscription goes on, while half of the tail cache is free.
pub const SWEEPS_SPARED_MAX: u8 = 14;
/// So many do if only its quicker subscriptions go on. What is older is a backlog, and must pass through the background
/// window, which paces only reads from storage.
pub const SWEEPS_SPARED_FOR_STALLED: u8 = 1;
/// The longest that a client waits before it reconnects. A consumer that is further behind is reading a backlog.
pub const CLIENT_BACKOFF: Duration = Duration::from_secs(60);
/// How long after a takeover the last owner's clients are awaited. Stock clients take up to 90 s to find that a broker is silent.
pub const RETURN_AFTER_TAKEOVER: Duration = Duration::from_secs(120);
/// The same for clients that are evicted, of which they are told at once.
pub const RETURN_AFTER_EVICTION: Duration = Duration::from_secs(8);
/// How long a client that was sent away may take to come back, if one attempt fails.
pub const RECONNECTION: Duration = CLIENT_BACKOFF.saturating_mul(2);
/// A ledger goes only once its newest message has expired, and a busy topic's open one never has. So under an age
/// limit a generation stays open for a quarter of that age, or for this long if that is more.
pub const OPEN_FOR_MIN: Duration = Duration::from_secs(30);

/// A byte of a snapshot counts this many times. A successor holds up to three snapshots' worth while it loads, and
/// a shard's attaches and ack receipts wait while one is written.
pub const STORED_BYTE: usize = 8;

/// The caches, delays and budgets of a lane's topics.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicTuning {
    /// What a lane keeps for consumers that are a little behind. Beyond it they read from storage.
    pub tail_cache_bytes: usize,
    /// What a lane's reads may hold, fetched or on the way. Beyond it they wait. Backlogs get half.
    /// The cache of what has been fetched from the bucket is as large again.
    pub read_budget_bytes: usize,
    /// The size of one read.
    pub read_bytes: u32,
    /// A limit on how fast a lane that takes publishes may read backlogs, counting 512 bytes more for each entry, or over
    /// twice what is published for their readers if that is more. It slows down while publishes take longer than usual.
    pub backlog_bytes_per_second: u64,
    /// How long an ack without a receipt may wait for others to share its write.
    pub ack_delay_millis: u64,
    /// A Shared or Key_Shared consumer gets no more while it has this many entries unacked.
    pub unacked_entries_max: u32,
    /// A Key_Shared subscription reads no further while this many entries wait for slow consumers.
    pub parked_entries_max: usize,
    /// How many delayed entries a lane keeps track of one by one, at 24 bytes each. Any number may wait beyond that;
    /// they are found by reading them again.
    pub delayed_entries_max: usize,
    /// The least that is written to the state ledger between two snapshots.
    pub snapshot_gap_bytes: usize,
    /// A larger write to the state ledger is split over several entries.
    pub state_entry_bytes: usize,
    /// What a lane's shards together leave unconfirmed of their state ledgers. The rest of a large write waits.
    pub state_window_bytes: usize,
    /// How many records, names and runs of fingerprints a lane loads in one turn after a takeover. It also paces the
    /// reviewing and freeing of names.
    pub load_steps_per_turn: usize,
    /// How long a connection has to answer a ping before a rival takes its producer or consumer.
    pub probe_millis: u64,
    /// A producer must read its receipts before it sends more once this many are unread, at 16 bytes each. That falls
    /// to a 256th as its namespace's memory runs out.
    pub unread_receipts_max: usize,
    /// A producer is pinged after this many receipts. Its answer lets their fingerprints go.
    pub receipts_per_ping: u32,
    /// How long a producer may stay away and still have its resends recognised, and its sequence number kept.
    pub producer_memory_seconds: u64,
    /// How much of that holds however short its namespace is of memory. A reader's place is kept for as long.
    pub assured_memory_seconds: u64,
    /// How long the retention waits for the next chunk of a message before it takes the earlier ones. The send then fails.
    pub chunk_pause_seconds: u64,
    /// How often retention is applied.
    pub retention_interval_millis: u64,
    /// A shard rolls this often, beyond the first few times, in order to delete less than a megabyte.
    pub small_roll_seconds: u64,
    /// How many transactions' numbers a coordinator reserves with one write.
    pub transaction_block: u64,
    /// For how long it remembers how a transaction has ended.
    pub transaction_memory_seconds: u64,
    /// How many keys one pass of compaction takes in, at about 36 bytes each. More take several passes.
    pub compaction_keys_max: usize,
    /// Whether a topic counts its messages from its creation, and not only from its first client that goes by indices.
    pub indexes_new_topics: bool,
    /// The limits on what clients can make the lane keep.
    pub budgets: BudgetTuning,
}

impl Default for TopicTuning {
    fn default() -> Self {
        Self {
            tail_cache_bytes: 64 << 20,
            read_budget_bytes: 128 << 20,
            read_bytes: 256 << 10,
            backlog_bytes_per_second: u64::MAX,
            ack_delay_millis: 80,
            transaction_block: 1 << 16,
            transaction_memory_seconds: 6 * 3600,
            compaction_keys_max: 1_700_000,
            unacked_entries_max: 50_000,
            parked_entries_max: 10_000,
            delayed_entries_max: 1_000_000,
            snapshot_gap_bytes: 8 << 10,
            state_entry_bytes: 512 << 10,
            state_window_bytes: 8 << 20,
            load_steps_per_turn: 50_000,
            probe_millis: 3_000,
            unread_receipts_max: 1 << 22,
            receipts_per_ping: 32,
            chunk_pause_seconds: 600,
            producer_memory_seconds: 7 * 24 * 3600,
            assured_memory_seconds: 6 * 3600,
            retention_interval_millis: 5_000,
            small_roll_seconds: 1800,
            indexes_new_topics: false,
            budgets: BudgetTuning::default(),
        }
    }
}

impl TopicTuning {
    /// For how long a client that has left is remembered whatever that costs.
    pub(crate) fn assured_memory(&self) -> Duration {
        Duration::from_secs(self.assured_memory_seconds.min(self.producer_memory_seconds))
    }

    /// How many unread receipts a producer may have however short memory is: enough if it answers each ping before the next.
    pub(crate) fn fingerprints_assured(&self) -> usize {
        2 * self.receipts_per_ping as usize
    }
}

/// The limits on what clients can make a lane keep. A namespace gets three quarters of each budget at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BudgetTuning {
    /// For what stays until a client removes it: topics, subscriptions, producers and consumers.
    pub fixed_bytes: usize,
    /// For what grows while somebody is slow: the entries that consumers hold, the gaps between their acks, and
    /// requests that wait for a takeover or for storage.
    pub elastic_bytes: usize,
    /// The most topics of one shard. Clients can choose a topic's shard by its name, and each closed generation's
    /// record lists the shard's topics and must fit in one request to etcd.
    pub topics_per_shard: usize,
    /// The most subscriptions and readers of one topic. Every publish visits them all.
    pub subscriptions_per_topic: usize,
    /// The most consumers of one subscription. A delivery or an ack may visit them all.
    pub consumers_per_subscription: usize,
    /// How many entries a namespace's subscriptions may be offered in one turn of a lane. Large entries, long lists
    /// of consumers and attaches count as several. The rest waits for the next turn.
    pub steps_per_turn: usize,
}

impl Default for BudgetTuning {
    fn default() -> Self {
        Self {
            fixed_bytes: 512 << 20,
            elastic_bytes: 256 << 20,
            topics_per_shard: 100_000,
            subscriptions_per_topic: 10_000,
            consumers_per_subscription: 2_000,
            steps_per_turn: 100_000,
        }
    }
}
