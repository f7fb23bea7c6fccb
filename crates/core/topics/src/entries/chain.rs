//! A chain of ledgers, numbered as one.
//!
//! Every confirmed entry has an *offset*: dense, and the same under every owner. Cursors and
//! checkpoints use offsets, so only this folder knows that generations interrupt the numbering. `ids.rs` translates
//! between offsets and the ids that clients know.

use std::ops::{Range, RangeInclusive};

use ledger::log::Log;
use ledger::protocol::Span;
use ledger::{ClosedGeneration, Extent, GenerationFormat, GenerationId, LedgerId, Position, WallTime};

pub use super::links::LedgerStart;
use super::links::{Link, Links};
use super::numbering::Numbering;
pub use super::offset::Offset;
use super::page::{Page, Spot};

#[derive(Debug, Default)]
pub struct Chain {
    pub(super) numbering: Numbering,
    /// Where its oldest ledger begins. Deleting older ones takes a while, so any that still exist are ignored.
    base: LedgerStart,
    /// It may lie inside that ledger, or a later one.
    start: Offset,
    /// The first entry whose transaction is undecided.
    stable_end: Option<Offset>,
    pub(super) links: Links,
    pub(super) pages: Vec<Page>,
    /// The ledgers that its topic's tables have rows from, in order.
    pub(super) tabled: Box<[crate::stored::SavedLedger]>,
}

impl Chain {
    /// Its first entry that retention has left.
    pub fn start(&self) -> Offset {
        self.start
    }

    /// Where its oldest ledger begins, although that one's first entries may be gone.
    pub fn base(&self) -> LedgerStart {
        self.base
    }

    /// The offset after its last confirmed entry. Checkpoints, fingerprints and backlogs count up to here.
    #[inline]
    pub fn stored_end(&self) -> Offset {
        self.links.last().map_or(self.base.offset, |link| link.end)
    }

    /// Deliveries, searches, the last id and whatever drops messages stop here. It is before any undecided entry.
    #[inline]
    pub fn readable_end(&self) -> Offset {
        self.stored_end().min(self.stable_end.unwrap_or(Offset::MAX))
    }

    pub fn set_stable_end(&mut self, first_undecided: Option<Offset>) {
        self.stable_end = first_undecided;
    }

    /// Where its ledgers in closed generations end.
    pub fn closed_end(&self, log: &impl Log) -> Offset {
        self.links.iter().rfind(|link| !link.is_open(log)).map_or(self.base.offset, |link| link.end)
    }

    /// The generations of its oldest ledger and of its newest.
    pub fn generations(&self) -> Option<RangeInclusive<GenerationId>> {
        Some(self.links.get(0)?.generation..=self.links.last()?.generation)
    }

    /// The entries of its ledger in a closed generation that an operator has given up, unless that is not in the chain.
    pub fn lost_in(&self, generation: &ClosedGeneration, ledger: LedgerId) -> Option<Vec<Range<Offset>>> {
        let link = self.links.iter().find(|link| link.stored_in == generation.id)?;
        let first = link.end - generation.ledgers.get(ledger)?.entries;
        Some(generation.lost.get(&ledger)?.iter().map(|lost| first + lost.start..first + lost.end).collect())
    }

    /// `end`, less the entries just before it that an operator has given up.
    pub fn end_before_lost(&self, mut end: Offset, ledger: LedgerId, log: &impl Log) -> Offset {
        let closed = log.closed();
        while end > self.start {
            let index = self.index_of(end - 1);
            let entry = end - 1 - self.first_of(index);
            let record =
                ledger::volume::place_in(closed, self.links.at(index).stored_in).map(|index| &closed[index]);
            let ranges = record.and_then(|record| record.lost.get(&ledger));
            let Some(lost) = ranges.into_iter().flatten().find(|lost| lost.contains(&entry)) else { break };
            end -= entry + 1 - lost.start;
        }
        end
    }

