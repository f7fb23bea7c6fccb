//! Which nodes a lane writes to while the lanes are [consolidated](super::consolidation).
//!
//! The racks are dealt into one *column* for each seat, and a lane takes one node from each. So it has one stream, over as many
//! racks as it has seats. Only the head of each column is used, and the columns turn in every period, so that the disks fill
//! evenly. The lanes that share a node have different nodes in the other columns, which gives its repair the most sources.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::Env;
use super::consolidation::{Findings, Sharing};
use super::copyset::{GOLDEN_RATIO, Member, draw};
use crate::NodeName;

/// At least one node in so many is used, which bounds what a burst brings each, and how many lanes a node's death touches.
const RESTING_PART: usize = 3;
/// A shared node must have room for its highest load during so many seconds.
const ROOM_SECONDS: u64 = 300;

impl Env {
    /// The lane's nodes with equal weights, if it shares.
    pub(super) fn shared_set(&self) -> Option<BTreeMap<NodeName, f64>> {
        let set = set_of(&self.shared_nodes()?, self.consolidation.sharing()?.rank.index);
        Some(set.into_iter().map(|name| (name.clone(), 1.0)).collect())
    }

    /// The head of each column, if the lane shares.
    pub(super) fn shared_nodes(&self) -> Option<Vec<Vec<&NodeName>>> {
        let sharing = self.consolidation.sharing()?;
        let period = self.tuning.period(self.now.wall);
        let mut columns = columns(self.members(), self.replication.seats(), period);
        let is_new =
            |name| self.nodes.get(name).is_some_and(|it| self.consolidation.is_newcomer(it.joined_at));
        for column in &mut columns {
            column.sort_by_cached_key(|&name| !is_new(name.as_str()));
        }
        heads(columns, sharing, period)
    }

    /// Whether the lane shares a few nodes with the others, while the rest are not written to.
    pub fn shares_nodes(&self) -> bool {
        self.shared_nodes().is_some()
    }

    /// Follows the load, and has the shards move if that gives the lane other nodes.
    pub(super) fn review_sharing(&mut self) {
        let before = self.shared_set();
        let room_min = self.tuning.node_bytes_per_second.saturating_mul(ROOM_SECONDS);
        let nodes = before.iter().flat_map(BTreeMap::keys).filter_map(|name| self.nodes.get(name));
        let found = Findings {
            rank: self.rank,
            seats: self.replication.seats(),
            node_bytes_per_second: self.tuning.node_bytes_per_second,
            period: self.tuning.period(self.now.wall),
            period_length: Duration::from_secs(self.tuning.roll_age_seconds.max(1)),
            sent_bytes: self.streams.sent_bytes,
            is_shortage: self.nodes.shortage().is_acute(self.now.time),
            lacks_room: nodes
                .filter(|it| it.occupant().is_some())
                .any(|it| it.status().free_bytes < room_min),
        };
        let sharing = self.consolidation.sharing();
        self.consolidation.tick(self.now.time, found);
        if self.consolidation.sharing() != sharing && self.shared_set() != before {
            probe::reached("placement: a lane takes or leaves shared nodes");
            self.nodes.note_join();
        }
    }
}

/// Each row of lanes covers every head once, and is shifted by a step of its own from column to column.
fn set_of<'a>(heads: &[Vec<&'a NodeName>], lane: usize) -> Vec<&'a NodeName> {
    (0..).zip(heads).map(|(number, head)| head[(lane + number * (lane / head.len())) % head.len()]).collect()
}

/// `None` if the racks are too few or too small for this width, or if no node would rest.
fn heads(mut columns: Vec<Vec<&NodeName>>, sharing: Sharing, period: u64) -> Option<Vec<Vec<&NodeName>>> {
    let (seats, count) = (columns.len(), columns.iter().map(Vec::len).sum());
    let shortest = columns.iter().map(Vec::len).min()?;
    let width = sharing.width.max(shortest.div_ceil(RESTING_PART)).min(sharing.rank.lanes);
    for column in &mut columns {
        column.truncate(width);
        column.sort_by_cached_key(|name| draw(name, period));
    }
    (width <= shortest && width * seats < count).then_some(columns)
}

