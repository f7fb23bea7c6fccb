//! What a device says, in MQTT 3.1.1, which most devices speak.

use anyhow::{Result, ensure};
use mqtt_proto::v3::{Connect, LastWill, Packet, Publish, Subscribe};
use mqtt_proto::{Pid, QoS, QosPid};
use records::TopicName;

/// Ends the name of a device's status and of its will. Such messages are no part of the load.
const STATUS: &str = "/status";
/// The packet ID of whatever is no part of the load.
pub const OWN_ID: u16 = u16::MAX;
pub const KEEP_ALIVE_SECONDS: u16 = 60;

/// Whether a message with this key is a device's status or will.
pub fn is_status(key: Option<&[u8]>) -> bool {
    key.is_some_and(|key| key.ends_with(STATUS.as_bytes()))
}

/// The packet ID of a device's message with this sequence number.
pub fn id_of(sequence: u64) -> u16 {
    (sequence % u64::from(OWN_ID - 1)) as u16 + 1
}

/// Refuses a topic that the broker would not find again from the first level of an MQTT name.
pub fn check_name(topic: &TopicName) -> Result<()> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
    ensure!(
        topic.local_name().chars().all(is_plain),
        "with --mqtt, a topic's name may have only letters, digits, - and _; choose another --topic-prefix"
    );
    Ok(())
}

pub fn connect(topic: &TopicName, client_id: &str, is_clean: bool, has_will: bool) -> Packet {
    let will = || LastWill {
        qos: QoS::Level1,
        retain: true,
        topic_name: name_in(topic, STATUS),
        message: "offline".into(),
    };
    Packet::Connect(Connect {
        clean_session: is_clean,
        last_will: has_will.then(will),
        username: Some(topic.namespace().into()),
        password: transport::credentials::client_token().map(|token| token.to_owned().into()),
        ..Connect::new(client_id.into(), KEEP_ALIVE_SECONDS)
    })
}

pub fn subscribe(filters: &[String]) -> Packet {
    let parse =
        |filter: &String| (filter.as_str().try_into().expect("the name has been checked"), QoS::Level1);
    Packet::Subscribe(Subscribe::new(pid(OWN_ID), filters.iter().map(parse).collect()))
}

pub fn status(topic: &TopicName, is_retained: bool) -> Packet {
    let publish = Publish::new(QosPid::Level1(pid(OWN_ID)), name_in(topic, STATUS), "online".into());
    Packet::Publish(Publish { retain: is_retained, ..publish })
}

pub fn position(topic: &TopicName, sequence: u64, is_resend: bool, payload: &[u8]) -> Packet {
    let id = QosPid::Level1(pid(id_of(sequence)));
    let publish = Publish::new(id, name_in(topic, "/gps"), payload.to_vec().into());
    Packet::Publish(Publish { dup: is_resend, ..publish })
}

fn name_in(topic: &TopicName, last_level: &str) -> mqtt_proto::TopicName {
    [topic.local_name(), last_level].concat().as_str().try_into().expect("the name has been checked")
}

fn pid(id: u16) -> Pid {
    id.try_into().expect("no packet ID is zero")
}
