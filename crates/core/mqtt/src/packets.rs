//! Packets and their bytes. The rest of the crate knows only version 5, of which 3.1.1 is taken for a part.

use bytes::Bytes;
use lane::Decoded;
use mqtt_proto::v5::{self, ConnectReasonCode, ErrorV5, Packet, SubscribeReasonCode};
use mqtt_proto::{Error, Pid, Protocol, VarBytes, v3};

/// A larger packet is refused unread. The driver's buffers hold one of this size.
pub const PACKET_BYTES_MAX: usize = 5 << 20;
/// The same for any but a `PUBLISH`, since lists take many times their size once they are decoded.
const CONTROL_BYTES_MAX: usize = 128 << 10;
/// The same for the name and the properties of a `PUBLISH`.
const HEAD_BYTES_MAX: usize = 128 << 10;

const PUBLISH: u8 = 3;
const PUBCOMP: u8 = 7;
const PINGREQ: u8 = 12;
const DISCONNECT: u8 = 14;
const SUBSCRIPTION_IDENTIFIER: u8 = 0x0B;

/// One packet that has yet to be decoded, since that depends on its connection's version.
#[derive(Clone, Debug)]
pub enum Frame {
    /// All of its bytes.
    Whole(Bytes),
    /// It is too large.
    TooLarge,
}

impl Frame {
    /// The first packet of `bytes`.
    pub fn split(bytes: &[u8]) -> Decoded<Self> {
        let Some((&first, rest)) = bytes.split_first() else { return Decoded::Partial(None) };
        let Some((remaining, body)) = split_length(rest) else {
            return match rest.len() {
                ..4 => Decoded::Partial(None),
                _ => Decoded::Malformed("a packet's length has more than four bytes".into()),
            };
        };
        let length = bytes.len() - body.len() + remaining;
        let length_max = if first >> 4 == PUBLISH { PACKET_BYTES_MAX } else { CONTROL_BYTES_MAX };
        match bytes.get(..length) {
            _ if length > length_max => Decoded::Frame(Self::TooLarge, bytes.len()),
            Some(packet) => Decoded::Frame(Self::Whole(Bytes::copy_from_slice(packet)), length),
            None => Decoded::Partial(Some(length)),
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        if let Self::Whole(bytes) = self { bytes.len() } else { 0 }
    }

    pub(crate) fn is_disconnect(&self) -> bool {
        matches!(self, Self::Whole(bytes) if bytes[0] >> 4 == DISCONNECT)
    }

    pub(crate) fn is_ping(&self) -> bool {
        matches!(self, Self::Whole(bytes) if bytes[0] >> 4 == PINGREQ)
    }

    /// Whether it is a `DISCONNECT` that cancels the will. Its reason is then zero, or left out.
    pub(crate) fn is_normal_disconnect(&self) -> bool {
        let Self::Whole(bytes) = self else { return false };
        self.is_disconnect()
            && split_length(&bytes[1..]).is_some_and(|(_, body)| body.first().is_none_or(|&code| code == 0))
    }

    /// What pacing and admission need to know of it.
    pub fn work(&self) -> lane::traffic::Work {
        match self {
            Self::Whole(bytes) if bytes[0] >> 4 == PUBLISH => lane::traffic::Work::Publish,
            Self::Whole(bytes) if (PUBLISH..=PUBCOMP).contains(&(bytes[0] >> 4)) => lane::traffic::Work::Ack,
            _ => lane::traffic::Work::Other,
        }
    }
}

/// The variable-length number with which `bytes` begin, and what follows it.
fn split_length(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let digits = bytes.iter().take(4).position(|&byte| byte < 0x80)? + 1;
    let length = bytes[..digits].iter().rev().fold(0, |length, &byte| length << 7 | usize::from(byte & 0x7f));
    Some((length, &bytes[digits..]))
}

/// Which protocol a connection speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    V3,
    V5,
}

/// Why a frame is no packet.
#[derive(Debug)]
pub enum Fault {
    TooLarge,
    /// It is a `CONNECT` of MQTT, in another version than these two.
    Version,
    Malformed(String),
}

