//! Nodes are killed and paused in mid-write. No fault may lose, repeat or reorder a message.

use crate::harness::{Cluster, Load, assert_mentions, eventually};

fn await_share(cluster: &Cluster, load: &mut Load, broker: &str) {
    eventually(&format!("{broker} serves a topic"), || load.topics_on(cluster, broker) > 0);
    load.advance();
}

#[test]
fn a_killed_broker_is_replaced_and_gets_a_share_when_it_returns() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 3");
    let mut load = Load::start(&cluster);
    for broker in ["broker-0", "broker-1"] {
        await_share(&cluster, &mut load, broker);
        cluster.kill(broker);
        load.advance();
        cluster.start(broker);
        await_share(&cluster, &mut load, broker);
    }
    load.finish(&mut cluster);
}

#[test]
fn a_paused_broker_is_replaced_and_does_no_harm_when_it_wakes() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 3");
    let mut load = Load::start(&cluster);
    await_share(&cluster, &mut load, "broker-1");
    cluster.pause("broker-1");
    load.advance();
    cluster.resume("broker-1");
    await_share(&cluster, &mut load, "broker-1");
    load.finish(&mut cluster);
}

#[test]
fn two_storage_nodes_carry_on_without_the_third() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 2");
    let mut load = Load::start(&cluster);
    cluster.kill("storage-0");
    load.advance();
    load.finish(&mut cluster);
}

#[test]
fn storage_nodes_are_killed_and_paused_in_turn() {
    let mut cluster = Cluster::up("--meta 1 --storage 4 --brokers 2");
    let mut load = Load::start(&cluster);
    for node in ["storage-0", "storage-1"] {
        cluster.kill(node);
        load.advance();
        cluster.start(node);
        load.advance();
    }
    cluster.pause("storage-2");
    load.advance();
    cluster.resume("storage-2");
    load.finish(&mut cluster);
}

#[test]
fn a_storage_node_whose_name_is_taken_stops_and_says_so() {
    let mut cluster = Cluster::up("--meta 1 --storage 4 --brokers 1");
    cluster.kill("storage-3");
    cluster.wipe("storage-3");
    cluster.configure("storage-3", "name=storage-0");
    cluster.launch("storage-3");
    assert_mentions(&cluster.await_refusal("storage-0")[0], &["another process has registered as storage-0"]);
}

#[test]
fn the_whole_cluster_is_killed_at_once() {
    let mut cluster = Cluster::up("--meta 3 --storage 3 --brokers 2");
    let mut load = Load::start(&cluster);
    for _ in 0..2 {
        cluster.kill_all();
        cluster.start_all();
        load.advance();
    }
    load.finish(&mut cluster);
}

#[test]
fn five_seats_survive_a_broker_and_a_storage_node_dying_together() {
    let mut cluster = Cluster::up("--meta 1 --storage 6 --brokers 2 --seats 5");
    let mut load = Load::start(&cluster);
    await_share(&cluster, &mut load, "broker-0");
    cluster.kill("storage-2");
    cluster.kill("broker-0");
    load.advance();
    load.finish(&mut cluster);
}

#[test]
fn brokers_with_several_threads_fail_over() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 2 --threads 3");
    let mut load = Load::start(&cluster);
    await_share(&cluster, &mut load, "broker-1");
    cluster.kill("broker-1");
    load.finish(&mut cluster);
}
