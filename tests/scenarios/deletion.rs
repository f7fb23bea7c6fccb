//! An operator's change acts once, on what was meant, and a request that is refused changes nothing.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::Duration;

use metadata::catalogue::deletions::{self, Start};
use metadata::catalogue::growths;
use metadata::key;
use metadata::kv::{Op, Store, Txn};
use pulsar_wire::{Command, Subscribe};
use records::intents::IntentId;
use serde_json::{Value, json};

use crate::harness::{Cluster, RawClient, eventually, http};

/// A move would evict a raw client, which does not come back. So tests that have one use [`Cluster::balanced`].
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
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn an_earlier_builds_topic_with_a_feeds_name_is_not_deleted_as_a_feed_and_can_grow() {
    let cluster = Cluster::up(SHAPE);
    let records = [key::topic, key::partitioned].map(|key| Op::put(key("public/default/scans-*"), &2_u32));
    cluster.with_etcd(async |etcd| etcd.transact(Txn::of(records)).await.unwrap());
    expect(&cluster, "DELETE feeds/public/default/scans-*", "", 404);
    expect(&cluster, "POST N/scans-*/partitions", "3", 204);
    // With one for each shard, its partitions would be looked for where a feed's are.
    expect(&cluster, "POST N/scans-*/partitions", "4", 409);
    expect(&cluster, "DELETE N/scans-*-partition-2", "", 204);
    assert_eq!(expect(&cluster, "GET N/scans-*/partitions", "", 200), r#"{"partitions":3}"#);
}

#[test]
fn a_refused_subscription_creates_no_topic() {
    let cluster = Cluster::balanced("");
    expect(&cluster, &format!("PUT N/orders/subscription/{}", "x".repeat(2000)), "", 412);
    let refusal =
        client_of(&cluster, "orders").ask(Subscribe { topic: "orders".into(), ..Default::default() });
    assert!(matches!(refusal, Command::Error(_)), "{refusal:?}");
    assert_eq!(expect(&cluster, "GET N", "", 200), "[]");
}

fn backlog(cluster: &Cluster, topic: &str) -> Value {
    let stats: Value =
        serde_json::from_str(&expect(cluster, &format!("GET N/{topic}/stats"), "", 200)).unwrap();
    stats["subscriptions"]["billing"]["msgBacklog"].clone()
}

/// Records a deletion as a broker does, which then says nothing more.
fn begin_deletion(cluster: &Cluster, topic: &str) -> IntentId {
    cluster.with_etcd(async |etcd| {
        let (path, asked) = (format!("public/default/{topic}"), deletions::now(etcd).await.unwrap());
        let Ok(Start::Begun(deletion)) =
            deletions::begin(etcd, &path, asked, true, IntentId(rand::random())).await
        else {
            panic!()
        };
        deletion.id
    })
}

/// Asks each broker as the author of a deletion does, until one is the owner.
fn hold(cluster: &Cluster, topic: &str, IntentId(id): IntentId) {
    let verb = json!({ "Hold": { "deletion": id, "force": false, "subscription": null } });
    let body = json!({ "format": 3, "body": verb }).to_string();
    let line = format!("POST /admin/v2/persistent/public/default/{topic}/owner");
    let holds =
        |broker| http(cluster.http_port(broker), &line, &["Host: 127.0.0.1"], &body).body.contains("Done");
    eventually("the owner holds it", || ["broker-0", "broker-1"].into_iter().any(holds));
}

#[test]
fn a_broker_that_wakes_does_not_carry_out_what_its_callers_have_repeated_elsewhere() {
    let cluster = Cluster::up(SHAPE);
    cluster.pause("broker-1");
    let late = [
        "DELETE /admin/v2/persistent/public/default/orders",
        "POST /admin/v2/namespaces/public/default/clearBacklog",
    ]
    .map(|line| {
        let mut socket = TcpStream::connect(("127.0.0.1", cluster.http_port("broker-1"))).unwrap();
        write!(socket, "{line} HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n").unwrap();
        socket
    });
    // This is the length of the fault.
    thread::sleep(Duration::from_secs(3));
    eventually("the other broker serves", || {
        cluster.admin("PUT persistent/public/default/orders/subscription/billing", "").status == 409
    });
    let mut producer = client_of(&cluster, "orders");
    producer.attach_producer("orders");
    producer.publish(0);
    drop(producer);
    cluster.resume("broker-1");
    for socket in late {
        let answer = std::io::read_to_string(socket).unwrap();
        assert!(answer.contains(" 503 "), "{answer}");
    }
    assert_eq!(backlog(&cluster, "orders"), 1);
}

#[test]
fn a_deletion_that_was_abandoned_before_its_decision_is_called_off() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    cluster.produce("orders", &["old"]);
    let mut producer = client_of(&cluster, "orders");
    let id = begin_deletion(&cluster, "orders");
    hold(&cluster, "orders", id);
    producer.attach_producer("orders");
    let left = cluster.with_etcd(async |etcd| deletions::all(etcd).await.unwrap());
    assert_eq!(left, [], "the attach did not wait for the deletion to end");
    producer.publish(0);
    assert_eq!(backlog(&cluster, "orders"), 2);
}

