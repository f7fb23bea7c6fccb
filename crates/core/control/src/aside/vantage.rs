//! What a broker tells the others of how it stands, so that each can tell a fault of its own from one of the whole cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use lane::LaneStats;
use ledger::NodeName;
use serde::{Deserialize, Serialize};

/// How long a look lasts at least, and how long an heir has to answer.
pub const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How a broker's own process stands.
#[derive(Clone, Debug, Default)]
pub struct Own {
    /// The latest report of each lane.
    pub lanes: Vec<LaneStats>,
    /// The CPU time of each lane's thread, as of that report.
    pub cpu_times: Vec<Duration>,
    /// Whether its settings forbid moves that no failure forces.
    pub is_pinned: bool,
    /// Whether it is stopping, or a lane hangs.
    pub is_unwell: bool,
    /// Whether some client is left unread. Such a one has plainly arrived.
    pub is_throttling: bool,
}

/// How a broker that is ready stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vantage {
    /// Its own.
    pub name: NodeName,
    /// How long ago a client last attached or followed a redirect, or an attached one was heard.
    pub client_heard: Option<Duration>,
    /// The brokers to which it has just sent a client.
    pub referred_to: BTreeSet<NodeName>,
    /// A client has been sent to it, and none has come since.
    pub is_doubted: bool,
    /// The storage nodes to which some lane has no link.
    pub storage_nodes_down: BTreeSet<NodeName>,
    /// How it fared between its last two looks.
    #[serde(default)]
    pub strain: Strain,
}

/// The worst figures among a broker's lanes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// The mean of a lane's own lateness and its round trip to storage together.
    pub delay: Duration,
    /// The part of a core that a lane has used.
    pub effort: f64,
}

impl Vantage {
    /// Whether this broker reaches every storage node that the other does, and one of the `wanted` besides. No chain of
    /// brokers that outreach each other can close.
    pub(super) fn outreaches(&self, other: &Self, wanted: &BTreeSet<NodeName>) -> bool {
        self.storage_nodes_down.is_subset(&other.storage_nodes_down)
            && other.storage_nodes_down.difference(&self.storage_nodes_down).any(|node| wanted.contains(node))
    }
}

/// What has come of a [`Survey`](super::Survey).
#[derive(Debug, Default)]
pub struct Findings {
    /// The answers of the heirs that are ready.
    pub heirs: Vec<Vantage>,
    /// `None` if it did not try.
    pub reaches_itself: Option<bool>,
}
