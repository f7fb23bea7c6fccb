//! The few storage nodes on which one lane opens its generations.
//!
//! A lane sends one frame to every node that it writes to, and a frame costs far more than an entry. So
//! the nodes are laid round a ring, each with an arc by its free space, and every lane prefers one
//! stretch of it. The stretches cover the ring evenly, with no more agreement than the list of brokers.
//! Where that loads the nodes nearly as evenly, each lane takes just one set of seats, and so has one stream.
//!
//! A lost node can be repaired only from the nodes that it has shared generations with. So the ring is
//! laid out anew for each period of time, and over a day's data a node has had most others as neighbours. Repair lasts as
//! long as its busiest source needs, so a neighbour should come again as late as can be.

use std::collections::BTreeMap;

use smol_str::SmolStr;

use crate::{Level, NodeName, racks};

/// With one set of seats for each lane, no node may get more than this many times its share.
const UNEVENNESS_MAX: f64 = 1.15;

/// Which of the cluster's lanes this is. Lanes that disagree cost balance, and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rank {
    /// Its place among them, from 0.
    pub index: usize,
    /// How many lanes all the live brokers have together.
    pub lanes: usize,
}

impl Rank {
    /// The only lane of a cluster, which spreads its seats over all the nodes.
    pub const ALONE: Self = Self { index: 0, lanes: 1 };
}

pub(super) struct Member<'a> {
    pub name: &'a NodeName,
    pub rack: Option<&'a SmolStr>,
    /// The length of its part of the ring, by its free space. At most 1.
    pub arc: f64,
}

/// The nodes that the lane prefers, each with its weight among them.
pub(super) fn shares(
    members: Vec<Member>,
    rank: Rank,
    seats: usize,
    period: u64,
    level: Level,
) -> BTreeMap<NodeName, f64> {
    let members = laid_out(members, seats, period, level);
    one_set(&members, rank, seats).unwrap_or_else(|| stretch(&members, rank, seats))
}

/// Just `seats` nodes, unless that would overload some node, or leave some lane with fewer racks than it could have.
fn one_set(members: &[Member], rank: Rank, seats: usize) -> Option<BTreeMap<NodeName, f64>> {
    let mut ends = Vec::new();
    for member in members {
        ends.push(ends.last().unwrap_or(&0.0) + member.arc);
    }
    let ring = ends.last().copied().filter(|&ring| ring >= seats as f64)?;
    // No arc is longer than 1, so points that lie so far apart fall on different nodes.
    let set_of = |lane: usize| {
        let points = (0..seats)
            .map(move |seat| (lane as f64 * ring / rank.lanes as f64 + seat as f64 + SLIVER) % ring);
        points.map(|point| ends.partition_point(|&end| end <= point))
    };
    let racks = racks::distinct(members.iter().map(|member| member.rack), seats);
    let mut lanes_served = vec![0.0; members.len()];
    for lane in 0..rank.lanes {
        if racks::distinct(set_of(lane).map(|index| members[index].rack), seats) < racks {
            return None;
        }
        for index in set_of(lane) {
            lanes_served[index] += 1.0;
        }
    }
    let most = UNEVENNESS_MAX * (rank.lanes * seats) as f64 / ring;
    let is_even =
        members.iter().zip(lanes_served).all(|(member, lanes)| (1.0..=most * member.arc).contains(&lanes));
    is_even.then(|| set_of(rank.index).map(|index| (members[index].name.clone(), 1.0)).collect())
}

/// How much of each node's arc lies in the lane's stretch, which is wide enough for `seats` nodes.
fn stretch(members: &[Member], rank: Rank, seats: usize) -> BTreeMap<NodeName, f64> {
    let ring: f64 = members.iter().map(|member| member.arc).sum();
    let stride = ring / rank.lanes as f64;
    // A whole number of strides, so that every point of the ring is in equally many stretches.
    let width = ((seats as f64 / stride - SLIVER).ceil() * stride).min(ring);
    let start = rank.index as f64 * stride;
    let mut shares = BTreeMap::new();
    let mut from = 0.0;
    for member in members {
        let overlap = |from: f64| ((from + member.arc).min(start + width) - from.max(start)).max(0.0);
        let share = overlap(from) + overlap(from + ring);
        if share > SLIVER {
            shares.insert(member.name.clone(), share);
        }
        from += member.arc;
    }
    shares
}

