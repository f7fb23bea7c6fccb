//! Everything behind the journal: the entries in memory, and the files that they go to.
//!
//! Every entry that the node has taken is in a buffer or in the archive, and for a moment in both. The journal may
//! reuse no segment from the store's [oldest pin](Store::oldest_pin) on.

mod archive;
mod arena;
mod buffer;
mod buffers;
mod flush;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::protocol::{EntryKey, Read};
use ledger::{ClusterId, Entry, EntryRef, Extent, LedgerId, Payload};

pub(crate) use self::archive::{Archive, RangeSets, Tail, check_format};
pub(crate) use self::arena::Arena;
use self::buffers::Buffers;
pub(crate) use self::flush::{Checkpoint, Flush};
use crate::error::fitted;
use crate::journal::{BatchNumber, Record, SegmentId};
use crate::{Disk, Key, Result, Settings, Stats};

#[derive(Debug)]
pub(crate) struct Store {
    buffers: Buffers,
    /// Shared with the jobs.
    pub archive: Arc<Archive>,
}

impl Store {
    pub fn open(
        disk: &dyn Disk,
        cluster: ClusterId,
        settings: Settings,
        listing: &[(String, u64)],
    ) -> Result<Self> {
        let archive = Arc::new(Archive::open(disk, cluster, settings, listing)?);
        Ok(Self { buffers: Buffers::new(settings), archive })
    }

    /// Puts a segment's entries back in the buffers. Those that can be read from their files are left out, or every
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
            let is_filed =
                |entry: &EntryRef| filed[&key].get(&entry.ledger).is_some_and(|ids| ids.contains(&entry.id));
            let unfiled: Vec<_> =
                entries.iter().map(Entry::to_ref).filter(|entry| !is_filed(entry)).collect();
            self.insert(key, &unfiled, &confirmed_ends, segment, BatchNumber::default());
        }
        Ok(())
    }

    /// Does every flush and sync that is due, blocking on the disk. Returns false if one found no room.
    pub fn flush_now(&mut self, disk: &dyn Disk) -> Result<bool> {
        let mut has_room = true;
        while has_room && let Some(mut flush) = self.start_flush(None, std::iter::empty()) {
            has_room = fitted(flush.run(&self.archive, disk))?;
            for checkpoint in self.finish_flush(&flush) {
                checkpoint.run(&self.archive, disk)?;
                self.finish_checkpoint(checkpoint);
            }
        }
        Ok(has_room)
    }

    /// Takes what is journaled in `segment` or later, and durable once `batch` is synced.
    pub fn insert(
        &mut self,
        key: Key,
        entries: &[EntryRef],
        confirmed_ends: &[(LedgerId, Extent)],
        segment: SegmentId,
        batch: BatchNumber,
    ) {
        let buffer = self.buffers.insert(&self.archive, key, entries, confirmed_ends, segment);
        if !entries.is_empty() {
            buffer.last_batch = batch;
        }
    }

    /// The batch that makes the generation's latest entry durable.
    pub fn last_batch(&self, key: Key) -> BatchNumber {
        self.buffers.get(key).map(|buffer| buffer.last_batch).unwrap_or_default()
    }

    /// The start of the span, if that is in memory.
    pub fn read(&self, read: &Read) -> Option<Vec<Payload>> {
        Some(self.buffers.get(read.key())?.read(&read.span)).filter(|payloads| !payloads.is_empty())
    }

    /// Adds what is in memory to `tail`, but for so many copies of each entry as are to be `left_out`. Returns
    /// whether the archive can add nothing.
    pub fn add_to_tail(&self, key: Key, tail: &mut Tail, left_out: BTreeMap<EntryKey, usize>) -> bool {
        let Some(buffer) = self.buffers.get(key) else { return !self.archive.holds(key) };
        buffer.add_to(tail, left_out);
        buffer.has_whole_tail()
    }

    /// Whether some of the generation's entries may not be synced in its file.
    pub fn is_buffered(&self, key: Key) -> bool {
        self.buffers.get(key).is_some_and(|buffer| !buffer.is_clean())
    }

    /// The generations that [are buffered](Self::is_buffered). They may have no file yet.
    pub fn buffered_keys(&self) -> impl Iterator<Item = Key> {
        self.buffers.unsynced()
    }

    pub fn buffered_entries(&self, key: Key) -> Vec<EntryKey> {
        let slots = self.buffers.get(key).into_iter().flat_map(|buffer| buffer.slots());
        slots.map(|slot| (slot.ledger, slot.id)).collect()
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.buffers.bytes()
    }

    /// Whether the flushes are so far behind that the node should take no more.
    pub fn is_overfull(&self) -> bool {
        self.buffers.is_overfull()
    }

    /// Forgets what is in memory of a generation that is being deleted.
    pub fn discard(&mut self, key: Key) {
        self.buffers.remove(key);
    }

    /// Forgets the clean buffers of generations that will not be written again.
    pub fn retire(&mut self, is_superseded: impl Fn(Key) -> bool) {
        self.buffers.retire(is_superseded);
    }

    /// The first segment that holds an entry which is synced nowhere else.
    pub fn oldest_pin(&self) -> Option<SegmentId> {
        self.buffers.oldest_pin()
    }

    /// The journal's growth paces the syncs that let it be reused.
    pub fn journal_advanced(&mut self, bytes: u64) {
        self.buffers.journal_advanced(bytes);
    }

    pub fn is_flushing(&self) -> bool {
        self.buffers.is_flushing()
    }

    /// See [`Buffers::start_flush`].
    pub fn start_flush(
        &mut self,
        overdue: Option<SegmentId>,
        wanted: impl Iterator<Item = Key>,
    ) -> Option<Flush> {
        self.buffers.start_flush(overdue, wanted)
    }

    /// Returns the syncs that must follow.
    pub fn finish_flush(&mut self, flush: &Flush) -> Vec<Checkpoint> {
        self.buffers.finish_flush(flush)
    }

    pub fn finish_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.buffers.finish_checkpoint(checkpoint);
    }

    pub fn report(&self, stats: &mut Stats) {
        stats.buffered_bytes = self.buffers.bytes();
        self.archive.report(stats);
    }

    pub fn check_invariants(&self) {
        self.buffers.check_invariants();
        self.archive.check_invariants();
    }
}