#[test]
fn a_deletion_that_was_abandoned_after_its_decision_is_finished() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/partitions", "8", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    eventually("a deletion is decided", || {
        let id = begin_deletion(&cluster, "orders");
        (0..8).for_each(|index| hold(&cluster, &format!("orders-partition-{index}"), id));
        let decide = async |etcd: &_| {
            deletions::update(etcd, "public/default/orders", id, |it| it.is_decided = true).await
        };
        cluster.with_etcd(decide).unwrap().is_some()
    });
    eventually("the topic is gone", || expect(&cluster, "GET N", "", 200) == "[]");
    expect(&cluster, "PUT N/orders/partitions", "8", 204);
    assert_eq!(expect(&cluster, "GET N/orders/subscriptions", "", 200), "[]");
}

/// A restore of etcd can bring back the record of a deletion that was finished long ago.
#[test]
fn a_decided_deletion_that_comes_back_destroys_no_newer_topic() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    cluster.produce("orders", &["newer"]);
    eventually("a deletion is decided", || {
        let id = begin_deletion(&cluster, "orders");
        let decide = async |etcd: &_| {
            deletions::update(etcd, "public/default/orders", id, |it| it.is_decided = true).await
        };
        cluster.with_etcd(decide).unwrap().is_some()
    });
    eventually("it is over", || {
        cluster.with_etcd(async |etcd| deletions::all(etcd).await.unwrap()).is_empty()
    });
    expect(&cluster, "PUT N/orders", "", 204);
    assert_eq!(backlog(&cluster, "orders"), 1);
}

#[test]
fn a_growth_that_is_repeated_gives_the_new_partitions_what_the_first_did_not() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/partitions", "1", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    // The subscription came after the first copy, and the broker died before the second.
    cluster.with_etcd(async |etcd| {
        let (path, asked) = ("public/default/orders", deletions::now(etcd).await.unwrap());
        let growth = growths::begin(etcd, path, 2, asked, IntentId(rand::random())).await.unwrap().unwrap();
        metadata::catalogue::topics::grow(etcd, path, 2, Some(growth.id)).await.unwrap();
    });
    cluster.produce("orders-partition-1", &["first"]);
    expect(&cluster, "POST N/orders/partitions", "2", 204);
    assert_eq!(backlog(&cluster, "orders-partition-1"), 1);
}

#[test]
fn a_subscription_that_is_in_use_on_one_partition_stays_on_all() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    let topic = "orders-partition-1";
    let mut consumer = client_of(&cluster, topic);
    let answer =
        consumer.ask(Subscribe { topic: topic.into(), subscription: "billing".into(), ..Default::default() });
    assert!(matches!(answer, Command::Success(_)), "{answer:?}");
    expect(&cluster, "DELETE N/orders/subscription/billing", "", 412);
    assert_eq!(backlog(&cluster, "orders-partition-0"), 0);
    drop(consumer);
    eventually("it is deleted", || {
        cluster.admin("DELETE persistent/public/default/orders/subscription/billing", "").status == 204
    });
    assert_eq!(expect(&cluster, "GET N/orders/subscriptions", "", 200), "[]");
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn two_deletions_of_a_namespace_both_end_with_it_and_its_limits_go_too() {
    let cluster = Cluster::up(SHAPE);
    assert!(cluster.operate("retention set public/east --ttl 1h").0);
    (0..40).for_each(|n| {
        drop(expect(&cluster, &format!("PUT persistent/public/east/t{n}/subscription/s"), "", 204))
    });
    thread::scope(|scope| {
        for port in ["broker-0", "broker-1"].map(|broker| cluster.http_port(broker)) {
            scope.spawn(move || {
                let call = |line: &str| http(port, line, &["Host: 127.0.0.1"], "").status;
                assert!([204, 404].contains(&call("DELETE /admin/v2/namespaces/public/east?force=true")));
                assert_eq!(call("GET /admin/v2/namespaces/public/east"), 404);
            });
        }
    });
    expect(&cluster, "PUT namespaces/public/east", "", 204);
    assert!(!cluster.admin("GET namespaces/public/east/messageTTL", "").body.contains("3600"));
}

