//! What a read has brought.

use std::collections::VecDeque;
use std::ops::Range;

use ledger::{Payload, WallTime};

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

    /// What counts as the publish time of one of them, unless that is its producer's.
    pub fn publish_time(&self, payload: &Payload) -> Option<WallTime> {
        self.is_of_feed.then_some(WallTime(payload.time.0))
    }

    /// The next entry, as a window holds it.
    pub fn next_parsed(&mut self) -> Option<(Offset, CachedEntry)> {
        let (offset, payload) = self.next()?;
        let published = self.publish_time(&payload);
        let mut entry = CachedEntry::parse(payload);
        entry.summary.published = published.unwrap_or(entry.summary.published);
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
