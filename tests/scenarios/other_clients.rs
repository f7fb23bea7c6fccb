//! The official Python and Go clients, and pulsar-rs.

use transport::call;

use crate::harness::{Client, Cluster, GO, PATIENCE, PYTHON, Program, RUST};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 2";

/// Builds the program first, so that no cluster waits for a compiler.
fn up(shape: &str, program: &Program, class: &str) -> (Cluster, Client) {
    Program::force(program);
    let cluster = Cluster::up(shape);
    let client = Client::new(program, &cluster, class);
    (cluster, client)
}

fn features(program: &Program) {
    Program::force(program);
    let cluster = Cluster::balanced("");
    let mut client = Client::new(program, &cluster, "Features");
    // Only the admin API makes partitions, and these clients have none.
    let path = "/admin/v2/persistent/public/default/three-partitions/partitions";
    let url = cluster.node("broker-0").ready_url.replace("/ready", path);
    let request = call::Request::put(url).header("content-type", "application/json");
    call::wait(call::send(request, "3".into(), PATIENCE, usize::MAX)).and_then(call::success).unwrap();
    client.call_all();
}

fn survives_the_death_of_each_broker(program: &Program) {
    let (mut cluster, mut client) = up(SHAPE, program, "Stream");
    client.call("advance");
    cluster.kill("broker-1");
    client.call("advance");
    // All topics are now on broker-0. It comes straight back, since pulsar-rs knows no other address.
    cluster.restart("broker-0");
    client.call("advance");
    client.call("finish");
}

#[test]
fn python_features() {
    features(&PYTHON);
}

#[test]
fn python_survives_the_death_of_each_broker() {
    survives_the_death_of_each_broker(&PYTHON);
}

/// Without storage nodes no shard can be opened, so every attach is refused once it has waited.
#[test]
fn python_repeats_a_first_subscribe_that_is_told_to_try_again() {
    Program::force(&PYTHON);
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --set broker:wait_seconds=1");
    cluster.kill("storage");
    let mut client = Client::new(&PYTHON, &cluster, "Newcomers");
    client.call("are_told_to_try_again");
    cluster.start("storage");
    client.call("get_in");
}

#[test]
fn go_features() {
    features(&GO);
}

#[test]
fn go_survives_the_death_of_each_broker() {
    survives_the_death_of_each_broker(&GO);
}

/// With the settings that the pages in `docs/develop` recommend.
#[test]
fn go_leaves_a_frozen_broker() {
    let (cluster, mut client) = up(SHAPE, &GO, "ImpatientStream");
    client.call("advance");
    cluster.pause("broker-1");
    client.call("advance");
    cluster.resume("broker-1");
    client.call("advance");
    client.call("finish");
}

#[test]
fn pulsar_rs_features() {
    features(&RUST);
}

#[test]
fn pulsar_rs_survives_the_death_of_each_broker() {
    survives_the_death_of_each_broker(&RUST);
}
