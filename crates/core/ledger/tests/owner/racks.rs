//! With three racks, no receipt rests on one, and no recovery waits for one.

use std::collections::BTreeSet;

use ledger::StorageState;
use ledger::log::Log;
use ledger::protocol::{Room, Status};

use crate::cluster::{COPIES, Cluster, META, Name, READS};

const FIVE: [Name; 5] = ["x/1", "x/2", "y/1", "y/2", "z/1"];

fn claimed(seats: u8, nodes: &[Name]) -> Cluster {
    let mut cluster = Cluster::new(seats, nodes);
    cluster.claim("old");
    cluster
}

/// The first letter of each seat, sorted. An empty one is a dash.
fn racks(cluster: &Cluster) -> String {
    let mut racks: Vec<_> = cluster.seats().iter().map(|seat| seat[..1].to_owned()).collect();
    racks.sort();
    racks.concat()
}

#[test]
fn the_seat_of_an_absent_rack_stays_empty_until_it_returns() {
    let mut cluster = claimed(3, &FIVE);
    cluster.kill("z/1");
    cluster.wait(5_000);
    assert_eq!(racks(&cluster), "-xy");
    cluster.append("old", "a");
    assert_eq!(cluster.confirmed("old").len(), 1);
    let generation = cluster.open_generation();
    cluster.wait(20_000);
    assert_eq!(cluster.open_generation(), generation, "no better seats are to be had");

    cluster.start("z/1");
    cluster.wait(1_500);
    assert_eq!(racks(&cluster), "xyz");
}

#[test]
fn one_rack_alone_confirms_nothing() {
    let mut cluster = claimed(3, &["x/1", "x/2", "x/3", "y/1", "z/1"]);
    cluster.kill("y/1");
    cluster.kill("z/1");
    cluster.append("old", "a");
    cluster.wait(20_000);
    assert_eq!(cluster.confirmed("old"), [""; 0]);
    cluster.start("z/1");
    cluster.wait(500);
    assert_eq!(cluster.confirmed("old").len(), 1);
}

#[test]
fn any_rack_may_die_with_the_owner_ten_seconds_after_a_restart() {
    for (restarted, lost) in [("z/1", "x"), ("z/1", "y"), ("x/1", "z"), ("y/1", "x")] {
        let mut cluster = claimed(3, &FIVE);
        cluster.kill(restarted);
        cluster.wait(5_000);
        cluster.start(restarted);
        cluster.wait(10_000);
        cluster.append("old", "a");
        cluster.hold("old", &FIVE);
        FIVE.iter().filter(|node| node.starts_with(lost)).for_each(|node| cluster.kill(node));
        cluster.claim("new");
        cluster.wait(500);
        assert_eq!(cluster.history("new"), ["a"], "{restarted} restarts, and {lost} dies");
    }
}

#[test]
fn a_restarted_seat_is_given_up_although_its_node_can_take_no_new_one() {
    let mut cluster = claimed(3, &["x/1", "y/1", "z/1"]);
    cluster.start("z/1");
    cluster.broker("old").env.nodes.set_status("z/1", Status { free_bytes: 0, room: Room::None });
    cluster.wait(10_000);
    assert_eq!(racks(&cluster), "-xy");
}

#[test]
fn a_slow_node_keeps_its_racks_seat_from_a_second_node_of_another() {
    let mut cluster = claimed(3, &FIVE);
    let env = &mut cluster.broker("old").env;
    env.nodes.mark_slow("z/1", env.now.time);
    cluster.wait(3_000);
    assert_eq!((racks(&cluster), cluster.open_generation()), ("xyz".into(), 1));
}

#[test]
fn a_generation_has_only_as_many_seats_as_can_be_spread() {
    let six = ["x/1", "x/2", "y/1", "y/2", "z/1", "z/2"];
    assert_eq!(racks(&claimed(5, &six)), "xyz");
    assert_eq!(racks(&claimed(5, &["w/1", "x/1", "x/2", "y/1", "z/1"])), "wxyz");
    let mut wide = claimed(6, &six);
    assert_eq!(racks(&wide), "xxyyzz");
    wide.kill("z/2");
    wide.wait(1_500);
    assert_eq!(racks(&wide), "xyz");
}

