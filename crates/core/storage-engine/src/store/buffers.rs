//! When buffers are written to their files, and when those files are synced.
//!
//! Memory decides the first: the largest buffers go, which makes the longest runs. The journal decides the second,
//! since a segment is free only when every generation that pins it is synced. A node may have a thousand open
//! generations, and syncing them all at once would swamp the disk. So they are synced one after another, paced so
//! that all have been once by the time that five eighths of the journal are written.

use std::collections::BTreeSet;

use ledger::{EntryRef, Extent, LedgerId};
use rustc_hash::FxHashMap;

use crate::journal::SegmentId;
use crate::store::archive::Archive;
use crate::store::buffer::Buffer;
use crate::store::flush::{Checkpoint, Flush, Part, Pin};
use crate::{Key, Settings};

/// Files that may be awaiting a sync at once.
const SYNCING_MAX: usize = 32;
/// More than this many make several jobs, which a slow disk can serve side by side.
const SYNCS_PER_CHECKPOINT: usize = 4;

/// Every generation's buffer.
#[derive(Debug, Default)]
pub(crate) struct Buffers {
    settings: Settings,
    buffers: FxHashMap<Key, Buffer>,
    /// The cost of the entries that are not frozen.
    bytes: u64,
    /// The cost of the flush that is under way, if one is.
    frozen_bytes: Option<u64>,
    has_whole_chunk: bool,
    /// The buffers' pins, in the order in which they will be synced.
    pins: BTreeSet<Pin>,
    /// Pins that have left their buffers, and hold until a sync is over.
    syncing: Vec<Pin>,
    /// Journal bytes written, times the generations that were pinned then.
    sync_debt: u64,
}

