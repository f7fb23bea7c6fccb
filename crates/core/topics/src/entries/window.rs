//! Consecutive confirmed entries in memory: a topic's tail cache, or what a subscription has read.
//!
//! A window only ever saves a read. Nothing depends on what it holds, so it can be dropped at any
//! time, and a read that returns after a rewind or a seek can move no cursor.

use std::collections::VecDeque;

use ledger::{Payload, WallTime};
use message::{Body, Metadata};

use super::chain::Offset;
use crate::prefetch::{prefetch_back, rewind_if_empty};
use crate::settings::{SWEEPS_SPARED_FOR_STALLED, SWEEPS_SPARED_MAX};

/// What dispatch needs of an entry's metadata, so that it is parsed once.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    pub batch_size: Option<u32>,
    pub is_chunk: bool,
    pub has_transaction: bool,
    /// By the producer's clock, so only a seek by publish time may go by it.
    pub published: WallTime,
    pub deliver_at: WallTime,
}

impl Summary {
    pub fn of(metadata: &Metadata) -> Self {
        Self {
            batch_size: metadata.batch_size,
            is_chunk: metadata.chunk.is_some(),
            has_transaction: metadata.transaction.is_some(),
            published: WallTime(metadata.publish_time),
            // Clients round the time down, so the moment that they mean may lie late in that millisecond.
            deliver_at: WallTime(metadata.deliver_at.map_or(0, |time| time.max(0) as u64 + 1)),
        }
    }

    /// How many permits the entry costs.
    pub fn messages(&self) -> u32 {
        self.batch_size.unwrap_or(1)
    }
}

#[derive(Clone, Debug)]
pub struct CachedEntry {
    pub body: Body,
    pub summary: Summary,
}

impl CachedEntry {
    /// Whether it is a chunk that others of its message follow.
    pub fn is_early_chunk(&self) -> bool {
        self.summary.is_chunk && metadata_of(&self.body).chunk.is_some_and(|chunk| !chunk.is_last())
    }

    pub fn parse(payload: Payload) -> Self {
        let body = body_of(payload);
        let summary = Summary::of(&metadata_of(&body));
        Self { body, summary }
    }

    /// An operator has given it up, or it is a [vacancy]. This only keeps its place.
    pub fn is_lost(&self) -> bool {
        self.body.bytes.is_empty()
    }

    pub fn is_vacancy(&self) -> bool {
        is_vacancy(&self.body)
    }

    fn size(&self) -> usize {
        self.body.bytes.len() + size_of::<Self>()
    }
}

/// Stands in a feed for an entry that has been deleted by right, or was never stored. It is passed over like a lost one,
/// from which its checksum tells it, but is not counted as a loss.
pub fn vacancy() -> Payload {
    Payload { crc: VACANCY_CRC, ..Payload::lost() }
}

const VACANCY_CRC: u32 = u32::MAX;

pub fn is_vacancy(body: &Body) -> bool {
    body.bytes.is_empty() && body.crc == VACANCY_CRC
}

pub fn body_of(payload: Payload) -> Body {
    Body { crc: payload.crc, bytes: payload.bytes }
}

/// The metadata of a stored entry. It parsed when it was published; should a stricter version
/// disagree, the entry is still delivered.
pub fn metadata_of(body: &Body) -> Metadata<'_> {
    body.metadata().unwrap_or_default()
}

/// Each change is also applied to a `total`: the lane's bytes in windows of this kind.
#[derive(Debug, Default)]
pub struct Window {
    start: Offset,
    /// The entry at `start`, if it came to an empty window. Most are delivered at once, and so need no further memory.
    head: Option<CachedEntry>,
    /// Those that follow.
    entries: VecDeque<CachedEntry>,
    /// Where the window ended at the last sweep.
    swept: Offset,
    /// How many sweeps in a row may spare it, by what its topic has delivered since the last one.
    spared_max: u8,
    /// How many have.
    spared: u8,
}

impl Window {
    pub fn first(&self) -> Option<Offset> {
        (!self.is_empty()).then_some(self.start)
    }

    pub fn get(&self, offset: Offset) -> Option<&CachedEntry> {
        match (usize::try_from(offset.checked_sub(self.start)?).ok()?, &self.head) {
            (0, Some(head)) => Some(head),
            (index, head) => self.entries.get(index - usize::from(head.is_some())),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.head.is_none() && self.entries.is_empty()
    }

    #[inline]
    pub fn prefetch_newest(&self) {
        if self.entries.capacity() > 0 {
            prefetch_back(&self.entries);
        }
    }

    /// Adds an entry. If it does not follow the last one, the window starts afresh.
    pub fn push(&mut self, offset: Offset, entry: CachedEntry, total: &mut usize) {
        if offset != self.end() {
            self.clear(total);
            self.start = offset;
            self.swept = offset;
        }
        *total += entry.size();
        if self.is_empty() {
            self.head = Some(entry);
        } else {
            self.entries.push_back(entry);
        }
    }

    pub fn drop_before(&mut self, offset: Offset, total: &mut usize) {
        while self.start < offset
            && let Some(entry) = self.head.take().or_else(|| self.entries.pop_front())
        {
            *total -= entry.size();
            self.start += 1;
            rewind_if_empty(&mut self.entries);
        }
    }

    pub fn clear(&mut self, total: &mut usize) {
        self.drop_before(Offset::MAX, total);
    }

    /// If `expire`, drops the entries that were already here at the last sweep.
    pub fn sweep(&mut self, expire: bool, total: &mut usize) {
        if expire {
            self.drop_before(self.swept, total);
        }
        self.swept = self.end();
    }

    /// Notes that its topic's consumers take entries, though not all that it has. It began at `first_before` until they did.
    #[inline]
    pub fn note_progress(&mut self, first_before: Option<Offset>) {
        let Some(first) = self.first() else { return };
        let has_slowest_moved = first_before.is_some_and(|before| before < first);
        let earned = if has_slowest_moved { SWEEPS_SPARED_MAX } else { SWEEPS_SPARED_FOR_STALLED };
        self.spared_max = self.spared_max.max(earned);
    }

    /// Sweeps a tail cache. While the lane `has_room`, consumers that are only slow keep their entries for longer. They
    /// would otherwise read from storage, which slows them further.
    pub fn sweep_tail(&mut self, has_room: bool, total: &mut usize) {
        if self.spared < std::mem::take(&mut self.spared_max) && has_room {
            self.spared += 1;
        } else {
            self.spared = 0;
            self.sweep(true, total);
        }
    }

    /// What this window has added to its `total`, counted afresh.
    pub fn recount_bytes(&self) -> usize {
        self.head.iter().chain(&self.entries).map(CachedEntry::size).sum()
    }

    /// Gives back the room of a read that has mostly been dispatched, which the read budget no longer counts.
    pub fn shrink_if_sparse(&mut self) {
        if self.entries.len() < self.entries.capacity() / 4 {
            self.shrink();
        }
    }

    pub fn shrink(&mut self) {
        self.entries.shrink_to(self.entries.len() * 2);
    }

    pub fn offsets(&self) -> std::ops::Range<Offset> {
        self.start..self.end()
    }

    pub fn end(&self) -> Offset {
        self.start + u64::from(self.head.is_some()) + self.entries.len() as u64
    }
}