    /// Where its newest ledger begins.
    pub fn anchor(&self) -> Option<LedgerStart> {
        let index = self.links.len().checked_sub(1)?;
        if self.links.at(index).is_volume() {
            let newest = self.original_in_volume(index, Spot::Offset(self.links.at(index).end - 1));
            return Some(LedgerStart { generation: newest.generation, offset: newest.offsets.start });
        }
        Some(LedgerStart { generation: self.links.at(index).generation, offset: self.first_of(index) })
    }

    /// Whether a ledger that has not been trimmed still begins where it did. If not, one before it is missing.
    pub fn agrees_with(&self, anchor: LedgerStart) -> bool {
        let spot = Spot::Generation(anchor.generation);
        match self.link_at(spot) {
            None => anchor.generation < self.base.generation,
            Some(index) if self.lacks(spot).is_some() => {
                (self.first_of(index)..self.links.at(index).end).contains(&anchor.offset)
            }
            Some(_) => {
                let offsets = self.offsets_in(anchor.generation);
                offsets.start == anchor.offset && !offsets.is_empty()
            }
        }
    }

    /// The entries of the link that ends with this generation. If there is none, that is where it would be.
    pub fn link_offsets(&self, generation: GenerationId) -> Range<Offset> {
        let index = self.links.partition_point(|link| link.generation < generation);
        let first = self.first_of(index);
        first
            ..self
                .links
                .get(index)
                .filter(|link| link.generation == generation)
                .map_or(first, |link| link.end)
    }

    /// The offset from which on no entry is only in the bucket.
    pub fn start_on_disks(&self, log: &impl Log) -> Offset {
        let last = log.closed().iter().rfind(|generation| !generation.is_on_disks());
        last.map_or(self.start(), |generation| self.link_offsets(generation.last()).end)
    }

    /// The entries that were confirmed in this generation. If there are none, that is where they would be.
    pub(super) fn offsets_in(&self, generation: GenerationId) -> Range<Offset> {
        let index = self.links.partition_point(|link| link.generation < generation);
        let first = self.first_of(index);
        match self.links.get(index) {
            Some(link) if link.is_volume() && generation >= self.base.generation => {
                self.original_in_volume(index, Spot::Generation(generation)).offsets
            }
            Some(link) if link.generation == generation => first..link.end,
            Some(_) | None => first..first,
        }
    }

    pub fn links(&self) -> &Links {
        &self.links
    }

    /// Packs the links that have been closed.
    pub(super) fn shrink(&mut self) {
        self.links.shrink();
    }

    /// Adds its ledger in a closed generation, unless that has been trimmed.
    pub fn add_closed(&mut self, generation: &ClosedGeneration, ledger: LedgerId, extent: Extent) {
        if generation.format == GenerationFormat::V2 {
            self.numbering.dense_below = generation.last().next();
        }
        self.extend(generation.last(), extent, generation.closed_at);
        if let Some(volume) = &generation.volume
            && let Some(link) = self.links.last_mut().filter(|link| link.generation == volume.last)
        {
            link.stored_in = generation.id;
            if let Some(&part) = volume.newest.get(&ledger) {
                self.add_newest_part(part);
            }
        }
    }

    pub(super) fn extend(&mut self, generation: GenerationId, extent: Extent, newest: WallTime) {
        if generation >= self.base.generation && extent.entries > 0 {
            let end = self.stored_end().saturating_add(extent.entries);
            self.links.push(Link { generation, stored_in: generation, end, bytes: extent.bytes, newest });
        }
    }

    /// Adds an entry that has just been confirmed.
    pub fn push(&mut self, position: Position, bytes: usize, now: WallTime) -> Offset {
        let offset = self.stored_end();
        match self.links.last_mut() {
            Some(link) if link.generation == position.generation => {
                *link = Link { end: offset + 1, bytes: link.bytes + bytes as u64, newest: now, ..*link };
            }
            _ => self.extend(position.generation, Extent { entries: 1, bytes: bytes as u64 }, now),
        }
        assert_eq!(self.position(offset), position, "entries are confirmed in order and without gaps");
        offset
    }

