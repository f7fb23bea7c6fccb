//! Which nodes get a new generation's seats.

use std::collections::BTreeSet;

use ledger::StorageState;
use ledger::owner::Rank;
use ledger::protocol::{Room, Status};

use crate::cluster::{Cluster, Name};

/// The seats of each of twenty generations in a row.
fn seatings(cluster: &mut Cluster) -> Vec<Vec<String>> {
    let next = |_| {
        cluster.roll("old");
        cluster.seats()
    };
    (0..20).map(next).collect()
}

fn claimed(seats: u8, nodes: &[Name]) -> Cluster {
    let mut cluster = Cluster::new(seats, nodes);
    cluster.claim("old");
    cluster
}

fn racks(seats: &[String]) -> usize {
    seats.iter().map(|seat| &seat[..1]).collect::<BTreeSet<_>>().len()
}

fn share(seatings: &[Vec<String>], node: Name) -> usize {
    seatings.iter().flatten().filter(|seat| *seat == node).count()
}

#[test]
fn a_write_set_spans_three_racks_however_uneven_they_are() {
    let mut cluster = claimed(3, &["x/1", "x/2", "x/3", "x/4", "y/1", "z/1"]);
    assert!(seatings(&mut cluster).iter().all(|seats| racks(seats) == 3));
}

#[test]
fn every_write_set_of_a_wide_generation_spans_three_racks() {
    let mut cluster = claimed(6, &["x/1", "x/2", "y/1", "y/2", "z/1", "z/2"]);
    for seats in seatings(&mut cluster) {
        assert!([&seats[..], &seats[..2]].concat().windows(3).all(|set| racks(set) == 3), "{seats:?}");
    }
}

#[test]
fn a_live_node_in_the_same_rack_is_better_than_an_empty_seat() {
    let cluster = claimed(3, &["x/1", "x/2", "y/1"]);
    assert!(!cluster.seats().contains(&"-".into()));
}

#[test]
fn a_node_that_is_short_of_room_gets_fewer_seats_and_a_full_one_none() {
    let mut cluster = claimed(3, &["a", "b", "c", "d", "short", "full"]);
    let nodes = &mut cluster.broker("old").env.nodes;
    nodes.set_status("short", Status { free_bytes: 1 << 20, room: Room::Ample });
    nodes.set_status("full", Status { free_bytes: 0, room: Room::None });
    let seatings = seatings(&mut cluster);
    assert_eq!(share(&seatings, "full"), 0);
    assert!((1..share(&seatings, "a") / 2).contains(&share(&seatings, "short")), "{seatings:?}");
}

#[test]
fn a_lane_takes_one_substitute_for_a_failed_node_and_not_one_for_each_generation() {
    let nodes = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    let mut cluster = claimed(3, &nodes);
    let env = &mut cluster.broker("old").env;
    env.rank = Rank { index: 0, lanes: nodes.len() };
    env.nodes.iter_mut().for_each(|(_, node)| node.seats = 0);
    let used = |cluster: &mut Cluster| seatings(cluster).into_iter().flatten().collect::<BTreeSet<_>>();
    let copyset = used(&mut cluster);
    cluster.kill(nodes.iter().find(|&&node| copyset.contains(node)).unwrap());
    assert_eq!(used(&mut cluster).difference(&copyset).count(), 1);
}

#[test]
fn a_draining_node_gets_no_seat_however_few_others_are_left() {
    let mut cluster = claimed(4, &["a", "b", "c", "d"]);
    cluster.set_state("d", StorageState::Draining);
    assert_eq!(share(&seatings(&mut cluster), "d"), 0);

    cluster.kill("c");
    cluster.wait(1500);
    assert!(!cluster.seats().contains(&"d".into()));

    cluster.kill("b");
    cluster.append("old", "x");
    cluster.wait(5_000);
    assert!(cluster.confirmed("old").is_empty());

    cluster.set_state("d", StorageState::Active);
    cluster.wait(1500);
    assert_eq!(cluster.confirmed("old").len(), 1);
}

#[test]
fn a_generation_has_fewer_seats_rather_than_empty_ones() {
    let cluster = claimed(5, &["a", "b", "c", "d"]);
    assert_eq!(cluster.seats().len(), 4);
}

#[test]
fn two_nodes_open_with_an_empty_seat_which_the_next_node_takes() {
    let mut cluster = claimed(3, &["a", "b"]);
    assert_eq!(cluster.seats()[2], "-");
    cluster.append("old", "x");
    assert_eq!(cluster.confirmed("old"), ["1:0 x"]);

    cluster.start("c");
    cluster.wait(1500);
    assert!(cluster.seats().contains(&"c".into()));
}

#[test]
fn one_node_opens_nothing() {
    let mut cluster = claimed(3, &["a"]);
    cluster.wait(1000);
    assert!(cluster.obstacle("old").contains("too few storage nodes"));

    cluster.start("b");
    assert!(cluster.is_serving("old"));
}
