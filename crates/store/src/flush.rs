//! When buffers go to their files, and when those files are synced.
//!
//! The two are apart. Memory decides the first: the largest buffers go, which makes the longest runs.
//! The journal decides the second, since a segment is free only when every generation pinned to it is
//! synced. A node may have a thousand open generations, and syncing them all at a checkpoint would be
//! a storm; so they take turns, paced so that one round takes five eighths of the journal.

use std::sync::Arc;

use ledger::{Entry, Extent, LedgerId};
use rustc_hash::FxHashMap;

use crate::archive::{Archive, Chunk};
use crate::buffer::Buffer;
use crate::error::WriteError;
use crate::journal::SegmentId;
use crate::{Access, Disk, Key, Settings};

/// Bounds how long a flush for memory can wait behind a flush for the journal.
const SYNCS_PER_FLUSH: usize = 8;

/// The work of writing some buffers to their files.
#[derive(Debug)]
pub(crate) struct Flush {
    parts: Vec<Part>,
    /// How many of the parts are done.
    done: usize,
    /// The previous flush's chunks. Freeing them takes a while, so it is not done under the node's lock.
    spent: Vec<Arc<Chunk>>,
}

#[derive(Debug)]
struct Part {
    key: Key,
    chunk: Arc<Chunk>,
    /// The pin that is released, if the file is to be synced.
    pin: Option<SegmentId>,
}

impl Flush {
    pub fn run(&mut self, archive: &Archive, disk: &dyn Disk) -> Result<(), WriteError> {
        self.spent.clear();
        let mut outcome = Ok(());
        for part in &self.parts {
            outcome = archive.append(disk, part.key, &part.chunk, Access::Prompt);
            if outcome.is_err() {
                break;
            }
            self.done += 1;
        }
        // All are written before any is synced, so that the file system's own journal commits once.
        for part in self.parts[..self.done].iter().filter(|part| part.pin.is_some()) {
            archive.sync(disk, part.key)?;
        }
        outcome
    }
}

/// Every generation's buffer.
#[derive(Debug)]
pub(crate) struct Buffers {
    settings: Settings,
    buffers: FxHashMap<Key, Buffer>,
    /// The cost of the entries that are not frozen.
    bytes: u64,
    /// The cost of the flush that is under way, if one is.
    frozen_bytes: Option<u64>,
    has_whole_chunk: bool,
    /// How many generations are pinned to each segment, those being synced included.
    pins: Pins,
    /// Journal bytes written, times the generations that were pinned then.
    sync_debt: u64,
    spent: Vec<Arc<Chunk>>,
}

