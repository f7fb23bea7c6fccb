//! What a read has brought.

use std::collections::VecDeque;
use std::ops::Range;

use ledger::Payload;

use super::chain::Offset;

/// Entries in the order of their offsets. Whoever takes one is told its offset, and must not count on from the last.
#[derive(Debug)]
pub struct Fetched {
    next: Offset,
    payloads: VecDeque<Payload>,
}

impl Fetched {
    /// The consecutive entries of a ledger, from `first` on.
    pub fn new(first: Offset, payloads: Vec<Payload>) -> Self {
        Self { next: first, payloads: payloads.into() }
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
