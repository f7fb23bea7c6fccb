//! A node's tuning: mostly the sizes that bound its memory and its journal. All may change between starts.

use ledger::{EntryRef, Timeouts};

/// A storage node derives these from its settings, and tests choose them freely.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The most that the node may store, journal included. Without it, the file system is the limit.
    pub capacity_bytes: Option<u64>,
    /// With less free space than this the node is full. The rest is for acks, flushes and recoveries.
    pub reserve_bytes: u64,
    /// The journal may grow to this size. It needs about three times `buffer_bytes`, and with less, flushes come early.
    pub journal_bytes: u64,
    /// The size of each of the journal's files.
    pub segment_bytes: u64,
    /// Journal writes are padded to this, so that a torn one cannot harm an earlier one.
    pub block_bytes: u64,
    /// Entries waiting in memory. At this size they are flushed as one chunk, and intake stops at twice as much.
    pub buffer_bytes: u64,
    /// Chunks are written, and scrubbed, in pieces of this size.
    pub piece_bytes: u64,
    /// How many chunks share an index: at most 64.
    pub group_chunks: u64,
    /// The unit of reading: a run ends once it has this size.
    pub run_bytes: u64,
    /// An entry of this size is *large*: it is worth a read of its own, so it may stay where the journal has written it.
    pub large_entry_bytes: u64,
    /// A segment of the journal is kept as a chunk only if large entries fill so many hundredths of it.
    pub kept_percent: u64,
    /// The memory for what has been read of the indexes. The least recently used are dropped.
    pub index_cache_bytes: u64,
    /// What the reads that are under way may bring, for each class of connection.
    pub reading_bytes: u64,
    /// How long a frame may wait for those of other busy lanes that are due, so that they share a sync. A lone append
    /// never waits.
    pub sync_wait_micros: u64,
    /// When to report that a shard's owner is silent. It should be the same as the brokers'.
    pub timeouts: Timeouts,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            reserve_bytes: 256 << 20,
            journal_bytes: 256 << 20,
            segment_bytes: 8 << 20,
            block_bytes: 4 << 10,
            buffer_bytes: 32 << 20,
            piece_bytes: 512 << 10,
            group_chunks: 64,
            run_bytes: 64 << 10,
            large_entry_bytes: 16 << 10,
            kept_percent: 85,
            index_cache_bytes: 64 << 20,
            reading_bytes: 8 << 20,
            sync_wait_micros: 500,
            timeouts: Timeouts::default(),
        }
    }
}

impl Settings {
    /// Blocks are a multiple of this, so replay finds batches whatever the setting was.
    pub(crate) const BLOCK_BYTES_MIN: u64 = 64;
    const SEGMENTS_MIN: u64 = 8;

    /// So small that a few hundred entries cause flushes, evictions and the reuse of segments.
    pub fn tiny() -> Self {
        Self {
            reserve_bytes: 8 << 10,
            journal_bytes: 32 << 10,
            segment_bytes: 4 << 10,
            block_bytes: 64,
            buffer_bytes: 4 << 10,
            piece_bytes: 1 << 10,
            group_chunks: 4,
            run_bytes: 256,
            large_entry_bytes: 56,
            kept_percent: 10,
            index_cache_bytes: 1 << 10,
            sync_wait_micros: 0,
            ..Self::default()
        }
    }

    #[inline]
    pub(crate) fn is_large(&self, entry: &EntryRef) -> bool {
        entry.bytes.len() as u64 >= self.large_entry_bytes && entry.time.get().is_some()
    }

    /// Whether a segment of this `length` wastes little enough, if it has so many bytes of large entries.
    pub(crate) fn is_worth_keeping(&self, large_bytes: u64, length: u64) -> bool {
        large_bytes.saturating_mul(100) >= length.saturating_mul(self.kept_percent).max(1)
    }

    /// The nearest settings that fit each other, and that leave most of a small capacity to entries.
    pub(crate) fn normalized(mut self) -> Self {
        let capacity = self.capacity_bytes.unwrap_or(u64::MAX);
        self.reserve_bytes = self.reserve_bytes.min(capacity / 8);
        self.journal_bytes = self.journal_bytes.min(capacity / 4);
        self.block_bytes = self.block_bytes.max(1).next_multiple_of(Self::BLOCK_BYTES_MIN);
        let segment_bytes = self.segment_bytes.min(self.journal_bytes / Self::SEGMENTS_MIN);
        self.segment_bytes = segment_bytes.max(8 * self.block_bytes).next_multiple_of(self.block_bytes);
        self.journal_bytes = self.journal_bytes.max(Self::SEGMENTS_MIN * self.segment_bytes);
        self.buffer_bytes = self.buffer_bytes.max(1);
        self.piece_bytes = self.piece_bytes.max(1).next_multiple_of(self.block_bytes);
        self.group_chunks = self.group_chunks.min(64);
        self
    }
}
