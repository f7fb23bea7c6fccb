//! Entries and confirmed ends in memory, in the order in which they came.
//!
//! Nearly every record of a frame is for another generation, and to file each under its own would cost a chain of cache
//! misses. So an entry goes to the end of a *slab*, and gets one *slot* at the end of a list. The list is sorted in small
//! *sections*, each as it fills and while it is still in the cache. A read searches those, and a flush merges them.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::{Bytes, BytesMut};
use ledger::prefetch::prefetch;
use ledger::{AppendTime, Entry, EntryId, EntryRef, Extent, Key, LedgerId, Payload};
use rustc_hash::{FxHashMap, FxHashSet};

use super::answers::SpanRead;
use super::archive::Contents;
use crate::journal::SegmentId;

const INDEX_BITS: u32 = 12;
const SECTION_SLOTS: usize = 1 << INDEX_BITS;
/// A section of large entries is closed at this size, since memory is freed a section at a time.
const SECTION_BYTES: u64 = 2 << 20;
/// Blocks of one size are reused as they are freed. Frames, of every size, would scatter cold memory all over the heap.
const SLAB_BYTES: usize = 256 << 10;
/// A larger entry gets a slab to itself, so that little is wasted at the end of one.
const SHARING_BYTES_MAX: usize = SLAB_BYTES / 8;
pub(super) const ALL_LEDGERS: RangeInclusive<LedgerId> = LedgerId(0)..=LedgerId(u32::MAX);
/// What an entry or a confirmed end takes in memory, besides its payload.
const SLOT_BYTES: u64 = (size_of::<Slot>() + size_of::<u64>()) as u64;

/// A slab is cold, so its memory is asked for this far ahead of the entries.
const FILL_AHEAD_BYTES: usize = 1 << 10;
/// How many slots before its turn a merge asks for one from memory.
const FETCH_AHEAD: usize = 16;

/// A read walks up to this many of a ledger's slots in a section. If there are more, it bisects them.
const WALKED_SLOTS_MAX: usize = 32;

/// What a slot stands for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Item<'a> {
    Entry(Held<'a>),
    ConfirmedEnd(LedgerId, Extent),
}

/// An entry in a buffer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Held<'a> {
    pub entry: EntryRef<'a>,
    /// Where its bytes lie, unless that slab is still filling.
    slab: Option<&'a Bytes>,
}

/// One line of the cache.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Slot {
    key: Key,
    ledger: LedgerId,
    kind: Kind,
}

/// An entry names its slab by number. A counted reference would cost two atomic operations, each of which waits for
/// every write to cold memory before it.
#[derive(Clone, Copy, Debug)]
enum Kind {
    Entry { id: EntryId, crc: u32, time: AppendTime, slab: u16, start: u32, length: u32 },
    ConfirmedEnd(Extent),
}

#[derive(Clone, Debug, Default)]
struct Section {
    slabs: Vec<Bytes>,
    /// The slab after those. It is empty once the section is closed.
    filling: BytesMut,
    bytes: u64,
    slots: Vec<Slot>,
    /// For each slot its [`rank`], with its index in the low bits. They are sorted when the section is closed.
    order: Vec<u64>,
    /// The indices of its entries' slots, sorted by generation, ledger and id. It is made for the first read that needs it,
    /// since entries may come in any order, and most sections are never read.
    by_id: OnceLock<Box<[u16]>>,
}

/// May hold an entry more than once. A clone shares all but the open section.
#[derive(Clone, Debug, Default)]
pub(crate) struct Buffer {
    closed: Vec<Arc<Section>>,
    open: Section,
    /// In so many of the first sections, only these of a generation's ledgers still count.
    given_up: FxHashMap<Key, (usize, Vec<LedgerId>)>,
    /// The memory that its payloads and slots take.
    pub(super) bytes: u64,
    /// The first segment of the journal that may hold any of its entries.
    pub(super) pin: Option<SegmentId>,
}

