//! One side of a run of deliveries. Each side's items reach the other once and in order, although notes do not.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use ledger::Time;
use topics::devices::Segment;

use crate::memory::free_if_empty;
use crate::retry::Retry;

/// How many packet IDs a topic has for one guest, at each level.
pub const NUMBERS: u16 = 512;
/// An edge that has nothing to say shows this often that it still wants its run.
pub const SIGN_OF_LIFE: Duration = Duration::from_secs(10);

/// `T` is what this side sends.
#[derive(Debug)]
pub struct Stream<T> {
    /// What the other side is not known to have, from the item numbered `first`. So many of those have been `sent`.
    unconfirmed: VecDeque<T>,
    first: u64,
    sent: usize,
    pub retry: Retry,
    /// How many of the other side's items have been taken, and whether it waits to hear that.
    heard: u64,
    owes_word: bool,
}

impl<T> Default for Stream<T> {
    fn default() -> Self {
        Self {
            unconfirmed: VecDeque::new(),
            first: 0,
            sent: 0,
            retry: Retry::default(),
            heard: 0,
            owes_word: false,
        }
    }
}

impl<T: Clone> Stream<T> {
    pub fn push(&mut self, item: T) {
        self.unconfirmed.push_back(item);
    }

    /// Whether the other side has all that was pushed.
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    /// What the other side is not known to have.
    pub fn unconfirmed(&self) -> impl Iterator<Item = &T> {
        self.unconfirmed.iter()
    }

    /// Has the next segment sent even if it is empty.
    pub fn show_life(&mut self) {
        self.owes_word = true;
    }

    /// The items of the other side's segment that are next in their order.
    pub fn take<U>(&mut self, segment: Segment<U>) -> impl Iterator<Item = U> + use<T, U> {
        let confirmed = segment.heard.saturating_sub(self.first).min(self.sent as u64) as usize;
        if confirmed > 0 {
            self.unconfirmed.drain(..confirmed);
            free_if_empty(&mut self.unconfirmed);
            self.first += confirmed as u64;
            self.sent -= confirmed;
            self.retry.end();
        }
        self.owes_word |= !segment.items.is_empty();
        let known = self.heard.checked_sub(segment.first).map_or(usize::MAX, |known| known as usize);
        self.heard += segment.items.len().saturating_sub(known) as u64;
        segment.items.into_iter().skip(known)
    }

    /// What to send now, if anything.
    pub fn next_segment(&mut self, now: Time) -> Option<Segment<T>> {
        let mut from = self.sent;
        if !self.unconfirmed.is_empty() {
            self.retry.begin(now);
            if self.retry.is_due(now) {
                from = 0;
            }
        }
        self.sent = self.unconfirmed.len();
        let items: Vec<_> = self.unconfirmed.range(from..).cloned().collect();
        let has_news = mem::take(&mut self.owes_word) || !items.is_empty();
        has_news.then_some(Segment { first: self.first + from as u64, items, heard: self.heard })
    }
}