/// Decodes a connection's first packet, which says its version.
pub fn decode_connect(frame: &Frame) -> Result<(Version, v5::Connect), Fault> {
    let Frame::Whole(bytes) = frame else { return Err(Fault::TooLarge) };
    let no_connect = || Fault::Malformed("the first packet must be a CONNECT".into());
    if bytes[0] != 0x10 {
        return Err(no_connect());
    }
    match Packet::decode(bytes) {
        Ok(Some(Packet::Connect(connect))) => Ok((Version::V5, connect)),
        Err(ErrorV5::Common(Error::UnexpectedProtocol(Protocol::V311))) => match Version::V3.decode(frame)? {
            Packet::Connect(connect) => Ok((Version::V3, connect)),
            _ => Err(no_connect()),
        },
        Err(ErrorV5::Common(Error::UnexpectedProtocol(_))) => Err(Fault::Version),
        Err(ErrorV5::Common(Error::InvalidProtocol(name, _))) if &*name == "MQTT" => Err(Fault::Version),
        Err(error) => Err(Fault::Malformed(error.to_string())),
        Ok(_) => Err(no_connect()),
    }
}

/// The password in a connection's first packet, so that another thread than the lane's can check it.
pub fn password_of(frame: &Frame) -> Option<Bytes> {
    decode_connect(frame).ok()?.1.password
}

impl Version {
    pub fn decode(self, frame: &Frame) -> Result<Packet, Fault> {
        let Frame::Whole(bytes) = frame else { return Err(Fault::TooLarge) };
        let decoded = match self {
            Self::V5 if head_length(bytes) > Some(HEAD_BYTES_MAX) => return Err(Fault::TooLarge),
            Self::V5 => Packet::decode(bytes).map_err(|error| error.to_string()),
            Self::V3 => {
                v3::Packet::decode(bytes).map(|packet| packet.map(raise)).map_err(|error| error.to_string())
            }
        };
        decoded
            .and_then(|packet| packet.ok_or_else(|| "a packet is cut short".into()))
            .map_err(Fault::Malformed)
    }

    /// `None` if this version has no such packet from a server.
    pub fn encode(self, packet: Packet) -> Option<VarBytes> {
        match self {
            Self::V5 => packet.encode().ok(),
            Self::V3 => match lower(packet)? {
                v3::Packet::Suback(suback) => encode_suback(suback),
                packet => packet.encode().ok(),
            },
        }
    }

    /// All that comes before a payload of this size. The packet itself must have none. The codec has room for one subscription
    /// identifier, so the others are given as `tags`.
    pub fn encode_head(self, publish: v5::Publish, tags: &[u32], payload_bytes: usize) -> Option<Vec<u8>> {
        let name_and_id = 2 + publish.topic_name.len() + if publish.qos_pid.pid().is_some() { 2 } else { 0 };
        let packet = self.encode(publish.into())?;
        let (&first, rest) = packet.as_ref().split_first()?;
        let (front, rest) = split_length(rest)?.1.split_at_checked(name_and_id)?;
        let mut body = front.to_vec();
        if self == Self::V5 {
            let mut properties = split_length(rest)?.1.to_vec();
            for &tag in tags {
                properties.push(SUBSCRIPTION_IDENTIFIER);
                put_length(tag as usize, &mut properties)?;
            }
            put_length(properties.len(), &mut body)?;
            body.extend(properties);
        }
        let mut head = vec![first];
        put_length(body.len() + payload_bytes, &mut head)?;
        head.extend(body);
        Some(head)
    }
}

/// The reverse of [`split_length`]. `None` if the number needs more than four bytes.
fn put_length(mut length: usize, out: &mut Vec<u8>) -> Option<()> {
    if length >= 1 << 28 {
        return None;
    }
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
    Some(())
}

/// The codec's release 0.4 writes a refusal as 3, where the standard has 0x80.
fn encode_suback(suback: v3::Suback) -> Option<VarBytes> {
    let mut bytes = v3::Packet::Suback(suback.clone()).encode().ok()?.as_ref().to_vec();
    for (byte, code) in bytes.iter_mut().rev().zip(suback.topics.iter().rev()) {
        if *code == v3::SubscribeReturnCode::Failure {
            *byte = 0x80;
        }
    }
    Some(VarBytes::Dynamic(bytes))
}

/// The length of the name and the properties, if this is a `PUBLISH` of version 5.
fn head_length(packet: &[u8]) -> Option<usize> {
    let (&first, rest) = packet.split_first().filter(|(first, _)| *first >> 4 == PUBLISH)?;
    let (name_length, rest) = split_length(rest)?.1.split_first_chunk()?;
    let name_length = usize::from(u16::from_be_bytes(*name_length));
    let id_length = if first & 0b110 == 0 { 0 } else { 2 };
    Some(name_length + split_length(rest.get(name_length + id_length..)?)?.0)
}

pub fn puback(pid: Pid) -> Packet {
    v5::Puback::new_success(pid).into()
}

pub fn pubrec(pid: Pid) -> Packet {
    v5::Pubrec::new_success(pid).into()
}