/// Orders slots by shard, generation and ledger. It has only the low bits of the first two, which at worst makes a search
/// longer. Without the generation, each trim of an old one would walk its shard's newest entries while the journal waits.
fn rank(key: Key, ledger: LedgerId) -> u64 {
    (u64::from(key.shard.0) << 39 | (key.generation.0 % 128) << 32 | u64::from(ledger.0)) << INDEX_BITS
}

impl<'a> Item<'a> {
    pub fn held(self) -> Option<Held<'a>> {
        match self {
            Self::Entry(held) => Some(held),
            Self::ConfirmedEnd(..) => None,
        }
    }
}

impl Held<'_> {
    /// Shares the slab if it can.
    pub fn to_entry(self) -> Entry {
        let Some(slab) = self.slab else { return self.entry.to_entry() };
        let EntryRef { ledger, id, crc, time, bytes } = self.entry;
        Entry { ledger, id, payload: Payload { crc, time, bytes: slab.slice_ref(bytes) } }
    }
}

impl Slot {
    /// `None` for a confirmed end.
    fn name(&self) -> Option<(Key, LedgerId, EntryId)> {
        #[cfg(test)]
        tests::VISITS.set(tests::VISITS.get() + 1);
        match self.kind {
            Kind::Entry { id, .. } => Some((self.key, self.ledger, id)),
            Kind::ConfirmedEnd(_) => None,
        }
    }
}

impl Section {
    /// The room that is left in it begins the next.
    fn close_slab(&mut self) {
        self.slabs.push(self.filling.split().freeze());
    }

    fn slot(&self, place: u64) -> &Slot {
        &self.slots[place as usize % SECTION_SLOTS]
    }

    /// The slots of a closed section's entries in the order of their [names](Slot::name), from this name on.
    fn sorted_from(&self, first: (Key, LedgerId, EntryId)) -> impl Iterator<Item = &Slot> {
        let name = |&index: &u16| self.slot(index.into()).name();
        let by_id = self.by_id.get_or_init(|| {
            let indices = self.order.iter().map(|&place| (place as usize % SECTION_SLOTS) as u16);
            let mut indices: Box<[_]> = indices.filter(|index| name(index).is_some()).collect();
            indices.sort_by_key(name);
            indices
        });
        by_id[by_id.partition_point(|index| name(index) < Some(first))..]
            .iter()
            .map(|&index| self.slot(index.into()))
    }

    /// Adds a slot's entry to the answer, if that needs it next.
    fn offer(&self, slot: &Slot, key: Key, ledger: LedgerId, answer: &mut SpanRead) {
        if answer.next().is_some_and(|next| slot.name() == Some((key, ledger, next))) {
            answer.extend(self.item(slot).held().map(Held::to_entry).into_iter());
        }
    }

    #[inline]
    fn item(&self, &Slot { ledger, kind, .. }: &Slot) -> Item<'_> {
        match kind {
            Kind::Entry { id, crc, time, slab, start, length } => {
                let slab = self.slabs.get(usize::from(slab));
                let bytes = &slab.map_or(&self.filling[..], |slab| slab)[start as usize..][..length as usize];
                Item::Entry(Held { entry: EntryRef { ledger, id, crc, time, bytes }, slab })
            }
            Kind::ConfirmedEnd(end) => Item::ConfirmedEnd(ledger, end),
        }
    }
}

impl Buffer {
    #[inline]
    pub(super) fn push_entry(&mut self, key: Key, EntryRef { ledger, id, crc, time, bytes }: EntryRef) {
        let open = &mut self.open;
        let (mut slab, mut start) = (open.slabs.len(), open.filling.len());
        if bytes.len() <= open.filling.capacity() - start {
            open.filling.extend_from_slice(bytes);
        } else {
            open.close_slab();
            slab += 1;
            start = 0;
            if bytes.len() > SHARING_BYTES_MAX {
                open.slabs.push(Bytes::copy_from_slice(bytes));
            } else {
                open.filling = BytesMut::with_capacity((self.bytes as usize + bytes.len()).min(SLAB_BYTES));
                open.filling.extend_from_slice(bytes);
            }
        }
        prefetch(open.filling.as_ptr_range().end.wrapping_add(FILL_AHEAD_BYTES).cast::<[u8; 320]>());
        open.bytes += bytes.len() as u64;
        self.bytes += bytes.len() as u64;
        let (slab, start, length) = (slab as u16, start as u32, bytes.len() as u32);
        self.push(Slot { key, ledger, kind: Kind::Entry { id, crc, time, slab, start, length } });
    }

