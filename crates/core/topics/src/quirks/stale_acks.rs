//! Clients gather acks, and may send some from before a seek after it.
//!
//! - Client: all of them.
//! - Timers: [`GATHERED_ACKS`].
//! - Bug: `journal/bugs/acks-outlived-a-seek.md`.
//!
//! So after a seek, an ack without a receipt counts only for an entry that has been sent since.

use std::time::Duration;

use crate::entries::Offset;

/// Go's client holds an ack back for 100 ms, and meanwhile drops that message if it comes again.
pub const GATHERED_ACKS: Duration = Duration::from_millis(150);

/// What a subscription has sent since its last seek.
#[derive(Debug)]
pub struct StaleAcks {
    /// No entry from here on has been sent since, so an ack for one was made before.
    unsent_from: Offset,
    /// The topic had no entry from here on at that seek.
    end_at_seek: Offset,
}

impl Default for StaleAcks {
    fn default() -> Self {
        Self::from(Offset::MAX, 0)
    }
}

impl StaleAcks {
    /// After a seek to `offset`, in a topic that ends at `end`.
    pub fn from(offset: Offset, end: Offset) -> Self {
        Self { unsent_from: offset, end_at_seek: end }
    }

    #[inline]
    pub fn on_send(&mut self, offset: Offset) {
        self.unsent_from = self.unsent_from.max(offset + 1);
    }

    /// The first entry for which an ack may be stale. [`Offset::MAX`] if no seek is known.
    #[inline]
    pub fn first(&self) -> Offset {
        self.unsent_from
    }

    /// Whether such an ack could still name an unacked entry. The cursor is at `floor`, and the topic ends at `end`.
    pub fn are_possible(&mut self, floor: Offset, end: Offset) -> bool {
        self.end_at_seek = self.end_at_seek.min(end);
        self.unsent_from.max(floor) < self.end_at_seek
    }
}
