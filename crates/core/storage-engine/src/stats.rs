//! What a node tells its operator.

/// A node's metrics. Counters run from the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Entries taken from owners, including any that were sent twice.
    pub entries_appended: u64,
    /// The size of their payloads.
    pub bytes_appended: u64,
    /// Appends refused for any [reason](ledger::protocol::Refusal).
    pub appends_refused: u64,
    /// Entries taken from recoveries.
    pub entries_copied: u64,
    /// Fences received, including repeats.
    pub fences: u64,
    /// Reads answered from the buffers.
    pub reads_from_memory: u64,
    /// Reads that went to the archive.
    pub reads_from_disk: u64,
    /// What those reads, scrubs and rewrites fetched. A whole run is read for any entry in it.
    pub bytes_read_from_disk: u64,
    /// Batches written to the journal, each with one sync.
    pub journal_syncs: u64,
    /// Their size, with padding.
    pub journal_bytes_written: u64,
    /// Chunks written by flushes, repairs and rewrites.
    pub chunks_written: u64,
    /// Those of them that were segments of the journal, so that their large entries were written only once.
    pub segments_kept: u64,
    /// Stretches of the journal that were synced and could not be read at the start.
    pub journal_gaps: u64,
    /// Runs in which an entry has failed its checksum.
    pub damaged_runs: u64,
    /// Generations that have entries in the archive now.
    pub generations: u64,
    /// The size of the journal, the watermarks and the archive now.
    pub stored_bytes: u64,
    /// How much of that is deleted entries, which share chunks with live ones.
    pub dead_bytes: u64,
    /// Entries in memory that await a flush.
    pub buffered_bytes: u64,
    /// Records that the journal has not synced yet.
    pub journal_backlog_bytes: u64,
    /// What is left on the disk or under the configured capacity, whichever is less.
    pub free_bytes: u64,
    /// How much of that can be written before the node is full.
    pub usable_bytes: u64,
    /// At most the reserve is free.
    pub full: bool,
}
