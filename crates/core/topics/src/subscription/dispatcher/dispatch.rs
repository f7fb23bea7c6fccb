//! Sending a subscription's entries to its consumers.
//!
//! Parked entries go before new ones, and an entry never overtakes a parked one of its key. Only
//! offsets are parked, and only so many: beyond that a slow consumer holds up its subscription, unless it hangs.

use std::collections::BTreeSet;

use ledger::WallTime;
use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{Events, SubscriptionKind};
use crate::entries::{CachedEntry, Offset};
use crate::log::{Action, Confirmation};
use crate::shared::VISITS_PER_STEP;
use crate::subscription::delay_index::Delayed;
use crate::subscription::round::Round;

/// One read for parked entries reaches this far for more of them.
const PARKED_READ_ENTRIES: u64 = 1024;
/// Finding a parked entry's consumer takes a step for each consumer, and about this many besides.
const PARKED_ENTRY_STEPS: usize = 16;
/// One round spends no more than this on parked entries that cannot be sent. The later ones then wait for those,
/// which keeps each key's order. With 10,000 parked, it takes some 400 consumers to reach it.
const PARKED_SEARCH_STEPS_MAX: usize = 1 << 22;
/// How soon a subscription looks again whether its time to live is known to hold.
const LIMITS_POLL: std::time::Duration = std::time::Duration::from_millis(100);

impl Dispatcher {
    /// Sends as much as the consumers can take and is at hand, and asks for a read of what is not.
    pub fn dispatch(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        let mut is_any_watched = false;
        for consumer in parts.consumers.iter_mut() {
            self.sharing.may_unpark |= consumer.permits.activate(round.pending);
            is_any_watched |= consumer.quirks.is_watched();
        }
        let is_any_leaving = is_any_watched && self.review_watches(parts, round);
        if waits_for_limits(parts, round) {
            return;
        }
        if parts.consumers.iter().any(|consumer| consumer.has_refused_all) {
            round.steps += self.take_back_refused(parts) / VISITS_PER_STEP;
        }
        let is_paused = self.waits_for_retries(parts, round);
        let may_send =
            !is_paused && !is_quiet(parts, round) && !is_any_leaving && !self.waits_for_renewal(parts, round);
        if !(may_send && self.send_flat(parts, round)) {
            self.dispatch_in_full(may_send, parts, round);
        }
        // An ack may make room for what is parked, and so may any other subscription.
        self.sharing.may_unpark |= std::mem::take(&mut round.has_full_window);
        // Otherwise only acks change what it holds, and they see to the charge themselves.
        if parts.consumers.are_shared() {
            self.update_charges(parts.cursor);
        }
        if self.oldest_unsent(parts.cursor) < round.chain.readable_end() {
            self.await_permits(parts, round);
        }
    }

    /// The steps that the flat path leaves out, or has left unfinished.
    #[inline(never)]
    fn dispatch_in_full(
        &mut self,
        may_send: bool,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) {
        if may_send && self.send_table(parts, round) {
            self.send_parcels(parts, round);
            if !round.is_over_rate() && self.send_parked(parts, round) {
                self.send_due(parts, round);
                self.send_new(parts, round);
                // Some that have only just been held back may be due already.
                self.send_due(parts, round);
                if self.stall.is_some() {
                    self.send_forgotten(parts, round);
                }
            }
            self.read_for_parcels(parts, round);
        }
        if let Some(fetcher) = &mut self.fetcher {
            fetcher.read_ahead(parts.id, parts.cursor.next_unacked(self.next), round);
        }
        self.await_delays(round);
        self.fetchers_mut().for_each(|fetcher| fetcher.window.shrink_if_sparse());
    }