    /// Like [`Buffer::push_entry`], but the entry stays in `memory`, which holds it.
    pub(super) fn share_entry(&mut self, key: Key, entry: EntryRef, memory: &Bytes) {
        let EntryRef { ledger, id, crc, time, bytes } = entry;
        self.open.close_slab();
        let (slab, length) = (self.open.slabs.len() as u16, bytes.len() as u32);
        self.open.slabs.push(memory.slice_ref(bytes));
        self.open.bytes += u64::from(length);
        self.bytes += u64::from(length);
        self.push(Slot { key, ledger, kind: Kind::Entry { id, crc, time, slab, start: 0, length } });
    }

    #[inline]
    pub(super) fn push_confirmed_end(&mut self, key: Key, ledger: LedgerId, end: Extent) {
        self.push(Slot { key, ledger, kind: Kind::ConfirmedEnd(end) });
    }

    #[inline]
    fn push(&mut self, slot: Slot) {
        self.open.order.push(rank(slot.key, slot.ledger) | self.open.slots.len() as u64);
        self.open.slots.push(slot);
        prefetch(self.open.slots.as_ptr_range().end.wrapping_add(FETCH_AHEAD / 2));
        self.bytes += SLOT_BYTES;
        self.open.bytes += SLOT_BYTES;
        let slots = self.open.slots.len();
        if slots == SECTION_SLOTS || self.open.bytes >= SECTION_BYTES {
            self.close_section();
            self.open.slots.reserve_exact(slots.next_power_of_two());
            self.open.order.reserve_exact(slots.next_power_of_two());
        }
    }

    pub(super) fn close_section(&mut self) {
        if !self.open.slots.is_empty() {
            self.open.order.sort_unstable();
            self.open.close_slab();
            let next = Section { filling: std::mem::take(&mut self.open.filling), ..Section::default() };
            self.closed.push(Arc::new(std::mem::replace(&mut self.open, next)));
        }
    }

    /// Frees closed sections, of a buffer that is no longer read, until it takes no more than this.
    pub(super) fn shrink_to(&mut self, bytes: u64) {
        while self.bytes > bytes
            && let Some(section) = self.closed.pop()
        {
            self.bytes -= section.bytes;
        }
    }

    /// Adds the entries of a ledger that the `answer` needs next. That costs a search in each section, however many of
    /// the ledger's entries precede them.
    pub(super) fn read(&self, key: Key, ledger: LedgerId, answer: &mut SpanRead) {
        let own = rank(key, ledger)..=rank(key, ledger) | (SECTION_SLOTS as u64 - 1);
        for (number, section) in self.closed.iter().enumerate() {
            let Some(first) = answer.next() else { return };
            let places = &section.order[section.order.partition_point(|place| place < own.start())..];
            let places = &places[..places.partition_point(|place| place <= own.end())];
            if places.is_empty() || !self.counts_ledger(number, key, ledger) {
                continue;
            }
            if places.len() <= WALKED_SLOTS_MAX {
                places.iter().for_each(|&place| section.offer(section.slot(place), key, ledger, answer));
                continue;
            }
            for slot in section.sorted_from((key, ledger, first)) {
                if answer.next().is_none_or(|next| slot.name() > Some((key, ledger, next))) {
                    break;
                }
                section.offer(slot, key, ledger, answer);
            }
        }
        for &place in self.open.order.iter().filter(|place| own.contains(place)) {
            self.open.offer(self.open.slot(place), key, ledger, answer);
        }
    }

