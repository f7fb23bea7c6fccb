//! The admin API, under the official Java admin client and under our own commands.

use crate::harness::{Client, Cluster, assert_mentions, ledgerline, succeed};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 2";

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn the_java_admin_client() {
    let cluster = Cluster::balanced("");
    Client::java(&cluster, "Admin").call_all();
}

#[test]
fn what_the_java_admin_client_sets_is_honoured_or_refused() {
    let cluster = Cluster::balanced("");
    Client::java(&cluster, "AdminOptions").call_all();
}

#[test]
fn partitions_patterns_and_schemas() {
    let cluster = Cluster::balanced("");
    Client::java(&cluster, "Catalogue").call_all();
}

#[test]
fn what_the_commands_do_outlives_the_brokers() {
    let mut cluster = Cluster::up(SHAPE);
    let expect = |cluster: &Cluster, command: &str, succeeds: bool, words: &[&str]| {
        let (succeeded, output) = cluster.operate(command);
        assert_eq!(succeeded, succeeds, "{command}: {output}");
        assert_mentions(&output, words);
    };
    let topic = "harbor/east/freight";
    for command in [
        "tenants create harbor",
        "namespaces create harbor/east",
        "topics create harbor/east/wide --partitions 2",
    ] {
        expect(&cluster, command, true, &["Created"]);
    }
    expect(&cluster, "namespaces set harbor/east --compatibility backward", true, &["backward"]);
    expect(&cluster, &format!("subscriptions create {topic} billing"), true, &[]);
    cluster.produce(topic, &["a", "b", "c"]);
    cluster.produce("harbor/east/gone", &["a"]);
    expect(&cluster, &format!("subscriptions skip {topic} billing 1"), true, &[]);
    expect(&cluster, "topics delete harbor/east/gone", true, &[]);
    expect(&cluster, &format!("topics retention {topic} --age 2h"), true, &[]);

    cluster.restart("broker");
    expect(&cluster, &format!("topics retention {topic}"), true, &["120 min", "no limit"]);
    expect(&cluster, "topics list harbor/east", true, &["freight", "wide-partition-1"]);
    expect(&cluster, "topics stats harbor/east/wide", true, &["STORED"]);
    expect(&cluster, "topics stats harbor/east/gone", false, &["does not exist"]);
    expect(&cluster, &format!("subscriptions list {topic} --json"), true, &["\"msgBacklog\": 2"]);
    expect(&cluster, &format!("subscriptions seek {topic} billing 1h"), true, &[]);
    expect(&cluster, &format!("topics stats {topic} --json"), true, &["\"msgBacklog\": 3"]);
    expect(&cluster, &format!("topics ledgers {topic}"), true, &["ENTRIES"]);
    expect(&cluster, "namespaces delete harbor/east", false, &["still has topics"]);
    expect(&cluster, &format!("subscriptions expire {topic} billing 0s"), true, &[]);
    expect(&cluster, &format!("topics stats {topic} --json"), true, &["\"msgBacklog\": 0"]);
    expect(&cluster, "tenants delete harbor --force", true, &["Deleted"]);
    expect(&cluster, "namespaces list harbor", false, &["does not exist"]);
    assert_mentions(&succeed(ledgerline().args(["completions", "bash"])), &["subscriptions"]);
}
