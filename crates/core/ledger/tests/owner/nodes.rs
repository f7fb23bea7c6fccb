//! What a lane concludes from the state of the storage nodes: their health, their room and their share of seats.

use std::time::Duration;

use ledger::log::Log;
use ledger::owner::{Env, Health, Rank};
use ledger::protocol::{Room, Status};
use ledger::{Payload, StorageState};

use crate::cluster::{Cluster, Name, TOPIC};

fn claimed(nodes: &[Name]) -> Cluster {
    let mut cluster = Cluster::new(3, nodes);
    cluster.claim("old");
    cluster
}

fn env(cluster: &mut Cluster) -> &mut Env {
    &mut cluster.broker("old").env
}

fn set_room(env: &mut Env, node: Name, room: Room, free_bytes: u64) {
    env.nodes.set_status(node, Status { free_bytes, room });
}

fn underused_with(cluster: &mut Cluster, seats: &[u32]) -> Option<String> {
    let env = env(cluster);
    for ((_, node), &count) in env.nodes.iter_mut().zip(seats) {
        node.seats = count;
    }
    env.underused_node().map(String::from)
}

#[test]
fn only_a_change_that_a_shard_could_act_on_is_news() {
    let mut cluster = Cluster::serving();
    let env = env(&mut cluster);
    set_room(env, "a", Room::Ample, 1);
    assert!(!env.nodes.take_changed());
    set_room(env, "a", Room::Reserve, 1);
    assert!(env.nodes.take_changed());
    env.nodes.mark_slow("b", env.now.time);
    assert!(env.nodes.take_changed());
    env.nodes.mark_slow("b", env.now.time + Duration::from_secs(1));
    assert!(!env.nodes.take_changed());
}

#[test]
fn what_is_queued_for_a_node_is_handed_over_once() {
    let mut cluster = Cluster::serving();
    for _ in 0..2 {
        cluster.log("old").append(TOPIC, Payload::new("x"));
        cluster.broker("old").flush();
        let mut sent = Vec::new();
        for _ in 0..2 {
            env(&mut cluster)
                .nodes
                .send_outgoing(|name, _, outgoing| sent.push(format!("{name} {}", outgoing.frames.len())));
        }
        sent.sort();
        assert_eq!(sent, ["a 1", "b 1", "c 1"]);
    }
}

#[test]
fn the_connected_nodes_are_counted() {
    let mut cluster = Cluster::serving();
    assert_eq!(env(&mut cluster).nodes.connected(), 3);
    cluster.kill("a");
    assert_eq!(env(&mut cluster).nodes.connected(), 2);
}

#[test]
fn a_node_whose_disk_is_declared_lost_takes_no_entries() {
    let mut cluster = Cluster::serving();
    cluster.set_state("a", StorageState::Lost);
    let env = env(&mut cluster);
    assert_eq!(env.nodes.get("a").unwrap().health(env.now.time), Health::Down);
}

#[test]
fn a_cluster_is_out_of_room_when_a_quorum_needs_a_reserve() {
    use Room::{Ample, None, Reserve};
    let is_out_of_room = |rooms: [Room; 3], slow: &[Name]| {
        let mut cluster = Cluster::serving();
        let env = env(&mut cluster);
        for (node, room) in ["a", "b", "c"].into_iter().zip(rooms) {
            set_room(env, node, room, 1);
        }
        slow.iter().for_each(|node| env.nodes.mark_slow(node, env.now.time));
        env.is_out_of_room()
    };
    assert!(!is_out_of_room([Ample, Ample, Reserve], &[]));
    assert!(!is_out_of_room([Ample, Ample, Reserve], &["a"]), "a slow node has room all the same");
    assert!(is_out_of_room([Ample, Reserve, Reserve], &[]));
    assert!(is_out_of_room([Ample, Reserve, None], &[]));
    assert!(!is_out_of_room([Ample, None, None], &[]), "no reserve is left to protect");
}

#[test]
fn the_room_on_draining_nodes_lets_no_message_into_the_reserves_of_the_others() {
    let mut cluster = claimed(&["a", "b", "c", "d", "e"]);
    ["d", "e"].into_iter().for_each(|node| cluster.set_state(node, StorageState::Draining));
    let env = env(&mut cluster);
    ["a", "b", "c"].into_iter().for_each(|node| set_room(env, node, Room::Reserve, 1));
    assert!(env.is_out_of_room());
}

#[test]
fn a_lane_keeps_its_unconfirmed_bytes_to_a_small_part_of_the_free_space() {
    let mut cluster = claimed(&["a", "b", "c", "draining", "full"]);
    cluster.set_state("draining", StorageState::Draining);
    let env = env(&mut cluster);
    env.rank = Rank { index: 0, lanes: 4 };
    ["a", "b", "c", "draining"].into_iter().for_each(|node| set_room(env, node, Room::Ample, 1 << 30));
    set_room(env, "full", Room::Reserve, 1 << 30);
    // Three nodes hold three copies; four lanes share a thirty-second of that.
    assert_eq!(env.room_for_unconfirmed(), (1 << 30) / 4 / 32);
    ["a", "b", "c"].into_iter().for_each(|node| set_room(env, node, Room::Ample, 1));
    assert_eq!(env.room_for_unconfirmed(), 64 << 10);
}

#[test]
fn a_node_is_underused_if_one_more_seat_would_leave_it_under_half_the_mean() {
    let mut cluster = claimed(&["a", "b", "c", "d"]);
    assert_eq!(underused_with(&mut cluster, &[10, 10, 10, 10]), None);
    assert_eq!(underused_with(&mut cluster, &[10, 0, 10, 10]), Some("b".into()));
    assert_eq!(underused_with(&mut cluster, &[10, 10, 3, 10]), Some("c".into()));
    assert_eq!(underused_with(&mut cluster, &[10, 10, 3, 9]), None);

    cluster.kill("b");
    assert_eq!(underused_with(&mut cluster, &[10, 0, 10, 10]), None);
}

#[test]
fn a_node_with_seats_is_compared_only_with_its_own_rack() {
    let mut cluster = claimed(&["x/1", "x/2", "y/1", "z/1"]);
    assert_eq!(underused_with(&mut cluster, &[2, 2, 40, 40]), None);
    assert_eq!(underused_with(&mut cluster, &[2, 20, 40, 40]), Some("x/1".into()));
    assert_eq!(underused_with(&mut cluster, &[20, 20, 0, 40]), Some("y/1".into()));
}

#[test]
fn a_node_with_half_the_room_is_due_half_the_seats() {
    let mut cluster = claimed(&["a", "b", "c", "small"]);
    ["a", "b", "c"].into_iter().for_each(|node| set_room(env(&mut cluster), node, Room::Ample, 1 << 30));
    set_room(env(&mut cluster), "small", Room::Ample, 1 << 29);
    assert_eq!(underused_with(&mut cluster, &[40, 40, 40, 10]), None);
    assert_eq!(underused_with(&mut cluster, &[40, 40, 40, 7]), Some("small".into()));
}