#[test]
fn a_fourth_rack_stands_in_for_an_absent_one() {
    let mut cluster = claimed(3, &["w/1", "w/2", "x/1", "y/1", "z/1"]);
    cluster.kill("z/1");
    cluster.wait(1_500);
    assert_eq!(racks(&cluster), "wxy");
}

#[test]
fn a_third_rack_brings_the_limit_and_only_an_operator_lifts_it() {
    let mut cluster = claimed(3, &["x/1", "x/2", "y/1"]);
    cluster.start("z/1");
    cluster.wait(1_500);
    assert_eq!(racks(&cluster), "xyz");
    for state in [StorageState::Draining, StorageState::Lost] {
        let mut cluster = claimed(3, &["x/1", "x/2", "y/1", "z/1"]);
        cluster.kill("z/1");
        cluster.set_state("z/1", state);
        cluster.wait(5_000);
        assert_eq!(racks(&cluster), "-xy");

        cluster.kill("y/1");
        cluster.append("old", "a");
        cluster.wait(20_000);
        assert_eq!(cluster.confirmed("old"), [""; 0]);
        cluster.lift_rack_rule();
        cluster.wait(5_000);
        assert_eq!(cluster.confirmed("old").len(), 1);
        cluster.start("y/1");
        cluster.wait(10_000);
        assert_eq!(racks(&cluster), "xxy");
    }
}

#[test]
fn the_second_of_two_racks_gets_a_seat_again_when_it_returns() {
    let mut cluster = claimed(3, &["x/1", "x/2", "x/3", "y/1"]);
    cluster.kill("y/1");
    cluster.wait(1_500);
    assert_eq!(racks(&cluster), "xxx");
    cluster.start("y/1");
    cluster.wait(10_000);
    assert_eq!((racks(&cluster), cluster.open_generation()), ("xxy".into(), 3));
}

#[test]
fn a_node_that_names_no_rack_gets_no_seat_unless_most_are_like_it() {
    let used = |nodes: &[Name]| {
        let mut cluster = claimed(3, nodes);
        cluster.kill("z/1");
        let seats = (0..10).flat_map(|_| {
            cluster.roll("old");
            cluster.seats()
        });
        seats.collect::<BTreeSet<_>>()
    };
    assert!(used(&["x/1", "y/1", "z/1", "a"]).iter().eq(["-", "x/1", "y/1"]));
    assert!(used(&["x/1", "y/1", "z/1", "a", "b", "c", "d"]).contains("a"));
}

#[test]
fn a_cluster_is_out_of_room_when_only_one_rack_has_any() {
    let mut cluster = claimed(3, &["x/1", "x/2", "y/1", "z/1"]);
    let env = &mut cluster.broker("old").env;
    let full = Status { free_bytes: 1, room: Room::Reserve };
    env.nodes.set_status("y/1", full);
    assert!(!env.is_out_of_room());
    env.nodes.set_status("z/1", full);
    assert!(env.is_out_of_room());
}

#[test]
fn a_full_node_has_a_seat_only_while_producers_are_refused() {
    let mut cluster = claimed(3, &["x/1", "y/1", "z/1"]);
    let mut seats_after = |node: &str, room| {
        cluster.broker("old").env.nodes.set_status(node, Status { free_bytes: 1, room });
        cluster.wait(1_500);
        BTreeSet::from_iter(cluster.seats())
    };
    assert!(seats_after("z/1", Room::Reserve).iter().eq(["-", "x/1", "y/1"]));
    assert!(seats_after("y/1", Room::Reserve).iter().eq(["x/1", "y/1", "z/1"]));
    assert!(seats_after("z/1", Room::Ample).iter().eq(["-", "x/1", "z/1"]));
}

