//! An operator's change acts once, on what was meant, and a request that is refused changes nothing.

use pulsar_wire::{Command, Subscribe};

use crate::harness::{Cluster, RawClient};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 2 --shards 4";

/// N is a namespace's topics.
#[track_caller]
fn expect(cluster: &Cluster, line: &str, body: &str, status: u16) -> String {
    let answer = cluster.admin(&line.replace(" N", " persistent/public/default"), body);
    assert_eq!(answer.status, status, "{line}: {answer:?}");
    answer.body
}

/// A connection to the lane that serves a topic.
fn client_of(cluster: &Cluster, topic: &str) -> RawClient {
    RawClient::connect(RawClient::connect(cluster.node("broker-0").ports[0]).owner_port(topic))
}

#[test]
fn a_name_that_java_has_escaped_is_its_own() {
    let cluster = Cluster::up(SHAPE);
    cluster.produce("a b", &["gone"]);
    cluster.produce("a+b", &["kept"]);
    expect(&cluster, "PUT N/a%2Bb/subscription/billing%253Av2", "", 204);
    assert!(cluster.operate("subscriptions create a+b a+%41").0);
    assert_eq!(expect(&cluster, "GET N/a%2Bb/subscriptions", "", 200), r#"["a+%41","billing:v2"]"#);
    expect(&cluster, "DELETE N/a+b", "", 204);
    assert_eq!(expect(&cluster, "GET N", "", 200), r#"["persistent://public/default/a+b"]"#);
}

#[test]
fn a_refused_subscription_creates_no_topic() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, &format!("PUT N/orders/subscription/{}", "x".repeat(2000)), "", 412);
    let refusal =
        client_of(&cluster, "orders").ask(Subscribe { topic: "orders".into(), ..Default::default() });
    assert!(matches!(refusal, Command::Error(_)), "{refusal:?}");
    assert_eq!(expect(&cluster, "GET N", "", 200), "[]");
}
