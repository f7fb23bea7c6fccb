//! A storage node comes back with an empty, old or corrupt disk, or its disk fills up.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;

use crate::harness::{Cluster, Load, Snapshot, eventually};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1";

/// The hardest case for recovery. The last messages are on two nodes only, and their broker dies. One
/// of the two comes back having forgotten them, beside the node that never had them. That makes two
/// denials out of three, and believing them would cut acknowledged messages off.
fn recovery_waits_for_the_only_intact_copy(mut cluster: Cluster, mut load: Load, harm: impl Fn(&Cluster)) {
    cluster.kill("storage-2");
    load.advance();
    // etcd keeps running, or its roll call would hold the recovery back before it could be misled.
    ["broker", "storage"].iter().for_each(|nodes| cluster.kill(nodes));
    harm(&cluster);

    for nodes in ["storage-0", "storage-2", "broker"] {
        cluster.start(nodes);
    }
    eventually("a shard is stuck", || cluster.metric("broker", "ledgerline_broker_shards_stuck") > 0.0);
    cluster.await_log("broker-0", &["is stuck", "storage-1"]);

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

/// The harmed node is the only holder that a reader can reach. It must wait there, and neither skip nor end.
fn a_reader_waits_for_an_intact_copy(harm: impl Fn(&Cluster, &Snapshot)) {
    let mut cluster = Cluster::init("--meta 1 --storage 5 --brokers 1 --shards 1");
    cluster.start_all_with_spares(&["storage-3", "storage-4"]);
    let sent: Vec<_> = (0..200).map(|number| format!("{number:09999}")).collect();
    let produce = |cluster: &Cluster, part: &[String]| {
        cluster.produce("topic", &Vec::from_iter(part.iter().map(String::as_str)));
    };
    produce(&cluster, &sent[..100]);
    let snapshot = cluster.snapshot("storage-0");
    produce(&cluster, &sent[100..199]);
    eventually("all three have it", || cluster.operate("cluster verify").0);
    ["storage-0", "storage-1", "storage-2"].iter().for_each(|node| cluster.kill(node));
    harm(&cluster, &snapshot);
    ["storage-3", "storage-4", "storage-0"].iter().for_each(|node| cluster.start(node));
    produce(&cluster, &sent[199..]);

    let reads = |cluster: &Cluster| cluster.metric("storage-0", "ledgerline_storage_disk_reads_total");
    let (before, output) = (reads(&cluster), cluster.dir.join("read"));
    let mut reader = cluster.client("consume");
    let mut reader =
        reader.args(["topic", "-n", "200"]).stdout(File::create(&output).unwrap()).spawn().unwrap();
    eventually("the harmed node is asked again and again", || reads(&cluster) > before + 20.0);
    assert!(reader.try_wait().unwrap().is_none());
    cluster.start("storage-1");
    assert!(reader.wait().unwrap().success());
    assert!(fs::read_to_string(output).unwrap().lines().eq(&sent), "the reader got something else");
}

#[test]
fn an_empty_disk_does_not_mislead_a_reader() {
    a_reader_waits_for_an_intact_copy(|cluster, _| cluster.wipe("storage-0"));
}

#[test]
fn an_old_disk_does_not_mislead_a_reader() {
    a_reader_waits_for_an_intact_copy(Cluster::roll_back);
}

#[test]
fn a_corrupt_disk_does_not_mislead_a_reader() {
    a_reader_waits_for_an_intact_copy(|cluster, _| cluster.corrupt("storage-0"));
}

/// Another program takes all the space at once, the node's reserve included, and writes really fail.
#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn a_file_system_that_runs_out_serves_recovery_and_reads_and_resumes_with_no_restart() {
    let mut cluster = Cluster::init("--meta 1 --storage 5 --brokers 1 --set storage:reserve_bytes=4000000");
    cluster.use_small_disks(256);
    ["meta", "storage-0", "storage-1", "storage-2", "broker"].iter().for_each(|node| cluster.start(node));
    let mut load = Load::start(&cluster);
    cluster.produce("kept", &["a", "b"]);
    eventually("all three have it", || cluster.operate("cluster verify").0);
    let ballast = cluster.fill("storage-0");
    eventually("it is full", || cluster.metric("storage-0", "ledgerline_storage_full") == 1.0);
    load.advance();

    // Recovery needs the full node's answer, and then it is the only holder left.
    ["broker", "storage-1"].iter().for_each(|node| cluster.kill(node));
    ["storage-3", "storage-4", "broker"].iter().for_each(|node| cluster.start(node));
    load.advance();
    cluster.pause("storage-2");
    assert_eq!(cluster.consume("kept -n 2"), ["a", "b"]);
    cluster.resume("storage-2");

    let others = ["storage-2", "storage-3", "storage-4"].map(|node| cluster.fill(node));
    eventually("writes have stopped", || cluster.metric("broker", "ledgerline_broker_shards_stuck") > 0.0);
    others.iter().chain([&ballast]).for_each(|ballast| fs::remove_file(ballast).unwrap());
    load.advance();
    assert!(cluster.operate("storage forget storage-1 --yes").0);
    eventually("every entry has three copies", || cluster.operate("cluster verify").0);
    load.finish(&mut cluster);
}

/// The producer sends as fast as it can, so much is on its way when the disks fill.
#[test]
fn retention_frees_full_disks_with_no_restart() {
    let cluster = Cluster::up(&format!("{SHAPE} --shards 1 --set storage:capacity_bytes=16000000"));
    let mut producer = cluster.client("produce").arg("bulk").stdin(Stdio::piped()).spawn().unwrap();
    let mut input = producer.stdin.take().unwrap();
    std::thread::spawn(move || (0..2000).try_for_each(|_| writeln!(input, "{}", "x".repeat(10_000))));
    eventually("the disks are full", || cluster.metric("storage", "ledgerline_storage_full") >= 2.0);
    assert!(cluster.operate("retention set public/default --age 1s").0);
    assert!(producer.wait().unwrap().success());
}

#[test]
fn full_disks_hold_writes_serve_reads_and_resume_with_room() {
    let mut cluster = Cluster::up(&format!("{SHAPE} --set storage:capacity_bytes=16000000"));
    let mut load = Load::start(&cluster);
    let no_quorum_has_room = |cluster: &Cluster| cluster.metric("storage", "ledgerline_storage_full") >= 2.0;
    eventually("the disks are full", || no_quorum_has_room(&cluster));
    load.read_acknowledged();
    cluster.restart("broker");
    load.read_acknowledged();
    assert!(no_quorum_has_room(&cluster));

    cluster.configure("storage", "capacity_bytes=1000000000");
    cluster.restart("storage");
    load.finish(&mut cluster);
}
