//! The state ledger's records about transactions. A variant's place in its list is its number.

use std::ops::Range;

use ledger::WallTime;
use message::TransactionId;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::subscription_id::SubscriptionId;
use crate::api::transactions::{Announcer, Ending};

/// What a topic knows of the transactions that use it.
#[derive(Debug, Serialize, Deserialize)]
pub enum TransactionRecord {
    /// These entries are a transaction's, and it is undecided.
    Sent(TransactionId, Range<u64>),
    /// Entries that are undecided or void begin at this offset. The batch size is that of the last message before them.
    Edge(u64, Option<u32>),
    /// A transaction holds an ack.
    Holds(TransactionId, SubscriptionId, SavedHold),
    /// It has ended. If it has committed, its acks follow in the same commit.
    Ended(TransactionId, Ending),
    /// These entries are never shown.
    Void(SavedSet),
    /// The topic stands for a coordinator.
    Coordinator(CoordinatorRecord),
    /// These entries end at an edge, and are all chunks that others follow.
    EarlyRow(Range<u64>),
    /// A client of Go's has said that a transaction will send to this topic. Only its subject matters, and `None` is ignored.
    Announced(TransactionId, Option<(Announcer, Sighting)>),
    /// The record of its ending may have been lost. If its coordinator does not know it, its entries are shown.
    Salvaged(TransactionId),
    /// Follows the `Place` with this key. These entries were decided when it was put at the latest.
    Gaps(#[serde(with = "postcard::fixint::le")] u64, Vec<Range<u64>>),
    /// Until no entry is undecided, `Keys` follows for each entry from this offset on that needs it. It is void for earlier ones.
    KeysFrom(u64),
    /// The hashes of the keys of an entry that is a transaction's, or shares a key with an earlier one of these.
    Keys(u64, Vec<u64>),
    /// An operator has made void every `Announced` before this.
    AnnouncersForgotten,
}

/// How sends have named a transaction that was announced. Only release 0.1.0 acts on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sighting {
    /// None has.
    None,
    /// Only outside batches.
    Alone,
    /// Its producer batches.
    InBatch,
}

/// An ack that takes effect if its transaction commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedHold {
    /// The entry.
    pub offset: u64,
    /// How many messages it has, if the ack is for only some.
    pub messages: u32,
    /// One bit for each of those. It is empty if the ack is for the whole entry.
    pub taken: Vec<i64>,
    /// Whether the ack is for all earlier entries too.
    pub is_cumulative: bool,
}

/// What a coordinator has promised. A bare `u64` is a transaction's number, or the first of a block.
#[derive(Debug, Serialize, Deserialize)]
pub enum CoordinatorRecord {
    /// A block of numbers, of which any may have been given out.
    Reserved {
        /// They are higher than any earlier block's.
        numbers: Range<u64>,
        /// Whose transactions they are.
        subject: SmolStr,
        /// No less than the timeout of any of them.
        timeout_seconds: u32,
    },
    /// A transaction has ended. A commit is unsettled from here on.
    Ended(u64, Ending),
    /// Every participant has saved this commit.
    Settled(u64),
    /// A successor has found the block, and will abort what is left of it at this time.
    Inherited(u64, WallTime),
    /// Since this time, all of the block that has not committed is aborted.
    Retired(u64, WallTime),
    /// The block is gone, but for its unsettled commits.
    Forgotten(u64),
    /// In a snapshot, the block's transactions with this ending.
    Endings(u64, Ending, SavedSet),
    /// In a snapshot, the unsettled commits, and the end of the highest block that there has been.
    Remainder(SavedSet, u64),
}

/// A set of numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedSet {
    /// It has all of these.
    pub ranges: Vec<Range<u64>>,
    /// It has `64 * w + b` if bit `b` of word `w` is set.
    pub words: Vec<(u64, u64)>,
}