impl Buffers {
    pub fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }

    pub fn get(&self, key: Key) -> Option<&Buffer> {
        self.buffers.get(&key)
    }

    /// The generations that may have no file yet.
    pub fn unsynced(&self) -> impl Iterator<Item = Key> {
        self.buffers.iter().filter(|(_, buffer)| !buffer.is_clean()).map(|(&key, _)| key)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.frozen_bytes.unwrap_or(0)
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes() >= 2 * self.settings.buffer_bytes
    }

    pub fn oldest_pin(&self) -> Option<SegmentId> {
        self.pins.first().into_iter().chain(&self.syncing).map(|pin| pin.segment).min()
    }

    /// Takes entries and confirmed ends that are journaled in `segment` or later.
    pub fn insert(
        &mut self,
        archive: &Archive,
        key: Key,
        entries: &[EntryRef],
        confirmed_ends: &[(LedgerId, Extent)],
        segment: SegmentId,
    ) -> &mut Buffer {
        let buffer = self.buffers.entry(key).or_insert_with(|| Buffer::new(archive.holds(key)));
        if !entries.is_empty() && buffer.pin.is_none() {
            buffer.pin = Some(segment);
            buffer.pinned_bytes = 0;
            self.pins.insert(Pin { segment, key });
        }
        let before = buffer.bytes;
        for &entry in entries {
            buffer.insert(entry);
        }
        for &(ledger, end) in confirmed_ends {
            buffer.raise_confirmed_end(ledger, end);
        }
        self.bytes += buffer.bytes - before;
        self.has_whole_chunk |= buffer.bytes >= self.settings.chunk_bytes;
        buffer
    }

    pub fn remove(&mut self, key: Key) {
        let Some(buffer) = self.buffers.remove(&key) else { return };
        self.bytes -= buffer.bytes;
        if let Some(segment) = buffer.pin {
            self.pins.remove(&Pin { segment, key });
        }
    }

    /// Forgets the clean buffers of generations that will not be written again.
    pub fn retire(&mut self, is_superseded: impl Fn(Key) -> bool) {
        self.buffers.retain(|&key, buffer| !(buffer.is_clean() && is_superseded(key)));
    }

    pub fn journal_advanced(&mut self, bytes: u64) {
        let pinned = self.pins.len() as u64;
        self.sync_debt = (self.sync_debt + bytes * pinned).min(self.round_bytes() * pinned);
    }

    pub fn is_flushing(&self) -> bool {
        self.frozen_bytes.is_some()
    }

    /// Generations pinned to `overdue` or an earlier segment are synced without pacing. Those that are `wanted` are
    /// written however small they are.
    pub fn start_flush(
        &mut self,
        overdue: Option<SegmentId>,
        wanted: impl Iterator<Item = Key>,
    ) -> Option<Flush> {
        if self.is_flushing() {
            return None;
        }
        let before = self.bytes;
        let mut parts = Vec::new();
        while let Some(key) = self.next_to_sync(overdue) {
            parts.push(self.freeze(key, true));
        }
        if self.has_whole_chunk || self.bytes >= self.settings.buffer_bytes {
            self.freeze_largest(&mut parts);
        }
        for key in wanted {
            if self.buffers.get(&key).is_some_and(|buffer| buffer.bytes > 0) {
                parts.push(self.freeze(key, false));
            }
        }
        if parts.is_empty() {
            return None;
        }
        self.frozen_bytes = Some(before - self.bytes);
        Some(Flush { parts, done: 0 })
    }

    /// Returns the syncs that must follow.
    pub fn finish_flush(&mut self, flush: &Flush) -> Vec<Checkpoint> {
        assert!(self.frozen_bytes.is_some(), "only a flush that was begun can finish");
        self.frozen_bytes = None;
        for (index, part) in flush.parts.iter().enumerate() {
            let is_written = index < flush.done;
            if !is_written && let Some(pin) = part.pin {
                self.release(pin);
            }
            let Some(buffer) = self.buffers.get_mut(&part.key) else { continue };
            let before = buffer.bytes;
            if buffer.thaw(&part.chunk, is_written)
                && !is_written
                && let Some(pin) = part.pin
            {
                if let Some(later) = buffer.pin.replace(pin.segment) {
                    self.pins.remove(&Pin { segment: later, ..pin });
                }
                self.pins.insert(pin);
            }
            self.bytes += buffer.bytes - before;
        }
        let pins: Vec<_> = flush.parts[..flush.done].iter().filter_map(|part| part.pin).collect();
        pins.chunks(SYNCS_PER_CHECKPOINT).map(|pins| Checkpoint(pins.to_vec())).collect()
    }

    pub fn finish_checkpoint(&mut self, checkpoint: Checkpoint) {
        for pin in checkpoint.0 {
            self.release(pin);
        }
    }

    /// Panics if the total of the buffers' bytes, or the set of their pins, differs from the buffers.
    pub fn check_invariants(&self) {
        let mut bytes = 0;
        let mut pinned = 0;
        for (&key, buffer) in &self.buffers {
            buffer.check_invariants();
            bytes += buffer.bytes;
            if let Some(segment) = buffer.pin {
                assert!(self.pins.contains(&Pin { segment, key }), "a buffer's pin holds the journal");
                pinned += 1;
            }
        }
        assert_eq!(self.bytes, bytes);
        assert_eq!(self.pins.len(), pinned, "no pin outlives its buffer");
    }

    fn release(&mut self, pin: Pin) {
        let index = self.syncing.iter().position(|&other| other == pin).expect("a pin is released once");
        self.syncing.swap_remove(index);
    }

    /// The next generation to be synced, if the pacing allows one.
    fn next_to_sync(&mut self, overdue: Option<SegmentId>) -> Option<Key> {
        let pin = self.pins.first().filter(|_| self.syncing.len() < SYNCING_MAX)?;
        if self.sync_debt < self.round_bytes() && Some(pin.segment) > overdue {
            return None;
        }
        self.sync_debt = self.sync_debt.saturating_sub(self.round_bytes());
        Some(pin.key)
    }

    fn freeze_largest(&mut self, parts: &mut Vec<Part>) {
        let Settings { buffer_bytes, chunk_bytes, .. } = self.settings;
        let target = if self.bytes >= buffer_bytes { buffer_bytes * 15 / 16 } else { self.bytes };
        let mut sizes: Vec<_> =
            self.buffers.iter().map(|(&key, buffer)| (buffer.bytes, key, buffer.pinned_bytes)).collect();
        sizes.sort_unstable();
        for &(bytes, key, pinned_bytes) in sizes.iter().rev() {
            if self.bytes <= target && bytes < chunk_bytes {
                break;
            }
            // A busy generation is synced early, or its one sync a round would swamp the disk.
            let sync = pinned_bytes >= 2 * chunk_bytes && self.syncing.len() < SYNCING_MAX;
            parts.push(self.freeze(key, sync));
        }
        self.has_whole_chunk = false;
    }

    fn freeze(&mut self, key: Key, sync: bool) -> Part {
        let buffer = self.buffers.get_mut(&key).expect("chosen from the buffers");
        self.bytes -= buffer.bytes;
        let pin = buffer.pin.take_if(|_| sync).map(|segment| Pin { segment, key });
        assert!(!sync || self.syncing.len() < SYNCING_MAX, "the syncs that are under way are bounded");
        if let Some(pin) = pin {
            self.pins.remove(&pin);
            self.syncing.push(pin);
        }
        Part { key, chunk: buffer.freeze(), pin }
    }

    fn round_bytes(&self) -> u64 {
        self.settings.journal_bytes * 5 / 8
    }
}