    /// Lets go of the ledgers before `base`.
    pub fn trim(&mut self, base: LedgerStart) {
        self.links.replace(0..self.links.partition_point(|link| link.generation < base.generation), None);
        self.base = base;
        self.start = self.start.max(base.offset);
    }

    /// Lets it begin at any offset from its base on. The entries before that keep their ids until their ledgers go.
    pub fn start_at(&mut self, offset: Offset) {
        self.start = offset.max(self.base.offset);
    }

    /// Its entries before this lie in earlier generations than the one at `offset` in `other`, a chain of the same shard.
    pub fn first_as_late_as(&self, other: &Self, offset: Offset) -> Offset {
        let Some(theirs) = other.links.iter().find(|link| link.end > offset) else { return self.start };
        let earlier = self.links.partition_point(|link| link.generation < theirs.generation);
        self.first_of(earlier).max(self.start)
    }

    pub fn link_of(&self, offset: Offset) -> Link {
        self.links.at(self.index_of(offset))
    }

    /// Where the entry was confirmed.
    pub fn position(&self, offset: Offset) -> Position {
        let index = self.index_of(offset);
        let link = self.links.at(index);
        if link.is_volume() {
            let original = self.original_in_volume(index, Spot::Offset(offset));
            return Position { generation: original.generation, entry: offset - original.offsets.start };
        }
        Position { generation: link.generation, entry: offset - self.first_of(index) }
    }

    /// As much of the start of `offsets` as lies in one ledger, and likely fits in `bytes_max`.
    pub fn span(&self, ledger: LedgerId, offsets: Range<Offset>, bytes_max: u32) -> Span {
        let index = self.index_of(offsets.start);
        let link = self.links.at(index);
        let first = self.first_of(index);
        let entries = offsets.start - first..offsets.end.min(link.end) - first;
        let expected =
            self.mean_bytes(offsets.start).saturating_mul(entries.end - entries.start).saturating_mul(2);
        Span { generation: link.stored_in, ledger, entries, bytes_max: expected.min(bytes_max.into()) as u32 }
    }

    /// The size of an entry of the ledger that holds `offset`, rounded up.
    pub fn mean_bytes(&self, offset: Offset) -> u64 {
        let index = self.index_of(offset);
        let link = self.links.at(index);
        link.bytes / (link.end - self.first_of(index)) + 1
    }

    /// The offsets of all the ledgers that have any of these.
    pub fn ledgers_around(&self, offsets: &Range<Offset>) -> Range<Offset> {
        let first = self.links.partition_point(|link| link.end <= offsets.start);
        let last = self.links.partition_point(|link| link.end < offsets.end);
        self.first_of(first)..self.links.get(last).map_or(offsets.end, |link| link.end)
    }

    /// The size of the entries from `offset` on, taking those of one ledger to be alike.
    pub fn bytes_from(&self, offset: Offset) -> u64 {
        let index = self.links.partition_point(|link| link.end <= offset);
        let mut later = self.links.within(index..self.links.len());
        let Some(link) = later.next() else { return 0 };
        let entries = link.end - self.first_of(index);
        let share = u128::from(link.bytes) * u128::from(entries.min(link.end - offset)) / u128::from(entries);
        share as u64 + later.map(|link| link.bytes).sum::<u64>()
    }

    fn index_of(&self, offset: Offset) -> usize {
        assert!(
            (self.base.offset..self.stored_end()).contains(&offset),
            "offset {offset} is outside {self:?}"
        );
        let last = self.links.len() - 1;
        if offset >= self.first_of(last) {
            last
        } else {
            self.links.partition_point(|link| link.end <= offset)
        }
    }

    pub(super) fn first_of(&self, index: usize) -> Offset {
        index.checked_sub(1).map_or(self.base.offset, |before| self.links.at(before).end)
    }
}
