//! Topic watchers, quotas, and what one namespace can make the catalogue do.

use pulsar_wire::{
    Command, GetOrCreateSchema, GetSchema, GetTopicsOfNamespace, Schema, ServerError, WatchTopics, encode,
};
use serde_json::json;

use crate::harness::{Client, Cluster, RawClient, assert_mentions, eventually};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 2";

#[track_caller]
fn operate(cluster: &Cluster, command: &str) -> String {
    let (succeeded, output) = cluster.operate(command);
    assert!(succeeded, "{output}");
    output
}

#[test]
fn a_watcher_tells_of_topics_while_each_broker_is_killed_and_etcd_restarts() {
    let mut cluster = Cluster::balanced("");
    let mut java = Client::java(&cluster, "Patterns");
    java.call("aNewTopicIsFound");
    java.call("partitionsAreFoundAsTheyComeAndDroppedWhenTheyGo");
    // One of the two has the watcher at first, and the other has it next.
    for broker in ["broker-0", "broker-1", "broker-0"] {
        cluster.kill(broker);
        java.call("aNewTopicIsFound");
        java.call("aNewTopicIsFound");
        cluster.start(broker);
        cluster.await_balance();
    }
    cluster.restart("meta");
    java.call("aNewTopicIsFound");
}

#[test]
fn a_watcher_tells_of_topics_on_a_standalone() {
    Client::java(&Cluster::standalone(), "Patterns").call_all();
}

#[test]
fn pattern_consumers_get_a_new_topics_first_message() {
    // So long that only the consumers' coming ends a producer's wait, however slow the machine is.
    let cluster = Cluster::balanced("--set broker:head_start_millis=600000");
    let mut java = Client::java(&cluster, "HeadStart");
    eventually("both watchers are counted", || cluster.watchers_of("public/default/ship-0") == 2);
    java.call("noFirstMessageIsMissed");
    drop(java);
    eventually("they are no longer counted", || cluster.watchers_of("public/default/ship-0") == 0);
}

#[test]
fn a_quota_reaches_a_stock_client_as_a_final_error() {
    let cluster = Cluster::up(SHAPE);
    operate(&cluster, "namespaces quota public/default --topics 3 --schema-bytes 0");
    Client::java(&cluster, "Quotas").call_all();
    assert_mentions(&operate(&cluster, "namespaces quota public/default --reset"), &["topics", "3000000"]);
}

/// The most memory that a process has had, in MiB.
fn peak_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

#[test]
fn schemas_and_listings_that_multiply_do_not_multiply_a_brokers_memory() {
    const TOPIC: &str = "persistent://public/default/target";
    const READS: u64 = 2000;
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 1");
    cluster.produce(TOPIC, &["first"]);
    let port = cluster.manifest.service_url.rsplit(':').next().unwrap().parse().unwrap();
    let mut client = RawClient::connect(port);

    // 3,300 names share a namespace of 128 KB.
    let union: Vec<_> =
        (0..3300).map(|n| json!({"type": "fixed", "name": format!("{n:x}"), "size": 1})).collect();
    let fields = json!([{"name": "f", "type": union}]);
    let names = json!({"type": "record", "name": "r", "namespace": "n".repeat(128_000), "fields": fields});
    let wordy = json!({"type": "record", "name": "r", "doc": "x".repeat(250_000), "fields": []});
    // The second is parsed and compared, and then refused for its new field.
    for (definition, is_taken) in [(wordy, true), (names, false)] {
        let schema = Schema { data: definition.to_string().into(), kind: 4, ..Default::default() };
        let reply = client.ask(GetOrCreateSchema { request_id: 1, topic: TOPIC.into(), schema });
        assert!(
            matches!(&reply, Command::GetOrCreateSchemaResponse(it) if it.error.is_none() == is_taken),
            "{reply:?}"
        );
    }

    // Half a gigabyte of answers, of which none is read until the listings are done.
    let mut requests = Vec::new();
    for request_id in 0..READS {
        encode(
            &GetSchema { request_id, topic: TOPIC.into(), schema_version: None }.into(),
            None,
            &mut requests,
        );
    }
    client.write(&requests);

    let create = |n| cluster.operate(&format!("topics create {n}{} --partitions 10000", "x".repeat(950)));
    let (created, refusal) = (0..100).map(|n| (n, create(n))).find(|(_, (succeeded, _))| !succeeded).unwrap();
    assert_mentions(&refusal.1, &["quota", "nameBytes"]);
    assert_eq!(operate(&cluster, "topics list").matches("-partition-").count(), created * 10_000);
    let listing = GetTopicsOfNamespace { namespace: "public/default".into(), ..Default::default() };
    let reply = RawClient::connect(port).ask(listing);
    assert!(matches!(&reply, Command::Error(it) if it.error() == ServerError::NotAllowed), "{reply:?}");

    for _ in 0..READS {
        assert!(matches!(client.next(), Some(Command::GetSchemaResponse(it)) if it.schema.is_some()));
    }
    let peak = peak_mib(cluster.process_id("broker-0"));
    assert!(peak < 200, "the broker has had {peak} MiB");
}

#[test]
fn many_watchers_of_wide_topics_do_not_multiply_a_brokers_memory() {
    const WATCHERS: u64 = 200;
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 1");
    let port = cluster.manifest.service_url.rsplit(':').next().unwrap().parse().unwrap();
    let mut client = RawClient::connect(port);
    for watcher_id in 0..WATCHERS {
        let pattern = "public/default/.*".into();
        client.ask(WatchTopics { request_id: 1, watcher_id, namespace: "public/default".into(), pattern });
    }
    // The watchers of a client that does not read fall behind, and then all catch up at once.
    for n in 0..8 {
        operate(&cluster, &format!("topics create {n}{} --partitions 600", "x".repeat(900)));
    }
    let mut told = 0;
    while told < WATCHERS as usize * 8 * 600 / 10 {
        let Some(Command::WatchedTopicsChange(change)) = client.next() else { panic!() };
        told += change.added.len();
    }
    let peak = peak_mib(cluster.process_id("broker-0"));
    assert!(peak < 200, "the broker has had {peak} MiB");
}

#[test]
fn deleting_a_namespace_of_wide_topics_takes_little_memory() {
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 4");
    assert_eq!(cluster.admin("PUT namespaces/public/east", "").status, 204);
    for n in 0..16 {
        operate(&cluster, &format!("topics create public/east/{n} --partitions 5000"));
    }
    let before = peak_mib(cluster.process_id("broker-0"));
    assert_eq!(cluster.admin("DELETE namespaces/public/east?force=true", "").status, 204);
    let growth = peak_mib(cluster.process_id("broker-0")) - before;
    assert!(growth < 30, "the broker has grown by {growth} MiB");
}