/// Smaller than any real share, and larger than any error of rounding.
const SLIVER: f64 = 1e-6;

/// Its fraction, in 64 bits.
pub(super) const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// In an order that every lane agrees on, with each rack's nodes spread evenly through it.
///
/// Where all of a node's neighbours are in other racks, each rack keeps its order and turns by its own multiple of the
/// golden ratio, which repeats a pair of neighbours later than chance does. Otherwise, and at level 1, each is shuffled.
fn laid_out(members: Vec<Member>, seats: usize, period: u64, level: Level) -> Vec<Member> {
    let total = members.len();
    let mut racks: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for member in members {
        racks.entry(member.rack).or_default().push(member);
    }
    let mut placed = Vec::new();
    let turns = level >= Level::TWO
        && seats > 1
        && racks.values().all(|rack| (rack.len() - 1) * seats <= total)
        && racks.len() >= seats;
    for (number, (rack, mut members)) in (1..).zip(racks) {
        members.sort_by_cached_key(|member| draw(member.name, if turns { 0 } else { period }));
        let count = members.len() as f64;
        let offset = if turns {
            count * (period.wrapping_mul(GOLDEN_RATIO).wrapping_mul(number) >> 32) as f64
                / f64::from(u32::MAX)
        } else {
            f64::from(draw(rack.map_or("", |rack| rack), period)) / f64::from(u32::MAX)
        };
        let place = |index| (f64::from(index) + offset) / count;
        placed.extend(
            (0..)
                .zip(members)
                .map(|(index, member)| (if turns { place(index).fract() } else { place(index) }, member)),
        );
    }
    placed.sort_by(|a, b| a.0.total_cmp(&b.0));
    placed.into_iter().map(|(_, member)| member).collect()
}

