//! Keeping a consumer's queue empty, if its client would otherwise [lose an entry](crate::api::Habits::keeps_start_after_seek)
//! when it reconnects.
//!
//! Such a consumer is sent an entry only once its client has handed all of the last one to the application. Acks cannot
//! show that, since an application may ack late. Permits can: the client counts each message that it hands over or passes
//! over, and grants that count whenever it reaches half of its queue. So each entry follows just so much padding that its
//! last message completes a grant.

use super::Subscription;
use super::chunks::piece_of;
use crate::api::Address;
use crate::entries::{CachedEntry, Offset, metadata_of};

/// A consumer with a longer queue is not paced, since it would take over 400 KB of padding for each entry.
const QUEUE_MAX: u32 = 1 << 17;

/// What is known of one client's count.
#[derive(Debug, Default)]
pub struct Pace {
    /// The length of its queue, which is its first grant.
    queue: Option<u32>,
    /// The messages that it has been sent, with the padding, for which it has yet to grant permits.
    owed: u32,
    /// How many of those are padding.
    padding: u32,
    /// The entry that it may not have handed over yet.
    held: Option<Offset>,
    /// Whether the part of that entry which was acked already is sure to bring its next grant.
    is_grant_due: bool,
    /// Whether that entry is encrypted. A client gives back no other without counting it.
    is_encrypted: bool,
    /// Whether it has asked for such an entry again.
    is_given_back: bool,
    /// Whether housekeeping has seen that it is done with that entry, and still owes permits.
    is_overdue: bool,
}

impl Pace {
    /// Whether the consumer must be sent no further entry.
    pub fn is_holding(&self) -> bool {
        self.held.is_some()
    }

    /// Takes a grant. Returns how much of it is for real messages, and how much more padding must be sent. `None` if the
    /// client's count cannot be followed, because its queue is too long or may have grown.
    pub(super) fn on_grant(&mut self, permits: u32) -> Option<(u32, u32)> {
        let Some(queue) = self.queue else {
            self.queue = Some(permits);
            return (permits <= QUEUE_MAX).then_some((permits, 0));
        };
        // The client has passed over many messages at once, or has doubled a queue that began with one.
        let is_irregular = permits > self.step();
        let is_explained = std::mem::take(&mut self.is_grant_due);
        if is_irregular && !is_explained && queue.is_power_of_two() {
            return None;
        }
        let padding = self.padding.min(permits);
        self.padding -= padding;
        self.owed = self.owed.saturating_sub(permits);
        if self.owed == 0 {
            *self = Self { queue: self.queue, ..Self::default() };
        }
        Some((permits - padding, if is_irregular && self.is_holding() { self.pad() } else { 0 }))
    }

    /// Notes an entry that is about to be sent, of which so many messages are `acked`, and returns how much padding must
    /// go before it. A client queues nothing for a chunk that is not its message's last.
    pub(super) fn on_send(&mut self, offset: Offset, entry: &CachedEntry, acked: u32) -> u32 {
        self.owed = self.owed.saturating_add(entry.summary.messages());
        if piece_of(entry).is_some_and(|piece| !piece.is_last()) {
            return 0;
        }
        self.is_encrypted = metadata_of(&entry.body).is_encrypted;
        self.held = Some(offset);
        let padding = self.pad();
        self.is_grant_due = padding.saturating_add(acked) >= self.step();
        padding
    }

    /// The count at which the client grants permits.
    fn step(&self) -> u32 {
        (self.queue.unwrap_or(0) / 2).max(1)
    }

    /// Makes what is owed a whole number of grants, and returns how much padding that takes.
    fn pad(&mut self) -> u32 {
        let padding = (self.step() - self.owed % self.step()) % self.step();
        self.owed = self.owed.saturating_add(padding);
        self.padding = self.padding.saturating_add(padding);
        padding
    }

    /// Notes the entries that it asks for again. Its application may do that in the middle of a batch.
    pub fn on_redeliver(&mut self, mut offsets: impl Iterator<Item = Offset>) {
        self.is_given_back |= self.is_encrypted && offsets.any(|offset| self.held == Some(offset));
    }
}

impl Subscription {
    /// The consumers that have owed permits since the last call for an entry that they are done with, as after one that
    /// they could not read. A new attach resets their count.
    pub fn review_paces(&mut self) -> Vec<Address> {
        let mut miscounted = Vec::new();
        for consumer in &mut self.consumers {
            let Some(pace) = &mut consumer.pace else { continue };
            let is_done = pace.held.is_some_and(|held| pace.is_given_back || self.cursor.is_acked(held));
            if std::mem::replace(&mut pace.is_overdue, is_done) && is_done {
                miscounted.push(consumer.address);
            }
        }
        miscounted
    }

    /// Looks at the parked entries again, since a consumer that had to wait may now take one.
    pub fn note_ready(&mut self) {
        self.sharing.may_unpark = true;
    }
}
