//! The journal: a ring of segments, written one batch at a time.
//!
//! A batch is whatever arrived while the one before it was being synced, so nothing ever waits for a timer. The
//! store *pins* the first segment that holds an entry which is not yet synced in a chunk. A segment is
//! reused only when neither it nor an earlier one is pinned. One that was written [in bulk](bulk) may instead be *offered* to a
//! flush, and leave the journal as a chunk. Either way only the oldest goes, or replay would find batches missing.

mod batch;
mod bulk;
mod large;
mod replay;
mod segment;
#[cfg(test)]
mod tests;
mod version_2;

use std::collections::{BTreeMap, VecDeque};

use ledger::protocol::{self, AppendRef};
use ledger::{ClusterId, EntryRef, Extent, LedgerId, Time};
use probe::Bug;

use self::batch::{Batch, Place};
pub(crate) use self::batch::{BatchNumber, Record};
use self::bulk::Bulk;
pub(crate) use self::large::{Placed, Prefix};
pub(crate) use self::replay::{Replay, check_format};
use self::segment::SegmentFile;
pub(crate) use self::segment::{Offer, Preparation, SegmentId};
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
    /// Those of all the segments above.
    files: BTreeMap<SegmentId, SegmentFile>,
    is_preparing: bool,
    /// Whether that takes a segment out of the journal.
    is_retiring: bool,
    bulk: Bulk,
    /// The head is finished once this batch is synced, since the next begins another buffer.
    cut_after: Option<BatchNumber>,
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
    /// `finished` were replayed. `lengths` has every segment that the directory holds.
    pub fn new(
        cluster: ClusterId,
        settings: Settings,
        finished: Vec<SegmentId>,
        lengths: BTreeMap<SegmentId, u64>,
    ) -> Self {
        let newest_segment = lengths.keys().last().copied().unwrap_or_default();
        let file_of = |(segment, length)| {
            let is_disposable = length > 2 * settings.segment_bytes;
            (segment, SegmentFile { length, is_disposable, placed: Vec::new() })
        };
        let files = lengths.into_iter().map(file_of).collect();
        Self { cluster, settings, finished: finished.into(), newest_segment, files, ..Self::default() }
    }

    pub fn is_in_bulk(&self) -> bool {
        self.bulk.is_on()
    }

    /// Like [`Journal::record`], but each large entry gets a record that a chunk can use, with the prefix that a chunk gives it.
    pub fn record_in_bulk(&mut self, append: AppendRef, prefix_of: impl Fn(&EntryRef) -> Prefix) {
        let settings = self.settings;
        for entries in
            append.entries.chunk_by(|first, second| !settings.is_large(first) && !settings.is_large(second))
        {
            match entries {
                [entry] if settings.is_large(entry) => {
                    self.add(true, |batch| batch.push_large(append.key, entry, &prefix_of(entry)))
                }
                small => self.record(append.key, small, &[]),
            }
        }
        if !append.confirmed_ends.is_empty() {
            self.record(append.key, &[], append.confirmed_ends);
        }
    }

    /// Tells the journal of each entry that the store's buffer takes.
    #[inline]
    pub fn note_entry(&mut self, entry: &EntryRef) {
        if self.settings.is_large(entry) {
            self.bulk.on_large_entry(entry.bytes.len() as u64);
        }
    }

    /// The store has frozen a buffer with every entry so far. The next may be written in bulk if that `is_allowed`.
    pub fn on_frozen(&mut self, now: Time, is_allowed: bool) {
        if self.bulk.on_frozen(now, is_allowed, &self.settings) {
            if self.open.number == self.wanted {
                self.close_batch();
            }
            self.cut_after =
                Some(if probe::planted(Bug::CutComesLate) { self.open.number } else { self.wanted });
            self.cut_if_due();
        }
    }

    /// Whether a flush of the frozen buffer, which has this `pin`, should wait for a segment that it could keep.
    pub fn delays_offer(&self, pin: SegmentId) -> bool {
        let first = self.finished.iter().find(|&&segment| segment >= pin);
        let is_behind_others = |first| self.is_retiring || self.finished.front() != Some(first);
        self.cut_after.is_some()
            || first.is_some_and(|first| !self.files[first].placed.is_empty() && is_behind_others(first))
    }

    /// The segment that the flush may keep, once nothing [delays](Journal::delays_offer) that. It is offered only once.
    pub fn offer(&mut self, pin: SegmentId) -> Option<Offer> {
        let segment = self.finished.front().copied().filter(|&segment| segment >= pin)?;
        let file = self.files.get_mut(&segment).filter(|file| !file.placed.is_empty())?;
        assert!(!self.is_retiring && self.cut_after.is_none(), "all earlier segments have durably gone");
        file.is_disposable = true;
        let length = file.length.next_multiple_of(self.settings.block_bytes);
        Some(Offer { segment, length, placed: std::mem::take(&mut file.placed) })
    }

    /// A flush has made the segment that it was offered a chunk.
    pub fn on_kept(&mut self, segment: SegmentId) {
        self.finished.retain(|&other| other != segment);
        self.files.remove(&segment);
    }

    /// Adds an append as it came, unless it must be cut to fit. See [`Journal::record`].
    pub fn record_append(&mut self, append: AppendRef) {
        if self.open.record_bytes() + append.record.len() as u64 <= self.batch_bytes() {
            self.push(append.record, !append.entries.is_empty());
        } else {
            self.record(append.key, append.entries, append.confirmed_ends);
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
        self.add(has_entries, |batch| batch.push(record));
    }

    #[inline]
    fn add(&mut self, has_entries: bool, push: impl FnOnce(&mut Batch)) {
        let before = self.open.record_bytes();
        push(&mut self.open);
        self.backlog_bytes += self.open.record_bytes() - before;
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

    pub fn is_backlogged(&self) -> bool {
        self.backlog_bytes >= self.settings.segment_bytes / 2
    }

    /// Whether `bytes` more can be written even if the disk has no room for another segment.
    pub fn has_room(&self, bytes: u64) -> bool {
        // One that was made for the bulk may be shorter than the others.
        let room_of = |segment: &SegmentId| self.files[segment].length.min(self.settings.segment_bytes);
        let in_head = self.head.map_or(0, |head| room_of(&head.segment).saturating_sub(head.offset));
        // Half is set aside for padding, and for the ends of segments that a batch did not fit.
        self.backlog_bytes + bytes <= (in_head + self.spares.iter().map(room_of).sum::<u64>()) / 2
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
        let head = self.head.map(|head| SegmentId(head.segment.0 + u64::from(self.cut_after.is_some())));
        let next = head.or(self.spares.front().copied());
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

    /// How much the segments that are written in bulk may take together: the spares, and those of two buffers.
    pub fn bulk_bytes_max(&self) -> u64 {
        (SPARES_WANTED as u64 + 2) * self.bulk_segment_bytes()
    }

    pub fn file_bytes(&self) -> u64 {
        self.files.values().map(|file| file.length).sum()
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
        let in_bulk = if self.bulk.is_on() { 4 * self.bulk_segment_bytes() } else { 0 };
        let limit = self.settings.segment_bytes.max(in_bulk);
        let fits = |head: &Place| head.offset == 0 || head.offset + bytes <= limit;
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
        let (Place { segment, offset }, bytes) = (commit.place, commit.bytes());
        // A commit that did not fit may have made the file grow too.
        let file = self.files.get_mut(&segment).expect("the head has a file");
        file.length = file.length.max(offset + bytes);
        if !fitted {
            self.closed.push_front(commit.batch);
            return self.cut_if_due();
        }
        self.head = Some(Place { segment, offset: offset + bytes });
        file.placed.extend(commit.batch.placed_at(offset));
        file.is_disposable |= self.bulk.is_on() && file.length > self.settings.segment_bytes;
        self.bulk.on_written(bytes, &self.settings);
        self.synced = commit.batch.number;
        self.backlog_bytes -= commit.batch.record_bytes();
        self.spare_memory = commit.batch.into_memory();
        self.cut_if_due();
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
        self.is_retiring = recycled.is_some();
        let removed = recycled.filter(|segment| self.files[segment].is_disposable);
        Preparation {
            segment: self.newest_segment,
            recycled: recycled.filter(|_| removed.is_none()),
            removed,
            bytes: self.new_file_bytes(),
            is_for_bulk: self.bulk.is_on(),
        }
    }

    pub fn finish_preparing(&mut self, preparation: &Preparation, fitted: bool) {
        assert!(
            self.is_preparing && preparation.segment == self.newest_segment,
            "it is the one that was begun"
        );
        self.is_preparing = false;
        self.is_retiring = false;
        if let Some(removed) = preparation.removed {
            self.files.remove(&removed);
        }
        if !fitted {
            return preparation.recycled.into_iter().for_each(|recycled| self.finished.push_front(recycled));
        }
        let reused = preparation.recycled.and_then(|recycled| self.files.remove(&recycled));
        let is_disposable = reused.is_none() && preparation.bytes != self.settings.segment_bytes;
        let length = reused.map_or(preparation.bytes, |file| file.length);
        self.files.insert(preparation.segment, SegmentFile { length, is_disposable, placed: Vec::new() });
        self.spares.push_back(preparation.segment);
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

    fn cut_if_due(&mut self) {
        if self.cut_after.take_if(|last| *last <= self.synced && !self.is_committing).is_some() {
            self.finished.extend(self.head.take().map(|head| head.segment));
        }
    }

    /// A segment that is written in bulk has room for a buffer. Any more would be wasted in its chunk.
    fn bulk_segment_bytes(&self) -> u64 {
        self.settings.buffer_bytes.next_multiple_of(self.settings.block_bytes)
    }

    /// The length of the next new file.
    fn new_file_bytes(&self) -> u64 {
        let (usual, in_bulk) = (self.settings.segment_bytes, self.bulk_segment_bytes());
        match self.bulk.is_on() {
            false => usual,
            true if self.spares.len() < SPARES_WANTED => in_bulk,
            // The ring may have many more spares than the bulk needs, and they must not all grow.
            true => in_bulk.min(usual),
        }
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