pub(super) fn draw(name: &str, period: u64) -> u32 {
    let word = (period << 32 | u64::from(crc32c::crc32c(name.as_bytes()))).wrapping_mul(GOLDEN_RATIO);
    ((word ^ word >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Every lane's shares of `nodes` nodes, dealt round four racks.
    fn layout(nodes: usize, lanes: usize, period: u64) -> Vec<BTreeMap<NodeName, f64>> {
        let names: Vec<(NodeName, SmolStr)> = (0..nodes)
            .map(|node| (format!("{}/{node}", node % 4).into(), (node % 4).to_string().into()))
            .collect();
        let members =
            || names.iter().map(|(name, rack)| Member { name, rack: Some(rack), arc: 1.0 }).collect();
        (0..lanes).map(|index| shares(members(), Rank { index, lanes }, 3, period, Level::NEWEST)).collect()
    }

    #[test]
    fn every_node_gets_the_same_load_and_every_lane_enough_nodes() {
        for (nodes, lanes) in [(3, 1), (5, 3), (5, 24), (7, 2), (80, 40), (80, 160), (80, 7)] {
            let mut loads: BTreeMap<_, f64> = BTreeMap::new();
            for shares in layout(nodes, lanes, 1) {
                let width: f64 = shares.values().sum();
                assert!(width > 3.0 - SLIVER, "{nodes} nodes, {lanes} lanes: {shares:?}");
                shares.into_iter().for_each(|(name, share)| *loads.entry(name).or_default() += share / width);
            }
            let fair = lanes as f64 / nodes as f64;
            assert!(
                loads.len() == nodes && loads.values().all(|load| (load - fair).abs() < SLIVER),
                "{loads:?}"
            );
        }
    }

    #[test]
    fn a_lane_has_one_set_of_seats_where_that_is_nearly_even_and_costs_no_rack() {
        let names: Vec<NodeName> = (0..5).map(|node| node.to_string().into()).collect();
        let without_racks = |lanes| {
            let members = || names.iter().map(|name| Member { name, rack: None, arc: 1.0 }).collect();
            Vec::from_iter(
                (0..lanes).map(|index| shares(members(), Rank { index, lanes }, 3, 1, Level::NEWEST)),
            )
        };
        let are_sets = |lanes: Vec<BTreeMap<_, _>>| lanes.iter().all(|shares| shares.len() == 3);
        assert!(are_sets(without_racks(6)) && are_sets(layout(80, 160, 1)));
        // One node would serve three lanes of four; one lane would have a rack twice.
        assert!(!are_sets(without_racks(4)) && !are_sets(layout(5, 6, 1)));

        let sets = without_racks(6);
        let mut served =
            Vec::from_iter(names.iter().map(|name| sets.iter().filter(|set| set.contains_key(name)).count()));
        served.sort_unstable();
        assert_eq!(served, [3, 3, 4, 4, 4]);
    }

    #[test]
    fn a_lane_of_a_large_cluster_writes_to_four_nodes_in_four_racks() {
        for shares in layout(80, 40, 1) {
            assert_eq!(
                (shares.len(), shares.keys().map(|name| &name[..1]).collect::<BTreeSet<_>>().len()),
                (4, 4)
            );
        }
    }

    /// The names in the order of the ring. A name begins with its rack.
    fn ring(names: &[&str], period: u64) -> Vec<NodeName> {
        let names: Vec<(NodeName, SmolStr)> =
            names.iter().map(|&name| (name.into(), name[..1].into())).collect();
        let members = names.iter().map(|(name, rack)| Member { name, rack: Some(rack), arc: 1.0 });
        laid_out(members.collect(), 3, period, Level::ONE).iter().map(|member| member.name.clone()).collect()
    }

    #[test]
    fn the_nodes_of_a_small_rack_are_spread_evenly_among_those_of_a_large_one() {
        for period in 0..20 {
            let ring = ring(&["x1", "x2", "x3", "x4", "x5", "x6", "y1", "y2"], period);
            let places: Vec<_> = (0..ring.len()).filter(|&place| ring[place].starts_with('y')).collect();
            assert_eq!(places[1] - places[0], 4, "{ring:?}");
        }
    }

    /// Brokers of two builds that shuffled differently would load the nodes unevenly throughout an upgrade.
    #[test]
    fn every_build_lays_the_ring_out_alike() {
        let names = ["x1", "x2", "x3", "x4", "y1", "y2", "y3", "z1", "z2"];
        let rings = [0, 1, 500_000].map(|period| ring(&names, period).join(" "));
        assert_eq!(
            rings,
            ["y3 x3 z1 x2 y1 x1 z2 y2 x4", "y2 x4 z2 y3 x3 y1 x1 z1 x2", "x2 y2 x4 z2 x3 y1 x1 z1 y3"]
        );
    }

    /// The most periods out of ten in which two nodes of 81 in three racks are next to each other.
    #[test]
    fn turning_racks_repeat_no_neighbours_in_ten_periods() {
        let names = Vec::from_iter(
            (0..81).map(|node| (NodeName::from(node.to_string()), SmolStr::from((node % 3).to_string()))),
        );
        let most_repeats = |level| {
            let mut pairs = BTreeMap::<_, u32>::new();
            for period in 491_000..491_010 {
                let members = names.iter().map(|(name, rack)| Member { name, rack: Some(rack), arc: 1.0 });
                for pair in laid_out(members.collect(), 3, period, level).windows(2) {
                    *pairs.entry(BTreeSet::from([pair[0].name, pair[1].name])).or_default() += 1;
                }
            }
            pairs.into_values().max().unwrap()
        };
        assert_eq!([Level::ONE, Level::NEWEST].map(most_repeats), [3, 1]);
    }

    #[test]
    fn over_two_days_a_node_shares_a_stretch_with_most_nodes_of_the_other_racks() {
        let stretches: Vec<_> = (0..46).flat_map(|period| layout(80, 40, period)).collect();
        let neighbours: BTreeSet<_> =
            stretches.iter().filter(|shares| shares.contains_key("0/0")).flat_map(BTreeMap::keys).collect();
        assert!(neighbours.len() > 55, "{}", neighbours.len());
    }
}
