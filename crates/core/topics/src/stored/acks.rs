//! A cursor's acks, as several records have them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Acks as the state ledger has them. Applying them twice, or with others, loses nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acks {
    /// Every entry before this offset is acked.
    pub floor: u64,
    /// So is every entry in these.
    pub ranges: Vec<Range<u64>>,
    /// Batches that are acked in part, each with one bit for every message that is still unacked.
    pub partial: Vec<(u64, Vec<i64>)>,
    /// More acks, where they lie close together: bit `b` of word `w` stands for the offset `64 * w + b`.
    pub words: Vec<(u64, u64)>,
}
