//! A node's place in a cluster: a host, and a block of ten ports on it. A gateway's block is larger.

use std::path::{Path, PathBuf};

use toml::Table;
use transport::Host;

use crate::manifest::Role;

const PORTS_PER_NODE: u16 = 10;
/// A broker listens on one port for each thread, and keeps the last of its block for HTTP.
pub const MOST_BROKER_THREADS: u16 = PORTS_PER_NODE - 1;

/// How many ports a node of this role is given.
pub fn block_of(role: Role) -> u16 {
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

/// The port of the address under this key.
pub fn port_of(settings: &Table, key: &str) -> Option<u16> {
    settings.get(key)?.as_str()?.rsplit_once(':')?.1.parse().ok()
}