impl Buffers {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            buffers: FxHashMap::default(),
            bytes: 0,
            frozen_bytes: None,
            has_whole_chunk: false,
            pins: Pins::default(),
            sync_debt: 0,
            spent: Vec::new(),
        }
    }

    pub fn get(&self, key: Key) -> Option<&Buffer> {
        self.buffers.get(&key)
    }

    /// The generations that have entries in memory or in the journal only.
    pub fn unsynced(&self) -> impl Iterator<Item = Key> {
        self.buffers.iter().filter(|(_, buffer)| !buffer.is_clean()).map(|(&key, _)| key)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.frozen_bytes.unwrap_or(0)
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes() >= 2 * self.settings.buffer_bytes
    }

    pub fn oldest_pin(&self) -> SegmentId {
        self.pins.oldest()
    }

    /// Takes entries and marks that are journaled in `segment` or later.
    pub fn insert(
        &mut self,
        archive: &Archive,
        key: Key,
        entries: Vec<Entry>,
        marks: &[(LedgerId, Extent)],
        segment: SegmentId,
    ) -> &mut Buffer {
        let buffer = self.buffers.entry(key).or_insert_with(|| Buffer::new(!archive.holds(key)));
        if !entries.is_empty() && buffer.pin.is_none() {
            buffer.pin = Some(segment);
            self.pins.add(segment);
        }
        let before = buffer.bytes;
        entries.into_iter().for_each(|entry| buffer.insert(entry));
        marks.iter().for_each(|&(ledger, mark)| buffer.raise_mark(ledger, mark));
        self.bytes += buffer.bytes - before;
        self.has_whole_chunk |= buffer.bytes >= self.settings.chunk_bytes.max(1);
        buffer
    }

    pub fn remove(&mut self, key: Key) {
        let Some(buffer) = self.buffers.remove(&key) else { return };
        self.bytes -= buffer.bytes;
        buffer.pin.into_iter().for_each(|pin| self.pins.remove(pin));
    }

    /// Forgets the clean buffers of generations that will not be written again.
    pub fn retire(&mut self, is_superseded: impl Fn(Key) -> bool) {
        self.buffers.retain(|&key, buffer| !(buffer.is_clean() && is_superseded(key)));
    }

    pub fn journal_advanced(&mut self, bytes: u64) {
        let debt = self.sync_debt + bytes * self.pins.total;
        self.sync_debt = debt.min(self.round_bytes() * self.pins.total);
    }

    /// Generations pinned to `overdue` or an earlier segment are synced without pacing.
    pub fn start_flush(&mut self, overdue: Option<SegmentId>) -> Option<Flush> {
        if self.frozen_bytes.is_some() {
            return None;
        }
        let is_overdue = overdue.is_some_and(|overdue| self.pins.oldest() <= overdue);
        let paced = (self.sync_debt / self.round_bytes()).min(self.pins.total) as usize;
        let syncs = if is_overdue { SYNCS_PER_FLUSH } else { paced.min(SYNCS_PER_FLUSH) };
        let needs_memory = self.has_whole_chunk || self.bytes >= self.settings.buffer_bytes;
        if syncs == 0 && !needs_memory {
            return None;
        }
        let before = self.bytes;
        let mut parts = self.freeze_oldest(syncs);
        if needs_memory {
            self.freeze_largest(&mut parts);
        }
        if parts.is_empty() {
            return None;
        }
        self.frozen_bytes = Some(before - self.bytes);
        Some(Flush { parts, done: 0, spent: std::mem::take(&mut self.spent) })
    }

    pub fn finish_flush(&mut self, flush: Flush) {
        self.frozen_bytes = None;
        for (index, Part { key, chunk, pin }) in flush.parts.into_iter().enumerate() {
            let is_done = index < flush.done;
            pin.into_iter().for_each(|pin| self.pins.remove(pin));
            if let Some(buffer) = self.buffers.get_mut(&key) {
                let before = buffer.bytes;
                if buffer.thaw(&chunk, is_done) && !is_done {
                    self.bytes += buffer.bytes - before;
                    if let Some(pin) = pin {
                        self.pins.add(pin);
                        buffer.pin.replace(pin).into_iter().for_each(|later| self.pins.remove(later));
                    }
                }
            }
            self.spent.push(chunk);
        }
    }

    fn freeze_oldest(&mut self, count: usize) -> Vec<Part> {
        if count == 0 {
            return Vec::new();
        }
        let mut pinned: Vec<_> =
            self.buffers.iter().filter_map(|(&key, buffer)| Some((buffer.pin?, key))).collect();
        if count < pinned.len() {
            pinned.select_nth_unstable(count);
            pinned.truncate(count);
        }
        pinned.sort_unstable();
        self.sync_debt = self.sync_debt.saturating_sub(pinned.len() as u64 * self.round_bytes());
        pinned.into_iter().map(|(_, key)| self.freeze(key, true)).collect()
    }

    fn freeze_largest(&mut self, parts: &mut Vec<Part>) {
        let mut sizes: Vec<_> = self.buffers.iter().map(|(&key, buffer)| (buffer.bytes, key)).collect();
        sizes.sort_unstable();
        let is_short = self.bytes >= self.settings.buffer_bytes;
        let target = if is_short { self.settings.buffer_bytes * 15 / 16 } else { self.bytes };
        for &(bytes, key) in sizes.iter().rev().take_while(|&&(bytes, _)| bytes > 0) {
            if self.bytes <= target && bytes < self.settings.chunk_bytes {
                break;
            }
            parts.push(self.freeze(key, false));
        }
        self.has_whole_chunk = false;
    }

    fn freeze(&mut self, key: Key, sync: bool) -> Part {
        let buffer = self.buffers.get_mut(&key).expect("chosen from the buffers");
        self.bytes -= buffer.bytes;
        Part { key, chunk: buffer.freeze(), pin: buffer.pin.take_if(|_| sync) }
    }

    fn round_bytes(&self) -> u64 {
        self.settings.journal_bytes * 5 / 8
    }
}

#[derive(Debug, Default)]
struct Pins {
    counts: std::collections::BTreeMap<SegmentId, u32>,
    total: u64,
}

impl Pins {
    fn add(&mut self, segment: SegmentId) {
        *self.counts.entry(segment).or_default() += 1;
        self.total += 1;
    }

    fn remove(&mut self, segment: SegmentId) {
        let count = self.counts.get_mut(&segment).expect("only a pin that was added is removed");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&segment);
        }
        self.total -= 1;
    }

    fn oldest(&self) -> SegmentId {
        self.counts.first_key_value().map_or(SegmentId(u64::MAX), |(&segment, _)| segment)
    }
}
