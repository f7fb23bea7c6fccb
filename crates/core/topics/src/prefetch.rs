//! The passes in which a batch of work is [prefetched](ledger::prefetch).

pub use ledger::prefetch::*;

/// One walk over a batch of work. Each follows the pointers that the one before has fetched, so the whole batch waits for
/// memory only once for each pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// A shard's own fields.
    Shard,
    /// The shard's queues and lists, which say what topics are next.
    Lists,
    /// A topic's own fields.
    Topic,
    /// Its subscriptions, and the way to its producers' names.
    Parties,
    /// What those point to, and the names.
    Details,
    /// What the names point to.
    Leaves,
}

impl Pass {
    /// In their order.
    pub const ALL: [Self; 6] =
        [Self::Shard, Self::Lists, Self::Topic, Self::Parties, Self::Details, Self::Leaves];
}
