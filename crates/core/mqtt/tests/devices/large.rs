//! Messages of Pulsar's clients that are not stored as a device is sent them.

use ::message::{Body, Chunk, Metadata, append_to_batch};
use pulsar_wire::{Command, Frame, Producer, SendMessage};

use super::*;

/// A truck that has subscribed, and a producer.
struct Depot {
    rig: Rig,
    truck: ClientId,
    service: ClientId,
    sequence_id: u64,
}

impl Depot {
    fn new(tuning: Tuning) -> Self {
        let mut rig = Rig::new(tuning);
        let truck = connected(&mut rig, "truck", 3600);
        exchange(&mut rig, truck, subscription("#"));
        let service = rig.connect(21);
        rig.port.listener = Some(service);
        let topic = "persistent://public/default/mqtt".into();
        rig.send(service, Producer { topic, producer_name: Some("p".into()), ..Producer::default() });
        exchange(&mut rig, truck, Vec::new());
        Self { rig, truck, service, sequence_id: 0 }
    }

    fn publish(&mut self, metadata: Metadata, payload: &[u8], chunk_bytes: usize) {
        self.sequence_id += 1;
        let (sequence_id, count) = (self.sequence_id, payload.len().div_ceil(chunk_bytes) as u32);
        let uuid = format!("p-{sequence_id}");
        for (index, part) in (0..).zip(payload.chunks(chunk_bytes)) {
            let metadata = Metadata {
                producer_name: "p",
                partition_key: Some(b"maps"),
                sequence_id,
                chunk: Some(Chunk { uuid: uuid.as_bytes(), index, count }).filter(|_| count > 1),
                chunked_bytes: if count > 1 { payload.len() as u32 } else { 0 },
                ..metadata
            };
            let command = SendMessage { sequence_id, ..SendMessage::default() }.into();
            self.rig.port.heard.clear();
            self.rig.send(self.service, Frame { command, body: Some(Body::compose(&metadata, part)) });
            self.rig.tick(None);
            assert!(self.rig.port.heard.iter().any(|command| matches!(command, Command::SendReceipt(_))));
        }
    }

    fn received(&mut self) -> Vec<Packet> {
        for _ in 0..200 {
            self.rig.settle(None);
        }
        exchange(&mut self.rig, self.truck, Vec::new())
    }
}

fn map(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index / 1000 % 251) as u8).collect()
}

fn lz4(plain: &[u8]) -> (Metadata<'static>, Vec<u8>) {
    let metadata = Metadata { compression: 1, uncompressed_size: plain.len() as u32, ..Metadata::default() };
    (metadata, lz4_flex::block::compress(plain))
}

#[test]
fn a_device_is_sent_a_chunked_message() {
    let mut depot = Depot::new(Tuning::default());
    let (small, large) = (map(8), map(3 << 20));
    let (metadata, packed) = lz4(&large);
    depot.publish(Metadata::default(), b"first", 5);
    depot.publish(Metadata::default(), &small, 4);
    depot.publish(metadata, &packed, packed.len() / 3);
    assert!(payloads(&depot.received()) == [b"first", &small[..], &large]);
}

#[test]
fn a_device_is_sent_a_message_of_over_16_mib_even_from_a_batch() {
    let (large, mut batch) = (map(17 << 20), Vec::new());
    append_to_batch(&large, &mut batch);
    for (batch_size, plain) in [(None, &large), (Some(1), &batch)] {
        let mut depot = Depot::new(Tuning::default());
        let (metadata, packed) = lz4(plain);
        depot.publish(Metadata { batch_size, ..metadata }, &packed, packed.len());
        assert!(payloads(&depot.received()) == [&large]);
    }
}

#[test]
fn an_empty_message_of_a_batch_is_sent_too() {
    let (mut depot, mut batch) = (Depot::new(Tuning::default()), Vec::new());
    append_to_batch(b"one", &mut batch);
    append_to_batch(b"", &mut batch);
    depot.publish(Metadata { batch_size: Some(2), ..Metadata::default() }, &batch, batch.len());
    assert_eq!(payloads(&depot.received()), [&b"one"[..], b""]);
}

#[test]
fn an_encrypted_batch_comes_as_it_is_with_what_opens_it() {
    let mut depot = Depot::new(Tuning::default());
    depot.publish(Metadata { is_encrypted: true, batch_size: Some(3), ..lz4(&[0; 90]).0 }, b"secret", 6);
    depot.publish(Metadata::default(), b"next", 4);
    let packets = depot.received();
    assert_eq!(payloads(&packets), [b"secret"]);
    let Packet::Publish(publish) = &packets[0] else { panic!("{packets:?}") };
    let said = publish.properties.user_properties.iter().map(|pair| format!("{}={}", pair.name, pair.value));
    assert_eq!(
        said.collect::<Vec<_>>(),
        [
            "pulsar-encryption-key= ",
            "pulsar-encrypted-part= 6",
            "pulsar-compression=LZ4 90",
            "pulsar-batch-size=3"
        ]
    );
    let receipt = v5::Pubrec::new_success(publish.qos_pid.pid().unwrap());
    assert_eq!(payloads(&exchange(&mut depot.rig, depot.truck, encode(receipt))), [b"next"]);
    assert!(depot.rig.server.lane.stats().dropped.iter().next().is_none());
}

