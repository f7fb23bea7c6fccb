//! What the official Java client can do. The scenarios are the methods of the classes in `java/src`,
//! and Pulsar 4.2.4 passes them too.

use crate::harness::{Cluster, Java};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 2";

fn run(class: &str) {
    let cluster = Cluster::up(SHAPE);
    Java::new(&cluster, class).call_all();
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
fn deduplication_acks_seeks_and_unsubscribes_outlive_their_broker() {
    let mut cluster = Cluster::up(SHAPE);
    let mut java = Java::new(&cluster, "Handover");
    java.call("before");
    cluster.restart("broker");
    java.call("after");
}
