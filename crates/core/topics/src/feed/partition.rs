//! What a feed's partition has that other topics lack.

use crate::entries::Offset;
use crate::stored::Pointer;

/// How many of the latest entries make up most of the mean size.
const MEAN_OF: u64 = 64;

#[derive(Debug)]
pub struct FeedPartition {
    /// Until its creation is confirmed, nothing may be appended to its ledger, and so it has no sources.
    pub has_begun: bool,
    /// See [`FeedRecord::Spared`](crate::stored::FeedRecord::Spared).
    pub is_spared: bool,
    /// The last pointer that this owner has seen at the end, with its offset.
    pub last: Option<(Offset, Pointer)>,
    recent_bytes: u64,
}

impl Default for FeedPartition {
    fn default() -> Self {
        Self { has_begun: false, is_spared: false, last: None, recent_bytes: 256 * MEAN_OF }
    }
}

impl FeedPartition {
    /// About the size of the entries that its pointers have lately led to. Its own ledger says nothing of that.
    pub fn mean_bytes(&self) -> u64 {
        self.recent_bytes / MEAN_OF + 1
    }

    #[inline]
    pub fn note_size(&mut self, bytes: u64) {
        self.recent_bytes = self.recent_bytes - self.recent_bytes / MEAN_OF + bytes;
    }
}
