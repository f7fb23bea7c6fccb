//! What the official Java client can do. The scenarios are the methods of the classes in `java/src`,
//! and the first four classes were checked against Pulsar 4.2.4.

use crate::harness::{Client, Cluster, LEAST_MEMORY, ledgerline, succeed};

fn run(class: &str) {
    let cluster = Cluster::balanced("");
    Client::java(&cluster, class).call_all();
}

#[test]
fn producers() {
    run("Producers");
}

#[test]
fn subscriptions() {
    run("Subscriptions");
}

#[test]
fn acks() {
    run("Acks");
}

#[test]
fn readers_and_seeking() {
    run("Readers");
}

#[test]
fn dead_letters_retries_chunks_and_access_modes() {
    run("Delivery");
}

#[test]
fn transactions() {
    run("Transactions");
}

#[test]
fn messages_expire() {
    let cluster = Cluster::balanced("");
    succeed(
        ledgerline().args(["retention", "set", "public/default", "--ttl", "2s", "--dir"]).arg(&cluster.dir),
    );
    Client::java(&cluster, "Expiry").call_all();
}

#[test]
fn deduplication_acks_seeks_and_unsubscribes_outlive_their_broker() {
    let mut cluster = Cluster::balanced("");
    let mut java = Client::java(&cluster, "Handover");
    java.call("before");
    cluster.restart("broker");
    cluster.await_balance();
    java.call("after");
}

#[test]
fn a_producers_clock_decides_no_expiry() {
    let cluster = Cluster::balanced("");
    succeed(
        ledgerline().args(["retention", "set", "public/default", "--ttl", "1h", "--dir"]).arg(&cluster.dir),
    );
    Client::java(&cluster, "WrongClocks").call_all();
}

#[test]
fn key_ranges_properties_table_views_and_forged_batches() {
    run("Options");
}

#[test]
fn many_delayed_messages_hold_up_no_others_before_or_after_a_takeover() {
    let mut cluster = Cluster::balanced(&format!("--set broker:{LEAST_MEMORY}"));
    let mut java = Client::java(&cluster, "ManyDelays");
    java.call("before");
    cluster.restart("broker");
    cluster.await_balance();
    java.call("after");
}
