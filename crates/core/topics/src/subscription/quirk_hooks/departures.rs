//! The hooks for sending consumers away once their clients have come to rest, since [some would lose their order](QUIET).

use std::collections::BTreeSet;

use ledger::Time;

use crate::api::Address;
use crate::quirks::{Departure, QUIET};
use crate::settings::CLIENT_POLL;
use crate::subscription::{Consumer, Subscription};

/// What is to become of the consumers that are waiting to be sent away.
pub enum Departures {
    /// None may go yet. Ask again at this time.
    NotBefore(Time),
    /// These go now.
    Due(BTreeSet<Address>),
}

/// How an unload treats a subscription's consumers.
pub struct Unloading {
    /// These stay, because their clients would discard an entry, or wait for ever, if they had to attach again now.
    pub spared: BTreeSet<Address>,
    /// Whether the others must first come to rest.
    pub needs_quiet: bool,
}

impl Subscription {
    pub fn on_unload(&self) -> Unloading {
        let is_fragile = |it: &&Consumer| it.quirks.is_fragile(it.permits.total() > 0, self.unacked_by(it));
        Unloading {
            spared: self.consumers.iter().filter(is_fragile).map(|it| it.address).collect(),
            needs_quiet: self.consumers.need_quiet()
                && self.consumers.iter().any(|it| self.unacked_by(it) > 0),
        }
    }

    /// Stops the deliveries, and marks the consumers that `leaves` picks for [the review](Self::review_departures).
    pub fn begin_departures(&mut self, leaves: impl Fn(Address) -> bool, now: Time) {
        if self.consumers.iter().all(|consumer| consumer.quirks.departure().is_none()) {
            self.quirks.keep_quiet(QUIET, now);
        }
        for consumer in self.consumers.iter_mut().filter(|consumer| leaves(consumer.address)) {
            consumer.quirks.depart(Departure::AfterQuiet);
        }
    }

    pub fn review_departures(&mut self, now: Time) -> Departures {
        self.consumers.iter_mut().for_each(|consumer| consumer.quirks.spare_if_acked(&self.cursor));
        let leaving = self.consumers.iter().filter(|consumer| consumer.quirks.departure().is_some());
        let leaving: BTreeSet<_> = leaving.map(|consumer| consumer.address).collect();
        let (due, seeks_again) = match self.consumers.first().and_then(|first| first.quirks.departure()) {
            Some(Departure::AfterSeeks(time)) => (time, self.seek.is_under_way()),
            _ => (self.quirks.quiet_until(), false),
        };
        let may_be_spared =
            self.consumers.iter().any(|it| matches!(it.quirks.departure(), Some(Departure::UnlessAcked(_))));
        let awaits_acks =
            if may_be_spared { self.may_be_sorting(now) } else { self.could_lose_unsorted(now) };
        if !leaving.is_empty() && now < due {
            Departures::NotBefore(due)
        } else if seeks_again || (!leaving.is_empty() && awaits_acks) {
            Departures::NotBefore(now + CLIENT_POLL)
        } else {
            Departures::Due(leaving)
        }
    }
}
