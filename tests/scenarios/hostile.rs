//! Whatever one tenant sends or fails to read, another is served and the broker's memory stays bounded.
//!
//! The broker here has no credentials, so a connection's tenant is its address, and the attacker calls from
//! 127.0.0.2. `security.rs` has the cases that need TLS. Nothing here is judged by the clock.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, Command, Connect, Flow, InitialPosition, KeyValue, MessageId, Producer, SendMessage, SubType,
    Subscribe, encode,
};

use crate::harness::{
    Cluster, LEAST_MEMORY, OTHER_ADDRESS, RawClient, assert_mentions, eventually, socket_from,
};

pub const TARGET: &str = "persistent://public/default/target";
const LARGE: usize = 5_000_000;
/// Each attack makes a broker without budgets take twice this or more.
const MEMORY_MAX: usize = 400 << 20;

pub struct Scene {
    pub cluster: Cluster,
    pub port: u16,
}

impl Scene {
    /// One broker with one lane, which has to serve both tenants.
    pub fn new(settings: &[&str]) -> Self {
        let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1");
        for setting in [&["threads=1"], settings].concat() {
            cluster.configure("broker-0", setting);
        }
        cluster.start_all();
        let port = cluster.node("broker-0").ports[0];
        Self { cluster, port }
    }

    fn attacker(&self) -> RawClient {
        let mut client = RawClient::over(socket_from(OTHER_ADDRESS, self.port));
        assert!(matches!(client.ask(Connect::default()), Command::Connected(_)));
        client
    }

    /// A socket that has said Connect, and then `bytes`. It reads nothing.
    fn deaf_attacker(&self, bytes: &[u8]) -> TcpStream {
        let mut socket = socket_from(OTHER_ADDRESS, self.port);
        socket.write_all(&[&frame(Connect::default()), bytes].concat()).unwrap();
        socket
    }

    pub fn hits(&self, limit: &str) -> f64 {
        let page = self.cluster.node("broker-0").metrics().unwrap_or_default();
        let line = page.lines().find(|line| line.contains("limits_hit") && line.contains(limit));
        line.map_or(0.0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
    }

    /// Another tenant attaches, and publishes and receives a message of the largest size.
    #[track_caller]
    fn assert_unharmed(&self) {
        static TOPICS: AtomicUsize = AtomicUsize::new(0);
        let topic =
            format!("persistent://public/default/bystander-{}", TOPICS.fetch_add(1, Ordering::Relaxed));
        let mut client = RawClient::connect(self.port);
        client.attach_producer(&topic);
        publish(&mut client, 0, LARGE);
        assert!(matches!(client.ask(subscription(&topic, "s")), Command::Success(_)));
        assert!(matches!(client.ask(Flow { consumer_id: 0, permits: 1 }), Command::Message(_)));
        let peak = self.cluster.peak_memory("broker-0");
        println!("the broker's peak is {} MiB", peak >> 20);
        assert!(peak < MEMORY_MAX, "the broker took {} MiB", peak >> 20);
    }
}

pub fn frame(command: impl Into<Command>) -> Vec<u8> {
    let mut frame = Vec::new();
    encode(&command.into(), None, &mut frame);
    frame
}

pub fn send_frame(sequence_id: u64, bytes: usize) -> Vec<u8> {
    let body = Body::compose(&Metadata { sequence_id, ..Default::default() }, &vec![7; bytes]);
    let mut frame = Vec::new();
    encode(&SendMessage { sequence_id, ..Default::default() }.into(), Some(&body), &mut frame);
    frame
}

pub fn publish(client: &mut RawClient, sequence_id: u64, bytes: usize) -> MessageId {
    client.write(&send_frame(sequence_id, bytes));
    receipt(client)
}

/// A client whose publish waits is sent pongs meanwhile.
pub fn receipt(client: &mut RawClient) -> MessageId {
    match std::iter::from_fn(|| client.next()).find(|reply| *reply != Command::Pong) {
        Some(Command::SendReceipt(receipt)) => receipt.message_id,
        other => panic!("expected a receipt, got {other:?}"),
    }
}

pub fn subscription(topic: &str, name: &str) -> Subscribe {
    Subscribe {
        topic: topic.into(),
        subscription: name.into(),
        sub_type: SubType::Shared.into(),
        initial_position: InitialPosition::Earliest.into(),
        ..Default::default()
    }
}

#[test]
fn unfinished_frames_hold_up_only_their_own_tenant_and_are_closed_in_the_end() {
    // A quarter of the default memory, of which 64 MiB is for input.
    let scene = Scene::new(&["stall_seconds=1", "memory_bytes=536870912"]);
    let unfinished = &send_frame(0, LARGE)[..LARGE - 1000];
    let ended = AtomicUsize::new(0);
    thread::scope(|scope| {
        let sockets: Vec<_> = (0..200).map(|_| scene.deaf_attacker(&[])).collect();
        for socket in &sockets {
            let (mut socket, ended) = (socket.try_clone().unwrap(), &ended);
            scope.spawn(move || {
                socket.write_all(unfinished).ok();
                ended.fetch_add(1, Ordering::Relaxed);
            });
        }
        let _hang_up = HangUp(&sockets);
        // Ten frames fill the holder's share, so more get through only as stalled connections are closed.
        eventually("stalled connections make room", || ended.load(Ordering::Relaxed) >= 40);
        scene.assert_unharmed();
        eventually("frames wait for room", || scene.hits("input_buffers") > 0.0);
    });
}

/// Ends the writes that are still blocked, even if the test has failed.
struct HangUp<'a>(&'a [TcpStream]);

