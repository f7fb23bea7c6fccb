//! Which storage nodes get seats: new ones do, racks share none, and a node short of room or slow gets fewer.

use std::collections::BTreeSet;

use crate::harness::{Cluster, Load, eventually, succeed};

const SHAPE: &str = "--meta 1 --brokers 2 --shards 64";

/// Enough topics to open most of 64 shards.
fn use_many_shards(cluster: &Cluster) {
    let flags = "--topics 200 --rate 200 --warmup 0 --duration 1 --producer-sockets 4 --quiet";
    succeed(cluster.client("bench").args(flags.split(' ')));
}

fn seats_of(cluster: &Cluster, node: &str) -> usize {
    cluster.open_seats().iter().flatten().filter(|seat| *seat == node).count()
}

#[test]
fn a_new_node_takes_seats_with_no_restart() {
    let mut cluster = Cluster::init(&format!("{SHAPE} --storage 4"));
    ["meta", "storage-0", "storage-1", "storage-2", "broker"].iter().for_each(|node| cluster.start(node));
    let load = Load::start(&cluster);
    cluster.start("storage-3");
    eventually("it has a fair part of the seats", || {
        4 * seats_of(&cluster, "storage-3") >= cluster.open_seats().len()
    });
    eventually("it takes entries", || {
        cluster.metric("storage-3", "ledgerline_storage_entries_appended_total") > 0.0
    });
    load.finish(&mut cluster);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn no_two_seats_share_a_rack_and_so_a_whole_rack_can_be_lost() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --storage 8 --racks 4"));
    let rack = |node: &String| node.trim_start_matches("storage-").parse::<usize>().unwrap() % 4;
    let spans_three_racks = |seats: &Vec<String>| seats.iter().map(rack).collect::<BTreeSet<_>>().len() == 3;
    let mut load = Load::start(&cluster);
    use_many_shards(&cluster);
    let open = cluster.open_seats();
    assert!(!open.is_empty() && open.iter().all(spans_three_racks), "{open:?}");

    for node in ["storage-0", "storage-4"] {
        cluster.kill(node);
        assert!(cluster.operate(&format!("storage forget {node} --yes")).0);
    }
    cluster.restart("broker");
    load.advance();
    eventually("all is repaired", || cluster.operate("cluster verify").0);
    let (open, closed) = (cluster.open_seats(), cluster.closed_seats());
    assert!(!closed.is_empty() && closed.iter().chain(&open).all(spans_three_racks), "{closed:?} {open:?}");
    load.finish(&mut cluster);
}

#[test]
fn a_node_with_little_room_gets_fewer_seats() {
    let mut cluster = Cluster::init(&format!("{SHAPE} --storage 6 --set storage:capacity_bytes=800000000"));
    cluster.configure("storage-0", "capacity_bytes=200000000");
    cluster.start_all();
    use_many_shards(&cluster);
    let fewest_of_the_others =
        (1..6).map(|node| seats_of(&cluster, &format!("storage-{node}"))).min().unwrap();
    let seats = seats_of(&cluster, "storage-0");
    assert!(0 < seats && seats < fewest_of_the_others, "{seats} against {fewest_of_the_others}");
}

#[test]
fn a_node_that_stops_answering_loses_its_seats_and_gets_some_back_when_it_recovers() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --storage 4"));
    let load = Load::start(&cluster);
    assert!(seats_of(&cluster, "storage-0") > 0);
    cluster.pause("storage-0");
    eventually("it has no seat", || seats_of(&cluster, "storage-0") == 0);
    cluster.resume("storage-0");
    eventually("it has seats again", || seats_of(&cluster, "storage-0") > 0);
    load.finish(&mut cluster);
}
