//! The flat path of a delivery: a round of a subscription that keeps up, and has nothing put aside.
//!
//! It has no rule of its own. It leaves out the steps of a round that would do nothing, and stops wherever it is not sure
//! of that, for the whole round to go on from there. So both send the same, which the simulator checks.

use ledger::WallTime;
use ledger::log::Log;
use probe::Bug;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::Events;
use crate::entries::CachedEntry;
use crate::subscription::round::Round;

impl Dispatcher {
    /// Sends new entries from the tail cache. Returns whether that was all that could be sent.
    #[inline]
    pub(super) fn send_flat(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) -> bool {
        if !(self.is_flat(parts, round) && probe::takes_flat_path()) {
            return false;
        }
        self.sharing.may_unpark = false;
        let delivered_before = round.cx.shared.stats.delivered_messages;
        let is_done = self.send_from_tail(parts, round);
        let stats = &mut round.cx.shared.stats;
        stats.flat_deliveries += stats.delivered_messages - delivered_before;
        is_done
    }

    #[inline]
    fn is_flat(&self, parts: &Parts, round: &Round<impl Log, impl Events>) -> bool {
        let has_parked = self.sharing.parked() > 0 && !probe::planted(Bug::FlatPathForgetsParked);
        !has_parked
            && self.delays.is_none()
            && self.stall.is_none()
            && self.chunks.is_none()
            && self.holds.is_none()
            && self.reading.as_ref().is_none_or(|reading| {
                reading.is_in_log(parts.cursor.next_unacked(self.next)) && reading.walk.fetcher.is_idle()
            })
            && round.void.is_none_or(|void| void.end() <= parts.cursor.next_unacked(self.next))
            && self.postponed.stretches().is_empty()
            && self.fetcher.as_ref().is_none_or(|fetcher| !fetcher.needs_care())
            && !parts.is_in_doubt(parts.cursor.floor(), round)
            && parts.consumers.iter().all(|consumer| consumer.parcel.is_none())
            && parts.consumers.served().is_none_or(|served| {
                served.keys.ranges().is_empty() && served.quirks.is_past_its_start(self.next)
            })
    }

    #[inline]
    fn send_from_tail(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) -> bool {
        loop {
            let offset = parts.cursor.next_unacked(self.next);
            if offset >= round.chain.readable_end() || round.is_spent() {
                return true;
            }
            let Some(entry) = round.tail.get(offset).filter(|entry| is_plain(entry)) else { return false };
            let Some(anyone) = self.pick_consumer(parts, None, round) else { return true };
            if !self.has_room_for_gap(parts, offset, round)
                || !self.advance(parts, anyone, offset, entry, round)
            {
                return true;
            }
            self.send_or_park(parts, anyone, offset, parts.slot_of(entry), entry, round);
            if self.sharing.parked() > 0 {
                return false;
            }
        }
    }
}

/// Whether an entry is sent as it is, and at once.
#[inline]
fn is_plain(entry: &CachedEntry) -> bool {
    let is_delayed = entry.summary.deliver_at > WallTime(0) && !probe::planted(Bug::FlatPathIgnoresDelay);
    !(is_delayed || entry.summary.is_chunk || entry.is_lost())
}
