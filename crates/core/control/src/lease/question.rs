//! What a broker asks a storage node about the limits.

use ledger::meta::LimitsVersion;
use ledger::replica::Replica;
use ledger::{GenerationId, Incarnation, ShardId};

/// Whether the node knows of no change of the limits after this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    /// The latest that the broker has heard of.
    pub version: LimitsVersion,
    /// What must still be true for the node's word to count.
    pub premise: Option<Premise>,
}

/// Why a broker believes that every change waits for the nodes that it asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Premise {
    /// The node has this seat. No change waits for a former seat.
    Seat(Seating),
    /// No more than so many storage nodes have ever joined. Further ones could note a change by themselves.
    Joined(usize),
}

impl Premise {
    /// Whether it is true, as far as this node knows.
    pub fn holds_for(self, replica: &Replica) -> bool {
        match self {
            Self::Seat(seat) => !replica.is_unseated(seat.shard, seat.generation, seat.incarnation),
            Self::Joined(nodes) => replica.notes().nodes.len() <= nodes,
        }
    }
}

/// A node's seat in an open generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seating {
    /// The generation's shard.
    pub shard: ShardId,
    /// Its number.
    pub generation: GenerationId,
    /// The run of the node that got the seat.
    pub incarnation: Incarnation,
}