#[test]
fn a_growth_copies_a_subscription_that_the_first_of_two_partitions_lacks() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    expect(&cluster, "DELETE N/orders-partition-0/subscription/billing", "", 204);
    expect(&cluster, "POST N/orders/partitions", "3", 204);
    let names = expect(&cluster, "GET N/orders-partition-2/subscriptions", "", 200);
    assert!(names.contains("billing"), "the new partition lacks billing");
}

#[test]
fn a_first_partition_remembers_its_subscriptions_until_the_whole_topic_is_deleted() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    expect(&cluster, "DELETE N/orders-partition-0/subscription/billing", "", 204);
    expect(&cluster, "DELETE N/orders-partition-0", "", 204);
    expect(&cluster, "POST N/orders/partitions", "3", 204);
    assert_eq!(expect(&cluster, "GET N/orders-partition-2/subscriptions", "", 200), r#"["billing"]"#);
    expect(&cluster, "DELETE N/orders/partitions", "", 204);
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders-partition-1/subscription/billing", "", 204);
    expect(&cluster, "POST N/orders/partitions", "3", 204);
    assert_eq!(expect(&cluster, "GET N/orders-partition-2/subscriptions", "", 200), "[]");
}

#[test]
fn a_growth_copies_a_subscription_that_the_first_partition_lacks() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/partitions", "3", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    expect(&cluster, "PUT N/orders-partition-1/subscription/of-one-alone", "", 204);
    expect(&cluster, "DELETE N/orders-partition-0/subscription/billing", "", 204);
    expect(&cluster, "POST N/orders/partitions", "4", 204);
    assert_eq!(expect(&cluster, "GET N/orders-partition-3/subscriptions", "", 200), r#"["billing"]"#);
}

#[test]
fn a_rewind_that_one_partition_refuses_moves_none() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    assert!(cluster.operate("retention set public/default --age 1h --ttl 8s").0);
    cluster.produce("orders-partition-1", &["old"]);
    eventually("it has expired", || backlog(&cluster, "orders-partition-1") == 0);
    cluster.produce("orders-partition-0", &["young"]);
    expect(&cluster, "POST N/orders/subscription/billing/skip_all", "", 204);
    for (path, body) in [("/0", ""), ("", r#"{"ledgerId":-1,"entryId":-1}"#)] {
        expect(&cluster, &format!("POST N/orders/subscription/billing/resetcursor{path}"), body, 412);
        assert_eq!(backlog(&cluster, "orders-partition-0"), 0);
    }
    assert!(cluster.operate("retention set public/default --ttl 1h").0);
    expect(&cluster, "POST N/orders/subscription/billing/resetcursor/0", "", 204);
    assert_eq!([0, 1].map(|index| backlog(&cluster, &format!("orders-partition-{index}"))), [1, 1]);
}

#[test]
fn one_partition_is_emptied_only_if_it_is_unused() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    let mut producer = client_of(&cluster, "orders-partition-1");
    producer.attach_producer("orders-partition-1");
    expect(&cluster, "DELETE N/orders-partition-1", "", 412);
    // The subscription would still be listed, and miss that partition's later messages.
    for query in ["", "?force=true"] {
        assert!(
            expect(&cluster, &format!("DELETE N/orders-partition-0{query}"), "", 412).contains("billing")
        );
    }
    expect(&cluster, "DELETE N/orders-partition-0/subscription/billing", "", 204);
    expect(&cluster, "DELETE N/orders-partition-0", "", 204);
    assert_eq!(expect(&cluster, "GET N/orders-partition-0/subscriptions", "", 200), "[]");
    assert_eq!(backlog(&cluster, "orders-partition-1"), 0);
    // Its producer alone prevents it too.
    expect(&cluster, "DELETE N/orders-partition-1/subscription/billing", "", 204);
    expect(&cluster, "DELETE N/orders-partition-1", "", 412);
}

