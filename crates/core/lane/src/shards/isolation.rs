//! An owner that reaches neither a shard's seats nor the metadata store.
//!
//! Its successor has most likely taken the shard, but nobody can tell it so, and its clients would wait for as long
//! as it answers their pings. So it closes their connections. It keeps the shard all the same: if it is the rest of
//! the cluster that is down, nobody else can serve the shard, and its seats may come back first.

use ledger::ShardId;
use ledger::log::Log;
use topics::ClientId;

use super::routes::Routes;
use super::table::ShardTable;
use crate::cluster::Cluster;

/// Notes which shards are isolated, and returns the clients of those that have just become so.
pub fn review(table: &mut ShardTable, routes: &Routes, cluster: &Cluster) -> Vec<ClientId> {
    let now = cluster.env.now.time;
    let patience = cluster.env.timeouts.isolation();
    let is_cut_off = !cluster.directory.is_following();
    let mut newly_isolated: Vec<ShardId> = Vec::new();
    let concerned: Vec<_> = if is_cut_off {
        table.iter().map(|owned| owned.id).collect()
    } else {
        table.active().filter(|owned| owned.is_isolated).map(|owned| owned.id).collect()
    };
    for shard in concerned {
        let owned = table.touch(shard).expect("it was just listed");
        let Some(open) = owned.open_mut() else {
            owned.is_isolated = is_cut_off && now - owned.claimed_at >= patience;
            continue;
        };
        if is_cut_off && open.log.stalled_for(now).is_zero() {
            // An idle shard has consumers too, and would not notice that it is stalled.
            open.log.barrier();
        }
        let is_isolated = is_cut_off && open.log.stalled_for(now) >= patience;
        if is_isolated && !owned.is_isolated {
            probe::reached("lane: sent an isolated shard's clients on");
            newly_isolated.push(owned.id);
        }
        owned.is_isolated = is_isolated;
    }
    if newly_isolated.is_empty() {
        return Vec::new();
    }
    tracing::warn!(shards = newly_isolated.len(), "cut off from storage and from etcd; sending clients on");
    let mut clients = routes.clients_of(&newly_isolated);
    for open in newly_isolated.iter().filter_map(|&shard| table.get(shard)?.open()) {
        clients.extend(open.topics.waiting_clients());
    }
    clients
}
