//! What a client needs in order to go by indices, which count a topic's messages one by one, and not by message IDs.

use ledger::WallTime;
use message::Metadata;
use serde::{Deserialize, Serialize};

/// No entry holds more messages than this many bits can count.
pub(crate) const BATCH_BITS: u32 = message::BATCH_MESSAGES_MAX.ilog2();

/// Where a reader is to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// To the oldest entry that is kept. It is told no index above the offset of a group that holds the topic.
    First,
    /// Past all that can be read. The messages of open transactions are still to come from there.
    End,
    /// To the entry that has this index, or else to the next one.
    Index(u64),
    /// To the first entry that was published at this time or later, or to one before it.
    Time(WallTime),
    /// As [`Self::Index`], or without one as [`Self::End`]. The topic is to begin there, unless somebody holds what lies before.
    NewFirst(Option<u64>),
}

/// Where a reader has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Located {
    /// For the entries that it will be sent.
    pub scale: Scale,
    /// None of those has a lower index. If it has gone to an index, the first of them begins here, if it is shown.
    pub index: u64,
    /// The index after every message that had been confirmed when it asked.
    pub end: u64,
}

/// How far a reader is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The index after the topic's last confirmed message. A deposed owner's is too low.
    pub end: u64,
    /// Whether it has been sent all before that which it will ever be sent.
    pub has_all: bool,
    /// The same, leaving out what lies behind an open transaction.
    pub has_all_readable: bool,
    /// The entries before this offset have been acked, or have expired.
    pub wanted_from: u64,
}

/// How the entries of a topic are indexed. That never changes, unless a loss is accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scale {
    /// The offset of the first entry that has an index.
    pub(crate) first: u64,
    /// That entry's index.
    pub(crate) origin: u64,
    /// The entries from this offset on say their indices. Each earlier one has room for the largest batch.
    pub(crate) written_from: u64,
}

impl Scale {
    /// The index of the first message of the entry at `offset`. An entry that an operator has given up may have none.
    pub fn index_of(&self, offset: u64, metadata: &Metadata) -> Option<u64> {
        if offset >= self.written_from {
            metadata.index()
        } else {
            (offset >= self.first).then(|| self.spaced_index(offset))
        }
    }

    /// That of an entry from `first` to `written_from`.
    pub(crate) fn spaced_index(&self, offset: u64) -> u64 {
        debug_assert!((self.first..=self.written_from).contains(&offset));
        self.origin + ((offset - self.first) << BATCH_BITS)
    }
}

/// Why a batch of an idempotent producer is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unplaced {
    /// The topic lacks an earlier batch of its producer's, which may yet come.
    Ahead,
    /// It does not follow the producer's last batch, and never will.
    OutOfOrder,
    /// It is stored already, at an index that is no longer known.
    StoredBefore,
    /// The producer has gone on to a later epoch.
    OldEpoch,
    /// The namespace has no memory for another producer.
    NoRoom,
}
