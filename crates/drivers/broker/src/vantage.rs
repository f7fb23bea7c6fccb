//! What a broker tells the others of how it stands, so that each can tell a fault of its own from one of the whole cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::NodeName;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

pub const PATH: &str = "/vantage";

/// So many brokers are asked at a time, or the calls would grow with the square of the cluster.
const ASKED: usize = 4;
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);

/// How a broker that is ready stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vantage {
    pub name: NodeName,
    /// How long ago a client last attached or followed a redirect, or an attached one was heard.
    pub client_heard: Option<Duration>,
    /// The brokers to which it has just sent a client.
    pub referred_to: BTreeSet<NodeName>,
    /// A client has been sent to it, and none has come since.
    pub is_doubted: bool,
    /// The storage nodes to which some lane has no link.
    pub storage_nodes_down: BTreeSet<NodeName>,
}

impl Vantage {
    /// Whether this broker reaches every storage node that the other does, and one of the `wanted` besides. No chain of
    /// brokers that outreach each other can close.
    pub fn outreaches(&self, other: &Self, wanted: &BTreeSet<NodeName>) -> bool {
        self.storage_nodes_down.is_subset(&other.storage_nodes_down)
            && other.storage_nodes_down.difference(&self.storage_nodes_down).any(|node| wanted.contains(node))
    }
}

/// Asks some of these brokers, each at its origin, and returns the answers of those that are ready.
pub async fn ask(brokers: Vec<(NodeName, String)>) -> Vec<Vantage> {
    let ask = |(name, origin): (NodeName, String)| async move {
        let body = transport::call::get(&format!("{origin}{PATH}"), ANSWER_PATIENCE).await.ok()?;
        // A mistyped address may lead to another broker.
        serde_json::from_slice(&body).ok().filter(|vantage: &Vantage| vantage.name == name)
    };
    let chosen = brokers.into_iter().sample(&mut rand::rng(), ASKED);
    let calls: JoinSet<_> = chosen.into_iter().map(ask).collect();
    calls.join_all().await.into_iter().flatten().collect()
}
