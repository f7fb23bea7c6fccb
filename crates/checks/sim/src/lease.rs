//! The leases that keep brokers' records and storage nodes' presence in the metadata store.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Presence, Time};

use crate::env::Event;
use crate::host::Host;
use crate::metadata::{METADATA, is_in_touch};
use crate::trace::note;
use crate::world::World;

const RENEW_EVERY: Duration = Duration::from_millis(400);

/// When each was last renewed, and what was said then.
#[derive(Default)]
pub struct Leases(BTreeMap<Host, (Time, Said)>);

#[derive(Clone, Copy, PartialEq)]
enum Said {
    Broker { is_aside: bool },
    Storage(Option<Presence>),
}

impl World {
    fn said(&self, host: Host) -> Said {
        match host {
            Host::Broker(broker) => Said::Broker { is_aside: self.brokers[broker].is_aside },
            _ => Said::Storage(self.storage[host.number()].presence()),
        }
    }

    pub fn announce(&mut self, host: Host) {
        if self.metadata.rehearsing.is_some_and(|(rehearsing, _)| rehearsing == host) {
            return;
        }
        let said = self.said(host);
        match said {
            Said::Broker { is_aside } => {
                let mut record =
                    self.brokers[host.number()].record.clone().expect("a running broker has a record");
                record.leaving |= is_aside;
                self.metadata.store.put_broker(&host.name(), record);
            }
            Said::Storage(presence) => self.metadata.store.set_presence(&host.name(), presence),
        }
        self.metadata.notify(&mut self.env);
        self.leases.0.insert(host, (self.env.now(), said));
    }

    pub fn expire_lease(&mut self, host: Host) {
        note!(self.env, "the lease of {host} ends");
        self.leases.0.remove(&host);
        match host {
            Host::Broker(_) => self.metadata.store.expire_broker(&host.name()),
            _ => self.metadata.store.set_presence(&host.name(), None),
        }
        self.metadata.notify(&mut self.env);
    }

    /// A restored store has the leases of its backup, and starts them all afresh.
    pub fn restart_leases(&mut self) {
        for host in self.nodes() {
            self.leases.0.insert(host, (self.env.now(), self.said(host)));
        }
    }

    /// A rebuilt store has none.
    pub fn forget_leases(&mut self) {
        self.leases = Leases::default();
    }

    pub fn retire(&mut self, broker: usize) -> Option<()> {
        self.brokers[broker].record.as_mut()?.leaving = true;
        self.announce(Host::Broker(broker));
        Some(())
    }

    pub fn renew_leases(&mut self) {
        let now = self.env.now();
        for host in self.nodes() {
            let (is_awake, is_in_touch) =
                (self.is_running(host) && !self.paused.contains_key(&host), is_in_touch(&self.env, host));
            if is_awake && (is_in_touch || self.nemesis.dice.chance(0.3)) {
                match host {
                    Host::Broker(broker) if !is_in_touch => self.brokers[broker].lose_watches(&mut self.env),
                    Host::Storage(node) => self.storage[node].tend_watch(&mut self.env, is_in_touch),
                    _ => {}
                }
            }
            if let (Host::Storage(node), true) = (host, is_awake && is_in_touch) {
                self.keep_limits(node);
            }
            let says = self.said(host);
            match self.leases.0.get_mut(&host) {
                Some((renewed, said)) if is_awake && is_in_touch && *said == says => *renewed = now,
                _ if is_awake && is_in_touch => self.announce(host),
                Some((renewed, _)) if now - *renewed > self.scenario.lease => self.expire_lease(host),
                _ => {}
            }
            if let (Host::Storage(node), true) = (host, is_awake && is_in_touch) {
                self.keep_catalogue(node);
            }
            if is_awake && is_in_touch && self.has_finished_leaving(host) {
                self.crash(host, false);
                self.expire_lease(host);
            }
        }
        self.renew_budget();
        self.check_limits_in_force();
        self.tend_changes();
        self.env.agenda.after(RENEW_EVERY, Event::Wake(METADATA));
    }

    /// With nobody to take its shards, a broker would wait for ever; its supervisor does not.
    fn has_finished_leaving(&mut self, host: Host) -> bool {
        let Host::Broker(broker) = host else { return false };
        let broker = &self.brokers[broker];
        broker.record.as_ref().is_some_and(|record| record.leaving)
            && (broker.owns_nothing() || self.nemesis.dice.chance(0.15))
    }
}
