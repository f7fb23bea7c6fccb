//! Spreading a lane's seats over the storage nodes. A new or returning node gets seats only when shards roll.

use std::time::Duration;

use ledger::ShardId;
use ledger::log::Log;
use ledger::owner::Env;
use probe::Bug;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::owned::{Open, OwnedShard};
use super::table::ShardTable;

/// Every broker hears of every roll, and all copysets change at once. So at each tick only about this many of
/// the cluster's lanes may roll a shard merely to spread its seats.
const SPREADING_LANES: f64 = 10.0;

/// A lane rolls about one shard in this time merely to gather its seats.
const GATHERING_PACE: Duration = Duration::from_secs(1);

/// Recounts the seats on each node.
pub fn recount(table: &ShardTable, env: &mut Env) {
    for (_, node) in env.nodes.iter_mut() {
        node.seats = 0;
    }
    let logs = table.iter().filter_map(|owned| Some(&owned.open()?.log));
    for seat in logs.flat_map(|log| log.open().seats.iter().flatten()) {
        if let Some(node) = env.nodes.get_mut(&seat.node) {
            node.seats += 1;
        }
    }
}

/// Rolls one shard if a node has too few seats. A lane that shares nodes has one stream on a substitute too, so it waits
/// until it can [`gather`] all its shards.
pub fn spread(table: &mut ShardTable, env: &mut Env) {
    if !env.rng.random_bool((SPREADING_LANES / env.rank.lanes as f64).min(1.0)) || env.shares_nodes() {
        return;
    }
    let Some(underused) = env.underused_node() else { return };
    let is_elsewhere =
        |open: &Open| open.log.open().seats.iter().flatten().all(|seat| seat.node != underused);
    let candidates = || table.iter().filter(|owned| owned.open().is_some_and(is_elsewhere));
    // A request may wait for a second. Those that piled up meanwhile would all take the node, and leave another as empty.
    let is_on_its_way = candidates().filter_map(OwnedShard::open).any(|open| open.log.awaits_roll());
    if is_on_its_way && !probe::planted(Bug::SpreadAllAtOnce) {
        return;
    }
    let chosen = candidates().map(|owned| owned.id).choose(&mut env.rng);
    request_roll(table, chosen);
}

/// Rolls one shard that is not on the lane's one set of seats, since each further node costs a frame in every turn. A
/// young generation is left alone, so that brokers which come and go do not fill the metadata store with short ones.
pub fn gather(table: &mut ShardTable, env: &mut Env) {
    if !env.rng.random_bool(env.timeouts.heartbeat().div_duration_f64(GATHERING_PACE).min(1.0)) {
        return;
    }
    let Some(only) = env.only_seats() else { return };
    let youth = Duration::from_secs(env.tuning.roll_age_seconds) / if env.shares_nodes() { 60 } else { 4 };
    let is_astray = |Open { log, .. }: &Open| {
        log.age(env).is_some_and(|age| age >= youth)
            && log.open().seats.iter().flatten().any(|seat| !only.contains(&seat.node))
    };
    if env.nodes.iter().any(|(name, node)| node.seats > 0 && !only.contains(name)) {
        let chosen = table.iter().find(|owned| owned.open().is_some_and(is_astray)).map(|owned| owned.id);
        request_roll(table, chosen);
    }
}

/// Lets the shards that have waited longest begin their rolls, as far as turns are free.
pub fn give_turns(table: &mut ShardTable, env: &mut Env) {
    while let Some((shard, turn)) = env.next_roll() {
        if let Some(open) = table.touch(shard).and_then(OwnedShard::open_mut) {
            open.log.take_turn(turn);
        }
    }
}

fn request_roll(table: &mut ShardTable, chosen: Option<ShardId>) {
    if let Some(open) = chosen.and_then(|shard| table.touch(shard)?.open_mut()) {
        open.log.request_roll();
    }
}
