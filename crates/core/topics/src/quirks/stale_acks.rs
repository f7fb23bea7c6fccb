//! Clients gather acks, and may send some from before a seek after it.
//!
//! - Client: all of them.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: [`GATHERED_ACKS`] and [`SLOWLY_GATHERED_ACKS`].
//! - Bug: `journal/bugs/acks-outlived-a-seek.md`.
//!
//! So after a seek, an ack without a receipt counts only for an entry that has been sent since. A consumer that another's
//! seek has sent away knows nothing of that. It is sent nothing until its gathered acks have come, and none of those counts.

use std::time::Duration;

use ledger::Time;

use crate::api::Handle;
use crate::entries::Offset;
use crate::settings::RECONNECTION;

/// Go's client holds an ack back for 100 ms, and meanwhile drops that message if it comes again.
pub const GATHERED_ACKS: Duration = Duration::from_millis(150);
/// Applications raise that to a second. It is waited only for a consumer that had unacked messages, and until it acks.
const SLOWLY_GATHERED_ACKS: Duration = Duration::from_millis(1200);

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

/// The consumers that are to come back after a seek that was not their own.
#[derive(Debug, Default)]
pub struct Bystanders {
    /// When the first came.
    since: Option<Time>,
    /// Until when the last to come may send what it had gathered.
    gathering_until: Time,
    /// How many had unacked messages at the seek, and who has acked since.
    laden: usize,
    relieved: Vec<Handle>,
}

impl Bystanders {
    pub fn new(laden: usize) -> Self {
        Self { laden, ..Self::default() }
    }

    /// A client sends all that it has gathered at once.
    #[cold]
    pub fn on_ack(&mut self, consumer: Handle) {
        if self.relieved.len() < self.laden && !self.relieved.contains(&consumer) {
            self.relieved.push(consumer);
        }
    }

    /// Until when any of them may send what it had gathered.
    pub fn quiet_until(&self) -> Time {
        let since = self.since.filter(|_| self.relieved.len() < self.laden);
        since.map_or(self.gathering_until, |since| self.gathering_until.max(since + SLOWLY_GATHERED_ACKS))
    }

    /// Returns whether a consumer that joins now may be one of them.
    pub fn on_join(&mut self, now: Time) -> bool {
        let may_be_one = now < *self.since.get_or_insert(now) + RECONNECTION;
        if may_be_one {
            self.gathering_until = now + GATHERED_ACKS;
        }
        may_be_one
    }

    pub fn may_send_old_acks(&self, now: Time) -> bool {
        now < self.quiet_until()
    }
}