#[test]
fn a_chunked_message_comes_again_whole_until_it_is_received() {
    let mut depot = Depot::new(Tuning::default());
    let large = map(1 << 20);
    depot.publish(Metadata::default(), &large, 300_000);
    depot.rig.restart_broker();
    for _ in 0..40 {
        depot.rig.tick(None);
    }
    let (truck, packets) = resumed(&mut depot.rig, "truck");
    let [Packet::Connack(_), Packet::Publish(publish)] = &packets[..] else { panic!("it has not come") };
    assert!(publish.payload == large);
    let receipt = v5::Pubrec::new_success(publish.qos_pid.pid().unwrap());
    assert!(matches!(exchange(&mut depot.rig, truck, encode(receipt))[..], [Packet::Pubrel(_)]));
    assert!(payloads(&resumed(&mut depot.rig, "truck").1).is_empty());
}

#[test]
fn a_chunked_broadcast_that_outgrows_the_memory_reaches_every_device() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 32 << 20;
    let mut depot = Depot::new(tuning);
    let trucks: Vec<_> =
        (0..30).map(|number| connected(&mut depot.rig, &format!("truck{number}"), 0)).collect();
    for &truck in &trucks {
        exchange(&mut depot.rig, truck, subscription("maps"));
        depot.rig.send(depot.service, Command::Pong);
    }
    depot.rig.port.congested.extend(&trucks);
    let large = map(6 << 20);
    depot.publish(Metadata::default(), &large, 2 << 20);
    depot.received();
    assert!(depot.rig.server.lane.stats().budgets.elastic_bytes < 56 << 20);
    depot.rig.port.congested.clear();
    for _ in 0..80 {
        depot.rig.tick(None);
    }
    for truck in trucks {
        assert!(payloads(&exchange(&mut depot.rig, truck, Vec::new())) == [&large]);
    }
}

#[test]
fn a_worker_that_leaves_its_share_and_returns_acks_only_what_it_has_taken() {
    let mut depot = Depot::new(Tuning::default());
    let share = "$share/jobs/#";
    let leaving = || encode(v5::Unsubscribe::new(Pid::default(), vec![share.try_into().unwrap()]));
    let [absent, worker] = ["absent", "worker"].map(|name| {
        let member = connected(&mut depot.rig, name, 3600);
        exchange(&mut depot.rig, member, subscription(share));
        member
    });
    depot.rig.input(Input::ClientClosed(absent));
    depot.received();
    let mut batch = Vec::new();
    for job in 0..300_u16 {
        append_to_batch(&job.to_be_bytes(), &mut batch);
    }
    depot.publish(Metadata { batch_size: Some(300), ..Metadata::default() }, &batch, batch.len());
    let rig = &mut depot.rig;
    let ack_of = |packet: &Packet| match packet {
        Packet::Publish(job) => encode(v5::Puback::new_success(job.qos_pid.pid().unwrap())),
        _ => Vec::new(),
    };
    let first = exchange(rig, worker, leaving()).into_iter().find(|it| matches!(it, Packet::Publish(_)));
    exchange(rig, worker, subscription(share));
    exchange(rig, worker, [ack_of(&first.unwrap()), leaving()].concat());
    let (other, mut packets) = resumed(rig, "absent");
    let mut jobs = std::collections::BTreeSet::from([vec![0, 0]]);
    while !packets.is_empty() {
        jobs.extend(payloads(&packets).into_iter().map(<[u8]>::to_vec));
        packets = exchange(rig, other, packets.iter().flat_map(ack_of).collect());
    }
    assert_eq!(jobs.len(), 300);
}

#[test]
fn a_worker_may_pause_its_share_again_and_again() {
    let mut depot = Depot::new(Tuning::default());
    let share = "$share/jobs/#";
    let [absent, worker] = ["absent", "worker"].map(|name| connected(&mut depot.rig, name, 3600));
    exchange(&mut depot.rig, absent, [subscription(share), encode(v5::Disconnect::new_normal())].concat());
    exchange(&mut depot.rig, worker, subscription(share));
    depot.publish(Metadata::default(), &map(100_000), 100_000);
    let Packet::Publish(job) = &exchange(&mut depot.rig, worker, Vec::new())[0] else { panic!("no job") };
    for _ in 0..15 {
        let leaving = encode(v5::Unsubscribe::new(Pid::default(), vec![share.try_into().unwrap()]));
        exchange(&mut depot.rig, worker, [leaving, subscription(share)].concat());
    }
    exchange(&mut depot.rig, worker, encode(v5::Puback::new_success(job.qos_pid.pid().unwrap())));
    depot.publish(Metadata::default(), b"next", 4);
    assert_eq!(payloads(&exchange(&mut depot.rig, worker, Vec::new())), [b"next"]);
}

