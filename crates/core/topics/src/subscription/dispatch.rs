//! Sending a subscription's entries to its consumers.
//!
//! Parked entries go before new ones, and an entry never overtakes a parked one of its key. Only
//! offsets are parked, and only so many: beyond that a slow consumer holds up its subscription.

use std::collections::BTreeSet;

use ledger::WallTime;
use ledger::log::Log;

use super::Subscription;
use super::consumer::Consumer;
use super::delay_index::Delayed;
use super::round::Round;
use super::send::key_slot_of;
use crate::api::{Events, SubscriptionKind};
use crate::entries::{CachedEntry, Offset};
use crate::log::{Action, Confirmation};
use crate::shared::VISITS_PER_STEP;

/// One read for parked entries reaches this far for more of them.
const PARKED_READ_ENTRIES: u64 = 1024;
/// Finding a parked entry's consumer takes a step for each consumer, and about this many besides.
const PARKED_ENTRY_STEPS: usize = 16;
/// One round spends no more than this on parked entries that cannot be sent. The later ones then wait for those,
/// which keeps each key's order. With 10,000 parked, it takes some 400 consumers to reach it.
const PARKED_SEARCH_STEPS_MAX: usize = 1 << 22;
/// Reading ahead follows the consumers' appetite, within these bounds.
const READ_AHEAD_ENTRIES: (u64, u64) = (64, 16_384);
/// How soon a subscription looks again whether its time to live is known to hold.
const LIMITS_POLL: std::time::Duration = std::time::Duration::from_millis(100);

impl Subscription {
    /// Sends as much as the consumers can take and is at hand, and asks for a read of what is not.
    pub fn dispatch(&mut self, round: &mut Round<impl Log, impl Events>) {
        let (mut is_any_leaving, mut is_any_paced) = (false, false);
        for consumer in &mut self.consumers {
            is_any_leaving |= consumer.is_leaving;
            is_any_paced |= consumer.pace.is_some();
            self.sharing.may_unpark |= consumer.permits.activate(round.pending);
            if let Some(second_attach) = &mut consumer.second_attach {
                self.sharing.may_unpark |=
                    second_attach.review(consumer.address.client, &mut consumer.unheeded_answers, round);
            }
        }
        if is_any_paced {
            (0..self.consumers.len()).for_each(|index| self.follow_pace(index, round));
        }
        if self.is_in_doubt(self.cursor.floor(), round) && !self.consumers.is_empty() {
            probe::reached("dispatch: waits to learn whether a time to live still holds");
            round.wake_after(LIMITS_POLL);
            let mut parcels = self.consumers.iter().filter_map(|consumer| consumer.parcel.as_ref());
            if parcels.any(|parcel| parcel.last < round.expired_end) {
                return;
            }
        }
        round.steps += self.take_back_refused() / VISITS_PER_STEP;
        let is_early = round.cx.now.time < self.quiet_until;
        if is_early {
            round.alarm = round.alarm.min(self.quiet_until);
        }
        let is_quiet = is_early || is_any_leaving || (round.is_moving && self.needs_quiet());
        if !is_quiet && !self.waits_for_renewal(round) {
            self.send_parcels(round);
            if self.send_parked(round) {
                self.send_due(round);
                self.send_new(round);
                // Some that have only just been held back may be due already.
                self.send_due(round);
            }
            self.read_for_parcels(round);
        }
        // An ack may make room for what is parked, and so may any other subscription.
        self.sharing.may_unpark |= std::mem::take(&mut round.has_full_window);
        self.await_delays(round);
        self.fetchers_mut().for_each(|fetcher| fetcher.window.shrink_if_sparse());
        // Otherwise only acks change what it holds, and they see to the charge themselves.
        if self.is_shared() {
            self.update_charges();
        }
        if self.oldest_unsent() < round.chain.end() {
            self.await_permits(round);
        }
    }

    /// Whether an unacked entry is past a time to live that may have been lifted. It is neither dropped nor sent.
    pub(super) fn is_in_doubt(&self, offset: Offset, round: &Round<impl Log, impl Events>) -> bool {
        offset < round.expired_end && self.durable && !round.may_expire
    }

    /// An entry is dated when its confirmation arrives, which may be long after a successor has taken the shard and let
    /// the entry expire. So an owner that has not been sure of its shard for a whole time to live first passes a barrier.
    fn waits_for_renewal(&mut self, round: &mut Round<impl Log, impl Events>) -> bool {
        let may_send =
            || self.durable && !self.consumers.is_empty() && self.cursor.floor() < round.chain.end();
        let ttl = round.ttl.filter(|_| may_send());
        let renewal = ttl.and_then(|ttl| round.pending.renewal_within(ttl, round.cx.now.wall));
        if let Some(renewal) = renewal {
            probe::reached("dispatch: makes sure of the shard, for a time to live");
            self.wake_at(renewal, round);
        }
        renewal.is_some()
    }

