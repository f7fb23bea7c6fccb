//! What keeps a late request from changing another topic than the one that it was meant for.

use ledger::GenerationId;
use serde::{Deserialize, Serialize};

/// A moment in the life of a topic and its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// No two owners have the same generation open.
    pub(crate) generation: GenerationId,
    /// How many changes this owner had counted.
    pub(crate) changes: u64,
    /// Where the topic ended. No skip goes further.
    pub(crate) end: u64,
}
