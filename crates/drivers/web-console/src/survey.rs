//! What the last visits to the nodes have found.

use std::collections::{BTreeMap, VecDeque};

use ledger::{NodeName, Replication, Seat, StorageState, WallTime};
use serde::Serialize;
use transport::Clock;

use crate::node::{Node, Role};
use crate::repair::Repair;
use crate::sample::Histogram;
use crate::watched::Records;

pub const PUBLISH_TIME: &str = "broker_publish_seconds";
pub const PULLED: &str = "storage_pulled_bytes_total";

/// One point of the charts.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Moment {
    at: WallTime,
    published: u64,
    delivered: u64,
    bytes_in: u64,
    bytes_out: u64,
    p50: Option<f32>,
    p99: Option<f32>,
}

/// All that is known of the cluster.
#[derive(Default)]
pub struct Survey {
    pub replication: Replication,
    pub records: Records,
    pub nodes: BTreeMap<(Role, NodeName), Node>,
    /// The members with their etcd's own `host:port`, while none is on the roster, as none of release 0.1.0 is.
    pub unrostered_members: Vec<(NodeName, String)>,
    /// Neither the roster nor etcd has named them.
    pub are_members_unknown: bool,
    pub repair: Repair,
    pub history: VecDeque<Moment>,
}

impl Survey {
    pub fn moment(&self) -> Option<Moment> {
        let rate = |name| self.total_rate(Role::Broker, name).map(|rate| rate.round() as u64);
        let latencies = self.all(Role::Broker).map(|(_, node)| node.histogram(PUBLISH_TIME));
        let latencies = latencies.fold(Histogram::default(), Histogram::merged);
        let [p50, p99] = [0.5, 0.99].map(|share| latencies.quantile(share).map(|millis| millis as f32));
        Some(Moment {
            at: Clock::start().now().wall,
            published: rate("broker_published_messages_total")?,
            delivered: rate("broker_delivered_messages_total")?,
            bytes_in: rate("broker_published_bytes_total")?,
            bytes_out: rate("broker_delivered_bytes_total")?,
            p50,
            p99,
        })
    }

    pub fn all(&self, role: Role) -> impl Iterator<Item = (&NodeName, &Node)> {
        self.nodes.iter().filter(move |((its, _), _)| *its == role).map(|((_, name), node)| (name, node))
    }

    /// Every node but those that have been declared lost.
    pub fn wanted(&self) -> impl Iterator<Item = (&NodeName, &Node)> {
        let nodes =
            self.nodes.iter().filter(|((role, name), _)| *role != Role::Storage || !self.is_lost(name));
        nodes.map(|((_, name), node)| (name, node))
    }

    /// Whether the storage node has been declared lost.
    pub fn is_lost(&self, name: &NodeName) -> bool {
        self.records.storage[name].state == StorageState::Lost
    }

    pub fn is_silent(&self, role: Role, name: &NodeName) -> bool {
        self.nodes.get(&(role, name.clone())).is_none_or(|node| node.is_silent)
    }

    pub fn open_seats(&self) -> impl Iterator<Item = &[Option<Seat>]> {
        self.records.shards.values().filter_map(|shard| Some(&shard.open.as_ref()?.seats[..]))
    }

    pub fn is_absent(&self, seat: &Seat) -> bool {
        let is_gone = self.records.storage.get(&seat.node).is_none_or(|node| node.has_lost(seat.disk));
        is_gone || self.is_silent(Role::Storage, &seat.node)
    }

    /// `None` until some node has been read twice.
    pub fn total_rate(&self, role: Role, name: &str) -> Option<f64> {
        self.all(role).filter_map(|(_, node)| node.rate(name)).reduce(|sum, rate| sum + rate)
    }

    pub fn total(&self, role: Role, gauge: &str) -> u64 {
        self.all(role).filter_map(|(_, node)| node.gauge(gauge)).sum()
    }
}
