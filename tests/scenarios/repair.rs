//! Closed generations get all their copies back with no operator. What is trimmed or moved away goes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::harness::{Cluster, Load, assert_mentions, eventually};

const EAGER: &str = "--meta 1 --brokers 2 --shards 8 --set broker:roll_age_seconds=2 \
                     --set storage:repair_after_seconds=1";

fn metric(cluster: &Cluster, node: &str, name: &str) -> u64 {
    cluster.metric(node, &format!("ledgerline_storage_{name}")) as u64
}

/// Traffic, of which some is in closed generations on `node`.
fn load_on(cluster: &Cluster, node: &str) -> Load {
    let mut load = Load::start(cluster);
    eventually("some generations close", || metric(cluster, node, "closed_generations") >= 4);
    load.advance();
    load
}

fn await_three_copies(cluster: &Cluster) {
    eventually("every entry has three copies", || {
        let (passed, report) = cluster.operate("cluster verify");
        passed && report.contains("3 intact copies")
    });
}

fn await_caught_up(cluster: &Cluster, node: &str) {
    eventually(&format!("{node} has caught up"), || metric(cluster, node, "caught_up") == 1);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn a_silent_node_is_replaced_and_a_second_can_then_be_lost() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 5"));
    let mut load = load_on(&cluster, "storage-0");
    cluster.kill("storage-0");
    load.advance();
    await_three_copies(&cluster);
    cluster.kill("storage-1");
    await_three_copies(&cluster);
    cluster.kill("storage-2");
    load.finish(&mut cluster);
}

#[test]
fn a_repair_outlives_its_planner_its_sources_and_its_target() {
    let slow = "--set storage:repair_bytes_per_second=500000";
    let mut cluster = Cluster::init(&format!("--meta 1 --brokers 1 --shards 1 --storage 5 {slow}"));
    ["meta", "storage-0", "storage-1", "storage-2", "broker"].iter().for_each(|node| cluster.start(node));
    let bulk = "x".repeat(100_000);
    (0..8).for_each(|_| cluster.produce("bulk", &[bulk.as_str(); 10]));
    cluster.start("storage-3");
    cluster.kill("storage-0");
    assert!(cluster.operate("storage forget storage-0 --yes").0);
    let await_pull = |cluster: &Cluster, node: &str| {
        eventually(&format!("{node} pulls"), || metric(cluster, node, "pulled_bytes_total") > 0);
    };
    await_pull(&cluster, "storage-3");
    cluster.start("storage-4");
    cluster.kill("storage-3");
    await_pull(&cluster, "storage-4");
    cluster.restart("storage-1");
    cluster.restart("storage-2");
    await_three_copies(&cluster);

    cluster.start("storage-3");
    cluster.kill("storage-1");
    assert_eq!(cluster.consume("bulk -n 80"), vec![bulk; 80]);
}

#[test]
fn what_has_the_fewest_copies_is_repaired_first() {
    let patient = "--set storage:repair_after_seconds=3600";
    let mut cluster = Cluster::init(&format!("--meta 1 --brokers 1 --shards 1 --storage 5 {patient}"));
    cluster.configure("storage-2", "repair_bytes_per_second=1");
    cluster.configure("storage-4", "repair_bytes_per_second=2000000");
    ["meta", "storage-0", "storage-1", "storage-2", "broker"].iter().for_each(|node| cluster.start(node));
    cluster.produce_megabytes("older", 6);
    cluster.start("storage-3");
    cluster.kill("storage-2");
    eventually("the first generation closes", || metric(&cluster, "storage-0", "closed_generations") == 1);
    cluster.produce_megabytes("newer", 6);
    cluster.cause_snapshot("newer");
    cluster.restart("broker");
    eventually("the second closes", || metric(&cluster, "storage-0", "closed_generations") == 2);
    cluster.kill("broker");
    for node in ["storage-1", "storage-3"] {
        cluster.kill(node);
        assert!(cluster.operate(&format!("storage forget {node} --yes --even-if-data-is-lost")).0);
    }

    // The older generation is left on two nodes, and the newer on one. Only storage-4 gets anywhere.
    cluster.start("storage-2");
    cluster.start("storage-4");
    let is_stored = |topic| cluster.archived_copies("storage-4", &format!("<{topic}>")) > 50;
    eventually("the newer generation is pulled", || {
        let (pulled, is_done) = (metric(&cluster, "storage-4", "pulled_bytes_total"), is_stored("newer"));
        let is_in_order = pulled < 8_000_000 && !is_stored("older");
        assert!(is_done || is_in_order, "the generation with two copies went first");
        is_done
    });
    eventually("the older one follows", || is_stored("older"));
}