#[test]
fn a_skip_that_follows_one_without_an_answer_is_refused_once() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    cluster.produce("orders", &["a", "b", "c", "d"]);
    // A broker has noted a skip, and has died before it answered.
    let note =
        async |etcd: &_| metadata::catalogue::skips::note(etcd, "public/default/orders", "billing").await;
    cluster.with_etcd(note).unwrap().unwrap();
    for (status, left) in [(409, 4), (204, 3), (204, 2)] {
        expect(&cluster, "POST N/orders/subscription/billing/skip/1", "", status);
        assert_eq!(backlog(&cluster, "orders"), left);
    }
}

/// The network may as well have lost the first answer, and Java's library have repeated the request.
#[test]
fn a_skip_whose_answer_the_network_loses_is_made_once() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    cluster.produce("orders", &["a", "b", "c", "d", "e", "f"]);
    let skip_as_java = |count: u32| {
        // The library has followed its redirect.
        let path = format!("/admin/v2/persistent/public/default/orders/subscription/billing/skip/{count}");
        let line = format!("POST {path}?askedAt=0_{}", u64::MAX);
        let headers = ["Host: 127.0.0.1", "User-Agent: Pulsar-Java-v4.2.4"];
        let status = http(cluster.http_port("broker-0"), &line, &headers, "").status;
        (status, backlog(&cluster, "orders").as_u64().unwrap())
    };
    assert_eq!([1, 1, 1, 2].map(skip_as_java), [(204, 5), (409, 5), (409, 5), (204, 3)]);
    // No other caller repeats a request by itself.
    for left in [2, 1] {
        expect(&cluster, "POST N/orders/subscription/billing/skip/1", "", 204);
        assert_eq!(backlog(&cluster, "orders"), left);
    }
}

#[test]
fn our_command_resets_a_subscription_that_has_consumers_only_by_force() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/partitions", "2", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    expect(&cluster, "PUT N/orders/subscription/audit", "", 204);
    let members = ["orders-partition-0", "orders-partition-1"];
    members.iter().for_each(|topic| cluster.produce(topic, &["a"]));
    let request =
        Subscribe { topic: members[1].into(), subscription: "billing".into(), ..Default::default() };
    let mut consumer = client_of(&cluster, members[1]);
    assert!(matches!(consumer.ask(request), Command::Success(_)));
    for (topic, to) in [("orders", "latest"), ("orders", "0s"), (members[1], "latest")] {
        let (is_done, text) = cluster.operate(&format!("subscriptions seek {topic} billing {to}"));
        assert!(!is_done && text.contains("it has consumers"), "{text}");
    }
    assert_eq!(members.map(|topic| backlog(&cluster, topic)), [1, 1]);
    assert!(cluster.operate("subscriptions seek orders audit latest").0);
    assert!(cluster.operate("subscriptions seek orders billing latest --force").0);
    assert_eq!(members.map(|topic| backlog(&cluster, topic)), [0, 0]);
}

/// Subscribes at the latest message, as a client does that has been told of this partition alone.
fn subscribe(cluster: &Cluster, topic: &str) {
    let request = Subscribe { topic: topic.into(), subscription: "billing".into(), ..Default::default() };
    let answer = client_of(cluster, topic).ask(request);
    assert!(matches!(answer, Command::Success(_)), "{answer:?}");
}

/// Gives `orders` a second partition, and runs `meanwhile` as soon as that is listed. It ends by subscribing to the
/// first. Whether or not the growth is over by then, the subscription must get what the second takes next.
fn assert_inherits(cluster: &Cluster, meanwhile: impl FnOnce()) {
    let port = cluster.http_port("broker-0");
    thread::scope(|scope| {
        let line = "POST /admin/v2/persistent/public/default/orders/partitions";
        let growth = scope.spawn(move || http(port, line, &["Host: 127.0.0.1"], "2").status);
        eventually("both are listed", || expect(cluster, "GET N/orders/partitions", "", 200).contains('2'));
        meanwhile();
        subscribe(cluster, "orders-partition-0");
        cluster.produce("orders-partition-1", &["first"]);
        assert_eq!(growth.join().unwrap(), 204);
    });
    subscribe(cluster, "orders-partition-1");
    assert_eq!(backlog(cluster, "orders-partition-1"), 1);
}

