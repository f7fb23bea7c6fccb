//! A gateway's settings.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::ops::Range;

use control::gateway::Entrances;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_inline_default::serde_inline_default;
use transport::Host;

use crate::Error;

/// The keys of a gateway's TOML file. Their comments become `docs/reference/settings.md`.
#[serde_inline_default]
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The gateway's name, for its log.
    pub name: String,
    /// The address of the service URL. The ports that follow it lead to the brokers' threads.
    pub listen: SocketAddr,
    /// The host name by which clients reach this gateway. With TLS, the brokers' certificates must include it.
    #[schemars(with = "String")]
    pub advertise: Host,
    // It gives devices one address that outlives a broker. It is unset by default because it is one more open port. Set it
    // where the brokers have `mqtt`. See journal/gateway.md.
    /// The address that leads to the brokers' ports for MQTT.
    pub mqtt: Option<SocketAddr>,
    // It gives HTTP clients one address that outlives a broker. It is unset by default because it opens the admin API to all
    // who reach the gateway. Set it where applications publish or administer by HTTP. See journal/gateway.md.
    /// The address that leads to the brokers' HTTP ports.
    pub broker_http: Option<SocketAddr>,
    /// The address on which it serves its own `/ready` and `/metrics`.
    pub http: SocketAddr,
    // It lets tools use a name that the node does not know. It is empty by default because a web page can point its
    // own name at a node. Add a name when a request is refused for it. See journal/web-pages.md.
    /// Further host names by which its own HTTP port is reached.
    #[serde(default)]
    pub allowed_hosts: Vec<String>,
    /// The client URLs of the etcd members.
    #[schemars(with = "Vec<String>")]
    pub etcd: metadata::Location,
    /// How many ports after that of `listen` it opens. Each thread of each broker needs one.
    #[serde_inline_default(NonZeroU16::new(Config::LANE_PORTS).unwrap())]
    lane_ports: NonZeroU16,
    /// Whether the kernel forwards the clients' packets, which costs far less CPU than relaying them. By default it does
    /// where the gateway has the rights and the tools, and its machine has no firewall. With `true`, a firewall's rules for
    /// input do not apply to the gateway's ports.
    pub kernel: Option<bool>,
}

impl Config {
    /// How many ports a gateway has for lanes by default. Forty brokers with four threads need 160.
    pub const LANE_PORTS: u16 = 256;

    pub(crate) fn lane_ports(&self) -> Result<Range<u16>, Error> {
        let first = self.listen.port().checked_add(1).filter(|&first| first > 1).ok_or(Error::Ports)?;
        Ok(first..first.checked_add(self.lane_ports.get()).ok_or(Error::Ports)?)
    }

    pub(crate) fn entrances(&self) -> Entrances {
        let port = |address: Option<SocketAddr>| address.map(|address| address.port());
        Entrances { pulsar: self.listen.port(), mqtt: port(self.mqtt), http: port(self.broker_http) }
    }

    /// Every address that leads to brokers, with its key.
    pub(crate) fn addresses(&self) -> Result<Vec<(&'static str, SocketAddr)>, Error> {
        let lanes = self.lane_ports()?.map(|port| ("lane_ports", SocketAddr::new(self.listen.ip(), port)));
        let entrances =
            [("listen", Some(self.listen)), ("mqtt", self.mqtt), ("broker_http", self.broker_http)];
        let all: Vec<_> =
            entrances.into_iter().filter_map(|(key, it)| Some((key, it?))).chain(lanes).collect();
        if all.iter().all(|(_, it)| it.ip() == self.listen.ip()) { Ok(all) } else { Err(Error::Addresses) }
    }
}