/// No two columns have a rack in common. Each is in the order in which its nodes are used in this period.
fn columns<'a>(mut members: Vec<Member<'a>>, seats: usize, period: u64) -> Vec<Vec<&'a NodeName>> {
    members.sort_by_cached_key(|member| draw(member.name, 0));
    // The nodes that have no rack are dealt into some for this purpose.
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for (index, member) in members.into_iter().enumerate() {
        racks.entry(member.rack.ok_or(index % seats)).or_default().push(member);
    }
    let mut racks = Vec::from_iter((1..).zip(racks.into_values()));
    racks.sort_by_cached_key(|(_, members)| (Reverse(members.len()), draw(members[0].name, period)));
    let mut columns = Vec::from_iter((0..seats).map(|_| Vec::new()));
    for (number, members) in racks {
        let turn = period.wrapping_mul(GOLDEN_RATIO).wrapping_mul(number) as f64 / u64::MAX as f64;
        let count = members.len() as f64;
        // A node with half the room is at the head half as often.
        let placed = (0..)
            .zip(members)
            .map(|(index, member)| ((f64::from(index) / count + turn).fract() / member.arc, member.name));
        columns.iter_mut().min_by_key(|column| column.len()).expect("there is a seat").extend(placed);
    }
    let in_order = |mut column: Vec<(f64, _)>| {
        column.sort_by(|first, second| first.0.total_cmp(&second.0));
        column.into_iter().map(|(_, name)| name).collect()
    };
    columns.into_iter().map(in_order).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use smol_str::SmolStr;

    use super::super::Rank;
    use super::*;

    /// Each of 40 lanes' sets among 80 nodes, by their numbers. They are dealt round so many racks, and node 0 has this `arc`.
    fn sets(racks: usize, width: usize, period: u64, arc: f64) -> Option<Vec<Vec<usize>>> {
        let name_of = |number: usize| SmolStr::from(number.to_string());
        let names =
            Vec::from_iter((0..80).map(|node: usize| (name_of(node), node.checked_rem(racks).map(name_of))));
        let set = |index| {
            let members = names.iter().map(|(name, rack)| Member {
                name,
                rack: rack.as_ref(),
                arc: if name == "0" { arc } else { 1.0 },
            });
            let sharing = Sharing { rank: Rank { index, lanes: 40 }, width };
            let set = set_of(&heads(columns(members.collect(), 3, period), sharing, period)?, index);
            Some(set.into_iter().map(|name| name.parse().unwrap()).collect())
        };
        (0..40).map(set).collect()
    }

    #[test]
    fn each_shared_node_serves_as_many_lanes_and_each_of_those_has_other_partners_in_other_racks() {
        for racks in [0, 3, 4, 5] {
            let sets = sets(racks, 10, 7, 1.0).unwrap();
            let used = BTreeSet::from_iter(sets.iter().flatten());
            assert_eq!(used.len(), 30);
            for node in used {
                let own = Vec::from_iter(sets.iter().filter(|set| set.contains(node)));
                assert_eq!((own.len(), BTreeSet::from_iter(own.into_iter().flatten()).len()), (4, 9));
            }
            let rack_of = |&node: &usize| node.checked_rem(racks).unwrap_or(node);
            assert!(sets.iter().all(|set| BTreeSet::from_iter(set.iter().map(rack_of)).len() == 3));
        }
    }

    #[test]
    fn a_third_of_the_nodes_is_always_used_and_too_few_racks_or_nodes_are_not_shared() {
        let used = |racks, width| Some(BTreeSet::from_iter(sets(racks, width, 7, 1.0)?.concat()).len());
        assert_eq!([used(3, 1), used(3, 26), used(3, 27), used(2, 10)], [Some(27), Some(78), None, None]);
    }

    /// How many seats each node has had in two days, over the mean.
    fn wear(racks: usize, arc: f64) -> Vec<f64> {
        let mut wear = vec![0.0; 80];
        for period in 500_000..500_046 {
            sets(racks, 10, period, arc)
                .unwrap()
                .concat()
                .into_iter()
                .for_each(|node| wear[node] += 1.0 / 69.0);
        }
        wear
    }

    #[test]
    fn over_two_days_the_disks_fill_by_their_room() {
        for (racks, unevenness) in [(0, 0.2), (3, 0.15), (4, 0.25)] {
            let wear = wear(racks, 1.0);
            assert!(wear.iter().all(|wear| (wear - 1.0).abs() < unevenness), "{racks} racks: {wear:?}");
        }
        assert!((0.4..0.6).contains(&wear(3, 0.5)[0]));
    }

    #[test]
    fn over_two_days_a_node_has_had_most_others_as_partners() {
        let sets = (500_000..500_046).flat_map(|period| sets(3, 10, period, 1.0).unwrap());
        let mut partners = BTreeMap::<_, u32>::new();
        for node in sets.filter(|set| set.contains(&0)).flatten().filter(|&node| node != 0) {
            *partners.entry(node).or_default() += 1;
        }
        assert!(partners.len() >= 40 && partners.values().all(|&times| times <= 9), "{partners:?}");
    }
}