    /// Lets the consumers' workarounds see the time. Returns whether any consumer is about to be evicted.
    #[inline(never)]
    fn review_watches(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) -> bool {
        for consumer in parts.consumers.iter_mut() {
            self.sharing.may_unpark |= consumer.quirks.on_round(consumer.address.client, round);
            if consumer.welcomed {
                consumer.quirks.tidy();
            }
        }
        for index in 0..parts.consumers.len() {
            let Some(queue) = parts.consumers[index].quirks.empty_queue() else { continue };
            let is_all_sent = self.oldest_unsent(parts.cursor) >= round.chain.readable_end();
            self.sharing.may_unpark |= queue.review(parts.cursor, round);
            if let Some(nacks) = queue.take_due_nacks(is_all_sent, round) {
                self.redeliver(parts, index, Some(nacks));
            }
        }
        parts.consumers.iter().any(|consumer| consumer.quirks.departure().is_some())
    }

    /// An entry is dated when its confirmation arrives, which may be long after a successor has taken the shard and let
    /// the entry expire. So an owner that has not been sure of its shard for a whole time to live first passes a barrier.
    fn waits_for_renewal(&mut self, parts: &Parts, round: &mut Round<impl Log, impl Events>) -> bool {
        let may_send = || {
            parts.durable && !parts.consumers.is_empty() && parts.cursor.floor() < round.chain.readable_end()
        };
        let ttl = round.ttl.filter(|_| may_send());
        let renewal = ttl.and_then(|ttl| round.pending.renewal_within(ttl, round.cx.now.wall));
        if let Some(renewal) = renewal {
            probe::reached("dispatch: makes sure of the shard, for a time to live");
            self.wake_at(renewal, round);
        }
        renewal.is_some()
    }

    /// Returns false while it waits for a read, or for more steps.
    fn send_parked(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) -> bool {
        let mut from = 0;
        let mut passed_over = 0;
        let mut in_doubt = BTreeSet::new();
        let mut held_slots = BTreeSet::new();
        while self.sharing.may_unpark
            && passed_over * (parts.consumers.len() + PARKED_ENTRY_STEPS) < PARKED_SEARCH_STEPS_MAX
            && let Some((offset, slot)) = self.sharing.next_parked(from)
        {
            from = offset + 1;
            if parts.is_in_doubt(offset, round) || (slot.is_some() && in_doubt.contains(&slot)) {
                in_doubt.insert(slot);
                round.steps += 1;
                continue;
            }
            if slot.is_some() && (self.is_held(offset) || held_slots.contains(&slot)) {
                held_slots.insert(slot);
                round.steps += 1;
                continue;
            }
            let Some(taker) = self.pick_consumer(parts, slot, round) else {
                passed_over += 1;
                round.steps += 1 + parts.consumers.len() / VISITS_PER_STEP;
                if slot.is_some() { continue } else { break }
            };
            let Some(taker) = self.keeper(parts, taker, offset, round) else { continue };
            let Some(entry) = self.entry_at(offset, round.tail) else {
                let last = self.sharing.last_parked_before(offset + PARKED_READ_ENTRIES).unwrap_or(offset);
                self.fetcher().request(parts.id, offset..last + 1, round);
                return false;
            };
            if slot.is_none() && parts.consumers.kind() == SubscriptionKind::KeyShared {
                // It was parked before its key was known.
                self.sharing.unpark(offset);
                self.sharing.park(offset, parts.slot_of(&entry));
                from = offset;
                continue;
            }
            if !parts.make_room(taker, offset, &entry, round) {
                from = offset;
                continue;
            }
            self.sharing.unpark(offset);
            if !self.pass_over(parts, offset, &entry, round) {
                self.send(parts, taker, offset, slot, &entry, round);
            }
            if entry.is_lost() || entry.summary.is_chunk {
                // That may free memory, so one that was passed over may now have to go first.
                from = 0;
            }
            round.steps += parts.steps_for(&entry);
            if round.is_spent() {
                return false;
            }
        }
        self.sharing.may_unpark = !in_doubt.is_empty();
        true
    }

