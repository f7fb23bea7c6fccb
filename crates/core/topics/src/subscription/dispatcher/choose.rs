//! Choosing the consumer for an entry.

use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{Events, SubscriptionKind};
use crate::entries::Offset;
use crate::quirks::Progress;
use crate::subscription::consumer::Consumer;
use crate::subscription::round::Round;
use crate::subscription::sharing::Slot;

impl Dispatcher {
    /// The consumer that should get an entry of this slot, if it can take one now.
    pub(super) fn pick_consumer(
        &mut self,
        parts: &mut Parts,
        slot: Slot,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<usize> {
        let borrower = self.sharing.borrower(slot);
        let taker = match (parts.consumers.kind(), slot) {
            (SubscriptionKind::Exclusive | SubscriptionKind::Failover, _) => parts.consumers.current(),
            (SubscriptionKind::KeyShared, Some(slot)) => parts.consumers.claimant_of(slot)?,
            (SubscriptionKind::Shared, _) | (_, None) => return self.next_in_rotation(parts, round),
        };
        let consumer = parts.consumers.get(taker)?;
        let is_free =
            consumer.keys.allows_disorder() || borrower.is_none_or(|borrower| borrower == consumer.handle);
        (is_free && self.can_take(parts, taker, round)).then_some(taker)
    }

    /// Who gets an entry for which `taker` was picked. A consumer discards the entry that it has named as its start, which
    /// in a Shared subscription may have been in another's queue.
    #[inline]
    pub(super) fn keeper(
        &mut self,
        parts: &mut Parts,
        taker: usize,
        offset: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<usize> {
        let keeps = |it: &Consumer| !it.quirks.discards(offset);
        if parts.consumers.kind() != SubscriptionKind::Shared
            || keeps(&parts.consumers[taker])
            || !parts.consumers.iter().any(keeps)
        {
            return Some(taker);
        }
        (0..parts.consumers.len())
            .find(|&index| keeps(&parts.consumers[index]) && self.can_take(parts, index, round))
    }

    /// The next in rotation among the consumers of the best priority that are ready.
    fn next_in_rotation(
        &mut self,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<usize> {
        let (count, first) = (parts.consumers.len(), parts.consumers.current());
        let mut best: Option<usize> = None;
        for index in (0..count).map(|step| (first + step) % count) {
            let priority = parts.consumers[index].priority;
            if best.is_none_or(|best| priority < parts.consumers[best].priority)
                && self.can_take(parts, index, round)
            {
                best = Some(index);
                if priority == parts.consumers[0].priority {
                    break;
                }
            }
        }
        best
    }

    #[inline]
    fn can_take(
        &mut self,
        parts: &mut Parts,
        index: usize,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let consumer = &parts.consumers[index];
        if !consumer.is_ready() {
            return false;
        }
        if !self.may_lend(consumer.unacked as usize) {
            round.has_full_window = true;
            round.await_memory();
            return false;
        }
        !parts.is_congested(index, round)
    }

    /// Whether a reader that is served alone must ack an entry before it gets another.
    #[inline]
    pub(super) fn awaits_first_deliveries(
        &mut self,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let current = parts.consumers.current();
        let is_lone_reader = !parts.durable && !parts.consumers.are_shared();
        let Some(reader) = parts.consumers.get_mut(current).filter(|_| is_lone_reader) else { return false };
        let has_permits = reader.permits.total() > 0;
        let progress = reader.quirks.review_first_deliveries(parts.cursor, self.next, has_permits, round);
        if progress == Progress::Refund {
            reader.permits.grant(1, round.pending);
        }
        progress == Progress::AwaitsAck
    }

    /// Whether so many entries are parked that no more may be read.
    pub(super) fn is_clogged(&self, round: &mut Round<impl Log, impl Events>) -> bool {
        let parked = self.sharing.parked();
        let lacks_memory = !self.may_lend(parked);
        if lacks_memory {
            round.await_memory();
        }
        lacks_memory || parked >= round.cx.shared.tuning.parked_entries_max.max(1)
    }

    /// Whether the subscription's gaps between acks allow this entry to be sent. If not, sets the alarm.
    pub(super) fn has_room_for_gap(
        &self,
        parts: &Parts,
        offset: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let has_room = self.may_risk_gap(parts.cursor, offset);
        if !has_room {
            round.await_memory();
        }
        has_room
    }
}
