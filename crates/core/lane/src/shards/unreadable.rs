//! Shards whose state another build wrote, in a layout that this build cannot read.
//!
//! The owner of such a shard is alive and sends heartbeats, so no successor would ever take it. The lane
//! therefore asks a broker of another build to claim it, with the same kind of planned move that the balancer uses.
//! Brokers of its own build are not asked. They would fail in the same way, and one shard would then make
//! every broker unready.

use ledger::Time;
use ledger::meta::{MetaRequest, Move};

use super::table::ShardTable;
use crate::cluster::Cluster;

/// What a lane remembers of such shards.
#[derive(Debug, Default)]
pub struct UnreadableShards {
    first: Option<String>,
    next_request: Time,
}

impl UnreadableShards {
    /// Why the first of them could not be read. It is kept after the shard has gone, until the process ends:
    /// a rolling upgrade must stop even though a broker of the old build has taken the shard back.
    pub fn first(&self) -> Option<&str> {
        self.first.as_deref()
    }

    /// Asks brokers of other builds to claim the shards that this lane holds and cannot read.
    pub fn hand_over(&mut self, table: &ShardTable, cluster: &mut Cluster) {
        let Cluster { env, directory, .. } = cluster;
        let mut first = None;
        let mut moves = Vec::new();
        for owned in table.active() {
            let Some(open) = owned.open() else { continue };
            let Some(reason) = open.topics.unreadable() else { continue };
            first.get_or_insert(reason);
            if let Some(to) = directory.first_successor_of_another_build(owned.id) {
                moves.push(Move { shard: owned.id, epoch: open.log.record().value.epoch, to: to.clone() });
            }
        }
        if self.first.is_none() {
            self.first = first.map(str::to_owned);
        }
        if moves.is_empty() || env.now.time < self.next_request {
            return;
        }
        // The balancer or another lane may overwrite the request, so it is repeated.
        self.next_request = env.now.time + env.timeouts.patience() / 2;
        // All planned moves share one record, so those of others are written back with these.
        let is_another =
            |step: &&Move| directory.is_pending(step) && moves.iter().all(|own| own.shard != step.shard);
        let others: Vec<_> = directory.moves.iter().filter(is_another).cloned().collect();
        moves.extend(others);
        env.ask_meta(None, MetaRequest::PublishMoves(moves));
    }
}
