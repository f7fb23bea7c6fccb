//! Everything behind the journal: the entries in memory, and the files that they go to.
//!
//! Every entry that the node has taken is in a buffer or in the archive, and for a while in both. When the buffer that
//! is filling has enough for a chunk, or the journal runs short, it is *frozen* and a *flush* writes it. The journal may
//! reuse no segment from the store's [oldest pin](Store::oldest_pin) on.

mod answers;
mod archive;
mod buffer;
mod flush;
mod harvest;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledger::protocol::{EntryKey, Read};
use ledger::{Entry, EntryRef, Extent, LedgerId, Payload, Time};

use self::answers::SpanRead;
pub(crate) use self::answers::Tail;
pub(crate) use self::archive::{Archive, RangeSets, Tidy, check_format};
pub(crate) use self::buffer::Buffer;
use self::buffer::{ALL_LEDGERS, Held, Item};
pub(crate) use self::flush::Flush;
pub(crate) use self::harvest::Harvest;
use crate::error::fitted;
use crate::journal::{Record, SegmentId};
use crate::{Disk, Key, Result, Settings, Stats};

/// How often tidying looks for chunks that have settled, while anything is dead.
const TIDY_INTERVAL: Duration = Duration::from_secs(60);
/// A node is *busy* for this long after it has filled a buffer of at least so many bytes.
const BUSY_FOR: Duration = Duration::from_secs(5);
const BUSY_BUFFER_BYTES: u64 = 8 << 20;

#[derive(Debug)]
pub(crate) struct Store {
    settings: Settings,
    /// Shared with the jobs.
    pub archive: Arc<Archive>,
    filling: Buffer,
    /// What a flush is writing, or will try again because it found no room.
    frozen: Option<Buffer>,
    /// What the last flush wrote. It stays until the next begins, so that a takeover seldom needs the disk.
    written: Buffer,
    /// What the flush before that wrote. It is freed as the next buffer fills, so that the allocator reuses its memory
    /// at once. Freed sooner, that would go back to the system, and cost a page fault each time.
    stale: Buffer,
    /// The size at which the filling buffer is frozen.
    freeze_at: u64,
    /// The [due bytes](Flush::due_bytes) of the flush that is under way, if one is.
    flushing: Option<Arc<AtomicU64>>,
    busy_until: Time,
    tidying: Tidying,
    /// When tidying last [looked again](Tidy::looks_again).
    looked_again_at: Time,
    /// Some chunks could not be read at the start, and have not been removed.
    pub has_gaps: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tidying {
    Idle,
    Due,
    Running,
    /// It has found no room, and waits until the space has been measured again.
    Resting,
}

impl Store {
    /// Nodes that get the same frames would all flush at the same moment, so `random` shortens the first buffer.
    pub fn new(archive: Archive, settings: Settings, random: u64) -> Self {
        Self {
            settings,
            has_gaps: archive.unreadable() > 0,
            archive: Arc::new(archive),
            filling: Buffer::default(),
            frozen: None,
            written: Buffer::default(),
            stale: Buffer::default(),
            freeze_at: settings.buffer_bytes - random % (settings.buffer_bytes * 3 / 4).max(1),
            flushing: None,
            busy_until: Time::default(),
            tidying: Tidying::Idle,
            looked_again_at: Time(0),
        }
    }

    /// Puts a segment's entries back in memory. Those that can be read from the archive are left out, or every
    /// start would store them once more, and a full node has only its reserve.
    pub fn replay(&mut self, disk: &dyn Disk, segment: SegmentId, records: Vec<Record>) -> Result<()> {
        let mut filed = BTreeMap::<Key, RangeSets>::new();
        for (key, entries, _) in &records {
            for Entry { ledger, id, .. } in entries {
                filed.entry(*key).or_default().entry(*ledger).or_default().insert(*id..id + 1);
            }
        }
        for (&key, ids) in &mut filed {
            *ids = self.archive.intact_among(disk, key, ids)?;
        }
        for (key, entries, confirmed_ends) in records {
            for entry in entries {
                if !filed[&key].get(&entry.ledger).is_some_and(|ids| ids.contains(&entry.id)) {
                    self.insert(key, entry.to_ref(), segment, None);
                }
            }
            for (ledger, end) in confirmed_ends {
                self.raise_confirmed_end(key, ledger, end);
            }
        }
        Ok(())
    }

