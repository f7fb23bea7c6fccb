//! Where each node of a new cluster goes: a host, and a block of ten ports on it. A gateway's block is larger.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use transport::Host;

use crate::manifest::Role;

const PORTS_PER_NODE: u16 = 10;
/// A broker listens on one port for each thread, and keeps the last of its block for HTTP.
pub const MOST_BROKER_THREADS: u16 = PORTS_PER_NODE - 1;

/// How many ports a node of this role is given.
fn block_of(role: Role) -> u16 {
    match role {
        Role::Gateway => (gateway::Config::LANE_PORTS + 3).next_multiple_of(PORTS_PER_NODE),
        Role::Meta | Role::Storage | Role::Broker => PORTS_PER_NODE,
    }
}

pub struct Place {
    pub role: Role,
    pub index: usize,
    pub host: Host,
    /// The first of its block, where it serves clients or other nodes.
    pub port: u16,
}

impl Place {
    pub fn name(&self) -> String {
        format!("{}-{}", self.role.name(), self.index)
    }

    pub fn http_port(&self) -> u16 {
        match self.role {
            Role::Broker => self.port + MOST_BROKER_THREADS,
            Role::Meta | Role::Storage => self.port + 1,
            Role::Gateway => self.port + block_of(Role::Gateway) - 1,
        }
    }

    /// A gateway's way to the brokers' HTTP ports.
    pub fn broker_http_port(&self) -> u16 {
        self.http_port() - 1
    }

    /// A broker's door, if it has one, takes the port of its last possible thread.
    pub fn door_port(&self) -> u16 {
        self.http_port() - 1
    }

    /// Where the etcd members talk to each other.
    pub fn peer_port(&self) -> u16 {
        self.port + 2
    }

    pub fn ports(&self, broker_threads: u16, has_door: bool) -> Vec<u16> {
        match self.role {
            Role::Meta => vec![self.port, self.http_port(), self.peer_port()],
            Role::Storage => vec![self.port, self.http_port()],
            Role::Gateway => {
                let lanes = self.port..=self.port + gateway::Config::LANE_PORTS;
                lanes.chain([self.broker_http_port(), self.http_port()]).collect()
            }
            Role::Broker => {
                let door = has_door.then(|| self.door_port());
                (self.port..self.port + broker_threads).chain(door).chain([self.http_port()]).collect()
            }
        }
    }

    pub fn http_url(&self, port: u16) -> String {
        format!("http://{}:{port}", self.host)
    }
}

pub struct Layout {
    base_port: u16,
    pub places: Vec<Place>,
}

impl Layout {
    pub fn new(base_port: u16) -> Self {
        Self { base_port, places: Vec::new() }
    }

    /// Spreads `count` nodes over `hosts`. Each host's ports count up from the base port.
    pub fn add(&mut self, role: Role, count: usize, hosts: &[Host]) -> Result<()> {
        for (index, host) in hosts.iter().cycle().take(count).enumerate() {
            let neighbours = self.places.iter().filter(|place| place.host == *host);
            let blocks = neighbours.map(|place| place.role).chain([role]).map(block_of);
            let end = usize::from(self.base_port) + blocks.map(usize::from).sum::<usize>();
            let end = u16::try_from(end).map_err(|_| anyhow!("ports pass 65535: lower --base-port"))?;
            self.places.push(Place { role, index, host: host.clone(), port: end - block_of(role) });
        }
        Ok(())
    }

    pub fn of(&self, role: Role) -> impl Iterator<Item = &Place> {
        self.places.iter().filter(move |place| place.role == role)
    }

    pub fn etcd_endpoints(&self) -> Vec<String> {
        self.of(Role::Meta).map(|meta| meta.http_url(meta.port)).collect()
    }

    pub fn etcd_members(&self) -> BTreeMap<String, String> {
        self.of(Role::Meta).map(|meta| (meta.name(), meta.http_url(meta.http_port()))).collect()
    }

    pub fn service_url(&self, has_doors: bool) -> String {
        let role =
            if has_doors || self.of(Role::Gateway).next().is_none() { Role::Broker } else { Role::Gateway };
        let port = |place: &Place| if has_doors { place.door_port() } else { place.port };
        let addresses = self.of(role).map(|place| format!("{}:{}", place.host, port(place)));
        format!("pulsar://{}", addresses.collect::<Vec<_>>().join(","))
    }
}
