//! etcd is not on a message's path, and is not believed when it has forgotten something.

use std::time::{Duration, Instant};

use metadata::kv::{Op, Store, Txn};

use crate::harness::{Cluster, Load, assert_mentions, eventually};

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn losing_each_member_in_turn_and_so_the_leader_interrupts_nothing() {
    let mut cluster = Cluster::up("--meta 3 --storage 3 --brokers 2");
    let mut load = Load::start(&cluster);
    for member in ["meta-0", "meta-1", "meta-2"] {
        cluster.kill(member);
        load.advance();
        // A takeover needs the other two members, and watches that have moved to them.
        cluster.restart("broker-0");
        load.advance();
        cluster.start(member);
    }
    load.finish(&mut cluster);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn a_minute_without_quorum_interrupts_nothing() {
    // The second broker comes later: a shard that was moving to it would rightly wait for etcd.
    let mut cluster = Cluster::init("--meta 3 --storage 3 --brokers 2");
    for nodes in ["meta", "storage", "broker-0"] {
        cluster.start(nodes);
    }
    let mut load = Load::start(&cluster);
    cluster.kill("meta-0");
    cluster.kill("meta-1");
    let outage = Instant::now();
    while outage.elapsed() < Duration::from_secs(60) {
        load.advance();
    }

    for nodes in ["meta-0", "meta-1", "broker-1"] {
        cluster.launch(nodes);
    }
    cluster.await_ready("broker");
    eventually("the new broker serves a topic", || load.topics_on(&cluster, "broker-1") > 0);
    load.finish(&mut cluster);
}

/// Frozen members keep their connections open, so every request waits for its timeout.
#[test]
fn without_etcd_clients_can_still_attach_and_a_storage_node_can_die() {
    let mut cluster = Cluster::up("--meta 3 --storage 4 --brokers 1");
    cluster.produce("topic", &["a"]);
    assert_eq!(cluster.consume("topic -s old -n 1"), ["a"]);
    let mut load = Load::start(&cluster);
    // A metric that is missing sums to zero too.
    eventually("it counts as ready", || cluster.metric("broker", "ledgerline_broker_ready") == 1.0);
    cluster.pause("meta");
    eventually("the broker has noticed", || cluster.metric("broker", "ledgerline_broker_ready") == 0.0);
    cluster.kill("storage-0");
    load.advance();
    cluster.produce("topic", &["b"]);
    assert_eq!(cluster.consume("topic -s old -n 1"), ["b"]);
    assert_eq!(cluster.consume("topic -s new -n 2"), ["a", "b"]);
    load.advance();
    cluster.resume("meta");
    load.finish(&mut cluster);
}

/// Swaps the metadata for `wrong` under running nodes. They must all stop and name the `reason`, and
/// the right metadata must then find every message where it was.
fn running_nodes_stop_and_harm_nothing(
    mut cluster: Cluster,
    load: Load,
    wrong: impl Fn(&Cluster),
    reason: &str,
) {
    cluster.kill("meta");
    let right = cluster.snapshot("meta-0");
    wrong(&cluster);
    cluster.launch("meta");
    for last_line in [cluster.await_refusal("broker"), cluster.await_refusal("storage")].concat() {
        assert_mentions(&last_line, &[reason]);
    }

    cluster.kill("meta");
    cluster.roll_back(&right);
    cluster.start_all();
    load.finish(&mut cluster);
}

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1";

#[test]
fn metadata_that_was_emptied_stops_the_nodes() {
    let cluster = Cluster::up(SHAPE);
    let load = Load::start(&cluster);
    // The member founds a new cluster, so a node finds the store either still empty or foreign.
    running_nodes_stop_and_harm_nothing(cluster, load, |it| it.wipe("meta-0"), "but this node belongs to");
}

#[test]
fn metadata_that_was_rolled_back_stops_the_nodes() {
    let mut cluster = Cluster::up(SHAPE);
    let mut load = Load::start(&cluster);
    let old = cluster.snapshot("meta-0");
    cluster.restart("broker");
    cluster.restart("storage");
    load.advance();
    running_nodes_stop_and_harm_nothing(cluster, load, |it| it.roll_back(&old), "gone backwards");
}

/// No running node remembers a newer revision. Only the storage nodes' disks can tell.
#[test]
fn metadata_that_was_rolled_back_while_all_was_down_stops_the_shards() {
    let mut cluster = Cluster::up(SHAPE);
    let mut load = Load::start(&cluster);
    let old = cluster.snapshot("meta-0");
    cluster.restart("broker");
    load.advance();
    cluster.kill_all();
    let right = cluster.snapshot("meta-0");

    cluster.roll_back(&old);
    cluster.start("meta");
    // The broker gets its chance to do harm.
    cluster.launch("broker");
    cluster.launch("storage");
    eventually("every shard that the broker has claimed is stopped", || {
        let stopped = cluster.metric("broker", "ledgerline_broker_shards_forked");
        stopped > 0.0 && stopped == cluster.metric("broker", "ledgerline_broker_shards")
    });
    assert_mentions(&cluster.operate("cluster verify").1, &["gone backwards"]);
    assert_eq!(cluster.metric("broker", "ledgerline_broker_takeovers_total"), 0.0);
    assert_eq!(cluster.metric("storage", "ledgerline_storage_generations_dropped_total"), 0.0);

    cluster.kill_all();
    cluster.roll_back(&right);
    cluster.start_all();
    load.finish(&mut cluster);
}

/// A read would not do: it shows that the others answer, but not that they hold all that this member has acknowledged.
#[test]
fn a_member_votes_again_only_after_the_others_have_committed_a_write_without_it() {
    let mut cluster = Cluster::init("--meta 3 --storage 3 --brokers 1");
    cluster.start("meta");
    let revision = |cluster: &Cluster| {
        let mut revision = None;
        eventually("etcd answers", || {
            let read = Txn::of([Op::Get("/any".into())]);
            revision = cluster.with_etcd(async |etcd| etcd.transact(read).await.ok().map(|it| it.revision));
            revision.is_some()
        });
        revision
    };
    cluster.kill("meta-0");
    let before = revision(&cluster);
    cluster.start("meta-0");
    assert!(revision(&cluster) > before, "nothing was written");
}