    fn send_new(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        loop {
            self.pass_void(parts, round);
            let offset = parts.cursor.next_unacked(self.next);
            let is_spare = self.chunks.is_some() && !round.cx.shared.are_reads_tight();
            let wanted = if is_spare { self.oldest_wanted(parts.consumers, offset) } else { offset };
            if let Some(fetcher) = &mut self.fetcher {
                fetcher.window.drop_before(wanted, &mut round.cx.shared.stats.read_bytes);
            }
            if self.awaits_first_deliveries(parts, round)
                || offset >= round.chain.readable_end()
                || self.waits_at(parts, offset)
                || parts.is_in_doubt(offset, round)
                || (self.is_clogged(round) && !self.forget_stalled_keys(parts, offset, round))
                || round.is_spent()
            {
                return;
            }
            let Some(anyone) = self.pick_consumer(parts, None, round) else { return };
            if !self.has_room_for_gap(parts, offset, round) {
                return;
            }
            let stall = self.stall.as_ref().filter(|stall| stall.is_forgetting());
            if stall
                .is_some_and(|it| it.halted_at == Some(offset) || self.postponed.rest_from(offset).is_some())
            {
                return;
            } else if parts.consumers.are_shared()
                && let Some(end) = self.skip_postponed(offset, round)
            {
                self.delayed_end = end;
                self.next = end;
                continue;
            }
            let Some(entry) = self.entry_at(offset, round.tail) else {
                if self.fetcher().request_next(parts.id, offset..offset + parts.read_ahead(round), round) {
                    continue;
                }
                return;
            };
            if entry.summary.deliver_at > WallTime(0) {
                if let Some(stall) = self.stall.as_mut().filter(|stall| stall.is_forgetting()) {
                    stall.halted_at = Some(offset);
                    return;
                }
                self.delayed_end = offset + 1;
            }
            if !self.advance(parts, anyone, offset, &entry, round) {
                return;
            }
            self.place(parts, anyone, offset, &entry, round);
        }
    }

    /// Sends, parks, delays or acks an entry that has just been read. `anyone` could take it if it had no key.
    #[inline]
    fn place(
        &mut self,
        parts: &mut Parts,
        anyone: usize,
        offset: Offset,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) {
        if self.pass_over(parts, offset, entry, round)
            || (!parts.consumers.are_shared() && self.pass_taken(parts, anyone, offset, entry, round))
            || parts.is_filtered_out(entry)
        {
            return;
        }
        let slot = parts.slot_of(entry);
        if self.must_wait(parts, entry, round.cx.now.earliest()) {
            self.delay(Delayed { due: entry.summary.deliver_at, offset, slot }, round);
        } else if !self.stall.as_ref().is_some_and(|stall| stall.forgets(slot)) {
            self.send_or_park(parts, anyone, offset, slot, entry, round);
        }
    }

    /// An entry whose time has passed still waits for those that were due before it.
    fn must_wait(&self, parts: &Parts, entry: &CachedEntry, now: WallTime) -> bool {
        let due = entry.summary.deliver_at;
        let is_behind = || self.delays.as_ref().is_some_and(|delays| delays.is_behind(now));
        parts.consumers.are_shared() && (due > now || (due > WallTime(0) && is_behind()))
    }

    /// Asks to be woken when permits that are needed become usable.
    fn await_permits(&mut self, parts: &Parts, round: &mut Round<impl Log, impl Events>) {
        let awaited = parts.consumers.iter().filter_map(|consumer| consumer.permits.awaited()).min();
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

/// Whether a chunked message that is being sent may have expired, by a time to live that may have been lifted.
#[inline]
fn waits_for_limits(parts: &Parts, round: &mut Round<impl Log, impl Events>) -> bool {
    if !parts.is_in_doubt(parts.cursor.floor(), round) {
        return false;
    }
    probe::reached("dispatch: waits to learn whether a time to live still holds");
    round.wake_after(LIMITS_POLL);
    let mut parcels = parts.consumers.iter().filter_map(|consumer| consumer.parcel.as_ref());
    parcels.any(|parcel| parcel.last < round.expired_end)
}

/// Whether nothing may be sent, so that the consumers' clients come to rest.
#[inline]
fn is_quiet(parts: &Parts, round: &mut Round<impl Log, impl Events>) -> bool {
    let until = parts.quirks.quiet_until();
    if round.cx.now.time < until {
        round.alarm = round.alarm.min(until);
        return true;
    }
    round.is_moving && parts.consumers.need_quiet()
}
