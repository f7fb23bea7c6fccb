//! The first sends of a producer that may have taken itself for attached too early.
//!
//! Such a client writes new sends at once, and when it reads the answer to its attach, it writes all that have no receipt
//! again. A copy has the bytes of a twin. So the producer is paused at either: with its receipts read, it resends only a twin.

use super::fingerprint::Fingerprint;

/// A client that holds its default of 1,000 sends has to read its connection before it can write more.
const WATCHED_SENDS: usize = 1_024;
/// Between the first and the second housekeeping after it has read the answer, the client has had seconds to write its copies.
const HOUSEKEEPINGS: u8 = 2;

/// What one attachment has stored so far.
#[derive(Debug, Default)]
pub struct Opening {
    stored: Vec<Fingerprint>,
    housekeepings: u8,
}

impl Opening {
    /// Whether a send has the bytes of one that was stored.
    pub fn contains(&self, fingerprint: Fingerprint) -> bool {
        self.stored.contains(&fingerprint)
    }

    /// Remembers a send that is to be stored. Returns whether the watch is over.
    pub fn note(&mut self, fingerprint: Fingerprint) -> bool {
        self.stored.push(fingerprint);
        self.stored.len() >= WATCHED_SENDS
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
