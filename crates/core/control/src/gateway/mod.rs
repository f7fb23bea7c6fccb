//! A *gateway* gives clients one address for a cluster, with a port for each lane, and ends their connections to a broker
//! that has died in silence.
//!
//! No command gets a stock client off such a broker. Only a packet from the address that it has called does, so that
//! address must outlive the broker. The gateway reads nothing of what passes, which lets its kernel do the forwarding.
//! Brokers know its clients by its IP address, and name the gateway's ports to them.
//!
//! Ending a connection costs a device its will and a consumer its place, so it needs two signs: the broker has lost its
//! shards, and it is unwell by the gateway's own checks. It also needs another broker that is well, since clients gain
//! nothing otherwise. Only a long silence needs neither: the broker closes its own ends then, and if the gateway is the one
//! that is cut off, its clients may know another. The end of a broker's lease is no sign while it answers. Missed checks are counted and not timed, so a gateway that
//! was paused blames nobody.

mod introduction;
mod known;
mod ports;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use ledger::{BrokerRecord, Incarnation, ShardId, Time, Timeouts};
use records::Change;

pub use self::introduction::{Health, Introduction, Welcome};
pub use self::known::KnownGateways;
pub use self::ports::Bequest;
use self::ports::Ports;
use crate::deserted::Lanes;

/// How often a gateway checks each broker, and how long it waits before it counts a check as missed.
pub const CHECK_EVERY: Duration = Duration::from_millis(250);

/// A broker that has missed this many checks in a row is silent, and gets no new callers.
const MISSES_OF_SILENCE: u32 = 2;

/// After this many its clients are let go even if it keeps its shards, as it does while etcd is down.
const MISSES_OF_DEATH: u32 = 12;

/// The gateway's ports that lead to any broker.
#[derive(Clone, Debug)]
pub struct Entrances {
    /// The port of the service URL.
    pub pulsar: u16,
    /// The port for devices.
    pub mqtt: Option<u16>,
    /// The port for the brokers' HTTP.
    pub http: Option<u16>,
}

/// One of the gateway's ports, and an address to which it leads.
pub type Route = (u16, SocketAddr);

/// Where the gateway's ports lead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// For each port, the addresses to which new callers go in turn. A port that is not here turns its callers away.
    pub offered: BTreeMap<u16, Vec<SocketAddr>>,
    /// A connection along any other route must be ended.
    pub kept: BTreeSet<Route>,
    /// The addresses at which a relay names its client by the PROXY protocol.
    pub announced_to: BTreeSet<SocketAddr>,
    /// What the gateway's next run must [inherit](Gateway::inherit), if connections outlive this one.
    pub bequest: Bequest,
}

/// A broker's answer to a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The address at which it was reached.
    pub address: IpAddr,
    /// What it said.
    pub welcome: Welcome,
}

#[derive(Debug)]
struct Broker {
    record: BrokerRecord,
    /// Its last answer. Only a broker that has answered knows the gateway, and may be sent its clients.
    answer: Option<Answer>,
    misses: u32,
    /// False once its lease has ended.
    is_listed: bool,
}

impl Broker {
    /// Whether it is worth keeping without a lease. One that has only lost its way to etcd goes on serving its topics.
    fn may_still_serve(&self) -> bool {
        self.answer.is_some() && self.misses < MISSES_OF_DEATH && !self.record.leaving
    }

    /// `None` while it is silent.
    fn health(&self) -> Option<Health> {
        Some(self.answer.filter(|_| self.misses < MISSES_OF_SILENCE)?.welcome.health)
    }

    fn is_well(&self) -> bool {
        self.health() >= Some(Health::Serving)
    }

    fn lane_addresses(&self) -> impl Iterator<Item = (u16, String)> {
        (0..self.record.lanes).map(|lane| (lane, self.record.address_for(ShardId(lane.into()))))
    }
}

/// The decisions of one gateway.
#[derive(Debug)]
pub struct Gateway {
    entrances: Entrances,
    ports: Ports,
    lanes: Lanes,
    brokers: BTreeMap<Incarnation, Broker>,
    has_followed: bool,
}

impl Gateway {
    /// A gateway that knows no broker yet. Each lane will get one of `lane_ports`.
    pub fn new(entrances: Entrances, lane_ports: Range<u16>) -> Self {
        let (ports, lanes) = (Ports::new(lane_ports), Lanes::new(Timeouts::default()));
        Self { entrances, ports, lanes, brokers: BTreeMap::new(), has_followed: false }
    }

