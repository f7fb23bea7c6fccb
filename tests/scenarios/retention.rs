//! Retention gives back disk space and records, and takes nothing that a subscription needs unless told to.

use std::time::Instant;

use crate::harness::{Cluster, assert_mentions, eventually};

/// With so little memory, entries go to the disk in chunks of 2 MiB.
const ONE_SHARD: &str = "--meta 1 --storage 3 --brokers 1 --shards 1 --set storage:memory_bytes=33554432";

/// On each of the three nodes.
fn stored(cluster: &Cluster) -> u64 {
    cluster.file_bytes("storage", "chunk-") / 3
}

fn retain(cluster: &Cluster, limits: &str) {
    assert!(cluster.operate(&format!("retention set {limits}")).0);
}

#[test]
fn space_and_records_come_back_and_a_stuck_subscription_pins_only_its_own() {
    let cluster = Cluster::up(ONE_SHARD);
    cluster.produce("stuck", &["first"]);
    cluster.consume("stuck -s slow -n 1");
    cluster.produce("stuck", &["unacked"]);
    cluster.produce_megabytes("bulk", 20);
    eventually("the bulk is in the chunks", || stored(&cluster) > 15_000_000);

    assert!(cluster.operate("retention set public/default --age 1s --size 10GiB").0);
    assert_mentions(
        &cluster.operate("retention get public/default").1,
        &["1s", "10.0 GiB", "backlog  no limit"],
    );
    let began = Instant::now();
    eventually("the bulk's space is back", || stored(&cluster) < 1_000_000);
    println!("space came back in {:?}", began.elapsed());

    assert_eq!(cluster.consume("stuck -s slow -n 1"), ["unacked"]);
    let began = Instant::now();
    eventually("no record or file is left of the first generation", || {
        cluster.archived_copies("storage", "unacked") == 0
            && cluster.operate("cluster verify").1.starts_with("0 closed")
    });
    println!("records went in {:?}", began.elapsed());
}

#[test]
fn a_subscription_that_is_stuck_on_half_of_a_generation_does_not_pin_the_other_half() {
    let cluster = Cluster::up(ONE_SHARD);
    cluster.produce("stuck", &["first"]);
    cluster.consume("stuck -s slow -n 1");
    cluster.produce_megabytes("stuck", 11);
    cluster.produce_megabytes("bulk", 10);
    eventually("both are in the chunks", || stored(&cluster) > 19_000_000);
    retain(&cluster, "public/default --age 1s");
    eventually("the other half is back", || stored(&cluster) < 13_000_000);
    assert_eq!(cluster.consume("stuck -s slow -n 110").len(), 110);
}

#[test]
fn a_size_limit_keeps_the_newest_and_holds_for_its_own_namespace_only() {
    let cluster = Cluster::up(&format!("{ONE_SHARD} --set broker:roll_bytes=1000000"));
    for topic in ["public/default/limited", "public/other/unlimited"] {
        cluster.produce(topic, &["oldest"]);
        // Retention takes whole generations, and one that goes on filling while its roll is under way can be of any size.
        for _ in 0..10 {
            let rolls = || cluster.metric("broker", "ledgerline_broker_rolls_total");
            let before = rolls();
            cluster.produce_megabytes(topic, 1);
            eventually("the megabyte's generation is closed", || rolls() > before);
        }
    }
    cluster.produce("limited", &["newest"]);
    eventually("both are in the chunks", || stored(&cluster) > 18_000_000);
    retain(&cluster, "public/default --size 2MB");
    eventually("the excess is gone", || stored(&cluster) < 15_000_000);

    assert_ne!(cluster.consume("limited -n 1"), ["oldest"]);
    assert_eq!(cluster.consume("limited -n 20").len(), 20);
    assert_eq!(cluster.consume("public/other/unlimited -n 101")[0], "oldest");
}

#[test]
fn only_a_backlog_limit_takes_what_a_subscription_still_needs() {
    let cluster = Cluster::up(&format!("{ONE_SHARD} --set broker:roll_bytes=1000000"));
    retain(&cluster, "public/default --age 1s --size 1MB");
    for topic in ["stuck", "canary"] {
        cluster.produce(topic, &["acked", "needed"]);
        if topic == "stuck" {
            cluster.consume("stuck -s slow -n 1");
            cluster.consume("stuck -s slower -n 1");
        }
        cluster.produce_megabytes(topic, 10);
    }
    eventually("retention has been at work", || {
        cluster.metric("storage", "ledgerline_storage_generations_dropped_total") > 0.0
    });
    assert_eq!(cluster.consume("stuck -s slow -n 1"), ["needed"]);

    retain(&cluster, "public/default --age 1s --backlog 2MB");
    eventually("the backlog is cut", || stored(&cluster) < 5_000_000);
    assert_ne!(cluster.consume("stuck -s slower -n 1"), ["needed"]);
    cluster.await_log("broker-0", &["dropping unacked messages", "\"slower\"", "backlog_limit"]);
}

/// No topic is ever quiet, and no generation comes near its usual size or age.
#[test]
fn an_age_limit_gives_space_back_while_traffic_goes_on() {
    let cluster = Cluster::up(ONE_SHARD);
    retain(&cluster, "public/default --age 10s");
    let (began, message) = (Instant::now(), "x".repeat(20_000));
    cluster.produce_megabytes("busy", 3);
    eventually("the first generation is in a chunk", || cluster.archived_copies("storage", "<busy>") > 0);
    eventually("it is gone", || {
        cluster.produce("busy", &[&message]);
        cluster.archived_copies("storage", "<busy>") == 0
    });
    println!("it went in {:?}", began.elapsed());
}