/// The extra holders of an entry that a recovery finds on x/1 alone, while `absent` takes no copy.
fn substitutes(absent: &[Name]) -> Vec<String> {
    let mut cluster = claimed(3, &["x/1", "y/1", "z/1"]);
    cluster.kill("z/1");
    cluster.wait(5_000);
    cluster.hold("old", &["y/1"]);
    cluster.append("old", "a");
    cluster.hold("old", &["x/1", META]);
    cluster.kill("y/1");
    cluster.start("x/2");
    cluster.start("z/1");
    cluster.start("x/3");
    cluster.hold_only(COPIES, "new", absent);
    cluster.claim("new");
    cluster.wait(500);
    let extras = cluster.closed().into_iter().flat_map(|closed| closed.extra_holders);
    extras.map(|extra| extra.node.into()).collect()
}

#[test]
fn a_recovered_entry_is_copied_to_a_second_rack() {
    assert_eq!(substitutes(&[]), ["z/1"]);
    assert_eq!(substitutes(&["z/1"]), [""; 0], "it waits");
    probe::plant(Some(probe::Bug::CopyWithinRack));
    assert_eq!(substitutes(&["z/1"]), ["x/2"]);
}

#[test]
fn a_read_goes_to_the_brokers_own_rack_while_that_runs() {
    let nodes = ["x/1", "y/1", "z/1"];
    for own in nodes {
        let mut cluster = claimed(3, &nodes);
        cluster.broker("old").env.rack = Some(own[..1].into());
        cluster.append("old", "a");
        cluster.hold_only(READS, "old", &nodes);
        cluster.read("old", 1, 0);
        assert_eq!(cluster.held(READS), [own]);
        cluster.kill(own);
        cluster.release("old", &nodes);
        cluster.wait(100);
        assert_eq!(cluster.take_read("old"), ["a"]);
    }
}

/// The seats are in the racks x, y and z, and z has three nodes more.
fn with_a_large_rack() -> (Cluster, &'static str) {
    const RACK: [&str; 4] = ["z/1", "z/2", "z/3", "z/4"];
    let mut cluster = Cluster::new(3, &[&["x/1", "y/1"], &RACK[..]].concat());
    cluster.claim("old");
    let seated = RACK.into_iter().find(|name| cluster.seats().contains(&name.to_string())).unwrap();
    (cluster, seated)
}

#[test]
fn a_roll_seats_no_node_that_has_fallen_silent_while_it_was_idle() {
    let (mut cluster, seated) = with_a_large_rack();
    cluster.wait(2_000);
    let idle = Vec::from_iter(["z/1", "z/2", "z/3", "z/4"].into_iter().filter(|&name| name != seated));
    cluster.broker("old").unanswering.extend(&idle);
    cluster.kill(seated);
    cluster.log("old").request_roll();
    cluster.wait(1_000);
    assert_eq!(cluster.open_generation(), 2);
    assert!(cluster.seats().contains(&"-".into()), "{:?}", cluster.seats());

    cluster.broker("old").unanswering.retain(|&name| name != idle[1]);
    cluster.wait(1_500);
    assert!(cluster.seats().contains(&idle[1].into()), "{:?}", cluster.seats());
}

#[test]
fn two_silent_nodes_bring_their_whole_rack_under_suspicion_until_each_speaks() {
    let mut cluster = Cluster::new(3, &["x/1", "y/1", "z/1", "z/2", "z/3"]);
    cluster.claim("old");
    cluster.wait(2_000);
    let broker = cluster.broker("old");
    broker.unanswering.extend(["z/1", "z/2", "z/3"]);
    // Only the first two are pinged, and the third has had no chance to be found out.
    for (name, node) in broker.env.nodes.iter_mut() {
        node.seats = u32::from(name != "z/3");
    }
    let silent = |broker: &crate::broker::Broker| {
        Vec::from_iter(broker.env.nodes.iter().filter(|it| it.1.is_silent()).map(|it| it.0.to_string()))
    };
    while silent(broker).is_empty() {
        broker.env.now.time.0 += 100_000;
        broker.tick();
    }
    assert_eq!(silent(broker), ["z/1", "z/2", "z/3"]);
    broker.unanswering.pop();
    for _ in 0..2 {
        broker.env.now.time.0 += 100_000;
        broker.tick();
    }
    assert_eq!(silent(broker), ["z/1", "z/2"]);
}
