//! The settings of a broker's catalogue: the table `[catalogue]` of its file.

use std::num::NonZeroU32;

/// Every limit is for one broker. Work beyond a limit waits in a queue, unless the limit says otherwise.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// One namespace may use one part in this many of each of the next four limits.
    pub namespace_share: NonZeroU32,
    /// Reads and writes that etcd has not answered.
    pub transactions_in_flight: NonZeroU32,
    /// Schemas and pages of names on their way from or to etcd.
    pub bytes_in_flight: NonZeroU32,
    /// Lists of topics, or of a topic's schemas, that are being gathered.
    pub listings: NonZeroU32,
    /// Threads that parse schemas and match patterns.
    pub workers: NonZeroU32,
    /// How fast one namespace may delete names and schemas. etcd keeps what is deleted for a minute or two, so
    /// a namespace that deleted and created without pause would fill it however small its quota.
    pub deleted_bytes_per_second: NonZeroU32,
    /// How many seconds' worth it may delete at once.
    pub deletion_burst_seconds: u64,
    /// While etcd holds more than this, only the namespaces that the operator has given a quota may grow. It
    /// must leave etcd room for the records of shards and ledgers; `ledgerline meta` allows it 8 GiB in all.
    pub store_bytes: u64,
    /// How often etcd is asked how much it holds.
    pub store_check_millis: u64,
    /// Namespaces in which a client watches topics. A watcher of one more is refused, and its client polls.
    pub watched_namespaces: usize,
    /// How much of a watched namespace's latest changes is kept. A watcher that lags more is sent the whole list.
    pub watch_history_bytes: usize,
    /// How long a watcher's question waits for a change. A namespace that nobody has asked about for twice as
    /// long is no longer followed.
    pub watch_poll_millis: u64,
}

impl Default for Limits {
    fn default() -> Self {
        let positive = |number| NonZeroU32::new(number).expect("every default is positive");
        Self {
            namespace_share: positive(8),
            transactions_in_flight: positive(2048),
            bytes_in_flight: positive(32 << 20),
            listings: positive(16),
            workers: positive(4),
            deleted_bytes_per_second: positive(256 << 10),
            deletion_burst_seconds: 60,
            store_bytes: 2 << 30,
            store_check_millis: 2000,
            watched_namespaces: 512,
            watch_history_bytes: 128 << 10,
            watch_poll_millis: 10_000,
        }
    }
}
