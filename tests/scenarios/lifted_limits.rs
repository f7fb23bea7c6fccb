//! A limit that has been lifted drops nothing, whether its broker has not heard of that or etcd has forgotten it.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use metadata::catalogue::settings;
use metadata::limits;
use pulsar_wire::{Command, Flow, Subscribe};

use crate::harness::{Cluster, RawClient, Snapshot, assert_mentions, eventually};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1 --shards 1";
const TTL: &str = "namespaces/public/default/messageTTL";
const TOPIC: &str = "persistent/public/default/topic";

#[track_caller]
fn call(cluster: &Cluster, method: &str, path: &str, body: &str) {
    let answer = cluster.admin(&format!("{method} {path}"), body);
    assert_eq!(answer.status, 204, "{method} {path}: {}", answer.body);
}

/// Takes the steps of the admin API, as another broker would that has no shard.
fn lift_without_a_broker(cluster: &Cluster) {
    let lift = async |etcd: &metadata::Client| {
        settings::change_retention(etcd, "public/default", |it| it.ttl_seconds = None).await.ok()?;
        let heard = limits::await_brokers(etcd, "public/default", None, |_| None);
        tokio::join!(limits::await_saved(etcd, etcd.settings()), heard);
        metadata::Copies::follow(etcd).cover(etcd.catalogue_written()).await;
        Some(())
    };
    eventually("the limit is lifted", || cluster.with_etcd(lift).is_some());
}

/// With a subscription that nobody reads, and a time to live of one second.
fn expiring() -> Cluster {
    let cluster = Cluster::up(SHAPE);
    call(&cluster, "PUT", &format!("{TOPIC}/subscription/late"), "");
    call(&cluster, "POST", TTL, "1");
    cluster
}

/// Returns once the message is well beyond that time to live.
fn produce_old(cluster: &Cluster, message: &str) {
    cluster.produce("topic", &[message]);
    let stored = Instant::now();
    eventually("it is old", || stored.elapsed() > Duration::from_secs(2));
}

/// The oldest message that the subscription still has.
fn next(cluster: &Cluster) -> String {
    cluster.produce("topic", &["fresh"]);
    cluster.consume("topic -s late -n 1").remove(0)
}

