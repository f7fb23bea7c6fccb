//! The settings of `ledgerline meta`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use ledger::{ClusterId, ClusterSettings, Replication};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, de};
use serde_inline_default::serde_inline_default;
use transport::Host;
use transport::browser::Hosts;

use crate::{Error, Recover};

/// The keys of a member's TOML file. Their comments become `docs/reference/settings.md`.
#[serde_inline_default]
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The member's name, which must be unique in the cluster.
    pub name: String,
    /// The address on which etcd serves brokers and storage nodes.
    pub listen: SocketAddr,
    /// The address on which etcd serves the other members.
    pub peer_listen: SocketAddr,
    /// The host name by which others reach this member. By default it is the address that it listens on.
    #[schemars(with = "Option<String>")]
    pub advertise: Option<Host>,
    /// The address on which it serves `/ready` and `/metrics`, and answers the other members' supervisors.
    pub http: SocketAddr,
    // It lets tools use a name that the node does not know. It is empty by default because a web page can point its
    // own name at a node. Add a name when a request is refused for it. See journal/web-pages.md.
    /// Further host names by which the HTTP port is reached.
    #[serde(default)]
    pub allowed_hosts: Vec<String>,
    /// The directory in which etcd keeps its data.
    pub data_dir: PathBuf,
    /// Every member's name, this one's too, with the URL of its `http` port. By default this member is alone.
    #[serde(default, deserialize_with = "urls_by_name")]
    pub members: BTreeMap<String, String>,
    /// The etcd program to run. By default `etcd` and `etcd-3.N` are searched for, and a new cluster takes the newest.
    pub etcd_binary: Option<PathBuf>,
    // It brings a quorum back when members are gone for good. It is off by default because it loses metadata if this
    // disk is old: 100 of 200 acknowledged keys in a trial. Give it only when `/ready` suggests it and the other disks
    // cannot return. See journal/etcd-members.md.
    /// When members are gone for good, the value that a waiting member's `/ready` suggests. It is good for one start.
    #[schemars(with = "Option<String>")]
    pub recover: Option<Recover>,
    // It lets a copy be read without its passing for the member. It is off by default because the directory can never
    // be a member's again. Turn it on to rehearse a restore. See journal/power-cuts.md.
    /// Whether the directory is a copy of a member's. It is then served as a store of its own, which reaches no member.
    #[serde(default)]
    pub copy: bool,
    // Raising it lets shards open after a power cut although several nodes stay down; the time saved was not measured.
    // It is off by default because those nodes may be the only ones that could show a restore. Raise it in a cluster
    // so large that two nodes are often down. See journal/roll-call.md.
    /// How many storage nodes may be down at the roll call that follows a cold start of etcd. Any number below the ack
    /// quorum means one less than it. With more, topics may lack acknowledged messages after a restore of etcd.
    #[serde(default)]
    pub absent_nodes_max: u32,

    /// How many shards the topics are hashed into. It is fixed when the cluster is created.
    #[serde_inline_default(1024)]
    pub shards: u32,
    /// How many storage nodes a generation is spread over. It is fixed when the cluster is created.
    #[serde_inline_default(3)]
    pub seats: u8,
    /// How many of those nodes are sent each entry. It is fixed when the cluster is created.
    #[serde_inline_default(3)]
    pub write_quorum: u8,
    /// How many of them must have synced an entry before its receipt is sent. It is fixed when the cluster is created.
    #[serde_inline_default(2)]
    pub ack_quorum: u8,
}

fn urls_by_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, String>, D::Error> {
    let checked =
        |(name, url): (String, String)| Ok((name, transport::node_url(&url).map_err(de::Error::custom)?));
    BTreeMap::deserialize(deserializer)?.into_iter().map(checked).collect()
}

impl Config {
    /// The settings that a cluster gets if this member is the one to create it.
    pub(super) fn new_cluster(&self) -> Result<ClusterSettings, Error> {
        if self.shards == 0 {
            return Err(Error::NoShards);
        }
        let replication = Replication::new(self.seats, self.write_quorum, self.ack_quorum)?;
        Ok(ClusterSettings { id: ClusterId(rand::random()), shards: self.shards, replication })
    }

    /// The other members' names and URLs.
    pub(super) fn others(&self) -> Result<BTreeMap<String, String>, Error> {
        let mut others = self.members.clone();
        if others.remove(&self.name).is_none() && !others.is_empty() {
            return Err(Error::NotAMember(self.name.clone()));
        }
        Ok(others)
    }

    /// The `host:port` of this member's HTTP port, and the others' with their names.
    pub(super) fn http_addresses(&self) -> Result<(String, Vec<(String, String)>), Error> {
        let address = |url: &str| url.split_once("://").map_or(url, |(_, address)| address).to_owned();
        let own = self.members.get(&self.name).cloned().unwrap_or_else(|| self.advertised(self.http));
        Ok((address(&own), self.others()?.into_iter().map(|(name, url)| (name, address(&url))).collect()))
    }

    /// The host names that this member answers to.
    pub(super) fn hosts(&self) -> Hosts {
        let url = self.members.get(&self.name).map(|url| url.trim_end_matches('/'));
        let as_member = url.and_then(|url| url.split_once("://")).map(|(_, authority)| authority);
        Hosts::new(
            self.allowed_hosts
                .iter()
                .map(String::as_str)
                .chain(self.advertise.iter().map(Host::as_str))
                .chain(as_member),
        )
    }

    /// Members always speak TLS to each other; see `process::keep_web_pages_out`.
    pub(super) fn peer_url(&self) -> String {
        self.advertised(self.peer_listen).replacen("http://", "https://", 1)
    }

    pub(super) fn etcd_dir(&self) -> PathBuf {
        self.data_dir.join("etcd")
    }

    /// Where etcd is tried without the data; see `diagnosis`.
    pub(super) fn trial_dir(&self) -> PathBuf {
        self.data_dir.join("trial")
    }

    pub(super) fn advertised(&self, address: SocketAddr) -> String {
        transport::credentials::secured(&match &self.advertise {
            Some(host) => format!("http://{host}:{}", address.port()),
            None => format!("http://{address}"),
        })
    }
}