    /// Flushes if there is enough for a chunk, blocking on the disk. Returns false if that found no room.
    pub fn flush_now(&mut self, disk: &dyn Disk) -> Result<bool> {
        let Some(flush) = self.start_flush(Time::default(), None, false) else { return Ok(true) };
        flush.due_bytes.store(u64::MAX, Relaxed);
        let fitted = fitted(flush.run(&self.archive, disk).map(drop))?;
        self.finish_flush(fitted);
        Ok(fitted)
    }

    /// Takes an entry that is journaled in `segment` or later. A large one stays in its `frame`, if that may be kept.
    #[inline]
    pub fn insert(&mut self, key: Key, entry: EntryRef, segment: SegmentId, frame: Option<&Bytes>) {
        self.filling.pin.get_or_insert(segment);
        match frame.filter(|_| self.settings.is_large(&entry)) {
            Some(frame) => self.filling.share_entry(key, entry, frame),
            None => self.filling.push_entry(key, entry),
        }
    }

    #[inline]
    pub fn raise_confirmed_end(&mut self, key: Key, ledger: LedgerId, end: Extent) {
        self.filling.push_confirmed_end(key, ledger, end);
    }

    /// The start of the span, if that is in memory.
    pub fn read(&self, read: &Read) -> Option<Vec<Payload>> {
        let mut answer = SpanRead::new(&read.span);
        self.buffers().for_each(|buffer| buffer.read(read.key(), read.span.ledger, &mut answer));
        Some(answer.payloads).filter(|payloads| !payloads.is_empty())
    }

    /// Offers what is in memory.
    pub fn add_to_harvest(&self, harvest: &mut Harvest) {
        let key = harvest.key;
        let ledgers: rustc_hash::FxHashSet<_> = harvest.missing().map(|(ledger, _)| ledger).collect();
        let is_wanted = |ledger| ledgers.contains(&ledger);
        let items = self.buffers().flat_map(|buffer| buffer.items_where(key, ALL_LEDGERS, is_wanted));
        for held in items.filter_map(Item::held) {
            harvest.offer((held.entry.ledger, held.entry.id), || held.to_entry());
        }
    }

    /// Adds what is in memory to `tail`, but for so many copies of each entry as are to be `left_out`. Returns
    /// whether the archive can add nothing.
    pub fn add_to_tail(&self, key: Key, tail: &mut Tail, mut left_out: BTreeMap<EntryKey, usize>) -> bool {
        let items: Vec<_> = self.buffers().flat_map(|buffer| buffer.items(key, ALL_LEDGERS)).collect();
        self.archive.raise_confirmed_ends(key, tail);
        for item in &items {
            if let Item::ConfirmedEnd(ledger, end) = item {
                tail.raise_confirmed_end(*ledger, *end);
            }
        }
        for held @ Held { entry, .. } in items.into_iter().filter_map(Item::held) {
            if let Some(copies @ 1..) = left_out.get_mut(&(entry.ledger, entry.id)) {
                *copies -= 1;
            } else if tail.lacks(entry.ledger, entry.id) {
                tail.insert(held.to_entry());
            }
        }
        self.archive.adds_nothing_to(key, tail)
    }

    /// Whether some of the generation's entries may not be in the archive yet.
    pub fn is_buffered(&self, key: Key) -> bool {
        self.unwritten().any(|buffer| buffer.entries(key).next().is_some())
    }

    /// Whether a flush that is under way has entries of the generation.
    pub fn is_flushing_some_of(&self, key: Key) -> bool {
        self.is_flushing() && self.frozen.iter().any(|buffer| buffer.entries(key).next().is_some())
    }

    /// The buffers whose entries may not be in the archive yet.
    pub fn unwritten(&self) -> impl Iterator<Item = &Buffer> {
        self.frozen.iter().chain([&self.filling])
    }

    pub fn buffered_entries(&self, key: Key) -> Vec<EntryKey> {
        self.unwritten()
            .flat_map(|buffer| buffer.entries(key))
            .map(|entry| (entry.ledger, entry.id))
            .collect()
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.unwritten().map(|buffer| buffer.bytes).sum()
    }

    /// Whether the flushes are so far behind that the node should take no more.
    pub fn is_overfull(&self) -> bool {
        self.buffered_bytes() >= 2 * self.settings.buffer_bytes
    }

    /// Forgets what is in memory of a generation, but for the ledgers in `keep`, which must be in order.
    pub fn give_up(&mut self, key: Key, keep: &[LedgerId]) {
        for buffer in self.frozen.iter_mut().chain([&mut self.written, &mut self.filling]) {
            buffer.give_up(key, keep);
        }
    }

