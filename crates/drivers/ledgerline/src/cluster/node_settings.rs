//! The settings that `cluster init` gives each node.
//!
//! A node that has a file starts from that, and a new one from that of the first node of its role. The flags are laid over
//! it. No key is ever removed, so whatever an earlier run or an operator has set stays.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use ledger::Replication;
use toml::{Table, Value};

use super::earlier::Earlier;
use super::layout::Layout;
use super::place::{Place, port_of};
use crate::manifest::Role;
use crate::security::host_dir;
use crate::settings::Setting;

/// The keys that a new node does not take from its fellow, although it may get none of its own.
const NEVER_SHARED: [&str; 4] = ["rack", "door", "mqtt", "await_rebuild"];

/// What one run has decided for the whole cluster.
pub struct Plan<'a> {
    pub dir: &'a Path,
    pub layout: &'a Layout,
    pub earlier: &'a Earlier,
    pub is_on_hosts: bool,
    /// By the nodes' names.
    pub racks: BTreeMap<String, String>,
    pub vault: Option<PathBuf>,
    /// Whether the flags name the vault. Otherwise only new nodes are given it.
    pub is_vault_told: bool,
    pub is_insecure: bool,
    pub threads: Option<u16>,
    pub opens_doors: bool,
    pub mqtt_port: Option<u16>,
    pub shards: u32,
    pub replication: Replication,
    pub set: &'a [RoleSetting],
}

impl Plan<'_> {
    /// Each node's, in the order of the layout.
    pub fn settings(&self) -> Vec<Table> {
        let own = |place| self.earlier.at(place)?.settings();
        let mut all = Vec::new();
        for place in &self.layout.places {
            let mut config = own(place).cloned().unwrap_or_else(|| self.for_new(place));
            self.lay_flags_over(place, own(place).is_none(), &mut config);
            all.push(config);
        }
        self.open_mqtt(&mut all);
        for (place, config) in self.layout.places.iter().zip(&mut all) {
            self.set.iter().for_each(|set| set.apply(place.role, config));
        }
        all
    }

    fn for_new(&self, place: &Place) -> Table {
        let fellow = self.earlier.settings_of(place.role);
        let mut config = fellow.cloned().unwrap_or_else(|| self.for_first(place.role));
        config.retain(|key, _| !NEVER_SHARED.contains(&key));
        let mut put = |key: &str, value: Value| config.insert(key.to_owned(), value);
        put("name", place.name().into());
        put("listen", self.address(place.port));
        put("http", self.address(place.http_port()));
        put("advertise", place.host.as_str().into());
        match place.role {
            Role::Meta => put("peer_listen", self.address(place.peer_port())),
            Role::Gateway => put("broker_http", self.address(place.broker_http_port())),
            Role::Broker if fellow.is_some_and(|it| it.contains_key("door")) => {
                put("door", self.address(place.door_port()))
            }
            Role::Broker | Role::Storage => None,
        };
        config
    }

    /// What the nodes of a role share, if there is none yet.
    fn for_first(&self, role: Role) -> Table {
        let mut config = Table::new();
        let mut put = |key: &str, value: Value| _ = config.insert(key.to_owned(), value);
        for key in ["credentials", "insecure"] {
            self.earlier.any(key).into_iter().for_each(|value| put(key, value.clone()));
        }
        if role == Role::Meta {
            put("members", self.layout.etcd_members().into());
            put("shards", self.shards.into());
            put("seats", (self.replication.seats() as u32).into());
            put("write_quorum", (self.replication.write_quorum() as u32).into());
            put("ack_quorum", (self.replication.ack_quorum() as u32).into());
        } else {
            put("etcd", self.earlier.any("etcd").cloned().unwrap_or(self.layout.etcd_endpoints().into()));
        }
        if role == Role::Broker {
            put("threads", 1.into());
        }
        config
    }

    fn lay_flags_over(&self, place: &Place, is_new: bool, config: &mut Table) {
        if place.role == Role::Broker {
            self.allow_gateways(config);
        }
        let has_door = config.contains_key("door");
        let mut put = |key: &str, value: Value| _ = config.insert(key.to_owned(), value);
        let is_at_home = is_new || self.earlier.at(place).is_some_and(|laid| laid.keeps_data_at_home());
        if let Some(data_dir) = place.data_dir(self.dir).filter(|_| is_at_home) {
            put("data_dir", data_dir.display().to_string().into());
        }
        if let Some(rack) = self.racks.get(&place.name()) {
            put("rack", rack.as_str().into());
        }
        if place.role == Role::Broker {
            self.threads.into_iter().for_each(|threads| put("threads", u32::from(threads).into()));
            if self.opens_doors && !has_door {
                put("door", self.address(place.door_port()));
            }
        }
        if let Some(vault) = self.vault.as_ref().filter(|_| is_new || self.is_vault_told) {
            let own = host_dir(vault, &place.host);
            put("credentials", std::path::absolute(&own).unwrap_or(own).display().to_string().into());
            // The one key that goes, since it is the opposite of this one.
            config.remove("insecure");
        } else if self.is_insecure {
            put("insecure", true.into());
        }
    }

    fn allow_gateways(&self, config: &mut Table) {
        let gateways = BTreeSet::from_iter(self.layout.of(Role::Gateway).map(|it| it.host.as_str()));
        for host in gateways.into_iter().map(Value::from) {
            let allowed = config.entry("allowed_hosts").or_insert(Value::Array(Vec::new()));
            if let Some(allowed) = allowed.as_array_mut().filter(|allowed| !allowed.contains(&host)) {
                allowed.push(host);
            }
        }
    }

    /// Each node that is to serve MQTT, and does not yet, gets the first port that is free on its host.
    fn open_mqtt(&self, all: &mut [Table]) {
        let Some(first) = self.mqtt_port.or(self.earlier.first_mqtt_port()) else { return };
        for (at, place) in self.layout.places.iter().enumerate() {
            let is_new = self.earlier.at(place).is_none_or(|laid| laid.settings().is_none());
            let is_due =
                matches!(place.role, Role::Broker | Role::Gateway) && (is_new || self.mqtt_port.is_some());
            if is_due && !all[at].contains_key("mqtt") {
                let beside = self.layout.places.iter().zip(&*all).filter(|(it, _)| it.host == place.host);
                let taken = BTreeSet::from_iter(beside.filter_map(|(_, config)| port_of(config, "mqtt")));
                let port = (first..u16::MAX).find(|port| !taken.contains(port)).unwrap_or(u16::MAX);
                all[at].insert("mqtt".into(), self.address(port));
            }
        }
    }

    fn address(&self, port: u16) -> Value {
        format!("{}:{port}", if self.is_on_hosts { "0.0.0.0" } else { "127.0.0.1" }).into()
    }
}

/// `ROLE:KEY=VALUE`.
#[derive(Clone)]
pub struct RoleSetting {
    role: Role,
    setting: Setting,
}

impl RoleSetting {
    /// The kind of node that it is for.
    pub fn role(&self) -> Role {
        self.role
    }

    pub fn apply(&self, role: Role, config: &mut Table) {
        if self.role == role {
            self.setting.apply(config);
        }
    }
}

impl FromStr for RoleSetting {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (role, setting) = text.split_once(':').ok_or("write it as ROLE:KEY=VALUE")?;
        let role = Role::START_ORDER.into_iter().find(|known| known.name() == role);
        Ok(Self {
            role: role.ok_or("the roles are meta, storage, broker and gateway")?,
            setting: setting.parse()?,
        })
    }
}
