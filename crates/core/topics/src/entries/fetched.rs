//! What a read has brought.

use std::collections::VecDeque;
use std::ops::Range;

use ledger::{AppendTime, Payload, WallTime};

use super::CachedEntry;
use super::chain::Offset;

/// Entries in the order of their offsets. Whoever takes one is told its offset, and must not count on from the last.
#[derive(Debug)]
pub struct Fetched {
    next: Offset,
    payloads: VecDeque<Payload>,
    is_of_feed: bool,
}

impl Fetched {
    /// The consecutive entries of a ledger, from `first` on.
    pub fn new(first: Offset, payloads: Vec<Payload>) -> Self {
        Self { next: first, payloads: payloads.into(), is_of_feed: false }
    }

    /// The messages that a feed's pointers have led to.
    pub fn of_feed(first: Offset, payloads: Vec<Payload>) -> Self {
        Self { is_of_feed: true, ..Self::new(first, payloads) }
    }

    /// What counts as the publish time of one that was stored then, and to which its producer has given this.
    pub fn publish_time(&self, stored: AppendTime, given: WallTime) -> WallTime {
        if self.is_of_feed { time_in_feed(stored, given) } else { given }
    }

    /// The next entry, as a window holds it.
    pub fn next_parsed(&mut self) -> Option<(Offset, CachedEntry)> {
        let (offset, payload) = self.next()?;
        let stored = payload.time;
        let mut entry = CachedEntry::parse(payload);
        entry.summary.published = self.publish_time(stored, entry.summary.published);
        Some((offset, entry))
    }

    /// The stretch that the entries which are left account for. The next read begins at its end.
    pub fn offsets(&self) -> Range<Offset> {
        self.next..self.next + self.payloads.len() as u64
    }

    pub fn peek(&self) -> Option<(Offset, &Payload)> {
        self.payloads.front().map(|payload| (self.next, payload))
    }

    pub fn payloads(&self) -> impl Iterator<Item = &Payload> {
        self.payloads.iter()
    }
}

impl Iterator for Fetched {
    type Item = (Offset, Payload);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let payload = self.payloads.pop_front()?;
        self.next += 1;
        Some((self.next - 1, payload))
    }
}

/// What counts as a message's publish time in a feed: when it was stored, or the later time that its producer has `given` it.
/// A clock that is far ahead is not believed, or it would drag back every seek in the feed.
#[inline]
pub fn time_in_feed(stored: AppendTime, given: WallTime) -> WallTime {
    const AHEAD_MILLIS_MAX: u64 = 60_000;
    if given.0.checked_sub(stored.0).is_some_and(|ahead| ahead <= AHEAD_MILLIS_MAX) {
        given
    } else {
        WallTime(stored.0)
    }
}
