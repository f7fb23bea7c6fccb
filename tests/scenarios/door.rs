//! A door: one port through which clients reach every lane. The cases of the family `proxy` have stock clients and TLS.

use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::time::Duration;

use pulsar_wire::{Command, Connect, Lookup, ServerError, encode};

use crate::harness::{Cluster, OTHER_ADDRESS, RawClient, eventually, http, ledgerline, socket_from, succeed};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 2 --doors";
const CHART: &str = include_str!("../../deploy/helm/ledgerline/templates/nodes.yaml");

fn door_of(cluster: &Cluster, broker: &str) -> u16 {
    *cluster.node(broker).ports.iter().nth_back(1).unwrap()
}

fn asking_for(lane_port: u16) -> Connect {
    Connect { proxy_to_broker_url: Some(format!("127.0.0.1:{lane_port}")), ..Default::default() }
}

/// A producer on a topic of broker-1, by way of the door of broker-0.
fn relayed_producer(cluster: &Cluster) -> RawClient {
    let (door, lane) = (door_of(cluster, "broker-0"), cluster.node("broker-1").ports[0]);
    let mut lookups = RawClient::connect(door);
    let mut topics = (0..).map(|number| format!("t{number}"));
    let topic = topics.find(|topic| lookups.owner_port(topic) == lane).unwrap();
    let mut client = RawClient::open(door);
    assert!(matches!(client.ask(asking_for(lane)), Command::Connected(_)));
    client.attach_producer(&topic);
    client.publish(0);
    client
}

/// As in a container: the address that it gives out leads nowhere.
#[test]
fn the_command_line_reaches_standalone_by_an_address_that_it_does_not_know() {
    let mut cluster = Cluster::init_standalone();
    cluster.configure("standalone", "broker:advertise=127.0.0.1:1");
    cluster.start("standalone");
    let own = |words: &str| {
        succeed(ledgerline().args(words.split(' ')).args(["--url", &cluster.manifest.service_url]))
    };
    own("produce arrivals docked");
    assert!(own("consume arrivals --count 1").contains("docked"));
}

#[test]
fn only_a_lookup_that_came_through_a_door_is_sent_back_through_it() {
    let cluster = Cluster::up(SHAPE);
    let ports = [cluster.node("broker-0").ports[0], door_of(&cluster, "broker-0")];
    let answers =
        ports.map(|port| RawClient::connect(port).ask(Lookup { topic: "t".into(), ..Default::default() }));
    let flags =
        answers.map(|answer| matches!(answer, Command::LookupResponse(it) if it.proxy_through_service_url));
    assert_eq!(flags, [false, true]);
}

#[test]
fn a_relay_is_closed_by_the_takeover_and_does_not_wait_for_the_lease() {
    let cluster = Cluster::up(SHAPE);
    let mut client = relayed_producer(&cluster);
    cluster.pause("broker-1");
    assert_eq!(client.next(), None);
    let brokers = cluster.node("broker-0").ready_url.replace("/ready", "/admin/v2/brokers/ledgerline");
    let members = ledgerline::manifest::get(&brokers).unwrap();
    assert_eq!(members.matches("127.0.0.1").count(), 2, "{members}");
}

#[test]
fn a_lane_closes_what_a_silent_door_has_relayed() {
    // Its keep-alive would close them too, in the end.
    let cluster = Cluster::up(&format!("{SHAPE} --set broker:keep_alive_seconds=3600"));
    let _client = relayed_producer(&cluster);
    let producers = || cluster.metric("broker-1", "ledgerline_broker_producers");
    eventually("the producer is counted", || producers() == 1.0);
    cluster.pause("broker-0");
    eventually("the producer is gone", || producers() == 0.0);
}

#[test]
fn a_door_calls_nothing_but_the_lanes_of_members() {
    let cluster = Cluster::up(SHAPE);
    let outsider = TcpListener::bind("127.0.0.1:0").unwrap();
    outsider.set_nonblocking(true).unwrap();
    let (broker, storage) = (cluster.node("broker-1").ports, cluster.node("storage-0").ports);
    for port in [outsider.local_addr().unwrap().port(), storage[0], broker[1], broker[2]] {
        assert!(RawClient::open(door_of(&cluster, "broker-0")).exchange(asking_for(port), None).is_none());
    }
    assert_eq!(outsider.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_relayed_client_uses_its_own_share_of_the_connections_at_the_door_and_at_the_lane() {
    for (limited, most) in [("broker-0", 6), ("broker-1", 12)] {
        let mut cluster = Cluster::init(SHAPE);
        cluster.configure(limited, "connections_max=16");
        cluster.start_all();
        let (door, lane) = (door_of(&cluster, "broker-0"), cluster.node("broker-1").ports[0]);
        let call = |source| {
            let mut client = RawClient::over(socket_from(source, door));
            (client.exchange(asking_for(lane), None).map(|frame| frame.command), client)
        };
        let is_in = |(reply, _): &(Option<Command>, RawClient)| matches!(reply, Some(Command::Connected(_)));
        eventually("the door knows the lane", || is_in(&call([127, 0, 0, 3])));
        let greedy: Vec<_> = (0..16).map(|_| call(OTHER_ADDRESS)).collect();
        assert!((most - 1..=most).contains(&greedy.iter().filter(|call| is_in(call)).count()));
        let refusal = &greedy[15].0;
        assert!(matches!(refusal, Some(Command::Error(it)) if it.error() == ServerError::TooManyRequests));
        eventually("another address gets in", || is_in(&call([127, 0, 0, 3])));
    }
}

#[test]
fn a_relay_pushes_back_and_keeps_little() {
    // Long enough that the paused broker keeps its shards, and its lease, while the sender fills every buffer.
    let cluster = Cluster::up(&format!("{SHAPE} --set broker:failover_millis=60000"));
    let mut producer = relayed_producer(&cluster);
    let mut flood = socket_from(OTHER_ADDRESS, door_of(&cluster, "broker-0"));
    let (mut connect, mut ping) = (Vec::new(), Vec::new());
    encode(&asking_for(cluster.node("broker-1").ports[0]).into(), None, &mut connect);
    encode(&Command::Ping, None, &mut ping);
    cluster.pause("broker-1");
    flood.write_all(&connect).unwrap();
    flood.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    let megabyte = ping.repeat((1 << 20) / ping.len());
    let megabytes = (0..200).take_while(|_| flood.write_all(&megabyte).is_ok()).count();
    assert!(megabytes < 200, "the door takes whatever it is sent");
    cluster.resume("broker-1");
    producer.publish(1);
}

#[test]
fn the_charts_probe_keeps_a_broker_without_etcd_and_drops_one_without_storage() {
    let probe = CHART.split_once("readinessProbe:").unwrap().1;
    let path = probe.split_whitespace().find(|word| word.starts_with('/')).unwrap();
    let mut cluster = Cluster::up(SHAPE);
    let port = cluster.http_port("broker-0");
    let passes = |path: &str| http(port, &format!("GET {path}"), &["Host: pod.example"], "").status == 200;
    cluster.kill("meta");
    eventually("the broker misses etcd", || !passes("/ready"));
    eventually("it passes the probe", || passes(path));
    cluster.kill("storage");
    eventually("it fails the probe", || !passes(path));
}

/// Kubernetes stops updating a volume once a file that it names has left the Secret, so a retired key would stay trusted.
#[test]
fn the_chart_mounts_its_secrets_whole() {
    assert!(!CHART.contains("items:") && !CHART.contains("subPath"));
}
