//! After a crash, a consumer that reconnects while it is still sorting messages skips some, and a cumulative ack loses them.
//!
//! - Client: Java. Shown in 4.2.
//! - Later releases: kept. One that is mended only waits a little for nothing.
//! - Timers: [`SORTING_MAX`].
//! - Bug: `journal/bugs/java-skipped-messages-at-a-move.md`.
//!
//! The client empties its queue only once a lookup has succeeded. So for a while after an unplanned takeover, the owner
//! does not answer such a consumer's lookup. A lookup names no subscription, so it goes by the topic and the host.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{LedgerId, Time};

use super::client::Client;
use super::slow_sorting::{SORTING_MAX, sorts_apart};
use crate::stored::{Host, QuirkRecord, SkipRisk, SubscriptionId};

/// Follows whether a durable subscription is at risk, and has that saved for the next owner.
#[derive(Debug, Default)]
pub struct SkipWatch {
    risk: SkipRisk,
    /// That of the consumer which is served, if its client sorts.
    host: Option<Host>,
    is_unsaved: bool,
}

impl SkipWatch {
    /// Another consumer is served. It has a `host` if its client sorts, and it is served alone.
    pub fn on_served(&mut self, host: Option<Host>) {
        self.host = host;
        self.set(match (host, self.risk) {
            (None, _) => SkipRisk::None,
            (Some(host), SkipRisk::None | SkipRisk::BeforeFirstAck(_)) => SkipRisk::BeforeFirstAck(host),
            (Some(host), SkipRisk::CumulativeAcks(_)) => SkipRisk::CumulativeAcks(host),
            (Some(_), SkipRisk::IndividualAcks) => SkipRisk::IndividualAcks,
        });
    }

    /// The last consumer has closed itself. The next may be of another application.
    pub fn on_last_close(&mut self) {
        self.on_served(None);
    }

    #[inline]
    pub fn on_ack(&mut self, is_cumulative: bool) {
        match (self.host, self.risk) {
            (Some(host), _) if is_cumulative => self.set(SkipRisk::CumulativeAcks(host)),
            (Some(_), SkipRisk::BeforeFirstAck(_)) => self.set(SkipRisk::IndividualAcks),
            _ => {}
        }
    }

    /// The host of the consumer that could lose a message, if it has two that are unacked.
    pub fn host_at_risk(&self) -> Option<Host> {
        match self.risk {
            SkipRisk::BeforeFirstAck(host) | SkipRisk::CumulativeAcks(host) => Some(host),
            SkipRisk::None | SkipRisk::IndividualAcks => None,
        }
    }

    pub fn acks_individually(&self) -> bool {
        self.risk == SkipRisk::IndividualAcks
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn load(&mut self, risk: SkipRisk) {
        self.risk = risk;
    }

    /// What a commit must say of it.
    pub fn take_change(&mut self, id: SubscriptionId) -> Option<QuirkRecord> {
        std::mem::take(&mut self.is_unsaved).then_some(QuirkRecord::SkipRisk(id, self.risk))
    }

    /// What a snapshot must say of it.
    pub fn save(&self, id: SubscriptionId) -> Option<QuirkRecord> {
        (self.risk != SkipRisk::None).then_some(QuirkRecord::SkipRisk(id, self.risk))
    }

    fn set(&mut self, risk: SkipRisk) {
        self.is_unsaved |= std::mem::replace(&mut self.risk, risk) != risk;
    }
}

/// The topics and hosts of one shard whose consumers may still be sorting, so that their lookups must wait.
#[derive(Debug, Default)]
pub struct LookupHolds {
    /// Those that the last owner had. They matter only just after its crash.
    at_takeover: BTreeSet<(LedgerId, Host)>,
    /// Those whose connections through a door have just ended, each with when it is surely done.
    without_door: BTreeMap<(LedgerId, Host), Time>,
}

/// What becomes of a lookup from a host whose client sorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookupHold {
    /// It is answered like any other.
    None,
    /// It is not answered yet.
    Hold,
    /// Only other hosts' lookups of that topic are held.
    OtherHosts,
}

impl LookupHolds {
    /// A topic has been loaded, whose consumers on these hosts could skip a message.
    pub fn on_takeover(&mut self, topic: LedgerId, hosts: impl Iterator<Item = Host>) {
        self.at_takeover.extend(hosts.map(|host| (topic, host)));
    }

    /// A connection through a door has ended, on which these consumers could skip a message.
    pub fn on_lost_door(&mut self, at_risk: impl Iterator<Item = (LedgerId, Host)>, now: Time) {
        self.without_door.retain(|_, until| now < *until);
        self.without_door.extend(at_risk.map(|consumer| (consumer, now + SORTING_MAX)));
    }

    pub fn on_lookup(&self, topic: LedgerId, host: Host, is_after_crash: bool, now: Time) -> LookupHold {
        let has_lost_its_door = self.without_door.get(&(topic, host)).is_some_and(|&until| now < until);
        let mut on_any_host = self.at_takeover.range((topic, Host(0))..=(topic, Host(u32::MAX)));
        if has_lost_its_door || (is_after_crash && self.at_takeover.contains(&(topic, host))) {
            LookupHold::Hold
        } else if is_after_crash && on_any_host.next().is_some() {
            LookupHold::OtherHosts
        } else {
            LookupHold::None
        }
    }
}

impl Client {
    /// Its host, if its consumers can skip messages when they reconnect.
    pub fn host_that_sorts(&self) -> Option<Host> {
        sorts_apart(self.client_quirks).then_some(self.host)
    }
}
