//! The few storage nodes that a lane calls before it chooses seats, and while any node is silent.
//!
//! If every lane called every node, one silent node would cost pings by the square of the cluster, and those would silence
//! more. So a lane's *circle* is its copyset, the nodes on which it has seats, and a fixed number of spares. Each rack gives
//! as many spares, and each lane begins at its own place in the rack. A spare that fails or fills gives way to the next.
//!
//! Placement prefers the nodes that have just answered, and so keeps to the circle while that has good ones. The others keep
//! their idle connections, over which a read or a fence can leave at once. See `journal/a-lanes-circle.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use probe::Bug;

use super::{Env, Health, Node, Rank};
use crate::NodeName;

impl Env {
    /// Marks the nodes that are outside the circle. A cluster that has no more nodes than a lane has spares has none.
    pub(super) fn review_circle(&mut self) {
        let is_small = self.nodes.iter().len() <= self.tuning.spare_nodes;
        let chosen = (!is_small && !probe::planted(Bug::CallEveryNode)).then(|| {
            let mut chosen = BTreeSet::from_iter(self.shares().into_keys());
            chosen.extend(self.spares());
            chosen
        });
        for (name, node) in self.nodes.iter_mut() {
            node.is_outside = node.seats == 0 && chosen.as_ref().is_some_and(|chosen| !chosen.contains(name));
        }
    }

    fn spares(&self) -> Vec<NodeName> {
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        for (name, node) in self.nodes.iter() {
            racks.entry(node.record.rack.as_ref()).or_default().push((self.health_as_spare(node), name));
        }
        let (Rank { index, lanes }, count) = (self.rank, self.tuning.spare_nodes);
        let mut racks = Vec::from_iter(racks.into_values());
        for rack in &mut racks {
            let first = index * rack.len() / lanes % rack.len();
            rack.rotate_left(first);
            rack.retain(|&(health, _)| health > Health::Down);
            rack.sort_by_key(|&(health, _)| Reverse(health));
        }
        let first = index * count % racks.len();
        racks.rotate_left(first);
        let rows = (0..count).flat_map(|row| racks.iter().filter_map(move |rack| rack.get(row)));
        rows.take(count).map(|&(_, name)| name.clone()).collect()
    }

    /// A node that is only suspected for its rack's sake stays a spare, since nothing but a ping can clear it.
    fn health_as_spare(&self, node: &Node) -> Health {
        let may_serve = self.may_have_seats(node) && !node.ignores_pings(self.now.time);
        if may_serve { self.health_if_it_answers(node) } else { Health::Down }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::owner::placement::tests::env;
    use crate::protocol::{Room, Status};

    const LANES: usize = 336;

    /// The first lane of a cluster with 224 nodes in each of the racks a, b and c.
    fn large() -> Env {
        let names = Vec::from_iter((0..672).map(|node| format!("{}{node:03}", ["a", "b", "c"][node % 3])));
        let mut env = env(3, &Vec::from_iter(names.iter().map(String::as_str)));
        env.rank = Rank { index: 0, lanes: LANES };
        env
    }

    /// Returns how many pings have left.
    fn tick(env: &mut Env, answers: impl Fn(&str) -> bool) -> usize {
        env.now.time = env.now.time + Duration::from_millis(100);
        env.tick_streams();
        env.nodes.call_all(env.now.time);
        let pinged = env.nodes.take_pings(env.now.time);
        for name in pinged.iter().filter(|name| answers(name)) {
            env.nodes.get_mut(name).unwrap().ponged(Duration::ZERO, env.now.time);
        }
        pinged.len()
    }

    #[test]
    fn every_rack_gives_a_lane_as_many_spares_and_every_node_is_the_spare_of_as_many_lanes() {
        let (mut env, mut lanes_of) = (large(), BTreeMap::<_, usize>::new());
        for index in 0..LANES {
            env.rank.index = index;
            let spares = env.spares();
            assert_eq!(
                ["a", "b", "c"].map(|rack| spares.iter().filter(|it| it.starts_with(rack)).count()),
                [8; 3]
            );
            spares.into_iter().for_each(|name| *lanes_of.entry(name).or_default() += 1);
        }
        assert_eq!((lanes_of.len(), BTreeSet::from_iter(lanes_of.into_values())), (672, [12].into()));
    }

    #[test]
    fn spares_that_fill_or_fall_silent_give_way_and_new_seats_go_to_nodes_that_answer() {
        let mut env = large();
        let first = env.spares();
        let (full, silent) = first.split_at(12);
        full.iter()
            .for_each(|name| env.nodes.set_status(name, Status { free_bytes: 1, room: Room::Reserve }));
        let silent = BTreeSet::from_iter(silent.iter().cloned().chain(env.shares().into_keys()));
        for _ in 0..10 {
            let pings = tick(&mut env, |name| !silent.contains(name));
            assert!(pings <= 50, "{pings}");
        }
        assert!(env.nodes.call_all(env.now.time));
        assert!(env.spares().iter().all(|name| !first.contains(name)));
        let seats = Vec::from_iter(env.choose_seats().unwrap().into_iter().flatten());
        let answers = |name: &str| env.nodes.get(name).unwrap().has_just_spoken(env.now.time);
        assert_eq!(seats.iter().filter(|seat| answers(&seat.node)).count(), 3);
    }

    #[test]
    fn a_silent_rack_of_hundreds_costs_few_pings_and_gets_no_seat_until_it_speaks() {
        let mut env = large();
        for (is_silent, seats) in [(true, 2), (false, 3)] {
            for _ in 0..50 {
                let pings = tick(&mut env, |name| !(is_silent && name.starts_with('a')));
                assert!(pings <= 50, "{pings}");
            }
            assert_eq!(env.choose_seats().unwrap().iter().flatten().count(), seats);
        }
    }
}
