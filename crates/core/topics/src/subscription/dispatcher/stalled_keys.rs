//! Reading on past the keys of a Key_Shared consumer that hangs, so that the other consumers' keys go on.
//!
//! Only so many entries can be parked. When those have not moved for a while, they are forgotten, and so is every later
//! entry of their slots. All that is kept is the first such offset of each slot. Once a consumer can take some of the slots,
//! a second read position goes through their entries at that consumer's pace, and the first goes on for the others. A slot
//! stays forgotten until the second has reached the first, so no entry overtakes a forgotten one of its key.
//!
//! A second reading could not tell which delayed entries are held back already. So nothing is forgotten while there are any.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{Events, SubscriptionKind};
use crate::entries::Offset;
use crate::settings::TIMER_RESOLUTION;
use crate::shared::VISITS_PER_STEP;
use crate::subscription::round::Round;
use crate::subscription::sharing::Slot;
use crate::subscription::stall::Stall;

/// How long full parking may stand still before it is forgotten, and how often the forgotten slots are then tried. A consumer
/// that is only slow holds the others to its pace instead, which costs no second reading.
const PATIENCE: Duration = Duration::from_secs(1);

/// The same once some slots are forgotten. With many keys, a hung consumer's other slots fill the parking again and again.
const LATER_PATIENCE: Duration = Duration::from_millis(50);

impl Dispatcher {
    /// Call it when no more can be parked, and the entry at `offset` is next. Returns whether that has changed.
    #[cold]
    pub(super) fn forget_stalled_keys(
        &mut self,
        parts: &mut Parts,
        offset: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let may_forget = parts.consumers.kind() == SubscriptionKind::KeyShared && self.delays.is_none();
        let oldest = self.sharing.next_parked(0).map(|(oldest, _)| oldest);
        let Some(oldest) = oldest.filter(|&it| it >= self.delayed_end && may_forget) else {
            return false;
        };
        let (stall, now) = (self.stall.get_or_insert_default(), round.cx.now.time);
        let since = stall.clogged.filter(|&(at, _)| at == offset).map_or(now, |(_, since)| since);
        stall.clogged = Some((offset, since));
        let patience = if stall.is_forgetting() { LATER_PATIENCE } else { PATIENCE };
        if now < since + patience {
            round.wake_after(since + patience - now);
            return false;
        }
        stall.clogged = Some((offset, now));
        if self.pick_consumer(parts, None, round).is_none() {
            round.wake_after(PATIENCE);
            return false;
        }
        let slots = self.sharing.forget_parked();
        round.steps += slots.len() / VISITS_PER_STEP;
        let stall = self.stall.get_or_insert_default();
        if !slots.is_empty() {
            probe::reached("dispatch: the keys of a stalled consumer are left for later");
            stall.forget(slots, oldest);
            stall.note_try(parts.consumers, now);
        }
        round.wake_after(PATIENCE);
        !self.is_clogged(round)
    }

    /// Sends what it can of the forgotten entries. Call it after the others, in each round that has a stall.
    #[cold]
    pub(super) fn send_forgotten(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        let Some(mut stall) = self.stall.take() else { return };
        if stall.is_forgetting() && stall.is_due(parts.consumers, PATIENCE, round.cx.now.time) {
            self.choose_slots(&mut stall, parts, round);
        }
        self.reread(&mut stall, parts, round);
        if stall.rereading.is_none() {
            stall.fetcher.cancel(round.reads, round.cx);
        }
        if stall.is_forgetting() {
            round.wake_after(PATIENCE);
        }
        let is_clogged = stall.clogged.is_some_and(|(at, _)| at == parts.cursor.next_unacked(self.next));
        self.stall = (stall.is_forgetting() || is_clogged).then_some(stall);
    }

    /// The consumers that can take forgotten slots have the second read position in turns.
    fn choose_slots(
        &mut self,
        stall: &mut Stall,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) {
        stall.break_off();
        stall.note_try(parts.consumers, round.cx.now.time);
        round.steps += stall.slots().len() * parts.consumers.len() / VISITS_PER_STEP;
        let mut by_taker = BTreeMap::<usize, BTreeSet<u16>>::new();
        stall.at_holds.retain(|_, offset| self.is_held(*offset));
        for slot in stall.slots().filter(|slot| !stall.at_holds.contains_key(slot)) {
            if let Some(taker) = self.pick_consumer(parts, Some(slot), round) {
                by_taker.entry(taker).or_default().insert(slot);
            }
        }
        let later = by_taker.split_off(&(stall.last_taker + 1));
        if let Some((taker, slots)) = later.into_iter().chain(by_taker).next() {
            stall.last_taker = taker;
            stall.reread(slots);
        }
    }

    fn taker_of_forgotten(
        &mut self,
        parts: &mut Parts,
        offset: Offset,
        slot: Slot,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<usize> {
        if self.sharing.has_parked(slot) || !self.has_room_for_gap(parts, offset, round) {
            return None;
        }
        self.pick_consumer(parts, slot, round)
    }

    /// It parks nothing, and waits where it is for a consumer that is full.
    fn reread(&mut self, stall: &mut Stall, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        while let Some(rereading) = &mut stall.rereading {
            let offset = parts.cursor.next_unacked(rereading.next);
            stall.fetcher.window.drop_before(offset, &mut round.cx.shared.stats.read_bytes);
            if offset >= self.next {
                probe::reached("dispatch: keys that were left for later have caught up");
                // A delayed entry may have waited for this.
                round.wake_after(TIMER_RESOLUTION);
                return stall.finish();
            }
            if round.is_spent() || parts.is_in_doubt(offset, round) {
                return;
            }
            if self.sharing.is_pending(offset) {
                round.steps += 1;
                rereading.next = offset + 1;
                continue;
            }
            let Some(entry) = stall.fetcher.get(offset, round.tail) else {
                let held = rereading.held_at.filter(|&(at, _)| at == offset);
                if held.is_some_and(|(_, slot)| self.taker_of_forgotten(parts, offset, slot, round).is_none())
                {
                    return;
                }
                if let Some(fetcher) = self.fetcher.as_mut().filter(|_| round.cx.shared.are_reads_tight()) {
                    // What has been read ahead may be waiting for this, and must not keep the budget from it.
                    fetcher.window.clear(&mut round.cx.shared.stats.read_bytes);
                }
                return stall.fetcher.request(
                    parts.id,
                    offset..self.next.min(offset + parts.read_ahead(round)),
                    round,
                );
            };
            let slot = parts.slot_of(&entry);
            if !self.pass_over(parts, offset, &entry, round) && rereading.wants(slot) {
                if let Some(slot) = slot.filter(|_| self.is_held(offset)) {
                    stall.leave_at_hold(slot, offset);
                    continue;
                }
                let taker = self.taker_of_forgotten(parts, offset, slot, round);
                let Some(taker) = taker.filter(|&taker| parts.make_room(taker, offset, &entry, round)) else {
                    rereading.held_at = Some((offset, slot));
                    return;
                };
                self.send(parts, taker, offset, slot, &entry, round);
            }
            round.steps += parts.steps_for(&entry);
            rereading.next = offset + 1;
        }
    }
}
