//! Promise 6 with real clients: a resend is stored once, and nothing else is dropped.

use message::Metadata;

use crate::harness::{Client, Cluster, GO, JAVA, PYTHON, Program, RUST, RawClient, eventually};

#[test]
fn java_applications_may_choose_any_sequence_ids() {
    let cluster = Cluster::balanced("");
    Client::java(&cluster, "Numbers").call_all();
}

#[test]
fn a_producer_with_a_generated_name_moves_to_another_cluster() {
    let mut cluster = Cluster::standalone();
    let mut java = Client::java(&cluster, "Move");
    java.call("before");
    cluster.kill("standalone");
    std::fs::remove_dir_all(cluster.data_dir("standalone")).unwrap();
    cluster.start("standalone");
    java.call("after");
}

/// A broker knows these clients by the versions that they announce, and so knows that a close is final. Each program
/// checks that the next producer of a name is told of no earlier sequence ID.
#[test]
fn the_official_clients_closed_producers_are_forgotten() {
    for (program, class, method) in [
        (&JAVA, "Producers", "producersComeAndGo"),
        (&PYTHON, "Features", "producers_come_and_go"),
        (&GO, "Features", "ProducersComeAndGo"),
    ] {
        Program::force(program);
        let cluster = Cluster::standalone();
        Client::new(program, &cluster, class).call(method);
    }
}

#[test]
fn a_replicator_has_three_origins_messages_stored_once_through_a_kill() {
    const TOPIC: &str = "persistent://public/default/scans";
    let mut cluster = Cluster::standalone();
    let port = cluster.node("standalone").ports[0];
    let forward = |numbers: std::ops::Range<u64>| {
        let mut replicator = RawClient::connect(RawClient::connect(port).owner_port(TOPIC));
        replicator.attach_producer(TOPIC);
        let store = |number: u64| {
            let producer_name = &format!("origin-{}", number % 3);
            let metadata = Metadata {
                producer_name,
                sequence_id: number / 3,
                is_replicated: true,
                ..Default::default()
            };
            replicator.store(&metadata, b"scan")
        };
        numbers.map(store).collect::<Vec<_>>()
    };
    let before = forward(0..300);
    cluster.restart("standalone");
    let after = forward(200..400);
    assert_eq!(after[..100], before[200..], "the resends are given the ids of their originals");
    assert!([&before[..200], &after].concat().is_sorted_by(|one, next| one < next), "the others are stored");
}

/// Kills the broker while sends are with paused storage nodes, which then store them, until the broker has
/// recognised a resend. The client's last method checks that it has each message once.
fn resends_are_stored_once(program: &Program, class: &str, [begin, end]: [&str; 2]) {
    Program::force(program);
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1");
    let mut client = Client::new(program, &cluster, class);
    client.call(begin);
    eventually("a resend is recognised", || {
        cluster.pause("storage");
        eventually("sends are in flight", || {
            cluster.metric("broker", "ledgerline_broker_unconfirmed_bytes") > 0.0
        });
        cluster.kill("broker");
        cluster.resume("storage");
        cluster.start("broker");
        client.call("advance");
        client.call("advance");
        cluster.metric("broker", "ledgerline_broker_duplicates_total") > 0.0
    });
    client.call(end);
}

#[test]
fn the_java_clients_resends_are_stored_once() {
    resends_are_stored_once(&JAVA, "Load", ["start", "stop"]);
}

#[test]
fn the_python_clients_resends_are_stored_once() {
    resends_are_stored_once(&PYTHON, "Stream", ["advance", "finish"]);
}

#[test]
fn the_go_clients_resends_are_stored_once() {
    resends_are_stored_once(&GO, "Stream", ["advance", "finish"]);
}

#[test]
fn pulsar_rs_resends_are_stored_once_under_a_generated_name() {
    resends_are_stored_once(&RUST, "Stream", ["advance", "finish"]);
}
