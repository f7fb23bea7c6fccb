//! What the [workarounds](crate::quirks) need to know of several parts of a subscription at once.
//!
//! An operation calls one hook for each event, and carries out its verdict.

mod departures;
mod grants;
mod seeks;

use ledger::Time;

pub use self::departures::Departures;
pub use self::grants::AfterGrant;
use super::{Consumer, Subscription};
use crate::api::{Ack, Address, Event, Events, Handle, MessageId, SubscriptionKind};
use crate::entries::{Chain, Entries};
use crate::quirks::{CountCheck, SORTING_MAX, Welcome};
use crate::stored::Host;

/// Whether consumers have come to rest before a move, from the least ready to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Repose {
    /// One could lose a message if it were sent on now.
    AtRisk,
    /// One could get messages out of order, or have its seek fail, unless it is left in quiet for a while.
    Unproven,
    /// Each that sorts has acked all that it was sent.
    Proven,
}

/// Consumers whose clients sort messages on a thread of their own.
impl Subscription {
    /// Whether such a consumer has lately been sent entries, and has yet to show by its acks that it has sorted them.
    fn may_be_sorting(&self, now: Time) -> bool {
        now < self.quirks.sent_at() + SORTING_MAX
            && self.consumers.kind() != SubscriptionKind::Shared
            && self.consumers.iter().any(|consumer| self.has_unsorted(consumer))
    }

    /// The same, if what it skipped would be lost. What is acked one by one only comes again, so that is not worth a wait.
    pub fn could_lose_unsorted(&self, now: Time) -> bool {
        let acks_individually = self.consumers.are_shared() || self.quirks.acks_individually();
        !acks_individually && self.may_be_sorting(now)
    }

    pub fn repose(&self, now: Time) -> Repose {
        if self.could_lose_unsorted(now) {
            Repose::AtRisk
        } else if self.may_be_sorting(now) || self.seek.is_under_way() {
            Repose::Unproven
        } else {
            Repose::Proven
        }
    }

    /// Whether their acks show that none has anything left to sort, however long ago it was sent.
    pub fn has_all_sorted(&self) -> bool {
        !self.consumers.iter().any(|consumer| self.has_unsorted(consumer))
    }

    /// The time of the last delivery, if this is such a consumer and has not acked all.
    fn unsorted_since(&self, handle: Handle) -> Option<Time> {
        self.has_unsorted(&self.consumers[self.consumers.index_of(handle)]).then(|| self.quirks.sent_at())
    }

    fn has_unsorted(&self, consumer: &Consumer) -> bool {
        consumer.quirks.needs_quiet() && self.unacked_by(consumer) > 0
    }

    /// The host of the last owner's consumer, if that could lose a message by reconnecting now. It takes two to skip one.
    pub fn host_that_may_skip(&self, entries: &Entries) -> Option<Host> {
        let backlog = self.cursor.backlog(entries.chain.stored_end());
        let has_several = backlog > 1 || (backlog == 1 && entries.last_batch_size > Some(1));
        self.quirks.host_at_risk().filter(|_| has_several && self.expected_clients.saved().is_some())
    }
}

/// Acks.
impl Subscription {
    /// Whether an ack names an unacked entry that has not been sent since the last seek.
    #[cold]
    pub fn names_unsent(&self, ack: &Ack, chain: &Chain) -> bool {
        let is_unsent = |offset| offset >= self.quirks.stale_acks_from() && !self.cursor.is_acked(offset);
        let mut parts = ack.entries.iter().flatten();
        parts.any(|part| chain.find_for(self.view().is_some(), part.id).is_ok_and(is_unsent))
    }
}

/// Attaching.
impl Subscription {
    /// How a consumer's attach is answered.
    pub fn on_welcome(&mut self, handle: Handle, now: Time) -> Welcome {
        let (kind, may_be_returning) =
            (self.consumers.kind(), self.durable && self.quirks.has_lost_consumer());
        self.consumers.with_handle(handle).quirks.on_welcome(kind, may_be_returning, now)
    }
}

/// Evictions.
impl Subscription {
    /// The consumer that is served and the last entry that it was sent, if it is a reader that would otherwise get its
    /// queue a second time after an eviction. Its acks are no help if they `may_be_lost`.
    pub fn queued(&self, chain: &Chain, may_be_lost: bool) -> Option<(Address, MessageId)> {
        let consumer = self.consumers.served().filter(|served| served.quirks.would_repeat_its_queue())?;
        let end = consumer.parcel.as_ref().map_or(self.dispatcher.next(), |parcel| parcel.last);
        let would_repeat = end > self.cursor.floor() || (may_be_lost && consumer.welcomed);
        would_repeat.then(|| Some((consumer.address, chain.known_id_before(end)?)))?
    }

    /// Call it at each housekeeping. Returns the consumer that is served, if it must be asked for its epoch.
    pub fn find_deaf(&mut self, now: Time) -> Option<Address> {
        let handle = self.consumers.active()?;
        let holds_entries = self.cursor.floor() < self.oldest_unsent();
        let consumer = self.consumers.with_handle(handle);
        let (epoch, has_permits) = (consumer.epoch?, consumer.permits.total() > 0);
        consumer.quirks.seems_deaf(holds_entries, has_permits, now).then(|| {
            self.quirks.on_epoch_asked(consumer.name.clone(), epoch);
            consumer.address
        })
    }

    /// Call it at each housekeeping. Returns the consumers whose clients do not count their permits as they were taken to.
    pub fn find_miscounted(&mut self, events: &mut impl Events) -> Vec<Address> {
        let mut miscounted = Vec::new();
        for index in 0..self.consumers.len() {
            let Consumer { address, handle, ref mut quirks, .. } = self.consumers[index];
            match quirks.check_count(&self.cursor) {
                CountCheck::Sound => {}
                CountCheck::Probe { padding } => events.emit(address, Event::LatePadding(padding)),
                CountCheck::Miscounted { nacks } => miscounted.push((address, handle, nacks)),
            }
        }
        let take_nacks_back = |(address, handle, nacks)| {
            self.redeliver(handle, Some(nacks), None);
            address
        };
        miscounted.into_iter().map(take_nacks_back).collect()
    }

    /// Call it at each housekeeping. Has Failover pass over the consumers that have been left behind, and returns whether
    /// it has found any.
    pub fn pass_over_left_behind(&mut self, now: Time, events: &mut impl Events) -> bool {
        let mut has_found = false;
        if self.consumers.kind() == SubscriptionKind::Failover {
            for consumer in self.consumers.iter_mut().filter(|consumer| consumer.welcomed) {
                has_found |= consumer.quirks.loses_appetite(now);
            }
        }
        if has_found {
            self.choose_again(events);
        }
        has_found
    }
}
