//! Holding a Shared or Key_Shared subscription's delayed entries back, and sending them when they are due.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use ledger::WallTime;
use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::Events;
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::settings::{CLOCK_POLL, TopicTuning};
use crate::shared::TopicStats;
use crate::subscription::delay_index::{BLOCK_ENTRIES, Delayed};
use crate::subscription::delays::Delays;
use crate::subscription::postponed::{STRETCHES_MAX, Stretch};
use crate::subscription::round::Round;
use crate::subscription::sharing::Slot;

impl Dispatcher {
    /// Holds an entry back until its time.
    pub(super) fn delay(&mut self, entry: Delayed, round: &mut Round<impl Log, impl Events>) {
        let shared = &mut *round.cx.shared;
        let delays = self.delays_mut(&mut shared.stats);
        delays.index.insert(entry);
        delays.fit(&shared.tuning, &mut shared.stats);
    }

    /// Holds back, unread, the stretch of delayed entries in which `offset` lies. Returns its end, if there is one.
    pub(super) fn skip_postponed(
        &mut self,
        offset: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<Offset> {
        let stretch = self.postponed.rest_from(offset)?;
        probe::reached("delays: a stretch is passed over unread");
        self.delays_mut(&mut round.cx.shared.stats).index.adopt(&stretch);
        Some(stretch.offsets.end)
    }

    /// Sends the delayed entries that are due, as far as consumers can take them and they are at hand. They never wait
    /// for room for a gap, because those that would close the gaps would wait behind them for ever.
    #[inline]
    pub(super) fn send_due(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        while self.delays.is_some()
            && !round.is_spent()
            && let Some((offset, slot)) = self.next_due(parts, round)
            && !self.is_clogged(round)
            && let Some(anyone) = self.pick_consumer(parts, None, round)
            && let Some(delays) = &mut self.delays
        {
            let Some(entry) = delays.fetcher.get(offset, round.tail) else {
                let nearby = delays.due.range(..offset + BLOCK_ENTRIES).next_back();
                let last = nearby.map_or(offset, |(&last, _)| last);
                delays.fetcher.request(parts.id, offset..last + 1, round);
                return;
            };
            delays.due.remove(&offset);
            delays.released.insert(offset);
            round.steps += parts.steps_for(&entry);
            if parts.is_in_doubt(offset, round) {
                self.sharing.park(offset, slot);
                self.sharing.may_unpark = true;
            } else if !self.pass_over(parts, offset, &entry, round) {
                self.send_or_park(parts, anyone, offset, slot, &entry, round);
            }
        }
    }

    /// Ends a round of dispatch: gives back what is no longer needed, and asks to be woken for the next delay.
    pub(super) fn await_delays(&mut self, round: &mut Round<impl Log, impl Events>) {
        let Some(delays) = &mut self.delays else { return };
        let now = round.cx.now;
        let shared = &mut *round.cx.shared;
        delays.fit(&shared.tuning, &mut shared.stats);
        // An entry that is already due waits for a read or for permits, and either of those wakes the topic.
        let later = delays
            .index
            .next_due()
            .and_then(|due| due.0.checked_sub(now.earliest().0))
            .filter(|&millis| millis > 0);
        round.wake_after(later.map_or(CLOCK_POLL, Duration::from_millis).min(CLOCK_POLL));
        if !delays.is_behind(now.earliest()) {
            delays.fetcher.cancel(round.reads, round.cx);
        }
        if delays.charged == 0 && delays.released.is_empty() {
            self.drop_delays(&mut round.cx.shared.stats);
        }
    }

    /// Gives the delays' memory back to the lane. Their read must have been given up.
    pub fn drop_delays(&mut self, stats: &mut TopicStats) {
        if let Some(delays) = self.delays.take() {
            stats.delayed_entries -= delays.charged;
            stats.delaying_subscriptions -= 1;
        }
    }

    /// Brings the list of postponed stretches up to date. Fewer delays than one read fetches are not worth remembering.
    pub fn note_postponed(&mut self, cursor: &Cursor, tuning: &TopicTuning) {
        let is_many = |delays: &&Delays| delays.len() >= BLOCK_ENTRIES.min(tuning.delayed_entries_max as u64);
        let stretches = self.delays.as_deref().filter(is_many).map(|delays| self.stretches(delays));
        self.postponed.replace_before(self.next.max(cursor.floor()), stretches.unwrap_or_default());
        self.update_charges(cursor);
    }

    /// The index's stretches, without the parts in which undelayed entries are unacked.
    fn stretches(&self, delays: &Delays) -> Vec<Stretch> {
        let undelayed: BTreeSet<Offset> =
            self.sharing.pending_offsets().filter(|offset| !delays.released.contains(offset)).collect();
        let mut stretches = Vec::new();
        for Stretch { offsets, due, mut entries } in delays.index.stretches(STRETCHES_MAX / 2) {
            let first = undelayed.range(offsets.clone()).next().copied().unwrap_or(offsets.end);
            let last = undelayed.range(offsets.clone()).next_back().copied().unwrap_or(offsets.end);
            for part in
                [offsets.start..first, last + 1..offsets.end].into_iter().filter(|part| !part.is_empty())
            {
                let has_due = delays.due.range(part.clone()).next().is_some()
                    || delays.released.range(part.clone()).next().is_some();
                let due = if has_due { WallTime(0) } else { due };
                let share = entries.min(part.end - part.start);
                entries -= share;
                stretches.push(Stretch { offsets: part, due, entries: share });
            }
        }
        stretches
    }

    /// The next entry to send. `None` if none is due, or if finding out takes a read.
    fn next_due(
        &mut self,
        parts: &Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<(Offset, Slot)> {
        let now = round.cx.now.earliest();
        loop {
            let delays = self.delays.as_mut()?;
            let shared = &mut *round.cx.shared;
            if delays.due.is_empty() {
                delays.gathering = Some(now);
                delays.gathered_at = now;
            }
            let Some(horizon) = delays.gathering.map(|horizon| horizon.min(now)) else {
                return delays.first_due();
            };
            if round.steps >= round.steps_max {
                return None;
            }
            let has_room = delays.due.len() < (delays.allowance(&shared.tuning, &shared.stats) / 4).max(1);
            if has_room && let Some(entry) = delays.index.pop_due(horizon) {
                round.steps += 1;
                // The index keeps an entry that is acked, and such a one may have been taken up again.
                if !parts.cursor.is_acked(entry.offset) && !self.sharing.is_pending(entry.offset) {
                    delays.due.insert(entry.offset, entry.slot);
                }
                continue;
            }
            let block = delays.index.to_reread(horizon).filter(|_| has_room && !delays.is_due_dense());
            let Some(block) = block else {
                delays.gathering = None;
                return delays.first_due();
            };
            let (end, found) = self.delayed_at_hand(parts, block.clone(), round);
            let delays = self.delays.as_mut()?;
            if end == block.start {
                probe::reached("delays: forgotten ones are read again");
                delays.fetcher.request(parts.id, block, round);
                return None;
            }
            delays.index.reread(block.start..end, found);
            delays.fit(&round.cx.shared.tuning, &mut round.cx.shared.stats);
        }
    }

    /// The entries that wait at the beginning of `offsets`, as far as no read is needed, and where that ends.
    fn delayed_at_hand(
        &self,
        parts: &Parts,
        offsets: Range<Offset>,
        round: &mut Round<impl Log, impl Events>,
    ) -> (Offset, Vec<Delayed>) {
        let mut found = Vec::new();
        let mut offset = parts.cursor.next_unacked(offsets.start);
        while offset < offsets.end {
            let is_gathered = self.delays.as_ref().is_some_and(|delays| delays.due.contains_key(&offset));
            if !is_gathered && !self.sharing.is_pending(offset) {
                let Some(entry) =
                    self.delays.as_ref().and_then(|delays| delays.fetcher.get(offset, round.tail))
                else {
                    break;
                };
                round.steps += parts.steps_for(&entry);
                found.push(Delayed { due: entry.summary.deliver_at, offset, slot: parts.slot_of(&entry) });
            }
            offset = parts.cursor.next_unacked(offset + 1);
        }
        (offset.min(offsets.end), found)
    }

    fn delays_mut(&mut self, stats: &mut TopicStats) -> &mut Delays {
        self.delays.get_or_insert_with(|| {
            stats.delaying_subscriptions += 1;
            Box::default()
        })
    }
}
