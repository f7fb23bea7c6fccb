//! What a gateway and a broker tell each other at each check. None of it is stored.

use std::collections::BTreeMap;

use ledger::Incarnation;
use serde::{Deserialize, Serialize};

/// What a gateway tells a broker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// The name by which its clients call it.
    pub host: String,
    /// Its port for each lane, by the lane's own `host:port`.
    pub ports: BTreeMap<String, u16>,
}

impl Introduction {
    /// The path of a broker's HTTP port to which it is posted.
    pub const PATH: &str = "/gateway";
}

/// What the broker answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// This run of the broker.
    pub broker: Incarnation,
    /// How it is.
    pub health: Health,
    /// The port at which it serves devices, if it does.
    pub mqtt_port: Option<u16>,
    /// Whether it lists this gateway among its proxies, so that a relay may name its client by the PROXY protocol.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub takes_header: bool,
}

/// How a broker is, by its own word, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// It is stopping, hangs in part, or is cut off.
    Unwell,
    /// It serves its topics, but has lost etcd.
    Serving,
    /// Nothing is wrong.
    Ready,
}