    /// Returns false while it waits for a read, or for more steps.
    fn send_parked(&mut self, round: &mut Round<impl Log, impl Events>) -> bool {
        let mut from = 0;
        let mut passed_over = 0;
        let mut in_doubt = BTreeSet::new();
        while self.sharing.may_unpark
            && passed_over * (self.consumers.len() + PARKED_ENTRY_STEPS) < PARKED_SEARCH_STEPS_MAX
            && let Some((offset, slot)) = self.sharing.next_parked(from)
        {
            from = offset + 1;
            if self.is_in_doubt(offset, round) || (slot.is_some() && in_doubt.contains(&slot)) {
                in_doubt.insert(slot);
                round.steps += 1;
                continue;
            }
            let Some(taker) = self.pick_consumer(slot, round) else {
                passed_over += 1;
                round.steps += 1 + self.consumers.len() / VISITS_PER_STEP;
                if slot.is_some() { continue } else { break }
            };
            let Some(taker) = self.keeper(taker, offset, round) else { continue };
            let Some(entry) = self.fetcher.get(offset, round.tail) else {
                let last = self.sharing.last_parked_before(offset + PARKED_READ_ENTRIES).unwrap_or(offset);
                self.fetcher.request(self.id, offset..last + 1, round);
                return false;
            };
            if slot.is_none() && self.kind == SubscriptionKind::KeyShared {
                // It was parked before its key was known.
                self.sharing.unpark(offset);
                self.sharing.park(offset, self.slot_of(&entry));
                from = offset;
                continue;
            }
            if !self.make_room(taker, &entry, round) {
                from = offset;
                continue;
            }
            self.sharing.unpark(offset);
            if !self.pass_over(offset, &entry, round) {
                self.send(taker, offset, slot, &entry, round);
            }
            if entry.is_lost() || entry.summary.is_chunk {
                // That may free memory, so one that was passed over may now have to go first.
                from = 0;
            }
            round.steps += self.steps_for(&entry);
            if round.is_spent() {
                return false;
            }
        }
        self.sharing.may_unpark = !in_doubt.is_empty();
        true
    }

    fn send_new(&mut self, round: &mut Round<impl Log, impl Events>) {
        loop {
            let offset = self.cursor.next_unacked(self.next);
            let is_spare = self.chunks.is_some() && !round.cx.shared.are_reads_tight();
            let wanted = if is_spare { self.oldest_wanted(offset) } else { offset };
            self.fetcher.window.drop_before(wanted, &mut round.cx.shared.stats.read_bytes);
            if self.awaits_opening(round)
                || offset >= round.chain.end()
                || self.is_in_doubt(offset, round)
                || self.is_clogged(round)
                || round.is_spent()
            {
                return;
            }
            let Some(anyone) = self.pick_consumer(None, round) else { return };
            if !self.has_room_for_gap(offset, round) {
                return;
            }
            if self.is_shared()
                && let Some(end) = self.skip_postponed(offset, round)
            {
                self.next = end;
                continue;
            }
            let Some(entry) = self.fetcher.get(offset, round.tail) else {
                self.fetcher.request(self.id, offset..offset + self.appetite(), round);
                return;
            };
            // A shared subscription can park the entry instead.
            if !self.is_shared() && !self.make_room(anyone, &entry, round) {
                return;
            }
            self.next = offset + 1;
            round.steps += self.steps_for(&entry);
            if self.pass_over(offset, &entry, round)
                || (!self.is_shared() && self.pass_taken(anyone, offset, &entry))
                || self.is_filtered_out(&entry)
            {
                continue;
            }
            let slot = self.slot_of(&entry);
            if self.must_wait(&entry, round.cx.now.wall) {
                self.delay(Delayed { due: entry.summary.deliver_at, offset, slot }, round);
            } else {
                self.send_or_park(anyone, offset, slot, &entry, round);
            }
        }
    }

    /// An entry whose time has passed still waits for those that were due before it.
    fn must_wait(&self, entry: &CachedEntry, now: WallTime) -> bool {
        let due = entry.summary.deliver_at;
        let is_behind = || self.delays.as_ref().is_some_and(|delays| delays.is_behind(now));
        self.is_shared() && (due > now || (due > WallTime(0) && is_behind()))
    }

    /// Whether this is an Exclusive consumer of some key slots, and the entry is in another. As in Pulsar the entry
    /// stays unacked, for a consumer with other ranges, until a cumulative ack passes it.
    fn is_filtered_out(&self, entry: &CachedEntry) -> bool {
        let is_unwanted = |consumer: &Consumer| {
            !consumer.ranges.is_empty() && !consumer.ranges.contains(key_slot_of(entry))
        };
        self.kind == SubscriptionKind::Exclusive && self.consumers.iter().any(is_unwanted)
    }

    fn appetite(&self) -> u64 {
        let permits = self.consumers.iter().map(|consumer| consumer.permits.total().max(0).cast_unsigned());
        permits
            .fold(0, u64::saturating_add)
            .saturating_mul(4)
            .clamp(READ_AHEAD_ENTRIES.0, READ_AHEAD_ENTRIES.1)
    }

    /// Asks to be woken when permits that are needed become usable.
    fn await_permits(&mut self, round: &mut Round<impl Log, impl Events>) {
        let awaited = self.consumers.iter().filter_map(|consumer| consumer.permits.awaited()).min();
        if let Some(confirmation) = awaited {
            self.wake_at(confirmation, round);
        }
    }

    fn wake_at(&mut self, confirmation: Confirmation, round: &mut Round<impl Log, impl Events>) {
        if confirmation > self.awaited {
            self.awaited = confirmation;
            round.pending.after(confirmation, round.cx.log, Action::Wake(round.ledger));
        }
    }
}
