//! Closed generations get all their copies back with no operator. What is trimmed or moved away goes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use crate::harness::{Cluster, Load, assert_mentions, eventually};

const EAGER: &str = "--meta 1 --brokers 2 --shards 8 --set broker:tuning.log.roll_age_seconds=2 \
                     --set storage:reconcile.repair_after_seconds=1 --set storage:reconcile.sweep_every_seconds=1";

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
fn a_silent_node_is_replaced_and_a_second_can_then_be_lost() {
    let mut cluster = Cluster::up(&format!("{EAGER} --storage 5"));
    let mut load = load_on(&cluster, "storage-0");
    cluster.kill("storage-0");
    let (passed, report) = cluster.operate("cluster verify");
    assert!(!passed && report.contains("2 intact copies"), "{report}");
    load.advance();
    await_three_copies(&cluster);
    cluster.kill("storage-1");
    await_three_copies(&cluster);
    cluster.kill("storage-2");
    load.finish(&mut cluster);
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
        assert!(passed, "{report}");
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
    let mut cluster =
        Cluster::up(&format!("{EAGER} --storage 4 --set storage:reconcile.repair_after_seconds=3600"));
    let load = load_on(&cluster, "storage-0");
    assert_mentions(&cluster.operate("storage forget storage-0 --yes").1, &["is running", "drain"]);
    cluster.kill("storage-0");
    assert_mentions(&cluster.operate("storage forget storage-9").1, &["no storage node", "storage-3"]);
    assert_mentions(&cluster.operate("storage forget storage-0").1, &["acknowledged messages", "--yes"]);
    assert!(!cluster.operate("cluster verify").0);
    assert!(cluster.operate("storage forget storage-0 --yes").0);
    await_three_copies(&cluster);
    load.finish(&mut cluster);
}

#[test]
fn retention_gives_back_disk_space_and_records_and_a_stuck_subscription_pins_only_its_own() {
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.produce("stuck", &["first"]);
    cluster.consume("stuck -s slow -n 1");
    cluster.produce("stuck", &["unacked"]);
    let bulk = "x".repeat(100_000);
    (0..20).for_each(|_| cluster.produce("bulk", &[bulk.as_str(); 10]));
    let stored = || cluster.nodes("storage").iter().map(|node| generation_bytes(&cluster, &node.name)).max();
    eventually("the bulk is in the generations' files", || stored() > Some(15_000_000));

    assert!(cluster.operate("retention set public/default --age 1s --size 10GiB").0);
    assert_mentions(
        &cluster.operate("retention get public/default").1,
        &["1s", "10.0 GiB", "backlog  no limit"],
    );
    let began = Instant::now();
    eventually("the bulk's space is back", || stored() < Some(1_000_000));
    println!("space came back in {:?}", began.elapsed());

    assert_eq!(cluster.consume("stuck -s slow -n 1"), ["unacked"]);
    let began = Instant::now();
    eventually("no record or file is left of the first generation", || {
        let files = cluster
            .nodes("storage")
            .into_iter()
            .flat_map(|node| fs::read_dir(node.data_dir.unwrap()).unwrap());
        let mut names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        !names.any(|name| name.contains("-generation-1."))
            && cluster.operate("cluster verify").1.starts_with("0 closed")
    });
    println!("records went in {:?}", began.elapsed());
}

fn generation_bytes(cluster: &Cluster, node: &str) -> u64 {
    let files = fs::read_dir(cluster.data_dir(node)).unwrap().flatten();
    let generations = files.filter(|file| file.file_name().to_string_lossy().contains("-generation-"));
    generations.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn a_scrub_finds_rot_that_no_reader_has_met() {
    let mut cluster =
        Cluster::up(&format!("{EAGER} --storage 3 --set storage:reconcile.scrub_every_seconds=1"));
    let bulk = "x".repeat(100_000);
    (0..10).for_each(|_| cluster.produce("bulk", &[bulk.as_str(); 10]));
    let largest = || {
        let files = fs::read_dir(cluster.data_dir("storage-0")).unwrap().flatten();
        let data = files.filter(|file| file.file_name().to_string_lossy().ends_with(".data"));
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
