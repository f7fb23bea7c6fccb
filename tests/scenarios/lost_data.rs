//! More is lost than the cluster promises to survive. What is affected stops and says what is missing, and
//! only `cluster accept-loss --yes` lets it go on.

use std::process::Stdio;

use ledger::{Extent, LedgerId, Ranges, Revision, ShardId, Versioned, WallTime};
use metadata::seats;

use crate::harness::{Cluster, assert_mentions, eventually};

const ONE_SHARD: &str = "--meta 1 --brokers 1 --shards 1";

/// Waits until the command lists `what`, and shows that listing alone changes nothing.
fn accept(cluster: &Cluster, what: &str) {
    eventually(&format!("the loss of {what} is listed"), || {
        cluster.operate("cluster accept-loss").1.contains(what)
    });
    let (passed, listed) = cluster.operate("cluster accept-loss");
    assert!(!passed);
    assert_mentions(&listed, &[what, "nothing was changed"]);
    eventually("it is accepted", || {
        assert!(cluster.operate("cluster accept-loss --yes").0);
        !cluster.operate("cluster accept-loss").1.contains(what)
    });
}

#[test]
fn an_open_generation_that_lost_two_disks_waits_for_an_operator() {
    let mut cluster = Cluster::up(&format!("{ONE_SHARD} --storage 3"));
    // The empty seat makes the broker roll when the node returns, so that "a" is in a closed generation.
    cluster.kill("storage-1");
    cluster.produce("topic", &["a"]);
    cluster.start("storage-1");
    eventually("all three have it", || cluster.operate("cluster verify").1.contains("3 intact copies"));
    assert_mentions(&cluster.operate("cluster accept-loss").1, &["Nothing is known to be lost"]);

    cluster.kill("broker");
    for node in ["storage-0", "storage-1"] {
        cluster.kill(node);
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.start("broker");
    cluster.await_log("broker-0", &["may have been lost", "storage-0", "storage-1", "accept-loss"]);
    accept(&cluster, "Shard 0 has stopped");
    cluster.produce("topic", &["b"]);
    assert_eq!(cluster.consume("topic -n 2"), ["a", "b"]);
}

/// Which generation has the newest snapshot of the shard's state.
#[derive(PartialEq)]
enum SnapshotIn {
    First,
    Last,
}

/// Message "a" was on three nodes that are now dead, and "b" is on three others.
fn with_the_first_generation_gone(snapshot: SnapshotIn) -> Cluster {
    let mut cluster = Cluster::init(&format!("{ONE_SHARD} --storage 6"));
    cluster.start_all_with_spares(&["storage-3", "storage-4", "storage-5"]);
    cluster.produce("topic", &["a"]);
    if snapshot == SnapshotIn::First {
        // A few quick rolls would bring about another snapshot, unless this one is large.
        (0..2).for_each(|_| cluster.cause_snapshot("topic"));
    }
    let first = ["storage-0", "storage-1", "storage-2"];
    first.iter().for_each(|node| cluster.kill(node));
    ["storage-3", "storage-4", "storage-5"].iter().for_each(|node| cluster.start(node));
    cluster.produce("topic", &["b"]);
    if snapshot == SnapshotIn::Last {
        cluster.cause_snapshot("topic");
    }

    let (_, listed) = cluster.operate("cluster accept-loss --yes");
    assert_mentions(&listed, &["Only storage-0 may still have", "Nothing is known to be lost"]);
    for node in first {
        assert!(cluster.operate(&format!("storage forget {node} --yes --even-if-data-is-lost")).0);
    }
    cluster.restart("broker");
    cluster
}

#[test]
fn a_reader_stops_at_lost_entries_until_they_are_given_up() {
    let cluster = with_the_first_generation_gone(SnapshotIn::Last);
    let mut reader =
        cluster.client("consume").args(["topic", "-n", "1"]).stdout(Stdio::piped()).spawn().unwrap();
    cluster.await_log("broker-0", &["public/default/topic cannot be read", "storage-0", "accept-loss"]);
    assert!(reader.try_wait().unwrap().is_none());
    accept(&cluster, "1 entries of the topic");
    assert_eq!(reader.wait_with_output().unwrap().stdout, b"b\n");
    eventually("what is left has three copies", || cluster.operate("cluster verify").0);
}

#[test]
fn a_lost_state_ledger_leaves_the_messages_readable_under_another_name() {
    let mut cluster = with_the_first_generation_gone(SnapshotIn::First);
    cluster.await_log("broker-0", &["the state ledger of shard 0 cannot be read", "accept-loss"]);
    accept(&cluster, "entries of its state ledger");
    accept(&cluster, "reappear as public/default/lost-0-");
    cluster.produce("topic", &["c"]);
    eventually("it is listed", || {
        cluster.admin("GET persistent/public/default", "").body.contains("lost-0-1-0")
    });
    cluster.restart("broker");
    assert_eq!(cluster.consume("lost-0-1-0 -n 1"), ["b"]);
    assert_eq!(cluster.consume("topic -n 1"), ["c"]);
}

#[test]
fn an_old_disk_beside_an_empty_one_waits_for_an_operator_and_keeps_what_it_has() {
    let mut cluster = Cluster::init(&format!("{ONE_SHARD} --storage 3"));
    cluster.start_all();
    cluster.produce("topic", &["first"]);
    ["storage-0", "storage-2"].iter().for_each(|node| cluster.kill(node));
    let old = cluster.snapshot("storage-0");
    cluster.start("storage-0");
    cluster.produce("topic", &["second"]);
    ["broker", "storage-0", "storage-1"].iter().for_each(|nodes| cluster.kill(nodes));
    cluster.roll_back(&old);
    cluster.wipe("storage-1");
    cluster.start("storage");
    // Another restart must not make it forget.
    cluster.restart("storage-0");
    cluster.launch("broker");
    cluster.await_log("broker-0", &["may have been lost", "storage-0", "storage-1", "accept-loss"]);
    accept(&cluster, "Shard 0 has stopped");
    assert_eq!(cluster.consume("topic -n 1"), ["first"]);
    eventually("it has caught up", || cluster.metric("storage-0", "ledgerline_storage_caught_up") == 1.0);
}

#[test]
fn a_disk_that_was_copied_while_its_node_ran_knows_that_it_is_old() {
    let mut cluster = Cluster::init(&format!("{ONE_SHARD} --storage 3"));
    cluster.start_all_with_spares(&["storage-2"]);
    cluster.produce("topic", &["first"]);
    let old = cluster.snapshot("storage-0");
    // A mark is in etcd before the next is on the disk. The first may have been on its way during the copy.
    for _ in 0..3 {
        let mark = || std::fs::read(cluster.data_dir("storage-0").join("mark")).unwrap().split_off(4096);
        let before = mark();
        cluster.produce("topic", &["later"]);
        eventually("the mark has risen", || mark() != before);
    }
    ["broker", "storage-0", "storage-1"].iter().for_each(|nodes| cluster.kill(nodes));
    cluster.roll_back(&old);
    cluster.wipe("storage-1");
    cluster.start("storage");
    cluster.launch("broker");
    cluster.await_log("broker-0", &["may have been lost", "storage-0", "storage-1", "accept-loss"]);
}

#[test]
fn a_disk_that_was_copied_just_before_its_node_was_stopped_knows_that_it_is_old() {
    let mut cluster = Cluster::init(&format!("{ONE_SHARD} --storage 3"));
    cluster.start_all_with_spares(&["storage-2"]);
    // So many that the node is busy, and raises its mark only once a second.
    (0..30).for_each(|_| cluster.produce("topic", &["first"]));
    let old = cluster.snapshot("storage-0");
    cluster.produce("topic", &["second"]);
    cluster.stop("storage-0");
    ["broker", "storage-1"].iter().for_each(|nodes| cluster.kill(nodes));
    cluster.roll_back(&old);
    cluster.start("storage-0");
    // A node does not wait for ever for an etcd that is slow.
    let signs = ["this disk is an old copy", "stopping without a last mark"];
    eventually("it knows", || signs.iter().any(|sign| cluster.log("storage-0").contains(sign)));
}

#[test]
fn a_read_whose_holders_are_all_down_raises_an_alert_until_one_returns() {
    let mut cluster = Cluster::init(&format!("{ONE_SHARD} --storage 6"));
    let (first, spares) = (["storage-0", "storage-1", "storage-2"], ["storage-3", "storage-4", "storage-5"]);
    cluster.start_all_with_spares(&spares);
    cluster.produce("topic", &["a"]);
    first.iter().for_each(|node| cluster.kill(node));
    spares.iter().for_each(|node| cluster.start(node));
    cluster.produce("topic", &["b"]);
    // The new owner has nothing in its cache, and needs nothing of the first generation to load the shard.
    cluster.cause_snapshot("topic");
    cluster.restart("broker");
    cluster.produce("topic", &["c"]);

    let reader = cluster.client("consume").args(["topic", "-n", "1"]).stdout(Stdio::piped()).spawn().unwrap();
    cluster.await_log("broker-0", &["shard 0 is stuck", "cannot be read", "storage-0", "storage-2"]);
    eventually("the metric shows it", || cluster.metric("broker", "ledgerline_broker_shards_stuck") == 1.0);
    cluster.produce("topic", &["d"]);
    first.iter().for_each(|node| cluster.start(node));
    assert_eq!(reader.wait_with_output().unwrap().stdout, b"a\n");
    eventually("the alert ends", || cluster.metric("broker", "ledgerline_broker_shards_stuck") == 0.0);
}

/// No fix is possible: such a disk is in a state that it could have had after a crash.
#[test]
fn a_disk_that_is_only_a_moment_old_beside_an_empty_one_loses_only_that_moment() {
    // The third seat is empty from the start, so that no roll comes between the copy and the loss.
    let mut cluster = Cluster::init(&format!("{ONE_SHARD} --storage 3"));
    cluster.start_all_with_spares(&["storage-2"]);
    cluster.produce("topic", &["first"]);
    let old = cluster.snapshot("storage-0");
    cluster.produce("topic", &["second"]);
    ["broker", "storage-0", "storage-1"].iter().for_each(|nodes| cluster.kill(nodes));
    // However slow this test is, the copy must have the node's last mark.
    let mark = cluster.data_dir("storage-0").join("mark");
    let last = std::fs::read(&mark).unwrap();
    cluster.roll_back(&old);
    std::fs::write(&mark, last).unwrap();
    cluster.wipe("storage-1");
    cluster.start("storage");
    cluster.start("broker");
    cluster.produce("topic", &["third"]);
    assert_eq!(cluster.consume("topic -n 2"), ["first", "third"]);
}

#[test]
fn etcd_takes_the_loss_of_a_generation_with_the_most_topics_that_a_shard_may_have() {
    let cluster = Cluster::up(&format!("{ONE_SHARD} --storage 3"));
    cluster.produce("topic", &["a"]);
    let ledgers = || (1..=100_000).map(LedgerId);
    let give_up = async |etcd: &_| {
        let open = seats::open_generation(etcd, ShardId(0)).await?.unwrap();
        let ends = ledgers().map(|ledger| (ledger, Extent { entries: 100, bytes: 10_000 })).collect();
        let value = open.close(ends, Vec::new(), WallTime(0)).unwrap();
        let lost: Ranges = ledgers().map(|ledger| (ledger, Vec::from_iter(Some(0..100)))).collect();
        // No such record is stored, so nothing changes. But etcd judges a request's size before its guards.
        seats::give_up(etcd, ShardId(0), &Versioned { revision: Revision(1), value }, lost).await
    };
    eventually("etcd answers", || match cluster.with_etcd(give_up) {
        Err(error) if error.to_string().contains("large") => panic!("{error}"),
        outcome => outcome.is_ok(),
    });
}