fn assert_expires(cluster: &Cluster) {
    cluster.produce("topic", &["doomed"]);
    eventually("the backlog expires", || {
        cluster.admin(&format!("GET {TOPIC}/stats"), "").body.contains(r#""msgBacklog":0"#)
    });
}

/// The storage nodes lose their copies of the catalogue too, or they would bring the lift back.
fn restore(cluster: &mut Cluster, backup: &Snapshot) {
    cluster.kill_all();
    cluster.roll_back(backup);
    for node in cluster.nodes("storage") {
        std::fs::write(cluster.data_dir(&node.name).join("catalogue"), "").unwrap();
    }
    cluster.start_all();
}

#[test]
fn a_lift_outlives_a_restore() {
    let mut cluster = expiring();
    let backup = cluster.snapshot("meta-0");
    call(&cluster, "DELETE", TTL, "");
    produce_old(&cluster, "kept");
    cluster.kill_all();
    cluster.roll_back(&backup);
    cluster.start_all();
    assert_eq!(next(&cluster), "kept");
    call(&cluster, "GET", TTL, "");
}

#[test]
fn a_restore_that_stops_no_shard_suspends_each_limit_until_it_is_set_again() {
    let mut cluster = expiring();
    let backup = cluster.snapshot("meta-0");
    call(&cluster, "DELETE", TTL, "");
    produce_old(&cluster, "kept");
    restore(&mut cluster, &backup);
    eventually("the broker says so", || {
        cluster.metric("broker", "ledgerline_broker_limits_unconfirmed") > 0.0
    });
    assert_eq!(cluster.metric("broker", "ledgerline_broker_shards_forked"), 0.0);

    // Another limit of the same record confirms only itself.
    assert!(cluster.operate("retention set public/default --age 1000h").0);
    assert_mentions(&cluster.operate("retention confirm").1, &["public/default: ttl 1s", "--yes"]);
    assert_eq!(next(&cluster), "kept");
    call(&cluster, "POST", TTL, "1");
    assert_expires(&cluster);
}

#[test]
fn a_restore_that_stops_a_shard_suspends_the_limits_until_they_are_confirmed() {
    let mut cluster = expiring();
    let backup = cluster.snapshot("meta-0");
    cluster.restart("broker");
    cluster.produce("topic", &["lost"]);
    restore(&mut cluster, &backup);
    eventually("the shard stops", || cluster.metric("broker", "ledgerline_broker_shards_forked") == 1.0);
    assert_mentions(&cluster.operate("retention get public/default").1, &["1s (restored"]);
    assert!(cluster.operate("retention confirm --yes").0);
    assert!(!cluster.operate("retention get public/default").1.contains("restored"));
}

#[test]
fn limits_hold_after_ordinary_cold_starts() {
    let mut cluster = expiring();
    for _ in 0..2 {
        assert_expires(&cluster);
        cluster.kill_all();
        cluster.start_all();
    }
    assert_expires(&cluster);
}

/// A way to a port that can be cut. It has the connections that pass, or `None` while it is cut.
struct Wire(Arc<Mutex<Option<Vec<TcpStream>>>>);

impl Wire {
    /// Returns it with the port at which it begins.
    fn to(port: u16) -> (Self, u16) {
        let (listener, passing) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Some(Vec::new()))));
        let wire = (Self(Arc::clone(&passing)), listener.local_addr().unwrap().port());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Some(passing) = &mut *passing.lock().unwrap() else { continue };
                let Ok(far) = TcpStream::connect(("127.0.0.1", port)) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    thread::spawn(move || {
                        (to.set_nodelay(true), io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
                    });
                }
                passing.push(near);
            }
        });
        wire
    }

    fn cut(&self) {
        self.0
            .lock()
            .unwrap()
            .take()
            .into_iter()
            .flatten()
            .for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
    }

    fn mend(&self) {
        *self.0.lock().unwrap() = Some(Vec::new());
    }
}