    /// The first segment that holds an entry which is synced nowhere else.
    pub fn oldest_pin(&self) -> Option<SegmentId> {
        self.unwritten()
            .skip(usize::from(self.is_flushing() && probe::planted(probe::Bug::FlushUnpinsEarly)))
            .find_map(|buffer| buffer.pin)
    }

    pub fn has_unfrozen_entries(&self) -> bool {
        self.filling.pin.is_some()
    }

    /// Whether a buffer is frozen. The next flush to start is then one that is tried again.
    pub fn has_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    pub fn is_flushing(&self) -> bool {
        self.flushing.is_some()
    }

    /// Sets the pace of the flush that is under way, or else starts one if it is due. It is due at once if entries pin
    /// `overdue` or an earlier segment, or if the journal or a scrub `is_waiting` for it.
    pub fn start_flush(&mut self, now: Time, overdue: Option<SegmentId>, is_waiting: bool) -> Option<Flush> {
        let taken = self.buffered_bytes() + self.written.bytes;
        self.stale.shrink_to((2 * self.settings.buffer_bytes).saturating_sub(taken));
        let is_overdue = self.oldest_pin().is_some_and(|pin| Some(pin) <= overdue);
        if let Some(due_bytes) = &self.flushing {
            // It is then over when the next buffer is about half full, which leaves the other half for its syncs.
            due_bytes.store(if is_overdue { u64::MAX } else { self.filling.bytes * 3 / 2 }, Relaxed);
            return None;
        }
        if self.frozen.is_none() {
            let is_wanted = is_overdue || is_waiting || (self.filling.has_waste() && self.busy_until <= now);
            if self.filling.bytes < self.freeze_at && !(is_wanted && self.has_unfrozen_entries()) {
                return None;
            }
            if self.filling.bytes >= self.freeze_at.max(BUSY_BUFFER_BYTES) {
                self.busy_until = now + BUSY_FOR;
            }
            self.freeze_at = self.settings.buffer_bytes;
            self.filling.close_section();
            self.frozen = Some(std::mem::take(&mut self.filling));
        }
        self.stale = std::mem::take(&mut self.written);
        let buffer = self.frozen.clone()?;
        Some(Flush { buffer, due_bytes: self.flushing.insert(Arc::default()).clone(), offer: None })
    }

    pub fn finish_flush(&mut self, fitted: bool) {
        assert!(self.flushing.take().is_some(), "only a flush that was begun can finish");
        if fitted {
            self.written = self.frozen.take().expect("a flush writes what is frozen");
        }
    }

    /// The space has been measured, and the node has so many `spare_bytes` beyond all that it keeps free.
    pub fn measured(&mut self, now: Time, spare_bytes: u64) {
        let dead_bytes = self.archive.dead_bytes();
        let has_calmed = self.looked_again_at < self.busy_until && self.busy_until <= now;
        let is_due = match self.tidying {
            Tidying::Idle => {
                dead_bytes > spare_bytes
                    || (dead_bytes > 0 && (has_calmed || now - self.looked_again_at >= TIDY_INTERVAL))
            }
            other => other == Tidying::Resting,
        };
        if is_due {
            self.tidying = Tidying::Due;
            self.looked_again_at = now;
        }
    }

    /// A step of tidying, if one is due. It removes the unreadable chunks if the node `has_caught_up` on their loss.
    pub fn start_tidying(&mut self, now: Time, spare_bytes: u64, has_caught_up: bool) -> Option<Tidy> {
        let removes_unreadable = has_caught_up && self.has_gaps;
        let looks_again = match self.tidying {
            Tidying::Idle if removes_unreadable || self.archive.is_untidy() => false,
            Tidying::Due => true,
            _ => return None,
        };
        self.tidying = Tidying::Running;
        Some(Tidy { now, spare_bytes, is_busy: now < self.busy_until, looks_again, removes_unreadable })
    }

    pub fn finish_tidying(&mut self, step: Tidy, fitted: bool) {
        assert_eq!(self.tidying, Tidying::Running);
        self.tidying = if fitted { Tidying::Idle } else { Tidying::Resting };
        self.has_gaps &= !step.removes_unreadable;
    }

    pub fn report(&self, stats: &mut Stats) {
        stats.buffered_bytes = self.buffered_bytes();
        self.archive.report(stats);
    }

    pub fn check_invariants(&self) {
        assert!(self.flushing.is_none() || self.frozen.is_some());
        assert!(self.frozen.is_none() || self.written.bytes == 0, "memory holds two buffers at most");
        self.archive.check_invariants();
    }

    /// Oldest first.
    fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        std::iter::once(&self.written).chain(self.unwritten())
    }
}