    /// What it has of these ledgers of a generation. Each ledger's items are in the order in which they came.
    pub(super) fn items(
        &self,
        key: Key,
        ledgers: RangeInclusive<LedgerId>,
    ) -> impl Iterator<Item = Item<'_>> {
        self.items_where(key, ledgers, |_| true)
    }

    /// The same for only some of those ledgers. The others' slots, which are cold, are not touched.
    pub(super) fn items_where(
        &self,
        key: Key,
        ledgers: RangeInclusive<LedgerId>,
        is_wanted: impl Fn(LedgerId) -> bool + Copy,
    ) -> impl Iterator<Item = Item<'_>> {
        let is_wanted = move |&&place: &&u64| is_wanted(LedgerId((place >> INDEX_BITS) as u32));
        let first = rank(key, *ledgers.start());
        let last = rank(key, *ledgers.end()) | (SECTION_SLOTS as u64 - 1);
        let closed = self.closed.iter().enumerate().flat_map(move |(number, section)| {
            let places = &section.order[section.order.partition_point(|&place| place < first)..];
            let places = places.iter().take_while(move |&&place| place <= last).filter(is_wanted);
            places
                .map(|&place| (&**section, section.slot(place)))
                .filter(move |(_, slot)| self.counts(number, slot))
        });
        let open =
            self.open.order.iter().filter(move |place| (first..=last).contains(place)).filter(is_wanted);
        let slots = closed.chain(open.map(|&place| (&self.open, self.open.slot(place))));
        slots.filter(move |(_, slot)| slot.key == key).map(|(section, slot)| section.item(slot))
    }

    pub(super) fn entries(&self, key: Key) -> impl Iterator<Item = EntryRef<'_>> {
        self.items(key, ALL_LEDGERS).filter_map(|item| Some(item.held()?.entry))
    }

    /// The generations of which it has entries. This visits every slot.
    pub fn keys(&self) -> FxHashSet<Key> {
        let mut keys = FxHashSet::default();
        for (number, section) in self.closed.iter().map(|section| &**section).chain([&self.open]).enumerate()
        {
            for slot in section
                .slots
                .iter()
                .filter(|slot| matches!(slot.kind, Kind::Entry { .. }) && self.counts(number, slot))
            {
                keys.insert(slot.key);
            }
        }
        keys
    }

    /// Stops counting what it has of a generation so far, but for the ledgers in `keep`, which must be in order.
    pub(super) fn give_up(&mut self, key: Key, keep: &[LedgerId]) {
        let is_unwanted = |ledger| keep.binary_search(&ledger).is_err();
        if self.items_where(key, ALL_LEDGERS, is_unwanted).any(|item| item.held().is_some()) {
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
            places.extend(section.order.iter().map(|&place| (place, number)));
        }
        places.sort_by_key(|&(place, _)| place >> INDEX_BITS);
        let slot_at = |&(place, number): &(u64, usize)| self.closed[number].slot(place);
        let mut ahead = places.iter().skip(FETCH_AHEAD);
        let mut counted = places.iter().filter(|place| self.counts(place.1, slot_at(place))).peekable();
        let mut contents = Contents::new();
        while let Some(key) = counted.peek().map(|place| slot_at(place).key) {
            let share = contents.entry(key).or_default();
            while let Some(place) = counted.next_if(|place| slot_at(place).key == key) {
                if let Some(later) = ahead.next() {
                    prefetch(slot_at(later));
                }
                match self.closed[place.1].item(slot_at(place)) {
                    Item::Entry(held) => share.entries.push(held.entry),
                    Item::ConfirmedEnd(ledger, end) => {
                        let known = share.confirmed_ends.entry(ledger).or_default();
                        *known = end.max(*known);
                    }
                }
            }
        }
        contents
    }

    #[inline]
    fn counts(&self, section: usize, slot: &Slot) -> bool {
        self.counts_ledger(section, slot.key, slot.ledger)
    }

    #[inline]
    fn counts_ledger(&self, section: usize, key: Key, ledger: LedgerId) -> bool {
        let is_kept =
            |(sections, keep): &(usize, Vec<_>)| section >= *sections || keep.binary_search(&ledger).is_ok();
        self.given_up.is_empty() || self.given_up.get(&key).is_none_or(is_kept)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{GenerationId, ShardId};

    use super::*;

    thread_local! {
        /// How many slots reads have looked at.
        pub(super) static VISITS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    }

    fn read(buffer: &Buffer, entries: std::ops::Range<EntryId>) -> Vec<Payload> {
        let (generation, ledger) = (GenerationId(0), LedgerId(1));
        let mut answer =
            SpanRead::new(&ledger::protocol::Span { generation, ledger, entries, bytes_max: u32::MAX });
        buffer.read(Key::default(), ledger, &mut answer);
        answer.payloads
    }

    fn numbered(id: EntryId) -> Entry {
        Entry { ledger: LedgerId(1), id, payload: Payload::new(id.to_string()) }
    }

    #[test]
    fn a_read_does_not_walk_the_entries_before_its_own() {
        let (mut buffer, count) = (Buffer::default(), 20 * SECTION_SLOTS as u64);
        (0..count).for_each(|id| buffer.push_entry(Key::default(), numbered(id).to_ref()));
        read(&buffer, count..count + 1);
        VISITS.set(0);
        let ids = count - 5000..count - 4000;
        assert!(read(&buffer, ids.clone()).into_iter().eq(ids.map(|id| numbered(id).payload)));
        assert!(VISITS.get() < 3000, "{}", VISITS.get());
    }

    #[test]
    fn a_read_finds_its_first_entry_in_whatever_order_entries_came() {
        let (mut buffer, count) = (Buffer::default(), 2 * SECTION_SLOTS as u64 + 9);
        let alike = Key { generation: GenerationId(128), ..Key::default() };
        for step in 0..count {
            let entry = numbered(step * 4099 % count);
            buffer.push_entry(alike, Entry { payload: Payload::new("another's"), ..entry.clone() }.to_ref());
            buffer.push_entry(Key::default(), entry.to_ref());
            buffer.push_confirmed_end(Key::default(), LedgerId(1), Extent::default());
        }
        for id in 0..count {
            assert_eq!(read(&buffer, id..id + 1), [numbered(id).payload]);
        }
        buffer.give_up(Key::default(), &[]);
        assert_eq!(read(&buffer, 0..1), []);
    }

    #[test]
    fn entries_of_every_size_come_back_as_they_were() {
        let sizes = [0, 1, 300, SHARING_BYTES_MAX, SHARING_BYTES_MAX + 1, 7, SLAB_BYTES + 1, 0, 20_000];
        let make =
            |(id, size)| Entry { ledger: LedgerId(1), id, payload: Payload::new(vec![id as u8; size]) };
        let entries: Vec<_> = (0..90).zip(sizes.into_iter().cycle()).map(make).collect();
        let mut buffer = Buffer::default();
        for (index, entry) in entries.iter().enumerate() {
            buffer.push_entry(Key::default(), entry.to_ref());
            let held = buffer.items(Key::default(), ALL_LEDGERS).filter_map(Item::held);
            assert!(held.map(Held::to_entry).eq(entries[..=index].iter().cloned()));
        }
        buffer.close_section();
        buffer.shrink_to(0);
        assert_eq!(buffer.bytes, 0);
    }

    #[test]
    fn a_search_and_a_merge_find_the_same_entries_in_closed_sections_and_in_the_open_one() {
        let key = |shard, generation| Key {
            shard: ShardId(shard),
            generation: GenerationId(generation),
            ..Key::default()
        };
        let keys = [key(1, 1), key(1, 129), key(1 + (1 << 20), 1), key(u32::MAX, 2)];
        let ledgers = [0, 7, u32::MAX].map(LedgerId);
        let mut buffer = Buffer::default();
        let all = 0..3 * SECTION_SLOTS + 100;
        for id in all.clone() {
            let entry = Entry { ledger: ledgers[id % 3], id: id as u64, payload: Payload::new("") };
            buffer.push_entry(keys[id % 4], entry.to_ref());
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
                    .filter_map(|item| Some(item.held()?.entry))
                    .map(|entry| entry.id)
                    .eq(expected())
            );
            let merged = contents[&key].entries.iter().filter(|entry| entry.ledger == ledger);
            assert!(merged.map(|entry| entry.id).eq(expected()));
        }
    }
}
