//! The kinds of node that a cluster has.

/// What a node does. Each role needs the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A member of etcd, with its supervisor.
    Meta,
    /// A storage node.
    Storage,
    /// A broker.
    Broker,
    /// A gateway.
    Gateway,
}

impl Role {
    /// Every role, each after those that it needs.
    pub const START_ORDER: [Self; 4] = [Self::Meta, Self::Storage, Self::Broker, Self::Gateway];

    /// Also the subcommand that runs a node of this role.
    pub fn name(self) -> &'static str {
        match self {
            Self::Meta => "meta",
            Self::Storage => "storage",
            Self::Broker => "broker",
            Self::Gateway => "gateway",
        }
    }
}
