//! The maintenance commands look before they reassure.

use crate::harness::{Cluster, assert_mentions, eventually, http};

const SHAPE: &str = "--meta 1 --brokers 1 --shards 1 --set storage:repair_after_seconds=3600";

#[track_caller]
fn assert_not_forgotten(cluster: &Cluster, node: &str, words: &[&str]) {
    let (passed, report) = cluster.operate(&format!("storage forget {node} --yes"));
    assert!(!passed, "{report}");
    assert_mentions(&report, &["THE ONLY COPY", "nothing was changed", "Do not wipe"]);
    assert_mentions(&report, words);
}

/// Messages "a" and "b" are in a closed generation on the first three nodes, and the open one is on three others.
fn with_a_closed_generation() -> Cluster {
    // A checkpoint that was written by a timer, between two of the kills, would not be on all three nodes.
    let no_timer = "--set broker:ack_delay_millis=3600000";
    let mut cluster = Cluster::init(&format!("{SHAPE} --storage 6 {no_timer}"));
    cluster.start_all_with_spares(&["storage-3", "storage-4", "storage-5"]);
    cluster.produce("topic", &["a", "b"]);
    eventually("all three have it", || cluster.operate("cluster verify").0);
    ["storage-0", "storage-1", "storage-2"].iter().for_each(|node| cluster.kill(node));
    ["storage-3", "storage-4", "storage-5"].iter().for_each(|node| cluster.start(node));
    cluster.produce("topic", &["c"]);
    cluster
}

#[test]
fn the_last_holder_is_forgotten_only_on_explicit_consent_and_its_disk_still_saves_the_data() {
    let mut cluster = with_a_closed_generation();
    assert_not_forgotten(&cluster, "storage-0", &["2 entries of the topic", "storage-1, storage-2"]);

    // The records name these two as holders, and they answer, but they have nothing.
    for node in ["storage-1", "storage-2"] {
        cluster.wipe(node);
        cluster.start(node);
    }
    assert_not_forgotten(&cluster, "storage-0", &["2 entries of the topic", "from 1:0 to 1:1"]);

    let (passed, report) = cluster.operate("storage forget storage-0 --yes --even-if-data-is-lost");
    assert!(passed, "{report}");
    assert_mentions(&report, &["Keep its disk"]);
    assert_mentions(&cluster.operate("storage drain storage-0").1, &["Keep the disk"]);
    assert_mentions(&cluster.operate("cluster accept-loss").1, &["storage-0", "start the node on it"]);

    cluster.start("storage-0");
    eventually("it is copied back", || cluster.operate("cluster verify").0);
    cluster.kill("storage-0");
    cluster.restart("broker");
    assert_eq!(cluster.consume("topic -n 3"), ["a", "b", "c"]);
}

#[test]
fn one_intact_copy_elsewhere_is_enough_and_is_called_the_last() {
    let mut cluster = with_a_closed_generation();
    cluster.start("storage-1");
    let (passed, report) = cluster.operate("storage forget storage-0 --yes");
    assert!(passed, "{report}");
    assert_mentions(&report, &["have read an intact copy", "just one copy"]);
}

#[test]
fn an_open_generation_with_two_seats_out_of_sight_is_neither_verified_nor_given_up_lightly() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --storage 3"));
    cluster.produce("topic", &["a"]);
    ["broker", "storage"].iter().for_each(|nodes| cluster.kill(nodes));
    let (passed, report) = cluster.operate("cluster verify");
    assert!(!passed, "{report}");
    assert_mentions(&report, &["No answer from storage-0, storage-1, storage-2", "could not be checked"]);

    cluster.start("storage-2");
    assert_not_forgotten(&cluster, "storage-0", &["is open", "storage-1"]);
    cluster.start("storage-1");
    let (passed, report) = cluster.operate("storage forget storage-0");
    assert!(!passed && !report.contains("THE ONLY COPY"), "{report}");
    assert_mentions(&report, &["storage-1, storage-2", "OLD COPY"]);
}

#[test]
fn a_drain_that_is_cancelled_says_so_and_does_not_wait_for_ever() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --storage 4"));
    cluster.produce("topic", &["a"]);
    // Without its owner, the open generation stays where it is.
    cluster.kill("broker");
    let drain = format!("storage drain {}", cluster.open_seats()[0][0]);
    assert_mentions(&cluster.operate(&format!("{drain} --cancel")).1, &["was not draining"]);
    std::thread::scope(|scope| {
        let draining = scope.spawn(|| cluster.operate(&drain));
        eventually("it is cancelled", || {
            cluster.operate(&format!("{drain} --cancel")).1.contains("seats again")
        });
        let (passed, report) = draining.join().unwrap();
        assert!(!passed && report.contains("NOT drained"), "{report}");
    });
}

#[test]
fn a_seat_that_has_found_damage_is_no_reason_to_forget_another() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --storage 3"));
    cluster.kill("storage-2");
    cluster.produce("quiet", &["precious"]);
    cluster.produce("busy", &["later"]);
    ["broker", "storage-0", "storage-1"].iter().for_each(|nodes| cluster.kill(nodes));
    for file in std::fs::read_dir(cluster.data_dir("storage-1")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        while let Some(at) = bytes.windows(8).position(|window| window == b"precious") {
            bytes[at] ^= 1;
            std::fs::write(&path, &bytes).unwrap();
        }
    }
    ["storage-1", "storage-2"].iter().for_each(|node| cluster.start(node));
    assert_not_forgotten(&cluster, "storage-0", &["storage-1"]);
}

#[test]
fn a_dead_node_can_be_forgotten_although_its_replacement_has_its_address() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --storage 3"));
    cluster.produce("topic", &["a"]);
    cluster.kill("storage-0");
    cluster.wipe("storage-0");
    cluster.configure("storage-0", "name=replacement");
    cluster.start("storage-0");
    eventually("it is forgotten", || cluster.operate("storage forget storage-0 --yes").0);
    assert_mentions(&cluster.operate("storage forget replacement --yes").1, &["is running"]);
}

#[test]
fn a_node_has_not_caught_up_until_it_has_filled_the_seats_that_were_left_empty() {
    let mut cluster =
        Cluster::init(&format!("{SHAPE} --storage 3 --set storage:repair_bytes_per_second=1000000"));
    cluster.start_all_with_spares(&["storage-0"]);
    cluster.produce_megabytes("topic", 3);
    cluster.start("storage-0");
    let port = cluster.http_port("storage-0");
    eventually("it has caught up", || http(port, "GET /caught-up", &["Host: 127.0.0.1"], "").status == 200);
    let seats = [cluster.open_seats(), cluster.closed_seats()].concat();
    assert!(seats.iter().all(|seats| seats.contains(&"storage-0".to_owned())), "{seats:?}");
}