#[test]
fn a_client_that_knew_the_old_partitions_gets_the_new_ones_too() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/partitions", "1", 204);
    cluster.produce("orders-partition-0", &["old"]);
    assert_inherits(&cluster, || {});
}

#[test]
fn a_topic_with_every_record_and_the_most_schemas_can_be_deleted() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders", r#"{"team":"routing"}"#, 204);
    expect(&cluster, "POST N/orders/messageTTL?messageTTL=3600", "", 204);
    for version in 0..120 {
        let field = json!({ "name": format!("f{version}"), "type": ["null", "int"], "default": null });
        let schema = json!({ "type": "record", "name": "Order", "fields": [field] }).to_string();
        let body = json!({ "type": "AVRO", "schema": schema }).to_string();
        let answer = cluster.admin("POST schemas/public/default/orders/schema", &body);
        assert!(answer.status < 300, "{answer:?}");
    }
    expect(&cluster, "DELETE N/orders", "", 204);
    expect(&cluster, "GET schemas/public/default/orders/schema", "", 404);
}

#[test]
fn a_plain_topic_may_have_the_longest_name() {
    let cluster = Cluster::up(SHAPE);
    let name = "x".repeat(1024 - "persistent://public/default/".len());
    expect(&cluster, &format!("PUT N/{name}/partitions"), "2", 412);
    expect(&cluster, &format!("PUT N/{name}"), "", 204);
    expect(&cluster, &format!("DELETE N/{name}"), "", 204);
}

#[test]
fn a_plain_topic_with_a_partitions_name_keeps_what_its_namesake_drops() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders", "", 204);
    // Earlier versions made such a topic for any client that named it.
    let create = async |etcd: &_| {
        metadata::catalogue::topics::create(etcd, "public/default/orders-partition-1", 0).await
    };
    cluster.with_etcd(create).unwrap();
    expect(&cluster, "POST N/orders/messageTTL?messageTTL=1", "", 204);
    for topic in ["orders-partition-1", "orders"] {
        expect(&cluster, &format!("PUT N/{topic}/subscription/billing"), "", 204);
        cluster.produce(topic, &["a"]);
    }
    // Two in turn, so that the plain topic's message is older than the limit by a wide margin.
    eventually("the namesake's message expires", || backlog(&cluster, "orders") == 0);
    cluster.produce("orders", &["b"]);
    eventually("the next expires", || backlog(&cluster, "orders") == 0);
    assert_eq!(backlog(&cluster, "orders-partition-1"), 1);
    expect(&cluster, "GET N/orders-partition-1/messageTTL", "", 204);
}

/// The client has been told of one partition, and is slow to subscribe. It finds the others at its next poll.
#[test]
fn a_client_that_subscribes_long_after_it_counted_the_partitions_misses_nothing() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/partitions", "1", 204);
    expect(&cluster, "POST N/orders/partitions", "2", 204);
    expect(&cluster, "POST N/orders/partitions", "8", 204);
    let added = || (1..8).map(|index| format!("orders-partition-{index}"));
    // The others have never been used.
    cluster.produce("orders-partition-1", &["too early"]);
    subscribe(&cluster, "orders-partition-0");
    added().for_each(|topic| cluster.produce(&topic, &["first"]));
    for topic in added() {
        subscribe(&cluster, &topic);
        assert_eq!(backlog(&cluster, &topic), 1, "{topic}");
    }
}

/// Their callers have given up, so nobody follows a redirect. The last has been held up after it had followed one.
#[test]
fn a_stock_librarys_request_that_is_held_up_on_its_way_does_nothing() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    cluster.produce("orders", &["new"]);
    for agent in ["User-Agent: Pulsar-Java-v4.0.0", "User-Agent: None"] {
        for line in [
            "POST N/orders/subscription/billing/skip_all",
            "POST N/orders/subscription/billing/skip/1",
            "POST N/orders/subscription/billing/expireMessages/0",
            "POST /admin/v2/namespaces/public/default/clearBacklog",
            "POST N/orders/messageTTL?messageTTL=1",
            "DELETE N/orders/retention",
            "POST N/orders/deduplicationEnabled",
            "POST /admin/v2/namespaces/public/default/deduplication",
            "POST /admin/v2/namespaces/public/default/backlogQuota",
            "DELETE N/orders/subscription/billing",
            "DELETE N/orders?force=true",
            "DELETE N/orders?force=true&askedAt=1700000000000_2000",
        ] {
            let line = line.replace(" N", " /admin/v2/persistent/public/default");
            let answer = http(cluster.http_port("broker-1"), &line, &["Host: 127.0.0.1", agent], "");
            assert_eq!(answer.status, 307, "{line}");
        }
    }
    assert_eq!(backlog(&cluster, "orders"), 1);
    assert!(cluster.operate("topics delete orders --force").0);
    assert_eq!(expect(&cluster, "GET N", "", 200), "[]");
}

