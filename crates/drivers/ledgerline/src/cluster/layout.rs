//! Where each node of a cluster goes: a host, and a block of ten ports on it. A gateway's block is larger.
//!
//! A node that has been laid out keeps its name, its host and its ports, since it may be running and clients know it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use toml::Table;
use transport::Host;

use super::earlier::{Earlier, port_of};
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

#[derive(Clone)]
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

    pub fn config_file(&self, dir: &Path) -> PathBuf {
        dir.join(self.name()).join("config.toml")
    }

    pub fn data_dir(&self, dir: &Path) -> Option<PathBuf> {
        matches!(self.role, Role::Meta | Role::Storage).then(|| dir.join(self.name()).join("data"))
    }

    /// Whether these settings open a door on [its port](Self::door_port).
    pub fn has_door(&self, settings: &Table) -> bool {
        port_of(settings, "door") == Some(self.door_port())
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

/// The host of each of `count` nodes. Each goes to the next of the `hosts`, round and round.
pub fn in_turn(hosts: &[Host], count: usize) -> Vec<Host> {
    hosts.iter().cycle().take(count).cloned().collect()
}

/// The hosts of a role whose hosts no file names. Its nodes stay, and any more go where it has fewest.
pub fn as_before(role: Role, count: Option<usize>, earlier: &Earlier) -> Vec<Host> {
    let (needed, gone): (Vec<_>, Vec<_>) = earlier.of(role).partition(|laid| laid.has_folder);
    let mut hosts = Vec::from_iter(needed.iter().chain(&gone).map(|laid| laid.place.host.clone()));
    let count = count.unwrap_or(hosts.len());
    while let Some(host) = hosts.iter().min_by_key(|host| hosts.iter().filter(|it| it == host).count())
        && hosts.len() < count
    {
        hosts.push(host.clone());
    }
    hosts.truncate(count);
    hosts
}

pub struct Layout {
    base_port: u16,
    pub places: Vec<Place>,
}

impl Layout {
    pub fn new(base_port: u16) -> Self {
        Self { base_port, places: Vec::new() }
    }

    /// Gives the role one node for each of these hosts. The nodes that are there already come first.
    pub fn add(&mut self, role: Role, mut hosts: Vec<Host>, earlier: &Earlier) -> Result<()> {
        let mut candidates = Vec::from_iter(earlier.of(role));
        candidates.sort_by_key(|laid| !laid.has_folder);
        let mut kept = Vec::new();
        for laid in candidates {
            let wanted = hosts.iter().position(|host| *host == laid.place.host);
            // A node that is left out of the manifest could no longer be started or stopped.
            ensure!(
                wanted.is_some() || !laid.has_folder,
                "the cluster has the node {} on {}, which these flags leave out: keep it in the numbers and in the --hosts \
                 file, or move its folder away once the cluster no longer needs it",
                laid.node.name,
                laid.place.host
            );
            kept.extend(wanted.map(|at| hosts.remove(at)).map(|_| laid.place.clone()));
        }
        kept.sort_by_key(|place| place.index);
        self.places.extend(kept);
        let first_index = earlier.of(role).map(|laid| laid.place.index + 1).max().unwrap_or(0);
        for (index, host) in (first_index..).zip(hosts) {
            let taken = self.places.iter().chain(earlier.nodes.iter().map(|laid| &laid.place));
            let ends = taken.filter(|it| it.host == host).map(|it| it.port.saturating_add(block_of(it.role)));
            let port = ends.fold(self.base_port, Ord::max);
            port.checked_add(block_of(role)).context("ports pass 65535: lower --base-port")?;
            self.places.push(Place { role, index, host, port });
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
