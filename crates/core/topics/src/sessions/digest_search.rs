//! The progress of a search through a topic, from its end backwards, for the messages that level 1 has held without a digest.
//!
//! A device uses an ID again and again, and the held message is its newest under that ID. Reads only go forwards, so the
//! search takes one stretch at a time, and believes what it has found only when the whole stretch has been read.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use crate::api::transactions::Letter;
use crate::entries::Offset;

/// Most held messages are near the end, so the first stretch is short. Each further one is twice as long.
const FIRST_STRETCH: u64 = 16;

/// A guest's number, and one of its packet IDs.
pub type GuestId = (u64, u16);

/// See the module.
#[derive(Debug)]
pub struct DigestSearch {
    stretch: Range<Offset>,
    /// The stretch's first entry that has not been read.
    next: Offset,
    /// The digests of the stretch's newest messages so far.
    found: BTreeMap<GuestId, u64>,
    /// For each guest whose device waits for the search, the letter that lets it in.
    pub greetings: BTreeMap<u64, Letter>,
}

impl DigestSearch {
    /// Begins a search of the entries before `end`.
    pub fn before(end: Offset) -> Self {
        let start = end.saturating_sub(FIRST_STRETCH);
        Self { stretch: start..end, next: start, found: BTreeMap::new(), greetings: BTreeMap::new() }
    }

    /// What is left to read of the stretch, in a topic that now begins at `start`.
    pub fn unread(&self, start: Offset) -> Range<Offset> {
        self.next.max(start)..self.stretch.end
    }

    /// Notes that the entry at `offset` has been read, and its digest if it is under an ID that is sought.
    pub fn note(&mut self, offset: Offset, find: Option<(GuestId, u64)>) {
        assert!((self.next..self.stretch.end).contains(&offset), "a stretch is read in order");
        self.next = offset + 1;
        self.found.extend(find);
    }

    /// Moves to the stretch before this one, and returns what this one held.
    pub fn step_back(&mut self) -> BTreeMap<GuestId, u64> {
        let Range { start, end } = self.stretch;
        self.stretch = start.saturating_sub(2 * (end - start))..start;
        self.next = self.stretch.start;
        mem::take(&mut self.found)
    }

    /// Whether no entry is left, in a topic that now begins at `start`.
    pub fn is_exhausted(&self, start: Offset) -> bool {
        self.stretch.end <= start
    }
}
