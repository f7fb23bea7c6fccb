//! The hooks for sending a consumer away, and for finding at housekeeping those that must be.

use ledger::Time;

use super::{ConsumerQuirks, Departure};
use crate::cursor::Cursor;
use crate::quirks::empty_queue::CountCheck;
use crate::quirks::slow_sorting::sorts_apart;
use crate::stored::{Host, ReaderKey};

impl ConsumerQuirks {
    /// Where its place is saved.
    pub fn place(&self) -> Option<ReaderKey> {
        self.place.map(|place| place.key)
    }

    /// Whether it is a reader that will not say how far it has come when it attaches again.
    pub fn is_forgetful(&self) -> bool {
        self.place.is_some_and(|place| place.is_forgetful)
    }

    /// Whether its client also closes it in order to attach it again, so that a close must not cost it its place.
    pub fn closes_to_reconnect(&self) -> bool {
        self.client_quirks.repeats_first_subscribe
    }

    /// Whether it keeps all that it was sent when it is evicted.
    pub fn keeps_its_queue(&self) -> bool {
        self.client_quirks.keeps_its_queue
    }

    /// Whether it would then be sent that queue a second time, unless the next owner hears of it.
    pub fn would_repeat_its_queue(&self) -> bool {
        self.is_forgetful() && self.keeps_its_queue() && !self.has_given_back
    }

    /// Whether its client could lose its order, if it were sent away just after a delivery.
    pub fn needs_quiet(&self) -> bool {
        sorts_apart(self.client_quirks)
    }

    /// Its host, if so.
    pub fn host_that_sorts(&self) -> Option<Host> {
        self.needs_quiet().then_some(self.host)
    }

    /// Whether it must look its topic up after an eviction, because that is the only warning of a second attach.
    pub fn must_look_up(&self) -> bool {
        self.may_attach_unasked
    }

    /// Whether its client would discard an entry, or wait for ever, if it had to attach again now.
    pub fn is_fragile(&self, has_permits: bool, unacked: u64) -> bool {
        let would_wait = self.client_quirks.forgets_its_only_permit && self.largest_grant <= 1 && has_permits;
        let would_discard = self.start().is_some() && !self.has_empty_queue() && unacked > 1;
        would_wait || would_discard || matches!(self.departure(), Some(Departure::AfterSeeks(_)))
    }

    pub fn departure(&self) -> Option<Departure> {
        self.watches.as_ref()?.departure
    }

    /// A consumer that stays for its seeks keeps its own time.
    pub fn depart(&mut self, departure: Departure) {
        let watches = self.watch();
        match (watches.departure, departure) {
            (_, Departure::AfterSeeks(_)) => watches.first_deliveries = None,
            (Some(Departure::AfterSeeks(_)), _) => return,
            _ => {}
        }
        watches.departure = Some(departure);
    }

    /// Clients gather acks, so one can arrive after a grant that the application caused later.
    pub fn spare_if_acked(&mut self, cursor: &Cursor) {
        if let Some(watches) = &mut self.watches {
            watches
                .departure
                .take_if(|it| matches!(*it, Departure::UnlessAcked(offset) if cursor.is_acked(offset)));
        }
    }
}

/// Housekeeping.
impl ConsumerQuirks {
    /// Whether it is served alone, and has been silent for so long that it must be asked for its epoch.
    pub fn seems_deaf(&mut self, holds_entries: bool, has_permits: bool, now: Time) -> bool {
        let doubt = self.watches.as_mut().and_then(|watches| watches.epoch_doubt.as_mut());
        doubt.is_some_and(|doubt| doubt.is_confirmed(holds_entries, has_permits, now))
    }

    pub fn check_count(&mut self, cursor: &Cursor) -> CountCheck {
        self.empty_queue().map_or(CountCheck::Sound, |queue| queue.check_count(cursor))
    }

    /// Returns whether it has just come to [lack appetite](Self::lacks_appetite).
    pub fn loses_appetite(&mut self, now: Time) -> bool {
        self.appetite.wanes(now)
    }
}