pub fn pubrel(pid: Pid) -> Packet {
    v5::Pubrel::new_success(pid).into()
}

pub fn pubcomp(pid: Pid) -> Packet {
    v5::Pubcomp::new_success(pid).into()
}

/// A client's packet of 3.1.1, as version 5 would have it.
fn raise(packet: v3::Packet) -> Packet {
    match packet {
        v3::Packet::Connect(connect) => Packet::Connect(v5::Connect {
            protocol: connect.protocol,
            clean_start: connect.clean_session,
            keep_alive: connect.keep_alive,
            properties: v5::ConnectProperties {
                session_expiry_interval: (!connect.clean_session).then_some(u32::MAX),
                ..Default::default()
            },
            client_id: connect.client_id,
            last_will: connect.last_will.map(|v3::LastWill { qos, retain, topic_name, message }| {
                v5::LastWill { qos, retain, topic_name, payload: message, properties: Default::default() }
            }),
            username: connect.username,
            password: connect.password,
        }),
        v3::Packet::Publish(v3::Publish { dup, retain, qos_pid, topic_name, payload }) => {
            v5::Publish { dup, retain, qos_pid, topic_name, payload, properties: Default::default() }.into()
        }
        v3::Packet::Puback(pid) => puback(pid),
        v3::Packet::Pubrec(pid) => pubrec(pid),
        v3::Packet::Pubrel(pid) => pubrel(pid),
        v3::Packet::Pubcomp(pid) => pubcomp(pid),
        v3::Packet::Subscribe(v3::Subscribe { pid, topics }) => {
            // Version 3.1.1 marks a message as retained only if the subscription has called it up.
            let options = |qos| v5::SubscriptionOptions {
                retain_as_published: false,
                ..v5::SubscriptionOptions::new(qos)
            };
            let topics = topics.into_iter().map(|(filter, qos)| (filter, options(qos)));
            v5::Subscribe::new(pid, topics.collect()).into()
        }
        v3::Packet::Unsubscribe(v3::Unsubscribe { pid, topics }) => v5::Unsubscribe::new(pid, topics).into(),
        v3::Packet::Pingreq => Packet::Pingreq,
        v3::Packet::Disconnect => v5::Disconnect::new_normal().into(),
        // No client may send any of these.
        v3::Packet::Connack(_) | v3::Packet::Suback(_) | v3::Packet::Unsuback(_) | v3::Packet::Pingresp => {
            Packet::Pingresp
        }
    }
}

/// The reverse of [`raise`], for a server's packet.
fn lower(packet: Packet) -> Option<v3::Packet> {
    Some(match packet {
        Packet::Connack(v5::Connack { session_present, reason_code, .. }) => {
            use v3::ConnectReturnCode as Code;
            let code = match reason_code {
                ConnectReasonCode::Success => Code::Accepted,
                ConnectReasonCode::UnsupportedProtocolVersion => Code::UnacceptableProtocolVersion,
                ConnectReasonCode::ClientIdentifierNotValid => Code::IdentifierRejected,
                ConnectReasonCode::BadUserNameOrPassword => Code::BadUserNameOrPassword,
                ConnectReasonCode::NotAuthorized => Code::NotAuthorized,
                _ => Code::ServerUnavailable,
            };
            v3::Connack { session_present, code }.into()
        }
        Packet::Publish(v5::Publish { dup, retain, qos_pid, topic_name, payload, .. }) => {
            v3::Publish { dup, retain, qos_pid, topic_name, payload }.into()
        }
        Packet::Puback(puback) => v3::Packet::Puback(puback.pid),
        Packet::Pubrec(pubrec) => v3::Packet::Pubrec(pubrec.pid),
        Packet::Pubrel(pubrel) => v3::Packet::Pubrel(pubrel.pid),
        Packet::Pubcomp(pubcomp) => v3::Packet::Pubcomp(pubcomp.pid),
        Packet::Suback(v5::Suback { pid, topics, .. }) => {
            let code = |reason| match reason {
                SubscribeReasonCode::GrantedQoS0 => v3::SubscribeReturnCode::MaxLevel0,
                SubscribeReasonCode::GrantedQoS1 => v3::SubscribeReturnCode::MaxLevel1,
                SubscribeReasonCode::GrantedQoS2 => v3::SubscribeReturnCode::MaxLevel2,
                _ => v3::SubscribeReturnCode::Failure,
            };
            v3::Suback { pid, topics: topics.into_iter().map(code).collect() }.into()
        }
        Packet::Unsuback(unsuback) => v3::Packet::Unsuback(unsuback.pid),
        Packet::Pingresp => v3::Packet::Pingresp,
        _ => return None,
    })
}
