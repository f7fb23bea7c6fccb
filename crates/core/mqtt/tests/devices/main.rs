//! Devices that send real packets to one lane, above a storage node and metadata in memory.

mod acks;
mod crowds;
mod deletions;
mod deliveries;
mod large;
mod large_homes;
mod limits;
mod lost_ids;
mod places;
mod sessions;
mod wills;

use lane::{ClientId, Tuning};
use mqtt_proto::v5::{self, DisconnectReasonCode as Code, Packet};
use mqtt_proto::{Pid, QoS, QosPid};
use pulsar::Input;
use rig::Rig;
use rig::device::{encode, read};
use topics::devices::{Addressee, DeviceNote};
use topics::transactions::Letter;

/// Has the lane take all of these bytes, and returns what it has sent that device since the last call.
fn exchange(rig: &mut Rig, client: ClientId, mut bytes: Vec<u8>) -> Vec<Packet> {
    for _ in 0..4 {
        read(rig, client, &mut bytes);
        rig.tick(None);
    }
    let own = rig.port.packets.extract_if(.., |(to, _)| *to == client);
    let bytes = own.map(|(_, part)| part).collect::<Vec<_>>().concat();
    let (mut packets, mut rest) = (Vec::new(), &bytes[..]);
    while !rest.is_empty() {
        let packet = Packet::decode(rest).unwrap().expect("no packet is cut short");
        rest = &rest[packet.encode_len().unwrap()..];
        packets.push(packet);
    }
    packets
}

fn connected(rig: &mut Rig, id: &str, expiry_seconds: u32) -> ClientId {
    let mut connect = v5::Connect { clean_start: false, ..v5::Connect::new(id.into(), 0) };
    connect.properties.session_expiry_interval = Some(expiry_seconds);
    let client = rig.open_device();
    let answers = exchange(rig, client, encode(connect));
    assert!(matches!(&answers[0], Packet::Connack(it) if it.reason_code as u8 == 0), "{answers:?}");
    client
}

/// Connects to a session that is kept, and returns all that comes at once.
fn resumed(rig: &mut Rig, id: &str) -> (ClientId, Vec<Packet>) {
    let mut connect = v5::Connect { clean_start: false, ..v5::Connect::new(id.into(), 0) };
    connect.properties.session_expiry_interval = Some(3600);
    let client = rig.open_device();
    (client, exchange(rig, client, encode(connect)))
}

fn payloads(packets: &[Packet]) -> Vec<&[u8]> {
    packets
        .iter()
        .filter_map(
            |packet| if let Packet::Publish(publish) = packet { Some(&*publish.payload) } else { None },
        )
        .collect()
}

fn message(id: u16, name: &str, bytes: usize) -> v5::Publish {
    v5::Publish::new(QosPid::Level1(id.try_into().unwrap()), name.try_into().unwrap(), vec![7; bytes].into())
}

fn subscription(filter: &str) -> Vec<u8> {
    let wish = (filter.try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level2));
    encode(v5::Subscribe::new(Pid::default(), vec![wish]))
}

/// A device's answers to the releases among these packets.
fn completions(packets: &[Packet]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for packet in packets {
        if let Packet::Pubrel(release) = packet {
            bytes.extend(encode(v5::Pubcomp::new_success(release.pid)));
        }
    }
    bytes
}

fn farewell(answers: &[Packet]) -> Option<Code> {
    if let Packet::Disconnect(end) = answers.last()? { Some(end.reason_code) } else { None }
}

fn unsubscription(filter: &str) -> Vec<u8> {
    encode(v5::Unsubscribe::new(Pid::default(), vec![filter.try_into().unwrap()]))
}

/// A device's answers to the messages and the releases among these packets.
fn acks(packets: &[Packet]) -> Vec<u8> {
    let ack = |packet: &Packet| match packet {
        Packet::Publish(v5::Publish { qos_pid: QosPid::Level1(pid), .. }) => {
            encode(v5::Puback::new_success(*pid))
        }
        Packet::Publish(v5::Publish { qos_pid: QosPid::Level2(pid), .. }) => {
            encode(v5::Pubrec::new_success(*pid))
        }
        Packet::Pubrel(release) => encode(v5::Pubcomp::new_success(release.pid)),
        _ => Vec::new(),
    };
    packets.iter().flat_map(ack).collect()
}

/// Sends these bytes, and answers all that comes until nothing does. Returns all that has come.
fn converse(rig: &mut Rig, client: ClientId, bytes: Vec<u8>) -> Vec<Packet> {
    let mut all = exchange(rig, client, bytes);
    let mut answered = 0;
    while answered < all.len() {
        let bytes = acks(&all[answered..]);
        answered = all.len();
        all.extend(exchange(rig, client, bytes));
    }
    all
}

fn post(rig: &mut Rig, note: DeviceNote) {
    let lane = &mut rig.server.lane;
    lane.post(Letter::Device(Addressee::Lane(lane.id()), Box::new(note)));
    rig.settle(None);
}
