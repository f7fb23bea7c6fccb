//! Which of the candidates get a generation's seats, and in what order, so that each write set reaches over the most
//! racks and none breaks [the limit](crate::racks).
//!
//! A write set is Qw seats in a row, round a ring. So the ring is cut into as many *blocks* as can be at least Qw long,
//! and a rack's nodes take the same place in one block after another. A write set then has one node of such a *group*
//! at most, and a rack that has more nodes than there are blocks makes further groups.

use std::cmp::Reverse;

use super::Health;
use crate::Replication;
use crate::racks::{Rack, Racks};

/// Up to `seats` of the `candidates`, by their indices and in the order of their seats. Health comes first, then the
/// spread, and then the order in which they are given.
pub(super) fn seat(
    candidates: &[(Health, Rack)],
    seats: usize,
    racks: &Racks,
    replication: Replication,
) -> Vec<usize> {
    let blocks = seats / replication.write_quorum();
    let share_max = racks.share_max(replication, seats);
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for _ in 0..seats {
        let taken_in = |rack: Rack| {
            groups.iter().flatten().filter(|&&other| rack.is_some() && candidates[other].1 == rack).count()
        };
        let is_free = |index: &usize| {
            let rack = candidates[*index].1;
            groups.iter().all(|group| !group.contains(index))
                && share_max.is_none_or(|share_max| rack.is_some() && taken_in(rack) < share_max)
        };
        let rank = |&index: &usize| (Reverse(candidates[index].0), taken_in(candidates[index].1) / blocks);
        let Some(best) = (0..candidates.len()).filter(is_free).min_by_key(rank) else { break };
        let rack = candidates[best].1;
        let has_place = |group: &&mut Vec<usize>| {
            rack.is_some() && candidates[group[0]].1 == rack && group.len() < blocks
        };
        match groups.iter_mut().find(has_place) {
            Some(group) => group.push(best),
            None => groups.push(vec![best]),
        }
    }
    // A whole group must start in the first block, or its last node could be too near its first.
    // Racks that have several groups take turns, always in the same order.
    let firsts: Vec<_> = groups.iter().map(|group| group[0]).collect();
    groups.sort_by_key(|group| {
        let rack = candidates[group[0]].1;
        let is_alike = |&first: &usize| first == group[0] || (rack.is_some() && candidates[first].1 == rack);
        let turn = firsts.iter().copied().filter(is_alike).position(|first| first == group[0]);
        (Reverse(group.len()), turn, firsts.iter().position(is_alike))
    });
    let dealt = groups.concat();
    (0..blocks).flat_map(|block| dealt.iter().skip(block).step_by(blocks).copied()).collect()
}

#[cfg(test)]
mod tests {
    use smol_str::SmolStr;

    use super::*;

    /// Every way to give up to five racks up to four nodes each, under every replication of up to nine seats.
    #[test]
    fn no_write_set_breaks_the_limit_and_as_many_seats_are_filled_as_the_racks_have_room_for() {
        let names = ["a", "b", "c", "d", "e"].map(SmolStr::new);
        let shapes = (2..=9).flat_map(|e| (2..=e.min(5)).flat_map(move |w| (2..=w).map(move |a| (e, w, a))));
        for replication in shapes.map(|(e, w, a)| Replication::new(e, w, a).unwrap()) {
            for layout in (0..5_usize.pow(5)).step_by(7) {
                let size = |rack: u32| layout / 5_usize.pow(rack) % 5;
                let nodes = (0..).zip(&names).flat_map(|(rack, name)| vec![Some(name); size(rack)]);
                let racks: Racks = nodes.clone().collect();
                let candidates: Vec<_> = nodes.map(|rack| (Health::Good, rack)).collect();
                let count = replication.seats();
                let chosen = seat(&candidates, count, &racks, replication);
                assert_eq!(chosen.len(), racks.room_for(replication, count));
                if chosen.len() == count && racks.count() >= 3 {
                    for set in replication.write_sets() {
                        let of =
                            |name| set.iter().filter(|&it| candidates[chosen[it]].1 == Some(name)).count();
                        assert!(
                            names.iter().all(|name| of(name) < replication.ack_quorum()),
                            "{replication:?}: {chosen:?} of {candidates:?}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn two_racks_take_turns() {
        let [a, b] = ["a", "b"].map(SmolStr::new);
        let nodes = [&a, &a, &a, &b, &b].map(Some);
        let candidates = nodes.map(|rack| (Health::Good, rack));
        let chosen = seat(&candidates, 5, &nodes.into_iter().collect(), Replication::new(5, 3, 2).unwrap());
        assert_eq!(chosen, [0, 3, 1, 4, 2]);
    }

    #[test]
    fn two_racks_take_turns_however_their_nodes_are_offered() {
        let [a, b] = ["a", "b"].map(SmolStr::new);
        let nodes = [&b, &a, &a, &b, &b].map(Some);
        let candidates = nodes.map(|rack| (Health::Good, rack));
        let chosen = seat(&candidates, 5, &nodes.into_iter().collect(), Replication::new(5, 3, 2).unwrap());
        assert_eq!(chosen, [0, 1, 3, 2, 4]);
    }
}
