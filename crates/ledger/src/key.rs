//! The name of one generation of one shard.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{GenerationId, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub shard: ShardId,
    pub generation: GenerationId,
}

impl Key {
    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let (shard, generation) = text.strip_prefix("shard-")?.split_once("-generation-")?;
        Some(Self { shard: ShardId(shard.parse().ok()?), generation: GenerationId(generation.parse().ok()?) })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shard-{}-generation-{}", self.shard, self.generation)
    }
}
