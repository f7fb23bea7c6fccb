//! A consumer discards a message that is larger than the limit which it was told, or drops its connection at it.
//!
//! - Client: Java 4.2, C++ 4.2 and Go 0.21. C++ goes by the limit that its process was told last, on whatever connection.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: [`RECONNECTION`](crate::settings::RECONNECTION).
//! - Bug: `journal/bugs/oversized-message-stopped-consumers.md`.
//!
//! So its connection is closed instead, and the next is told of a limit that lets the message through.

use ledger::Time;

use crate::api::ClientQuirks;
use crate::entries::{CachedEntry, metadata_of};
use crate::settings::RECONNECTION;

/// The size of the largest message that was too large for a consumer, and until when that consumer may return.
#[derive(Debug, Default)]
pub struct Outgrown(usize, Time);

impl Outgrown {
    pub fn note(&mut self, size: usize, now: Time) {
        *self = Self(self.size(now).unwrap_or(0).max(size), now + RECONNECTION);
    }

    pub fn size(&self, now: Time) -> Option<usize> {
        (now < self.1).then_some(self.0)
    }
}

#[inline]
pub fn is_too_large(client_quirks: &ClientQuirks, entry: &CachedEntry) -> bool {
    client_quirks.size_max.is_some_and(|size_max| entry.body.exceeds(size_max as usize))
}

/// Whether the client may discard an entry for a limit that another broker has told it. It then says so at once.
#[inline]
pub fn may_be_discarded(client_quirks: &ClientQuirks, entry: &CachedEntry) -> bool {
    client_quirks.shares_size_max
        && entry.body.exceeds(ClientQuirks::SHARED_SIZE_MIN)
        && !entry.summary.is_chunk
        && metadata_of(&entry.body).compression != 0
}
