//! The queue of a lane's shards that want to roll, and can still confirm.
//!
//! A shard confirms nothing during its swap. When a node dies, hundreds want to roll at once, and each would stall for as
//! long as the metadata store takes over all of them. So they take turns, and go on confirming while they wait. A turn also
//! waits until every node has just answered or is known to be silent, so that no seat goes to one that has gone unnoticed.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Env;
use crate::ShardId;

/// How many turns all the cluster's lanes have together, and the least and the most that one has.
const TURNS_IN_CLUSTER: usize = 48;
const TURNS_MIN: usize = 2;
const TURNS_MAX: usize = 16;

/// A shard's leave to roll. The next shard gets it when this is dropped.
#[derive(Debug)]
pub struct RollTurn {
    _counted: Arc<()>,
}

#[derive(Debug, Default)]
pub(super) struct Rolls {
    /// A shard is in it once for each time that it has been claimed, at most.
    waiting: VecDeque<ShardId>,
    /// Each turn holds a clone.
    turns: Arc<()>,
}

impl Rolls {
    pub fn join(&mut self, shard: ShardId) {
        self.waiting.push_back(shard);
    }
}

impl Env {
    /// The next shard that may roll. Hand it [its turn](super::ShardLog::take_turn) and flush it, until there is none. Call
    /// it after the shards' flushes.
    pub fn next_roll(&mut self) -> Option<(ShardId, RollTurn)> {
        let turns_max = (TURNS_IN_CLUSTER / self.rank.lanes).clamp(TURNS_MIN, TURNS_MAX);
        let is_free = !self.rolls.waiting.is_empty() && Arc::strong_count(&self.rolls.turns) <= turns_max;
        if !is_free || !self.nodes.call_all(self.now.time) {
            return None;
        }
        Some((self.rolls.waiting.pop_front()?, RollTurn { _counted: self.rolls.turns.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::super::Rank;
    use super::*;

    #[test]
    fn shards_take_turns_in_order_and_a_lane_of_a_large_cluster_has_fewer() {
        for (lanes, at_once) in [(1, 16), (6, 8), (160, 2)] {
            let mut env =
                Env::new(Default::default(), Default::default(), Default::default(), Default::default(), 0);
            env.rank = Rank { index: 0, lanes };
            (0..100).for_each(|shard| env.rolls.join(ShardId(shard)));
            let mut turns = Vec::from_iter(std::iter::from_fn(|| env.next_roll()));
            assert_eq!(turns.len(), at_once);
            turns.pop();
            let next = env.next_roll();
            assert_eq!(next.as_ref().map(|(shard, _)| shard.0), Some(at_once as u32));
            assert!(env.next_roll().is_none());
        }
    }
}
