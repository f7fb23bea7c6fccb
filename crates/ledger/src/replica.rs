//! Which appends a storage node takes.
//!
//! Once a generation is fenced, no append to it or to an earlier one is ever taken again. The fences
//! live only in memory, and that is enough: every append names an incarnation, so a restart that
//! forgets them also refuses every generation that was opened before it.

use probe::Bug;
use rustc_hash::FxHashMap;

use crate::protocol::Refusal;
use crate::{GenerationId, Incarnation, ShardId};

#[derive(Debug)]
pub struct Replica {
    incarnation: Incarnation,
    shards: FxHashMap<ShardId, Generations>,
}

/// Kept for as long as the process lives, so a fence outlives the data that it guards.
#[derive(Clone, Copy, Debug, Default)]
struct Generations {
    fenced: GenerationId,
    newest: GenerationId,
    /// The first to which this incarnation took an append.
    first_served: Option<GenerationId>,
}

impl Replica {
    pub fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, shards: FxHashMap::default() }
    }

    /// Decides on an append that was meant for `incarnation`.
    pub fn admit(
        &mut self,
        incarnation: Incarnation,
        shard: ShardId,
        generation: GenerationId,
    ) -> Result<(), Refusal> {
        let generations = self.shards.entry(shard).or_default();
        if generation <= generations.fenced {
            probe::reached("replica: append after a fence");
            return Err(Refusal::Fenced);
        }
        if incarnation != self.incarnation && !probe::planted(Bug::RestartDoesNotFence) {
            probe::reached("replica: append for an earlier incarnation");
            return Err(Refusal::WrongIncarnation);
        }
        generations.newest = generations.newest.max(generation);
        generations.first_served.get_or_insert(generation);
        Ok(())
    }

    /// Whether the generation is known to have been opened after this process started.
    pub fn postdates_start(&self, shard: ShardId, generation: GenerationId) -> bool {
        let first_served = self.shards.get(&shard).and_then(|generations| generations.first_served);
        first_served.is_some_and(|first| first <= generation)
    }

    /// Returns the shard's newest generation of which there is any trace.
    pub fn fence(&mut self, shard: ShardId, generation: GenerationId) -> GenerationId {
        let generations = self.shards.entry(shard).or_default();
        generations.fenced = generations.fenced.max(generation);
        generations.newest = generations.newest.max(generation);
        generations.newest
    }

    /// Notes a generation that came by another way than an append: from the disk, or as a copy.
    pub fn observe(&mut self, shard: ShardId, generation: GenerationId) {
        let generations = self.shards.entry(shard).or_default();
        generations.newest = generations.newest.max(generation);
    }

    /// The shard's newest generation of which there is any trace; zero if none.
    pub fn newest(&self, shard: ShardId) -> GenerationId {
        self.shards.get(&shard).map(|generations| generations.newest).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: Incarnation = Incarnation(7);
    const SHARD: ShardId = ShardId(1);

    #[test]
    fn a_fence_covers_earlier_generations_of_its_own_shard_only() {
        let mut replica = Replica::new(ME);
        replica.fence(SHARD, GenerationId(3));
        replica.fence(SHARD, GenerationId(1));
        assert_eq!(replica.admit(ME, SHARD, GenerationId(2)), Err(Refusal::Fenced));
        assert_eq!(replica.admit(ME, SHARD, GenerationId(3)), Err(Refusal::Fenced));
        assert_eq!(replica.admit(ME, SHARD, GenerationId(4)), Ok(()));
        assert_eq!(replica.admit(ME, ShardId(2), GenerationId(1)), Ok(()));
    }

    #[test]
    fn a_fence_reports_a_newer_generation() {
        let mut replica = Replica::new(ME);
        replica.admit(ME, SHARD, GenerationId(5)).unwrap();
        assert_eq!(replica.fence(SHARD, GenerationId(2)), GenerationId(5));
    }
}
