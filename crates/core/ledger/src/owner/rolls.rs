//! The queue of a lane's shards that want to roll, and can still confirm.
//!
//! A shard confirms nothing during its swap. When a node dies, hundreds want to roll at once, and each would stall for as
//! long as the metadata store takes over all of them. So they take turns, and go on confirming while they wait. A turn also
//! waits until every node of the lane's circle has just answered or is known to be silent, so that no seat goes to one that
//! has gone unnoticed.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Nodes;
use crate::{ShardId, Time};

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

    /// The shard whose turn it is, if one is free in a cluster of so many `lanes`.
    pub fn next(&mut self, lanes: usize, nodes: &mut Nodes, now: Time) -> Option<(ShardId, RollTurn)> {
        let turns_max = || (TURNS_IN_CLUSTER / lanes).clamp(TURNS_MIN, TURNS_MAX);
        if self.waiting.is_empty() || Arc::strong_count(&self.turns) > turns_max() || !nodes.call_all(now) {
            return None;
        }
        Some((self.waiting.pop_front()?, RollTurn { _counted: self.turns.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_take_turns_in_order_and_a_lane_of_a_large_cluster_has_fewer() {
        for (lanes, at_once) in [(1, 16), (6, 8), (160, 2)] {
            let (mut rolls, mut nodes) = (Rolls::default(), Nodes::default());
            (0..100).for_each(|shard| rolls.join(ShardId(shard)));
            let mut next_roll = || rolls.next(lanes, &mut nodes, Time(0));
            let mut turns = Vec::from_iter(std::iter::from_fn(&mut next_roll));
            assert_eq!(turns.len(), at_once);
            turns.pop();
            let next = next_roll();
            assert_eq!(next.as_ref().map(|(shard, _)| shard.0), Some(at_once as u32));
            assert!(next_roll().is_none());
        }
    }
}
