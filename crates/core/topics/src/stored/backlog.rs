//! The state ledger's records about backlogs.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::subscription_id::SubscriptionId;
use crate::api::DropReason;

/// A record's place in this list is its number.
#[derive(Debug, Serialize, Deserialize)]
pub enum BacklogRecord {
    /// The sizes of the entries that follow those that are known.
    Added(SavedSizes),
    /// The sizes of the entries from this offset up to the checkpoint. It replaces all that is known.
    Sizes(u64, Vec<SavedSizeSpan>),
    /// About how many messages have ever been dropped from a subscription, for each reason that has dropped any.
    Dropped(SubscriptionId, Vec<(DropReason, u64)>),
    /// The sizes of entries from this offset on, which had been summed and have since been read.
    Learnt(u64, SavedSizes),
    /// Follows `Dropped`, with exactly how many entries have been dropped since the cluster reached level 2.
    DroppedEntries(SubscriptionId, Vec<(DropReason, u64)>),
}

/// The sizes of some consecutive entries.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedSizes {
    /// Of each one.
    pub bytes: SmallVec<[u32; 4]>,
    /// In each one. It is empty if none is a batch of several.
    pub messages: SmallVec<[u32; 4]>,
}

/// What is known of some consecutive entries.
#[derive(Debug, Serialize, Deserialize)]
pub enum SavedSizeSpan {
    /// Each one's size.
    Each(SavedSizes),
    /// Only their sums.
    Summed {
        /// Their number, their messages and their bytes.
        total: [u64; 3],
        /// By how many bytes it may be wrong to take them to be alike.
        error: u64,
        /// The same sums for those that acks had passed by.
        gaps: Option<[u64; 3]>,
    },
}
