//! The stored entries that a name's producers may yet resend.

use std::collections::VecDeque;
use std::num::NonZeroU8;
use std::ops::Range;

use smallvec::SmallVec;

use super::fingerprint::Fingerprint;
use crate::entries::Offset;
use crate::prefetch::prefetch_back;

/// Twins are looked for among this many of the newest entries.
const TWINS_SOUGHT: usize = 64;
/// So many of the newest entries are tried one by one, before a binary search.
const NEWEST_TRIED: usize = 8;

/// Stretches of a topic. Most lists of them have one.
pub type Stretches = SmallVec<[Range<Offset>; 1]>;

/// One entry of the topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub offset: Offset,
    pub fingerprint: Fingerprint,
}

/// Entries in the order of the topic.
#[derive(Debug, Default)]
pub struct History {
    entries: VecDeque<Entry>,
    /// What has been removed since the state ledger was last told.
    removed: Stretches,
}

impl History {
    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn prefetch_newest(&self) {
        prefetch_back(&self.entries);
    }

    /// Adds the newest entry.
    pub fn push(&mut self, entry: Entry) {
        if self.entries.capacity() == 0 {
            // A quiet topic's producer seldom has a second.
            self.entries.reserve_exact(1);
        }
        self.entries.push_back(entry);
    }

    pub fn offsets_before(&self, end: Offset) -> impl Iterator<Item = Offset> {
        self.entries.iter().map(|entry| entry.offset).take_while(move |&offset| offset < end)
    }

    /// The entries from `offset` on.
    pub fn since(&self, offset: Offset) -> impl Iterator<Item = Entry> {
        self.entries.range(self.index_of(offset)..).copied()
    }

    /// The offset from which on it has only its `count` newest entries.
    pub fn start_of_newest(&self, count: usize) -> Offset {
        self.entries.get(self.len().saturating_sub(count)).map_or(Offset::MAX, |entry| entry.offset)
    }

    /// The place of the entry that ends at `end`, where the newest has the first. `None` if it is gone, or far back.
    pub fn place_from_newest(&self, end: Offset) -> Option<NonZeroU8> {
        let index = self.entries.binary_search_by_key(&end, |entry| entry.offset + 1).ok()?;
        NonZeroU8::new((self.len() - index).try_into().ok()?)
    }

    /// Whether any entry lies in `offsets`.
    pub fn has_any(&self, offsets: Range<Offset>) -> bool {
        // A producer alone asks about the gap before its newest entry, for every message.
        let mut newest = self.entries.iter().rev().take(2);
        match newest.find(|entry| entry.offset < offsets.end) {
            Some(last_before_end) => last_before_end.offset >= offsets.start,
            None => self.index_of(offsets.start) < self.index_of(offsets.end),
        }
    }

    /// Whether a send with the bytes of this entry may well be a new *twin* of it, and not its resend. That is so if its
    /// producer lost its connection among twins: all from this entry on are twins, or it is the newest and right behind one.
    /// But receipts are read in order, so a producer that has resent the entry before `from` will resend the next too.
    pub fn may_have_new_twin(&self, entry: Entry, from: Offset) -> bool {
        let latest = || self.entries.iter().rev().take(TWINS_SOUGHT);
        let is_twin = |entry: &Entry| latest().filter(|it| it.fingerprint == entry.fingerprint).count() > 1;
        if from == 0 && self.entries.back() == Some(&entry) {
            return latest().take_while(|it| it.offset + 1 >= entry.offset).any(is_twin);
        }
        (from == 0 || self.has_any(from..entry.offset))
            && is_twin(&entry)
            && latest().take_while(|later| later.offset > entry.offset).all(is_twin)
    }

    /// Removes the entries in `offsets`, and returns how many there were.
    pub fn remove(&mut self, offsets: Range<Offset>) -> usize {
        let indices = self.index_of(offsets.start)..self.index_of(offsets.end);
        if indices.is_empty() {
            return 0;
        }
        let count = self.entries.drain(indices).len();
        let mut stretch = offsets;
        if let Some(last) = self.removed.last().cloned()
            && last.start <= stretch.start
            && !self.has_any(last.end..stretch.start)
        {
            self.removed.pop();
            stretch = last.start..last.end.max(stretch.end);
        }
        self.removed.push(stretch);
        count
    }

    /// Whether anything has been removed since the last [`Self::take_removed`].
    pub fn has_removed(&self) -> bool {
        !self.removed.is_empty()
    }

    /// What has been removed since the last call.
    pub fn take_removed(&mut self) -> Stretches {
        std::mem::take(&mut self.removed)
    }

    /// Gives back memory, but for room for `count` entries or twice as many as there are.
    pub fn shrink(&mut self, count: usize) {
        self.entries.shrink_to(count.max(2 * self.len()));
    }

    fn index_of(&self, offset: Offset) -> usize {
        // A commit asks for the newest few, and a search from the middle would fetch the others from memory.
        let newer = self.entries.iter().rev().take(NEWEST_TRIED).position(|entry| entry.offset < offset);
        match newer {
            Some(newer) => self.len() - newer,
            None => self.entries.partition_point(|entry| entry.offset < offset),
        }
    }
}

/// The offset of the first entry with this fingerprint in either list. It looks at no entry beyond that one.
pub fn first_match(
    fingerprint: Fingerprint,
    one: impl Iterator<Item = Entry>,
    other: impl Iterator<Item = Entry>,
) -> Option<Offset> {
    let mut merged = itertools::merge_join_by(one, other, |one, other| one.offset <= other.offset)
        .map(|entry| entry.into_inner());
    merged.find(|entry| entry.fingerprint == fingerprint).map(|entry| entry.offset)
}
