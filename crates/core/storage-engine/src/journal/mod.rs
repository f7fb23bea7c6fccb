//! The journal: a ring of segments, written one batch at a time.
//!
//! A batch is whatever arrived while the one before it was being synced, so nothing ever waits for a timer. The
//! store *pins* the first segment that holds an entry which is not yet synced in a chunk. A segment is
//! reused only when neither it nor an earlier one is pinned.

mod batch;
mod replay;
mod segment;
#[cfg(test)]
mod tests;
mod version_2;

use std::collections::VecDeque;

use ledger::protocol::{self, AppendRef};
use ledger::{ClusterId, EntryRef, Extent, LedgerId};

use self::batch::{Batch, Place};
pub(crate) use self::batch::{BatchNumber, Record};
pub(crate) use self::replay::{Replay, check_format};
pub(crate) use self::segment::{Preparation, SegmentId};
use crate::aligned::Aligned;
use crate::error::{DiskResult, WriteError};
use crate::{Disk, Key, Settings};

/// Intake stops when no spare is left, so there is one more than a switch of segments needs.
const SPARES_WANTED: usize = 2;

/// The work of writing and syncing one batch.
#[derive(Debug)]
pub(crate) struct Commit {
    batch: Batch,
    cluster: ClusterId,
    place: Place,
    block_bytes: u64,
}

impl Commit {
    pub fn run(&mut self, disk: &dyn Disk) -> Result<(), WriteError> {
        let name = self.place.segment.name();
        let write = |bytes: &[u8]| disk.commit(&name, self.place.offset, bytes);
        self.batch.sealed(self.cluster, self.place, self.block_bytes, write).or_full(&name)
    }

    /// How many appends with entries it covers.
    pub fn appends(&self) -> usize {
        self.batch.appends
    }

