//! The lanes of a cluster, as Kafka's clients are told of them.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::messages::BrokerId;
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use kafka_protocol::protocol::StrBytes;
use lane::{ClientId, Lane, LaneAddress};

use crate::names::text;
use crate::port::Sockets;

/// A lane's ID is a hash of its address, so all lanes agree on it without asking.
pub struct Brokers<'a>(BTreeMap<LaneAddress<'a>, (BrokerId, Option<&'a str>)>);

impl<'a> Brokers<'a> {
    pub fn of(lane: &'a Lane) -> Self {
        let mut taken = BTreeSet::new();
        let with_id = |(address, rack): (LaneAddress<'a>, _)| {
            let mut id = message::key_hash(format!("{}:{}", address.host, address.port).as_bytes()) >> 2;
            while !taken.insert(id) {
                id += 1;
            }
            (address, (BrokerId(id.cast_signed()), rack))
        };
        Self(BTreeMap::from_iter(lane.all_lanes()).into_iter().map(with_id).collect())
    }

    pub fn id_of(&self, address: LaneAddress) -> Option<BrokerId> {
        self.0.get(&address).map(|&(id, _)| id)
    }

    /// Without the lanes to which the client has no way yet. Their partitions then count as having no leader.
    pub fn within_reach(mut self, client: ClientId, sockets: &dyn Sockets) -> Self {
        self.0.retain(|&lane, _| way_to(lane, client, sockets).is_some());
        self
    }

    pub fn describe(&self, client: ClientId, sockets: &dyn Sockets) -> Vec<MetadataResponseBroker> {
        let describe = |(address, &(id, rack)): (&LaneAddress, &(BrokerId, Option<&str>))| {
            let broker = MetadataResponseBroker::default().with_node_id(id).with_rack(rack.map(text));
            let (host, port) = way_to(*address, client, sockets)?;
            Some(broker.with_host(host).with_port(port))
        };
        self.0.iter().filter_map(describe).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The host and the port at which this client reaches a lane, unless its gateway has no port for that yet.
pub fn way_to(lane: LaneAddress, client: ClientId, sockets: &dyn Sockets) -> Option<(StrBytes, i32)> {
    let address = sockets.way_to(client, &format!("{}:{}", lane.host, lane.port))?;
    let (host, port) = address.rsplit_once(':')?;
    // Clients put the brackets around an address of IPv6 themselves.
    Some((text(host.trim_matches(['[', ']'])), port.parse().ok()?))
}