#[test]
fn downloads_that_fill_the_memory_hold_up_no_device_that_does_not_want_them() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 32 << 20;
    let mut depot = Depot::new(tuning);
    let other = connected(&mut depot.rig, "other", 3600);
    exchange(&mut depot.rig, other, [subscription("orders"), encode(v5::Disconnect::new_normal())].concat());
    for number in 0..8 {
        let truck = connected(&mut depot.rig, &format!("truck{number}"), 0);
        exchange(&mut depot.rig, truck, subscription("maps"));
        depot.rig.port.congested.insert(truck);
    }
    depot.publish(Metadata::default(), &map(6 << 20), 2 << 20);
    depot.publish(Metadata::default(), &map(5_000_000), 5_000_000);
    exchange(&mut depot.rig, depot.truck, encode(message(1, "orders", 1)));
    let (other, mut packets) = resumed(&mut depot.rig, "other");
    packets.extend(exchange(&mut depot.rig, other, Vec::new()));
    assert_eq!(payloads(&packets), [[7]]);
}

/// Paho hands a message at level 2 on only at its release, so one at level 1 would overtake it.
#[test]
fn a_batch_s_messages_come_once_at_level_2() {
    let mut depot = Depot::new(Tuning::default());
    let mut batch = Vec::new();
    for order in 0..3 {
        append_to_batch(&[order], &mut batch);
    }
    depot.publish(Metadata { batch_size: Some(3), ..Metadata::default() }, &batch, batch.len());
    let id_of = |packet: &Packet| match packet {
        Packet::Publish(v5::Publish { qos_pid: QosPid::Level2(pid), .. })
        | Packet::Pubrel(v5::Pubrel { pid, .. }) => *pid,
        _ => panic!("{packet:?}"),
    };
    let ids: Vec<_> = depot.received().iter().map(id_of).collect();
    let answers = exchange(&mut depot.rig, depot.truck, encode(v5::Pubrec::new_success(ids[0])));
    assert!(matches!(answers[..], [Packet::Pubrel(_)]));
    depot.rig.restart_broker();
    for _ in 0..40 {
        depot.rig.tick(None);
    }
    let (_, packets) = resumed(&mut depot.rig, "truck");
    assert_eq!(payloads(&packets), [[1], [2]]);
    assert_eq!(packets[1..].iter().map(id_of).collect::<Vec<_>>(), ids);
}

#[test]
fn devices_that_freeze_within_a_download_soon_give_way() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 32 << 20;
    let mut depot = Depot::new(tuning);
    depot.rig.input(Input::ClientClosed(depot.truck));
    for number in 0..4 {
        let truck = connected(&mut depot.rig, &format!("truck{number}"), 0);
        exchange(&mut depot.rig, truck, subscription("maps"));
        depot.rig.port.congested.insert(truck);
    }
    depot.publish(Metadata::default(), &map(5 << 20), 2 << 20);
    let (truck, packets) = resumed(&mut depot.rig, "truck");
    assert!(payloads(&packets).is_empty(), "the memory is not full");
    for _ in 0..4 * 45 {
        depot.rig.tick(None);
    }
    assert_eq!(payloads(&exchange(&mut depot.rig, truck, Vec::new())).len(), 1);
}

/// Its link carries a megabyte in a keep-alive. It hangs up if more than that comes before the answer to its ping.
#[test]
#[should_panic(expected = "the download begins again at each return")]
fn known_issue_a_device_gets_past_a_download_that_outlasts_its_keep_alive() {
    const LINK_BYTES: usize = 1 << 20;
    let mut depot = Depot::new(Tuning::default());
    depot.rig.input(Input::ClientClosed(depot.truck));
    depot.publish(Metadata::default(), &map(3 * LINK_BYTES), LINK_BYTES);
    depot.publish(Metadata::default(), b"next", 4);
    for _ in 0..5 {
        let (truck, mut packets) = resumed(&mut depot.rig, "truck");
        depot.truck = truck;
        packets.extend(depot.received());
        packets.extend(exchange(&mut depot.rig, truck, encode(Packet::Pingreq)));
        let pong = packets.iter().position(|packet| *packet == Packet::Pingresp).unwrap();
        if payloads(&packets[..pong]).concat().len() <= LINK_BYTES {
            return assert_eq!(payloads(&packets).last().unwrap(), b"next");
        }
        depot.rig.input(Input::ClientClosed(truck));
    }
    panic!("the download begins again at each return");
}

#[test]
fn small_batches_leave_a_device_its_whole_window_at_level_1() {
    let mut depot = Depot::new(Tuning::default());
    let wish = ("#".try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level1));
    exchange(&mut depot.rig, depot.truck, encode(v5::Subscribe::new(Pid::default(), vec![wish])));
    let mut in_flight = 0;
    for size in (1..=5).cycle().take(40) {
        let mut batch = Vec::new();
        (0..size).for_each(|_| append_to_batch(b"order", &mut batch));
        depot.publish(Metadata { batch_size: Some(size), ..Metadata::default() }, &batch, batch.len());
        in_flight += payloads(&depot.received()).len();
    }
    assert_eq!(in_flight, 120);
}
