//! Entries and confirmed ends in memory, in the order in which they came.
//!
//! Nearly every record of a frame is for another generation, and to file each under its own would cost a chain of cache
//! misses. So an entry stays in its frame, and gets one *slot* at the end of a list. The list is sorted in small
//! *sections*, each as it fills and while it is still in the cache. A read searches those, and a flush merges them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ledger::{Entry, Extent, Key, LedgerId};
use rustc_hash::FxHashMap;

use super::archive::Contents;
use crate::journal::SegmentId;

const INDEX_BITS: u32 = 12;
const SECTION_SLOTS: usize = 1 << INDEX_BITS;
pub(super) const ALL_LEDGERS: RangeInclusive<LedgerId> = LedgerId(0)..=LedgerId(u32::MAX);
/// What an entry or a confirmed end takes in memory, besides its frame.
const SLOT_BYTES: u64 = (size_of::<Slot>() + size_of::<u64>()) as u64;

#[derive(Clone, Debug)]
pub(crate) enum Item {
    Entry(Entry),
    ConfirmedEnd(LedgerId, Extent),
}

#[derive(Clone, Debug)]
struct Slot {
    key: Key,
    item: Item,
}

#[derive(Clone, Debug, Default)]
struct Section {
    slots: Vec<Slot>,
    /// For each slot its [`rank`], with its index in the low bits. They are sorted when the section is closed.
    order: Vec<u64>,
}

/// May hold an entry more than once. A clone shares all but the open section.
#[derive(Clone, Debug, Default)]
pub(crate) struct Buffer {
    closed: Vec<Arc<Section>>,
    open: Section,
    /// In so many of the first sections, only these of a generation's ledgers still count.
    given_up: FxHashMap<Key, (usize, Vec<LedgerId>)>,
    /// The memory that its frames and slots take.
    pub(super) bytes: u64,
    /// The first segment of the journal that may hold any of its entries.
    pub(super) pin: Option<SegmentId>,
}

/// Orders slots by shard and ledger. Shards that are 2²⁰ apart rank alike, which only makes a search longer.
fn rank(key: Key, ledger: LedgerId) -> u64 {
    (u64::from(key.shard.0) << 32 | u64::from(ledger.0)) << INDEX_BITS
}

impl Item {
    pub fn entry(&self) -> Option<&Entry> {
        match self {
            Self::Entry(entry) => Some(entry),
            Self::ConfirmedEnd(..) => None,
        }
    }

    fn ledger(&self) -> LedgerId {
        let (Self::Entry(Entry { ledger, .. }) | Self::ConfirmedEnd(ledger, _)) = self;
        *ledger
    }
}

impl Section {
    fn slot(&self, place: u64) -> &Slot {
        &self.slots[place as usize % SECTION_SLOTS]
    }
}

impl Buffer {
    #[inline]
    pub(super) fn push(&mut self, key: Key, item: Item) {
        self.open.order.push(rank(key, item.ledger()) | self.open.slots.len() as u64);
        self.open.slots.push(Slot { key, item });
        self.bytes += SLOT_BYTES;
        if self.open.slots.len() == SECTION_SLOTS {
            self.close_section();
            self.open.slots.reserve_exact(SECTION_SLOTS);
            self.open.order.reserve_exact(SECTION_SLOTS);
        }
    }

    pub(super) fn close_section(&mut self) {
        if !self.open.slots.is_empty() {
            self.open.order.sort_unstable();
            self.closed.push(Arc::new(std::mem::take(&mut self.open)));
        }
    }

    /// What it has of these ledgers of a generation. Each ledger's items are in the order in which they came.
    pub(super) fn items(&self, key: Key, ledgers: RangeInclusive<LedgerId>) -> impl Iterator<Item = &Item> {
        let first = rank(key, *ledgers.start());
        let last = rank(key, *ledgers.end()) | (SECTION_SLOTS as u64 - 1);
        let closed = self.closed.iter().enumerate().flat_map(move |(number, section)| {
            let places = &section.order[section.order.partition_point(|&place| place < first)..];
            let places = places.iter().take_while(move |&&place| place <= last);
            places.map(|&place| section.slot(place)).filter(move |slot| self.counts(number, slot))
        });
        let open = self.open.order.iter().filter(move |place| (first..=last).contains(place));
        let slots = closed.chain(open.map(|&place| self.open.slot(place)));
        slots.filter(move |slot| slot.key == key).map(|slot| &slot.item)
    }