    pub fn bytes(&self) -> u64 {
        self.batch.padded_bytes(self.block_bytes)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Journal {
    cluster: ClusterId,
    settings: Settings,
    /// Segments that are written no more, oldest first.
    finished: VecDeque<SegmentId>,
    /// Where the next batch goes. A start never continues a segment, whose tail may be torn.
    head: Option<Place>,
    spares: VecDeque<SegmentId>,
    newest_segment: SegmentId,
    is_preparing: bool,
    open: Batch,
    closed: VecDeque<Batch>,
    is_committing: bool,
    /// The last batch that holds an entry. Confirmed ends alone are not worth a sync.
    wanted: BatchNumber,
    synced: BatchNumber,
    backlog_bytes: u64,
    spare_memory: Aligned,
}

impl Journal {
    /// `finished` were replayed. No file has a number above `newest_segment`.
    pub fn new(
        cluster: ClusterId,
        settings: Settings,
        finished: Vec<SegmentId>,
        newest_segment: SegmentId,
    ) -> Self {
        Self { cluster, settings, finished: finished.into(), newest_segment, ..Self::default() }
    }

    /// Adds an append as it came, unless it must be cut to fit. See [`Journal::record`].
    pub fn record_append(&mut self, append: &AppendRef) {
        if self.open.record_bytes() + append.record.len() as u64 <= self.batch_bytes() {
            self.push(append.record, !append.entries.is_empty());
        } else {
            self.record(append.key, &append.entries, &append.confirmed_ends);
        }
    }

    /// Adds to the open batch, and to as many more as it takes. The entries are durable once the batch that
    /// [`Journal::wanted`] names after this call is synced.
    pub fn record(&mut self, key: Key, mut entries: &[EntryRef], confirmed_ends: &[(LedgerId, Extent)]) {
        let mut record = Vec::new();
        loop {
            let mut bytes = self.open.record_bytes();
            let fitting = entries.iter().take_while(|entry| {
                let has_room = bytes < self.batch_bytes();
                bytes += entry.bytes.len() as u64;
                has_room
            });
            let (part, rest) = entries.split_at(fitting.count());
            record.clear();
            protocol::put(&(key, part, if rest.is_empty() { confirmed_ends } else { &[] }), &mut record);
            self.push(&record, !part.is_empty());
            if rest.is_empty() {
                return;
            }
            entries = rest;
        }
    }

    fn push(&mut self, record: &[u8], has_entries: bool) {
        self.open.push(record, has_entries);
        self.backlog_bytes += record.len() as u64;
        if has_entries {
            self.wanted = self.open.number;
        }
        if self.open.record_bytes() >= self.batch_bytes() {
            self.close_batch();
        }
    }

    /// A batch ends with the entry that takes it to this size.
    fn batch_bytes(&self) -> u64 {
        self.settings.segment_bytes / 8
    }

    pub fn wanted(&self) -> BatchNumber {
        self.wanted
    }

    pub fn synced(&self) -> BatchNumber {
        self.synced
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// Whether so much waits that to write it costs more than to sync it.
    pub fn has_enough_for_a_sync(&self) -> bool {
        self.backlog_bytes >= self.batch_bytes() / 4
    }

    pub fn is_backlogged(&self) -> bool {
        self.backlog_bytes >= self.settings.segment_bytes / 2
    }

    /// Whether `bytes` more can be written even if the disk has no room for another segment.
    pub fn has_room(&self, bytes: u64) -> bool {
        let segment_bytes = self.settings.segment_bytes;
        let in_head = self.head.map_or(0, |head| segment_bytes.saturating_sub(head.offset));
        // Half is set aside for padding, and for the ends of segments that a batch did not fit.
        self.backlog_bytes + bytes <= (in_head + self.spares.len() as u64 * segment_bytes) / 2
    }

    /// Whether a batch is ready, and is not being written.
    pub fn is_stalled(&self) -> bool {
        !self.is_committing && !self.closed.is_empty()
    }

    pub fn has_spare(&self) -> bool {
        !self.spares.is_empty()
    }

    /// The segment to pin for the next record. The record may land in a later one, but never in an earlier one.
    pub fn pin(&self) -> SegmentId {
        let next = self.head.map(|head| head.segment).or(self.spares.front().copied());
        next.unwrap_or(self.newest_segment)
    }

    /// The entries that pin this segment or an earlier one must be flushed now, or the journal will run out of
    /// segments.
    pub fn overdue(&self, is_out_of_space: bool) -> Option<SegmentId> {
        let kept = if is_out_of_space { 0 } else { self.segments_max() * 3 / 4 };
        self.finished.len().checked_sub(kept + 1).map(|index| self.finished[index])
    }

    /// The entries that pin this segment or an earlier one should be flushed now, so that a slow flush ends before the
    /// journal runs short.
    pub fn due(&self) -> Option<SegmentId> {
        self.finished.len().checked_sub(self.segments_max() / 4).map(|index| self.finished[index])
    }

    /// Whether this segment and all before it have been durably renamed, so that no start will replay them.
    pub fn has_recycled(&self, segment: SegmentId) -> bool {
        !self.is_preparing && self.finished.front().is_none_or(|&oldest| oldest > segment)
    }

    pub fn file_bytes(&self) -> u64 {
        self.segments() as u64 * self.settings.segment_bytes
    }

    pub fn start_commit(&mut self) -> Option<Commit> {
        if self.is_committing {
            return None;
        }
        if self.closed.is_empty() && self.open.number == self.wanted {
            self.close_batch();
        }
        let bytes = self.closed.front()?.padded_bytes(self.settings.block_bytes);
        // A batch larger than a segment gets one to itself, and makes it grow.
        let fits = |head: &Place| head.offset == 0 || head.offset + bytes <= self.settings.segment_bytes;
        let place = self.head.filter(fits).or_else(|| self.switch_segment())?;
        assert!(
            place.offset.is_multiple_of(self.settings.block_bytes),
            "a torn write harms no earlier batch"
        );
        self.is_committing = true;
        let batch = self.closed.pop_front()?;
        Some(Commit { batch, cluster: self.cluster, place, block_bytes: self.settings.block_bytes })
    }

    /// A commit that did not fit is tried again at the same place.
    pub fn finish_commit(&mut self, commit: Commit, fitted: bool) {
        assert!(self.is_committing, "one commit at a time");
        assert_eq!(commit.batch.number, self.synced.next(), "a sync vouches for all the batches before it");
        self.is_committing = false;
        if !fitted {
            self.closed.push_front(commit.batch);
            return;
        }
        self.head = Some(Place { offset: commit.place.offset + commit.bytes(), ..commit.place });
        self.synced = commit.batch.number;
        self.backlog_bytes -= commit.batch.record_bytes();
        self.spare_memory = commit.batch.into_memory();
    }

    /// Recycles the oldest segment if it lies before `oldest_pin`, or else makes a new one if need be.
    pub fn start_preparing(&mut self, oldest_pin: Option<SegmentId>) -> Option<Preparation> {
        if self.is_preparing {
            return None;
        }
        let recycled =
            self.finished.front().copied().filter(|&oldest| oldest_pin.is_none_or(|pin| oldest < pin));
        // The flush that would free a segment may itself wait for a batch, so a stuck batch lifts the limit.
        let is_stuck = self.spares.is_empty() && !self.closed.is_empty();
        let may_grow = self.segments() < self.segments_max() || is_stuck;
        if recycled.is_some() {
            self.finished.pop_front();
        } else if self.spares.len() >= SPARES_WANTED || !may_grow {
            return None;
        }
        Some(self.prepare(recycled))
    }

    /// Gives `recycled`, or else a new file, the next number.
    pub fn prepare(&mut self, recycled: Option<SegmentId>) -> Preparation {
        assert!(!self.is_preparing, "segments become spares in the order of their numbers");
        self.is_preparing = true;
        self.newest_segment.0 += 1;
        Preparation { segment: self.newest_segment, recycled, bytes: self.settings.segment_bytes }
    }

    pub fn finish_preparing(&mut self, preparation: &Preparation, fitted: bool) {
        assert!(
            self.is_preparing && preparation.segment == self.newest_segment,
            "it is the one that was begun"
        );
        self.is_preparing = false;
        match preparation.recycled {
            _ if fitted => self.spares.push_back(preparation.segment),
            Some(recycled) => self.finished.push_front(recycled),
            None => {}
        }
    }

    /// Panics if the segments or the batches are out of order, or the backlog's total has drifted.
    pub fn check_invariants(&self) {
        let head = self.head.map(|head| head.segment);
        let segments = self.finished.iter().chain(&head).chain(&self.spares);
        assert!(
            segments.is_sorted_by(|first, second| first < second),
            "replay goes by the segments' numbers"
        );
        let mut expected = self.synced.next();
        if self.is_committing {
            expected = expected.next();
        }
        let mut bytes = 0;
        for batch in self.closed.iter().chain([&self.open]) {
            assert_eq!(batch.number, expected, "replay takes a missing number for damage");
            expected = expected.next();
            bytes += batch.record_bytes();
        }
        // The batch that is being committed still counts, but its job has it.
        assert!(self.backlog_bytes == bytes || (self.is_committing && self.backlog_bytes > bytes));
        assert!(self.wanted <= self.open.number);
    }

    fn close_batch(&mut self) {
        let next = Batch::new(self.open.number.next(), std::mem::take(&mut self.spare_memory));
        self.closed.push_back(std::mem::replace(&mut self.open, next));
    }

    fn switch_segment(&mut self) -> Option<Place> {
        let place = Place { segment: self.spares.pop_front()?, offset: 0 };
        self.finished.extend(self.head.replace(place).map(|head| head.segment));
        Some(place)
    }

    fn segments(&self) -> usize {
        self.finished.len() + usize::from(self.head.is_some()) + self.spares.len()
    }

    fn segments_max(&self) -> usize {
        (self.settings.journal_bytes / self.settings.segment_bytes) as usize
    }
}
