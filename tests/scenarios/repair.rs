//! Closed generations get all their copies back with no operator. Each test ends by destroying the other
//! copies, or as many as may be lost, and reading every message from what repair made.

use std::process::Output;

use crate::harness::{Cluster, Load, assert_mentions, eventually, ledgerline};

const EAGER: &str = "--meta 1 --brokers 2 --shards 8 --set broker:tuning.log.roll_age_seconds=2 \
                     --set storage:reconcile.repair_after_seconds=1 --set storage:reconcile.sweep_every_seconds=1";

fn operate(cluster: &Cluster, command: &str) -> (bool, String) {
    let run = ledgerline().args(command.split(' ')).arg("--dir").arg(&cluster.dir).output();
    let Output { status, stdout, stderr } = run.unwrap();
    (status.success(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

fn metric(cluster: &Cluster, node: &str, name: &str) -> u64 {
    let (metrics, name) = (cluster.node(node).metrics().unwrap(), format!("ledgerline_storage_{name} "));
    metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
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
        let (passed, report) = operate(cluster, "cluster verify");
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
    let (passed, report) = operate(&cluster, "cluster verify");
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
        let (passed, report) = operate(&cluster, &format!("storage drain {node}"));
        assert!(passed, "{report}");
        eventually("the drained node is empty", || metric(&cluster, node, "generations") == 0);
        cluster.kill(node);
    }
    let (passed, report) = operate(&cluster, "storage drain storage-2");
    assert!(!passed && report.contains("add one first"), "{report}");
    await_three_copies(&cluster);
    load.finish(&mut cluster);
}

#[test]
fn a_node_is_forgotten_only_when_it_is_down_and_the_operator_insists() {
    let mut cluster =
        Cluster::up(&format!("{EAGER} --storage 4 --set storage:reconcile.repair_after_seconds=3600"));
    let load = load_on(&cluster, "storage-0");
    assert_mentions(&operate(&cluster, "storage forget storage-0 --yes").1, &["is running", "drain"]);
    cluster.kill("storage-0");
    assert_mentions(&operate(&cluster, "storage forget storage-9").1, &["no storage node", "storage-3"]);
    assert_mentions(&operate(&cluster, "storage forget storage-0").1, &["acknowledged messages", "--yes"]);
    assert!(!operate(&cluster, "cluster verify").0);
    assert!(operate(&cluster, "storage forget storage-0 --yes").0);
    await_three_copies(&cluster);
    load.finish(&mut cluster);
}

#[test]
fn retention_is_set_and_read_back() {
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 1");
    assert!(operate(&cluster, "retention set public/default --age 46h --size 10GiB").0);
    let (_, shown) = operate(&cluster, "retention get public/default");
    assert_mentions(&shown, &["1day 22h", "10.0 GiB", "backlog  no limit"]);
    assert_mentions(&operate(&cluster, "retention get default").1, &["TENANT/NAMESPACE"]);
}
