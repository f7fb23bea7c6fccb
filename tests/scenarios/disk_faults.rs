//! A storage node comes back with an empty, old or corrupt disk, or its disk fills up.

use crate::harness::{Cluster, Load, assert_mentions, eventually};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1";

/// The hardest case for recovery. The last messages are on two nodes only, and their broker dies. One
/// of the two comes back having forgotten them, beside the node that never had them. That makes two
/// denials out of three, and believing them would cut acknowledged messages off.
fn recovery_waits_for_the_only_intact_copy(mut cluster: Cluster, mut load: Load, harm: impl Fn(&Cluster)) {
    cluster.kill("storage-2");
    load.advance();
    cluster.kill_all();
    harm(&cluster);

    for nodes in ["meta", "storage-0", "storage-2", "broker"] {
        cluster.start(nodes);
    }
    eventually("a shard is stuck", || cluster.metric("broker", "ledgerline_broker_shards_stuck") > 0.0);
    assert_mentions(&cluster.log("broker-0"), &["is stuck", "storage-1"]);

    cluster.start("storage-1");
    load.finish(&mut cluster);
}

#[test]
fn an_empty_disk_does_not_mislead_recovery() {
    let cluster = Cluster::up(SHAPE);
    let load = Load::start(&cluster);
    recovery_waits_for_the_only_intact_copy(cluster, load, |cluster| cluster.wipe("storage-0"));
}

#[test]
fn an_old_disk_does_not_mislead_recovery() {
    let cluster = Cluster::up(SHAPE);
    let load = Load::start(&cluster);
    let snapshot = cluster.snapshot("storage-0");
    recovery_waits_for_the_only_intact_copy(cluster, load, |cluster| cluster.roll_back(&snapshot));
}

#[test]
fn a_corrupt_disk_does_not_mislead_recovery() {
    let cluster = Cluster::up(SHAPE);
    let load = Load::start(&cluster);
    recovery_waits_for_the_only_intact_copy(cluster, load, |cluster| cluster.corrupt("storage-0"));
}

#[test]
fn full_disks_hold_writes_serve_reads_and_resume_with_room() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --set storage:tuning.capacity_bytes=16000000"));
    let mut load = Load::start(&cluster);
    let no_quorum_has_room = |cluster: &Cluster| cluster.metric("storage", "ledgerline_storage_full") >= 2.0;
    eventually("the disks are full", || no_quorum_has_room(&cluster));
    load.read_acknowledged();
    cluster.restart("broker");
    load.read_acknowledged();
    assert!(no_quorum_has_room(&cluster));

    cluster.configure("storage", "tuning.capacity_bytes=1000000000");
    cluster.restart("storage");
    load.finish(&mut cluster);
}
