//! What a broker asks a storage node about the limits.

use ledger::meta::LimitsVersion;
use ledger::{GenerationId, Incarnation, ShardId};

/// Whether the node knows of no change of the limits after this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    /// The latest that the broker has heard of.
    pub version: LimitsVersion,
    /// A seat that the node must still have. No change waits for a former seat.
    pub seating: Option<Seating>,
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
