//! How a rebuild reaches the storage nodes, and how it can fail.

use std::collections::BTreeSet;

use formats::Unreadable;
use ledger::rebuild::{Finding, Overview, Survey};
use ledger::{ClusterId, NodeName};

use crate::Error;

/// The way to the storage nodes that await a rebuild.
pub trait Surveyor {
    /// Puts each question to the node with that number, and returns the answers in the same order.
    fn ask(&self, questions: Vec<(usize, Survey)>) -> impl Future<Output = Result<Vec<Finding>, Failure>>;
}

/// Why a rebuild has stopped. It can be made again after any of these.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Store(#[from] Error),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("{0}")]
    Node(String),
    #[error("{0} and {1} belong to different clusters")]
    TwoClusters(NodeName, NodeName),
    #[error("two of the addresses lead to a node called {0}")]
    Twice(NodeName),
    #[error(
        "none of these storage nodes has a copy of the catalogue; they must have run with etcd under this build"
    )]
    NoCatalogue,
    #[error("the cluster has no storage node or rack called `{0}`")]
    NoSuchNode(NodeName),
    #[error(
        "the cluster also has {}. Start each with --await-rebuild and give its address, or if its disk is gone for good, name it with --lost",
        Vec::from_iter(.0.iter().cloned()).join(", ")
    )]
    Unheard(BTreeSet<NodeName>),
    #[error("{}", crate::roll_call::NO_ROOM_TO_SKIP)]
    NoRoomToSkip,
    #[error("this etcd holds cluster {0}, which has been used. Start its members on empty directories first")]
    InUse(ClusterId),
    #[error("etcd was changed meanwhile, by a member's start or by another rebuild; run this again")]
    Overtaken,
}

pub(super) fn wrong_answer(overview: &Overview) -> Failure {
    Failure::Node(format!("{} has answered another question than it was asked", overview.node))
}