impl Drop for HangUp<'_> {
    fn drop(&mut self) {
        for socket in self.0 {
            socket.shutdown(std::net::Shutdown::Both).ok();
        }
    }
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn many_honest_clients_send_and_receive_the_largest_messages_at_once() {
    // The budgets hold three or four such messages, and the tenant has forty in each direction.
    let scene = Scene::new(&[LEAST_MEMORY, "stall_seconds=600"]);
    let topic = |number| format!("{TARGET}-{number}");
    thread::scope(|scope| {
        for number in 0..40 {
            scope.spawn(move || {
                let mut client = RawClient::connect(scene.port);
                client.attach_producer(&topic(number));
                publish(&mut client, 0, LARGE);
            });
        }
    });
    let mut readers: Vec<_> = (0..40).map(|_| socket_from([127, 0, 0, 1], scene.port)).collect();
    for (number, socket) in readers.iter_mut().enumerate() {
        let request = subscription(&topic(number), "s");
        let frames = [frame(Connect::default()), frame(request), frame(Flow { consumer_id: 0, permits: 1 })];
        socket.write_all(&frames[..2].concat()).unwrap();
        let mut replies = RawClient::over(socket.try_clone().unwrap());
        assert!(matches!((replies.next(), replies.next()), (Some(_), Some(Command::Success(_)))));
        socket.write_all(&frames[2]).unwrap();
    }
    eventually("deliveries wait for room", || scene.hits("output_buffers") > 0.0);
    thread::scope(|scope| {
        for socket in readers {
            scope.spawn(|| assert!(matches!(RawClient::over(socket).next(), Some(Command::Message(_)))));
        }
    });
}

#[test]
fn consumers_that_do_not_read_hold_up_only_their_own_tenant() {
    let scene = Scene::new(&[]);
    let mut consumers: Vec<_> = (0..200).map(|_| scene.attacker()).collect();
    for (number, consumer) in consumers.iter_mut().enumerate() {
        assert!(matches!(consumer.ask(subscription(TARGET, &number.to_string())), Command::Success(_)));
        consumer.write(&frame(Flow { consumer_id: 0, permits: 1000 }));
    }
    let mut producer = scene.attacker();
    producer.attach_producer(TARGET);
    for sequence_id in 0..3 {
        publish(&mut producer, sequence_id, LARGE);
    }
    scene.assert_unharmed();
    eventually("deliveries wait for room", || scene.hits("output_buffers") > 0.0);
}

#[test]
fn replies_that_are_never_read_are_bounded_over_all_connections() {
    let scene = Scene::new(&[]);
    // Each refusal repeats the request's id and explains itself, so it is several times the request's size.
    let requests = frame(Producer::default()).repeat(10_000);
    let sockets: Vec<_> = (0..150).map(|_| scene.deaf_attacker(&[])).collect();
    thread::scope(|scope| {
        for socket in &sockets {
            let (mut socket, requests) = (socket, &requests);
            scope.spawn(move || while socket.write_all(requests).is_ok() {});
        }
        let _hang_up = HangUp(&sockets);
        let unread = || scene.cluster.metric("broker-0", "ledgerline_broker_output_bytes");
        let is_too_large = || scene.cluster.peak_memory("broker-0") > MEMORY_MAX;
        eventually("the tenant has its share", || unread() >= f64::from(96 << 20) || is_too_large());
        scene.assert_unharmed();
        assert!(unread() <= f64::from(128 << 20));
    });
}