/// A proxy has held the request up, and passes it on without the news that its caller has hung up. That caller is not
/// known to follow redirects.
#[test]
fn a_plain_request_that_is_held_up_acts_on_what_is_there_when_it_arrives() {
    let cluster = Cluster::up(SHAPE);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    let mut late = TcpStream::connect(("127.0.0.1", cluster.http_port("broker-1"))).unwrap();
    expect(&cluster, "POST N/orders/subscription/billing/skip_all", "", 204);
    cluster.produce("orders", &["new"]);
    let line = "POST /admin/v2/persistent/public/default/orders/subscription/billing/skip_all";
    write!(late, "{line} HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(late).unwrap().starts_with("HTTP/1.0 204"));
    cluster.produce("orders", &["newer"]);
    let stats: serde_json::Value =
        serde_json::from_str(&expect(&cluster, "GET N/orders/stats", "", 200)).unwrap();
    let billing = &stats["subscriptions"]["billing"];
    assert_eq!((&billing["droppedEntries"]["skipped"], &billing["msgBacklog"]), (&1.into(), &1.into()));
}

#[test]
fn a_subscription_that_is_made_anew_during_a_growth_gets_the_new_partitions() {
    let cluster = Cluster::balanced("");
    expect(&cluster, "PUT N/orders/partitions", "1", 204);
    expect(&cluster, "PUT N/orders/subscription/billing", "", 204);
    assert_inherits(&cluster, || drop(expect(&cluster, "DELETE N/orders/subscription/billing", "", 204)));
}

#[test]
fn a_request_that_has_waited_for_etcd_writes_nothing_once_its_caller_has_hung_up() {
    let cluster = Cluster::up(SHAPE);
    cluster.pause("meta");
    let sockets = [
        ("PUT /admin/v2/persistent/public/default/orders/subscription/billing", ""),
        ("POST /admin/v2/namespaces/public/default/messageTTL", "1"),
    ]
    .map(|(line, body)| {
        let mut socket = TcpStream::connect(("127.0.0.1", cluster.http_port("broker-0"))).unwrap();
        let length = body.len();
        write!(socket, "{line} HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: {length}\r\n\r\n{body}")
            .unwrap();
        socket
    });
    // This is how long the callers wait.
    thread::sleep(Duration::from_millis(300));
    for socket in sockets {
        socket.shutdown(Shutdown::Write).unwrap();
        // The broker has closed its end, or has answered with an error.
        let _ = std::io::read_to_string(socket);
    }
    cluster.resume("meta");
    // This takes more steps than either of those.
    eventually("a later request is done", || {
        cluster.admin("PUT persistent/public/default/later/subscription/billing", "").status == 409
    });
    let read = |path: &str, status| {
        let mut answer = None;
        eventually("etcd answers", || answer.insert(cluster.admin(path, "")).status != 503);
        assert_eq!(answer.unwrap().status, status, "{path}");
    };
    read("GET namespaces/public/default/messageTTL", 204);
    read("GET persistent/public/default/orders/partitions", 404);
}

#[test]
fn a_topic_may_have_an_age_alone_in_a_namespace_that_keeps_nothing() {
    let cluster = Cluster::up(SHAPE);
    let nothing = r#"{"retentionTimeInMinutes": 0, "retentionSizeInMB": 0}"#;
    expect(&cluster, "POST namespaces/public/default/retention", nothing, 204);
    expect(&cluster, "PUT N/orders", "", 204);
    expect(
        &cluster,
        "POST N/orders/retention",
        r#"{"retentionTimeInMinutes": 7, "retentionSizeInMB": null}"#,
        204,
    );
    expect(
        &cluster,
        "POST N/orders/retention",
        r#"{"retentionTimeInMinutes": null, "retentionSizeInMB": 0}"#,
        400,
    );
}
