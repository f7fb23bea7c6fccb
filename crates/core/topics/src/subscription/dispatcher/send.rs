//! Sending one entry, parking it, or acking it unsent.

use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{DropReason, Events, Loss};
use crate::entries::{CachedEntry, Offset};
use crate::quirks::Taken;
use crate::subscription::chunks::piece_of;
use crate::subscription::progress::{Cause, Span};
use crate::subscription::round::Round;
use crate::subscription::sharing::Slot;

impl Dispatcher {
    /// Moves past the new entry at `offset`, which must then be placed. Returns false if its consumer has no room for it.
    #[inline]
    pub(super) fn advance(
        &mut self,
        parts: &mut Parts,
        anyone: usize,
        offset: Offset,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        // A shared subscription can park the entry instead.
        let has_room = parts.consumers.are_shared() || parts.make_room(anyone, offset, entry, round);
        if has_room {
            self.next = offset + 1;
            round.steps += parts.steps_for(entry);
        }
        has_room
    }

    /// `anyone` is a consumer that could take an entry without a slot.
    #[inline]
    pub(super) fn send_or_park(
        &mut self,
        parts: &mut Parts,
        anyone: usize,
        offset: Offset,
        slot: Slot,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) {
        let mut taker = match slot {
            None => Some(anyone),
            Some(_) if self.sharing.has_parked(slot) || self.is_held(offset) => None,
            Some(_) => self.pick_consumer(parts, slot, round),
        };
        taker = taker.and_then(|taker| self.keeper(parts, taker, offset, round));
        while taker.is_some_and(|taker| !parts.make_room(taker, offset, entry, round)) {
            taker = self
                .pick_consumer(parts, slot, round)
                .and_then(|taker| self.keeper(parts, taker, offset, round));
        }
        match taker {
            Some(taker) => self.send(parts, taker, offset, slot, entry, round),
            None => self.sharing.park(offset, slot),
        }
    }

    pub(super) fn send(
        &mut self,
        parts: &mut Parts,
        taker: usize,
        offset: Offset,
        mut slot: Slot,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) {
        if self.is_held(offset) {
            // One that must not be passed has waited before it came here. A consumer that is served alone is rewound by an abort.
            if parts.consumers.are_shared() {
                self.sharing.set_aside(offset);
            }
            return;
        }
        // It never acks what it discards at its start, and that would keep the key from every other consumer.
        if slot.is_some() && parts.consumers[taker].quirks.taken_of(offset, entry).is_some() {
            if entry.summary.batch_size.is_none() {
                slot = None;
            } else if self.pass_taken(parts, taker, offset, entry, round) {
                return;
            }
        }
        let last_chunk = piece_of(entry);
        if parts.consumers.are_shared() {
            parts.consumers.pass_turn(taker);
            if round.is_persistent || last_chunk.is_some() {
                parts.consumers[taker].unacked += 1;
                self.sharing.lend(offset, slot, parts.consumers[taker].handle);
            }
        }
        if let Some(piece) = last_chunk {
            return self.send_chunks(parts, taker, offset, piece, round);
        }
        self.emit(parts, taker, offset, round.chain.id(offset), entry, round);
        if !round.is_persistent {
            self.settle(parts, Span::Entry(offset), Cause::NeedsNoAck);
        }
    }

    /// Acks the void entries that would be offered next, without reading them.
    pub fn pass_void(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        let Some(void) = round.void else { return };
        loop {
            let next = parts.cursor.next_unacked(self.next);
            let end = void.next_absent(next);
            if end == next {
                return;
            }
            self.settle(parts, Span::Unsent(next..end), Cause::Void);
            round.is_unsaved = true;
        }
    }

    /// Acks an entry instead of sending it, if an operator has given it up as lost, or it goes with a later chunk.
    /// Does the same if it is void. Returns whether it is not to be sent.
    pub(super) fn pass_over(
        &mut self,
        parts: &mut Parts,
        offset: Offset,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        if round.void.is_some_and(|void| void.contains(offset)) {
            self.settle(parts, Span::Entry(offset), Cause::Void);
            round.is_unsaved = true;
            return true;
        }
        if entry.is_lost() {
            let lost = Cause::Dropped(DropReason::Lost, Loss::of_single(1));
            self.settle(parts, Span::Entry(offset), if entry.is_vacancy() { Cause::Void } else { lost });
            round.is_unsaved = true;
        }
        entry.is_lost() || self.pass_chunk(parts, offset, entry, round)
    }

    /// Acks what a reader has had of the entry at which it starts, and returns whether that is all.
    #[inline]
    pub(super) fn pass_taken(
        &mut self,
        parts: &mut Parts,
        taker: usize,
        offset: Offset,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let Some(taken) = parts.consumers[taker].quirks.taken_of(offset, entry) else { return false };
        round.is_unsaved |= parts.durable;
        match taken {
            Taken::All => self.settle(parts, Span::Entry(offset), Cause::BeforeStart),
            Taken::Messages { count, of } => {
                self.settle(parts, Span::Messages { offset, indexes: 0..count, size: of }, Cause::BeforeStart)
            }
            Taken::Nothing => {}
        }
        parts.cursor.is_acked(offset)
    }
}
