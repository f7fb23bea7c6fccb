//! Bringing shards back to the brokers at [home](crate::Home).
//!
//! While any of those can take more, the brokers that are away are left out of the evening of loads, and keep nothing.
//! Otherwise all brokers are alike, since a longer way is better than a queue.

use std::collections::BTreeMap;

use ledger::{NodeName, ShardId};

use super::plan::ShardCosts;

/// The moves that bring every shard home. `costs` is left as it will then be.
pub fn plan(
    costs: &mut ShardCosts,
    is_away: impl Fn(&NodeName) -> bool,
    can_take: impl Fn(&NodeName) -> bool,
) -> BTreeMap<ShardId, NodeName> {
    let at_home = costs.iter().filter(|(name, _)| !is_away(name) && can_take(name));
    let load = |shards: &[(ShardId, f64)]| shards.iter().map(|&(_, cost)| cost).sum::<f64>();
    let mut takers = Vec::from_iter(at_home.map(|(name, shards)| (load(shards), name.clone())));
    let mut moves = BTreeMap::new();
    if takers.is_empty() || probe::planted(probe::Bug::NoHomecoming) {
        return moves;
    }
    let mut strays = Vec::from_iter(costs.extract_if(.., |name, _| is_away(name)).flat_map(|(_, all)| all));
    strays.sort_by(|a, b| b.1.total_cmp(&a.1));
    for (shard, cost) in strays {
        let (load, name) = takers.iter_mut().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are takers");
        *load += cost;
        costs.get_mut(name).expect("a taker is at home").push((shard, cost));
        moves.insert(shard, name.clone());
    }
    moves
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moves(can_take: &[&str]) -> (Vec<String>, usize) {
        let shards = |ids: &[u32]| Vec::from_iter(ids.iter().map(|&id| (ShardId(id), f64::from(id))));
        let all = [("away", shards(&[1, 2, 4])), ("home-1", shards(&[3])), ("home-2", shards(&[]))];
        let mut costs = ShardCosts::from(all.map(|(name, shards)| (name.into(), shards)));
        let moves = plan(&mut costs, |name| name == "away", |name| can_take.contains(&name.as_str()));
        (moves.iter().map(|(shard, to)| format!("{} {to}", shard.0)).collect(), costs.len())
    }

    #[test]
    fn shards_go_to_the_idlest_brokers_at_home_that_can_take_them() {
        assert_eq!(moves(&["home-1", "home-2"]).0, ["1 home-2", "2 home-1", "4 home-2"]);
        assert_eq!(moves(&["home-1"]), (["1 home-1", "2 home-1", "4 home-1"].map(String::from).into(), 2));
    }

    #[test]
    fn while_home_can_take_nothing_the_others_count_too() {
        assert_eq!(moves(&["away"]), (Vec::new(), 3));
    }
}