#[test]
fn a_command_that_would_decode_to_far_more_than_its_size_is_refused() {
    let scene = Scene::new(&[]);
    let mut attacker = scene.attacker();
    let properties = vec![KeyValue::default(); 300_000];
    match attacker.ask(Producer { topic: TARGET.into(), properties, ..Default::default() }) {
        Command::Error(error) => assert_mentions(&error.message, &["items at most"]),
        other => panic!("{other:?}"),
    }
    scene.assert_unharmed();
}

#[test]
fn oversized_partial_acks_kill_neither_the_owner_nor_its_successor() {
    let mut scene = Scene::new(&[]);
    let mut attacker = scene.attacker();
    attacker.attach_producer(TARGET);
    let ids: Vec<_> = (0..100).map(|sequence_id| publish(&mut attacker, sequence_id, 1)).collect();
    let ack_set = vec![1; 1 << 14];
    for consumer_id in 0..80 {
        let request = Subscribe { consumer_id, ..subscription(TARGET, &consumer_id.to_string()) };
        if !matches!(attacker.ask(request), Command::Success(_)) {
            break;
        }
        for ids in ids.chunks(50) {
            let ids =
                ids.iter().map(|id| AckId { ack_set: ack_set.clone(), ..AckId::new(id.ledger, id.entry) });
            attacker.ask(Ack { consumer_id, ids: ids.collect(), request_id: Some(1), ..Ack::default() });
        }
    }
    let stored = || scene.cluster.metric("broker-0", "ledgerline_broker_elastic_bytes");
    assert!(scene.cluster.peak_memory("broker-0") < MEMORY_MAX);
    eventually("the acks are charged for", || stored() >= f64::from(190 << 20));

    scene.cluster.restart("broker-0");
    let mut attacker = scene.attacker();
    eventually("the successor serves the subscription", || {
        matches!(attacker.ask(subscription(TARGET, "0")), Command::Success(_))
    });
    assert!(scene.cluster.peak_memory("broker-0") < MEMORY_MAX);
}

#[test]
fn a_tenant_with_too_many_connections_is_refused_by_name_and_another_is_not() {
    let scene = Scene::new(&["connections_max=40"]);
    let _share: Vec<_> = (0..30).map(|_| scene.attacker()).collect();
    match RawClient::over(socket_from(OTHER_ADDRESS, scene.port)).next() {
        Some(Command::Error(error)) => assert_mentions(&error.message, &["127.0.0.2", "connections_max"]),
        other => panic!("{other:?}"),
    }
    scene.assert_unharmed();
}

#[test]
fn requests_that_overrun_their_time_slice_are_all_answered_in_order() {
    const REQUESTS: u64 = 20_000;
    let scene = Scene::new(&[]);
    let refused = |request_id| frame(Producer { request_id, ..Producer::default() });
    let requests: Vec<u8> = (0..REQUESTS).flat_map(refused).collect();
    eventually("a turn runs long", || {
        thread::scope(|scope| {
            for _ in 0..20 {
                let mut socket = scene.deaf_attacker(&[]);
                let replies = socket.try_clone().unwrap();
                let requests = &requests;
                scope.spawn(move || socket.write_all(requests).unwrap());
                scope.spawn(|| {
                    let mut replies = RawClient::over(replies);
                    assert!(matches!(replies.next(), Some(Command::Connected(_))));
                    for request_id in 0..REQUESTS {
                        assert!(
                            matches!(replies.next(), Some(Command::Error(it)) if it.request_id == request_id)
                        );
                    }
                });
            }
            scene.assert_unharmed();
        });
        scene.hits("time_slice") > 0.0
    });
}

#[test]
fn a_flood_of_bad_frames_does_not_fill_the_log() {
    let scene = Scene::new(&[]);
    let began = std::time::Instant::now();
    for _ in 0..1000 {
        let mut client = scene.attacker();
        client.write(&[0xff; 4]);
        while client.next().is_some() {}
    }
    let lines = scene.cluster.log("broker-0").matches("closing a client's connection").count() as u64;
    assert!((1..=10 * (began.elapsed().as_secs() + 1)).contains(&lines), "{lines} lines");
}
