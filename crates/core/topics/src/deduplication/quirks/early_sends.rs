//! The first sends of a producer that may have taken itself for attached too early.
//!
//! - Client: Java. Shown in 4.2.
//! - Later releases: kept. It only has the broker remember or compare more.
//! - Timers: `HOUSEKEEPINGS`.
//! - Bug: `journal/bugs/java-sent-ahead-of-its-resends.md`.
//!
//! Such a client writes new sends at once, and when it reads the answer to its attach, it writes all that have no receipt
//! again. A copy has the bytes of a twin. So the producer is paused at either: with its receipts read, it resends only a twin.
//! Once the bytes are no longer watched, any send whose sequence ID does not rise has that effect.

use std::collections::VecDeque;

use crate::deduplication::fingerprint::Fingerprint;

/// A client that holds its default of 1,000 sends has to read its connection before it can write more.
const WATCHED_SENDS: usize = 1_024;
/// A send whose receipt has been read is not written again, unless that write was queued already. So a few of those stay.
const KEPT_SENDS: usize = 32;
/// Between the first and the second housekeeping after it has read the answer, the client has had seconds to write its copies.
const HOUSEKEEPINGS: u8 = 2;

/// The latest of the sends that one attachment has stored.
#[derive(Debug, Default)]
pub struct EarlySends {
    stored: VecDeque<Fingerprint>,
    count: usize,
    housekeepings: u8,
    stray: Option<u64>,
}

impl EarlySends {
    /// For an attachment before which the sends from the sequence ID `stray` on were dropped.
    pub fn behind(stray: Option<u64>) -> Self {
        Self { stray, ..Self::default() }
    }

    /// Whether a send with a lower sequence ID was dropped before the attach.
    pub fn has_stray_before(&self, sequence_id: u64) -> bool {
        self.stray.is_some_and(|stray| stray < sequence_id)
    }

    /// Whether a send has the bytes of one that was stored.
    pub fn contains(&self, fingerprint: Fingerprint) -> bool {
        self.stored.contains(&fingerprint)
    }

    /// Remembers a send that is to be stored, while so many earlier ones have `unread` receipts or none.
    /// Returns whether the watch is over.
    pub fn note(&mut self, fingerprint: Fingerprint, unread: usize) -> bool {
        self.stored.drain(..self.stored.len().saturating_sub(unread.max(KEPT_SENDS - 1)));
        self.stored.push_back(fingerprint);
        self.count += 1;
        self.count >= WATCHED_SENDS
    }

    /// Call it at each housekeeping, once the client has shown that it has read the answer. Returns whether the watch is over.
    pub fn age(&mut self) -> bool {
        self.housekeepings += 1;
        self.housekeepings >= HOUSEKEEPINGS
    }

    /// What it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.stored.capacity() * size_of::<Fingerprint>()
    }
}