#[test]
fn a_broker_that_is_cut_off_from_etcd_drops_nothing_by_a_limit_that_is_lifted_meanwhile() {
    let mut cluster = expiring();
    let (wire, port) = Wire::to(cluster.node("meta-0").ports[0]);
    cluster.configure("broker", &format!(r#"etcd=["http://127.0.0.1:{port}"]"#));
    cluster.restart("broker");
    assert_expires(&cluster);
    wire.cut();
    lift_without_a_broker(&cluster);
    produce_old(&cluster, "kept");
    let stored = Instant::now();
    eventually("housekeeping has looked", || stored.elapsed() > Duration::from_secs(9));
    wire.mend();
    assert_eq!(next(&cluster), "kept");
}

#[test]
fn a_lift_that_has_reached_only_etcd_is_not_read_back_while_the_old_limit_can_act() {
    let mut cluster = Cluster::init(SHAPE);
    let (wire, port) = Wire::to(cluster.node("meta-0").ports[0]);
    cluster.configure("storage", &format!(r#"etcd=["http://127.0.0.1:{port}"]"#));
    cluster.start_all();
    call(&cluster, "PUT", &format!("{TOPIC}/subscription/late"), "");
    call(&cluster, "POST", TTL, "1");
    assert_expires(&cluster);
    // The seats would now tell an owner that has lost etcd too that the time to live still holds.
    wire.cut();
    // This is the first step of a lift, which then waits for the storage nodes and fails.
    let lift =
        async |etcd: &_| settings::change_retention(etcd, "public/default", |it| it.ttl_seconds = None).await;
    eventually("etcd has the lift", || cluster.with_etcd(lift).is_ok());
    let paths = [TTL, "namespaces/public/default", &format!("{TOPIC}/messageTTL?applied=true")];
    for path in paths {
        let answer = cluster.admin(&format!("GET {path}"), "");
        assert_eq!(answer.status, 503, "{path} reads as lifted: {}", answer.body);
    }
    eventually("limits that have not changed can be read", || {
        cluster.admin(&format!("GET {TOPIC}/messageTTL"), "").status == 204
    });
    wire.mend();
    eventually("the lift can be read", || cluster.admin(&format!("GET {TTL}"), "").status == 204);
}

#[test]
fn a_subscription_goes_on_past_an_expired_message_while_etcd_is_away() {
    let cluster = expiring();
    let mut consumer =
        RawClient::connect(RawClient::connect(cluster.node("broker-0").ports[0]).owner_port("topic"));
    let answer =
        consumer.ask(Subscribe { topic: "topic".into(), subscription: "late".into(), ..Default::default() });
    assert!(matches!(answer, Command::Success(_)), "{answer:?}");
    cluster.pause("meta");
    let paused = Instant::now();
    eventually("etcd's last word has run out", || paused.elapsed() > records::LIMITS_LEASE);
    produce_old(&cluster, "expired");
    assert!(first_for(&mut consumer, &cluster).ends_with(b"fresh"));
}

/// What a consumer is sent for one permit, while fresh messages keep coming.
fn first_for(consumer: &mut RawClient, cluster: &Cluster) -> Vec<u8> {
    let mut flow = Vec::new();
    pulsar_wire::encode(&Flow { consumer_id: 0, permits: 1 }.into(), None, &mut flow);
    consumer.write(&flow);
    let mut first = None;
    eventually("a later message arrives", || {
        cluster.produce("topic", &["fresh"]);
        first = consumer.exchange(Command::Ping, None).unwrap().body;
        first.is_some()
    });
    first.unwrap().bytes.to_vec()
}

/// No broker runs when the limit is lifted, so no shard can remember that.
#[test]
fn a_restore_from_before_a_lift_that_no_shard_had_saved_suspends_the_limit() {
    let mut cluster = expiring();
    cluster.kill("broker");
    let backup = cluster.snapshot("meta-0");
    lift_without_a_broker(&cluster);
    restore(&mut cluster, &backup);
    cluster.produce("topic", &["kept"]);
    let is_dropped = || cluster.admin(&format!("GET {TOPIC}/stats"), "").body.contains(r#""msgBacklog":0"#);
    eventually("the limit acts, or is suspended", || {
        is_dropped() || cluster.metric("broker", "ledgerline_broker_limits_unconfirmed") > 0.0
    });
    assert!(!is_dropped(), "the lifted limit has dropped a message");
}

#[test]
fn a_restore_does_not_let_deduplication_drop_messages_again() {
    const SWITCH: &str = "namespaces/public/default/deduplication";
    let mut cluster = Cluster::up(SHAPE);
    call(&cluster, "POST", SWITCH, "true");
    let backup = cluster.snapshot("meta-0");
    call(&cluster, "POST", SWITCH, "false");
    restore(&mut cluster, &backup);
    cluster.produce("topic", &["the shard is open"]);
    let mut producer =
        RawClient::connect(RawClient::connect(cluster.node("broker-0").ports[0]).owner_port("topic"));
    producer.attach_producer("topic");
    producer.publish(5);
    let mut is_stored = || {
        producer.write(&RawClient::send_frame(4));
        let Some(Command::SendReceipt(receipt)) = producer.next() else {
            producer.attach_producer("topic");
            return false;
        };
        assert!(receipt.message_id.entry >= 0, "the restored policy has dropped a new message");
        true
    };
    eventually("the broker says that the policy is suspended", || {
        assert!(!is_stored(), "a repeat is stored, although the policy may still be wanted");
        cluster.metric("broker", "ledgerline_broker_limits_unconfirmed") > 0.0
    });
    assert_mentions(&cluster.operate("retention confirm").1, &["public/default: deduplication", "--yes"]);
    assert!(!is_stored());
    eventually("it is turned off again", || cluster.admin(&format!("POST {SWITCH}"), "false").status == 204);
    eventually("the send is stored", is_stored);
}