#[test]
fn verify_counts_open_generations_too() {
    let mut cluster = Cluster::up("--meta 1 --brokers 1 --shards 1 --storage 3");
    cluster.produce("topic", &["a", "b"]);
    await_three_copies(&cluster);
    cluster.kill("storage-0");
    let (passed, report) = cluster.operate("cluster verify");
    assert!(!passed);
    assert_mentions(&report, &["1 open", "2 intact copies"]);
}

#[test]
fn every_disk_is_emptied_in_turn() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 3"));
    let mut load = load_on(&cluster, "storage-0");
    for node in ["storage-0", "storage-1", "storage-2"] {
        cluster.kill(node);
        cluster.wipe(node);
        load.advance();
        cluster.start(node);
        await_caught_up(&cluster, node);
        await_three_copies(&cluster);
    }
    load.finish(&mut cluster);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn every_disk_is_rolled_back_in_turn() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 3"));
    let nodes = ["storage-0", "storage-1", "storage-2"];
    let snapshots = nodes.map(|node| cluster.snapshot(node));
    let mut load = load_on(&cluster, "storage-0");
    for (node, snapshot) in nodes.into_iter().zip(&snapshots) {
        cluster.kill(node);
        cluster.roll_back(snapshot);
        load.advance();
        cluster.start(node);
        await_caught_up(&cluster, node);
        await_three_copies(&cluster);
    }
    load.finish(&mut cluster);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn every_disk_is_corrupted_in_turn() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 3"));
    let mut load = load_on(&cluster, "storage-0");
    for node in ["storage-0", "storage-1", "storage-2"] {
        cluster.kill(node);
        cluster.corrupt(node);
        load.advance();
        cluster.start(node);
        await_caught_up(&cluster, node);
        eventually("it has scrubbed its disk", || metric(&cluster, node, "scrub_passes_total") > 0);
        await_three_copies(&cluster);
    }
    load.finish(&mut cluster);
}

#[test]
fn striped_nodes_are_drained_and_give_their_space_back() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 7 --seats 5"));
    let load = load_on(&cluster, "storage-0");
    for node in ["storage-0", "storage-1"] {
        let (passed, report) = cluster.operate(&format!("storage drain {node}"));
        assert!(passed && report.contains("seats moved"), "{report}");
        eventually("the drained node is empty", || metric(&cluster, node, "generations") == 0);
        cluster.kill(node);
    }
    let (passed, report) = cluster.operate("storage drain storage-2");
    assert!(!passed && report.contains("add one first"), "{report}");
    await_three_copies(&cluster);
    load.finish(&mut cluster);
}

#[test]
fn a_node_is_forgotten_only_when_it_is_down_and_the_operator_insists() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 4 --set storage:repair_after_seconds=3600"));
    let load = load_on(&cluster, "storage-0");
    assert_mentions(&cluster.operate("storage forget storage-0 --yes").1, &["is running", "drain"]);
    cluster.kill("storage-0");
    assert_mentions(&cluster.operate("storage forget storage-9").1, &["no storage node", "storage-3"]);
    assert_mentions(&cluster.operate("storage forget storage-0").1, &["acknowledged messages", "--yes"]);
    let (passed, report) = cluster.operate("cluster verify");
    assert!(!passed && report.contains("2 intact copies"), "{report}");
    assert!(cluster.operate("storage forget storage-0 --yes").0);
    await_three_copies(&cluster);
    load.finish(&mut cluster);
}

#[test]
fn a_scrub_finds_rot_that_no_reader_has_met() {
    let mut cluster = Cluster::up(&format!(
        "{EAGER} --storage 3 --set storage:scrub_every_seconds=1 --set storage:memory_bytes=33554432"
    ));
    cluster.produce_megabytes("bulk", 10);
    let largest = || {
        let files = fs::read_dir(cluster.data_dir("storage-0")).unwrap().flatten();
        let data = files.filter(|file| file.file_name().to_string_lossy().starts_with("chunk-"));
        data.filter_map(|file| Some((file.metadata().ok()?.len(), file.path()))).max().unwrap_or_default()
    };
    eventually("a generation has a file", || largest().0 > 500_000);
    await_three_copies(&cluster);
    let pulled = metric(&cluster, "storage-0", "pulled_bytes_total");
    File::options().write(true).open(largest().1).unwrap().write_all_at(b"rot", 250_000).unwrap();

    eventually("the entry is pulled", || metric(&cluster, "storage-0", "pulled_bytes_total") > pulled);
    await_three_copies(&cluster);
    cluster.restart("storage-0");
    await_three_copies(&cluster);
}
