//! The sizes of a broker's catalogue that follow from its settings, or that tests vary.

use std::num::NonZeroU32;

/// Every limit is for one broker.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The memory of all [work](super::Work) that is under way.
    pub work_bytes: usize,
    /// How fast a small namespace may delete names and schemas. etcd keeps what is deleted for a minute or two, so
    /// a namespace that deleted and created without pause would fill it however small its quota.
    pub deleted_bytes_per_second: NonZeroU32,
    /// While etcd holds more than this, only the namespaces that the operator has given a quota may grow. It
    /// must leave etcd room for the records of shards and ledgers; `ledgerline meta` allows it 8 GiB in all.
    pub store_bytes: u64,
    /// How much of a watched namespace's latest changes is kept. A watcher that lags more is sent the whole list.
    pub watch_history_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            work_bytes: 64 << 20,
            deleted_bytes_per_second: NonZeroU32::new(256 << 10).expect("it is not zero"),
            store_bytes: 2 << 30,
            watch_history_bytes: 128 << 10,
        }
    }
}