    pub(super) fn entries(&self, key: Key) -> impl Iterator<Item = &Entry> {
        self.items(key, ALL_LEDGERS).filter_map(Item::entry)
    }

    /// The generations of which it has entries. This visits every slot.
    pub fn keys(&self) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        for (number, section) in self.closed.iter().map(|section| &**section).chain([&self.open]).enumerate()
        {
            for slot in
                section.slots.iter().filter(|slot| slot.item.entry().is_some() && self.counts(number, slot))
            {
                keys.insert(slot.key);
            }
        }
        keys
    }

    /// Stops counting what it has of a generation so far, but for the ledgers in `keep`, which must be in order.
    pub(super) fn give_up(&mut self, key: Key, keep: &[LedgerId]) {
        if self.entries(key).any(|entry| keep.binary_search(&entry.ledger).is_err()) {
            self.close_section();
            self.given_up.insert(key, (self.closed.len(), keep.to_vec()));
        }
    }

    /// Whether some of its memory, and of the journal, is taken by entries that have been given up.
    pub(super) fn has_waste(&self) -> bool {
        !self.given_up.is_empty()
    }

    /// Merges the closed sections.
    pub(super) fn contents(&self) -> Contents<'_> {
        let mut places = Vec::with_capacity(self.closed.iter().map(|section| section.order.len()).sum());
        for (number, section) in self.closed.iter().enumerate() {
            let ranked = section.order.iter().map(|&place| (place >> INDEX_BITS, section.slot(place)));
            places.extend(ranked.filter(|(_, slot)| self.counts(number, slot)));
        }
        places.sort_by_key(|&(rank, _)| rank);
        let mut contents = Contents::new();
        for of_generation in places.chunk_by(|(_, first), (_, second)| first.key == second.key) {
            let share = contents.entry(of_generation[0].1.key).or_default();
            share.entries.reserve(of_generation.len());
            for (_, slot) in of_generation {
                match &slot.item {
                    Item::Entry(entry) => share.entries.push(entry),
                    Item::ConfirmedEnd(ledger, end) => {
                        let known = share.confirmed_ends.entry(*ledger).or_default();
                        *known = (*end).max(*known);
                    }
                }
            }
        }
        contents
    }

    #[inline]
    fn counts(&self, section: usize, slot: &Slot) -> bool {
        let is_kept = |(sections, keep): &(usize, Vec<_>)| {
            section >= *sections || keep.binary_search(&slot.item.ledger()).is_ok()
        };
        self.given_up.is_empty() || self.given_up.get(&slot.key).is_none_or(is_kept)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{GenerationId, Payload, ShardId};

    use super::*;

    #[test]
    fn a_search_and_a_merge_find_the_same_entries_in_closed_sections_and_in_the_open_one() {
        let key = |shard, generation| Key {
            shard: ShardId(shard),
            generation: GenerationId(generation),
            ..Key::default()
        };
        let keys = [key(1, 1), key(1, 2), key(1 + (1 << 20), 1), key(u32::MAX, 1)];
        let ledgers = [0, 7, u32::MAX].map(LedgerId);
        let mut buffer = Buffer::default();
        let all = 0..3 * SECTION_SLOTS + 100;
        for id in all.clone() {
            let entry = Entry { ledger: ledgers[id % 3], id: id as u64, payload: Payload::new("") };
            buffer.push(keys[id % 4], Item::Entry(entry));
        }
        let mut closed = buffer.clone();
        closed.close_section();
        let contents = closed.contents();
        for first in 0..12 {
            let (key, ledger) = (keys[first % 4], ledgers[first % 3]);
            let expected = || all.clone().skip(first).step_by(12).map(|id| id as u64);
            assert!(
                buffer
                    .items(key, ledger..=ledger)
                    .filter_map(Item::entry)
                    .map(|entry| entry.id)
                    .eq(expected())
            );
            let merged = contents[&key].entries.iter().filter(|entry| entry.ledger == ledger);
            assert!(merged.map(|entry| entry.id).eq(expected()));
        }
    }
}