    /// Takes what the watch on the metadata store has seen.
    pub fn observe(&mut self, changes: &[Change], now: Time) {
        for change in changes {
            self.lanes.observe(change, now);
            self.has_followed |= matches!(change, Change::Following(true));
        }
        if changes.iter().any(|change| matches!(change, Change::Broker(..))) {
            let mut earlier = std::mem::take(&mut self.brokers);
            for record in self.lanes.brokers().cloned() {
                let (answer, misses) =
                    earlier.remove(&record.incarnation).map_or((None, 0), |it| (it.answer, it.misses));
                self.brokers.insert(record.incarnation, Broker { record, answer, misses, is_listed: true });
            }
            for (run, broker) in earlier.into_iter().filter(|(_, broker)| broker.may_still_serve()) {
                let place = |it: &Broker| (it.record.host.clone(), it.record.port);
                if self.brokers.values().all(|other| place(other) != place(&broker)) {
                    self.brokers.insert(run, Broker { is_listed: false, ..broker });
                }
            }
            self.assign_ports();
        }
    }

    /// Has the lanes keep the ports that an earlier run gave them. Call it before the first change is observed.
    pub fn inherit(&mut self, bequest: Bequest) {
        self.ports.inherit(bequest);
    }

    fn assign_ports(&mut self) {
        let lanes = self.brokers.values().flat_map(Broker::lane_addresses);
        self.ports.assign(&lanes.map(|(_, address)| address).collect());
    }

    /// The brokers that must be checked.
    pub fn brokers(&self) -> impl Iterator<Item = &BrokerRecord> {
        self.brokers.values().map(|broker| &broker.record)
    }

    /// What each check tells its broker. Clients call the gateway by the name `host`.
    pub fn introduction(&self, host: &str) -> Introduction {
        Introduction { host: host.into(), ports: self.ports.by_lane().clone() }
    }

    /// How many lanes have no port, because there are too few.
    pub fn lanes_without_port(&self) -> usize {
        let lanes = self.brokers.values().flat_map(Broker::lane_addresses);
        lanes.filter(|(_, address)| !self.ports.by_lane().contains_key(address)).count()
    }

    /// How many brokers are well.
    pub fn well_brokers(&self) -> usize {
        self.brokers.values().filter(|broker| broker.is_well()).count()
    }

    /// Takes the outcome of a check. `None` means that it has failed, or has waited for another [`CHECK_EVERY`].
    pub fn on_check(&mut self, broker: Incarnation, answer: Option<Answer>) {
        let Some(known) = self.brokers.get_mut(&broker) else { return };
        // A later run may listen at the same address before the watch has shown it.
        match answer.filter(|answer| answer.welcome.broker == broker) {
            Some(answer) => (known.answer, known.misses) = (Some(answer), 0),
            None => known.misses = known.misses.saturating_add(1),
        }
        if !known.is_listed && !known.may_still_serve() {
            self.brokers.remove(&broker);
            self.assign_ports();
        }
    }

    /// Whether the first plan may be made. An earlier one would end connections that have outlived a restart of the gateway.
    pub fn has_heard_enough(&self) -> bool {
        self.has_followed
            && self.brokers.values().all(|it| it.answer.is_some() || it.misses >= MISSES_OF_DEATH)
    }

    /// Where the ports should lead now.
    pub fn plan(&self) -> Plan {
        let best = self.brokers.values().filter_map(Broker::health).max();
        let has_refuge = best >= Some(Health::Serving);
        let mut plan = Plan { bequest: self.ports.bequest(), ..Plan::default() };
        for broker in self.brokers.values() {
            let Some(Answer { address, welcome }) = broker.answer else { continue };
            let mut add = |port: Option<u16>, onward: Option<u16>, is_offered: bool| {
                let Some((port, onward)) = port.zip(onward) else { return };
                plan.kept.insert((port, SocketAddr::new(address, onward)));
                if welcome.takes_header && onward != broker.record.http_port {
                    plan.announced_to.insert(SocketAddr::new(address, onward));
                }
                if is_offered {
                    plan.offered.entry(port).or_default().push(SocketAddr::new(address, onward));
                }
            };
            let is_chosen = broker.health().is_some() && broker.health() == best;
            let mut has_lane = false;
            for (lane, name) in broker.lane_addresses() {
                if broker.misses < MISSES_OF_DEATH && !(has_refuge && self.is_lost(broker, lane)) {
                    let onward = Some(broker.record.port + lane);
                    add(self.ports.by_lane().get(&name).copied(), onward, true);
                    add(Some(self.entrances.pulsar), onward, is_chosen);
                    has_lane = true;
                }
            }
            if has_lane {
                add(self.entrances.mqtt, welcome.mqtt_port, is_chosen);
            }
            // An operator may want to ask a broker that answers, whatever else is wrong with it.
            if has_lane || broker.health().is_some() {
                add(self.entrances.http, Some(broker.record.http_port), is_chosen);
            }
        }
        plan
    }

    /// Whether a lane's clients would wait there in vain.
    fn is_lost(&self, broker: &Broker, lane: u16) -> bool {
        // One that is leaving tells its clients itself, and a reset could overtake that.
        let speaks_for_itself = broker.is_well() || (broker.record.leaving && broker.health().is_some());
        !(speaks_for_itself || self.lanes.has_shard(&broker.record, lane))
    }
}
