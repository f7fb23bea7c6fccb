//! Writing to one device, and telling it why it is refused.

use std::collections::VecDeque;

use bytes::Bytes;
use lane::{ClientId, Lane};
use mqtt_proto::v5::{self, ConnectReasonCode, DisconnectReasonCode, Packet};
use topics::devices::Objection;

use crate::packets::{Fault, Version};
use crate::port::Devices;

/// A reason is cut to this length, since it may quote a name.
const REASON_CHARS_MAX: usize = 300;
/// A device is left unread while its replies wait behind a large packet, and take this much.
const REPLIES_BYTES_MAX: usize = 16 << 10;

/// What a connection has for the length of one call.
pub struct Cx<'a> {
    pub lane: &'a mut Lane,
    pub driver: &'a mut dyn Devices,
}

/// Why a connection or one of its packets is refused. Version 5's packets agree on their codes.
#[derive(Debug)]
pub struct Refusal {
    pub code: u8,
    pub reason: String,
}

impl Refusal {
    pub fn new(code: DisconnectReasonCode, reason: impl AsRef<str>) -> Self {
        Self {
            code: code as u8,
            reason: reason
                .as_ref()
                .chars()
                .filter(|char| !char.is_control())
                .take(REASON_CHARS_MAX)
                .collect(),
        }
    }

    /// With a code that only a `CONNACK` has.
    pub fn at_connect(code: ConnectReasonCode, reason: impl AsRef<str>) -> Self {
        Self { code: code as u8, ..Self::new(DisconnectReasonCode::UnspecifiedError, reason) }
    }

    pub fn breach(reason: &str) -> Self {
        Self::new(DisconnectReasonCode::ProtocolError, reason)
    }
}

impl From<Objection> for Refusal {
    fn from(objection: Objection) -> Self {
        match objection {
            Objection::Superseded => {
                Self::new(DisconnectReasonCode::SessionTakenOver, "another connection has this client ID")
            }
            Objection::OverLimit(reason) => Self::new(DisconnectReasonCode::QuotaExceeded, reason),
            Objection::Unfit(reason) => Self::new(DisconnectReasonCode::TopicNameInvalid, reason),
        }
    }
}

impl From<Fault> for Refusal {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::TooLarge => Self::new(DisconnectReasonCode::PacketTooLarge, "the packet is too large"),
            Fault::Version => {
                Self::at_connect(ConnectReasonCode::UnsupportedProtocolVersion, "use MQTT 3.1.1 or 5")
            }
            Fault::Malformed(reason) => Self::new(DisconnectReasonCode::MalformedPacket, reason),
        }
    }
}

#[derive(Debug)]
pub struct Socket {
    pub client: ClientId,
    pub version: Version,
    /// The size of the largest packet that the device takes.
    pub packet_bytes_max: usize,
    /// Whether it takes reasons in words in its acknowledgements.
    pub wants_reasons: bool,
    unwritten: Option<Box<Unwritten>>,
}

/// The rest of a packet that is too large for the driver's buffers, and the packets that must wait until it has left.
#[derive(Debug)]
struct Unwritten {
    slices: VecDeque<Bytes>,
    replies: Vec<u8>,
}

impl Socket {
    pub fn new(client: ClientId, version: Version) -> Self {
        Self { client, version, packet_bytes_max: usize::MAX, wants_reasons: false, unwritten: None }
    }

    /// Returns false if the packet is too large for the device, and has not been sent.
    pub fn send(&mut self, packet: impl Into<Packet>, driver: &mut dyn Devices) -> bool {
        let bytes = self.version.encode(packet.into());
        let bytes =
            bytes.as_ref().map(AsRef::as_ref).filter(|bytes: &&[u8]| bytes.len() <= self.packet_bytes_max);
        let Some(bytes) = bytes else { return false };
        match &mut self.unwritten {
            Some(unwritten) => unwritten.replies.extend_from_slice(bytes),
            None => driver.send_packet(self.client, bytes),
        }
        true
    }

    /// The same for a message with further subscription identifiers, or whose payload begins with the slices in `front`. In
    /// that case the rest leaves by [`Self::write_on`].
    pub fn send_in_parts(
        &mut self,
        mut publish: v5::Publish,
        tags: &[u32],
        mut front: Vec<Bytes>,
        driver: &mut dyn Devices,
    ) -> bool {
        assert!(self.unwritten.is_none(), "no packet begins inside another");
        front.push(std::mem::take(&mut publish.payload));
        let bytes = front.iter().map(Bytes::len).sum();
        let head = self.version.encode_head(publish, tags, bytes);
        let Some(head) = head.filter(|head| head.len() + bytes <= self.packet_bytes_max) else {
            return false;
        };
        driver.send_packet(self.client, &head);
        match &front[..] {
            [payload] => driver.send_packet(self.client, payload),
            _ => self.unwritten = Some(Box::new(Unwritten { slices: front.into(), replies: Vec::new() })),
        }
        true
    }

    /// Writes as much of that payload as there is room for, and returns whether there was any.
    pub fn write_on(&mut self, driver: &mut dyn Devices) -> bool {
        let Some(unwritten) = &mut self.unwritten else { return false };
        let mut has_moved = false;
        while let Some(slice) =
            unwritten.slices.pop_front_if(|slice| driver.has_room(self.client, slice.len()))
        {
            driver.send_packet(self.client, &slice);
            has_moved = true;
        }
        if unwritten.slices.is_empty() {
            driver.send_packet(self.client, &unwritten.replies);
            self.unwritten = None;
        }
        has_moved
    }

    pub fn is_within_packet(&self) -> bool {
        self.unwritten.is_some()
    }

    pub fn has_many_replies(&self) -> bool {
        self.unwritten.as_ref().is_some_and(|unwritten| unwritten.replies.len() >= REPLIES_BYTES_MAX)
    }

    /// Lets no further packet leave.
    pub fn mute(&mut self) {
        self.packet_bytes_max = 0;
        self.unwritten = None;
    }

    /// The words for a packet that has `other_bytes`, if they fit.
    pub fn words(&self, refusal: &Refusal, other_bytes: usize) -> Option<std::sync::Arc<str>> {
        const HEAD_BYTES: usize = 16;
        let fits = HEAD_BYTES + other_bytes + refusal.reason.len() <= self.packet_bytes_max;
        fits.then(|| refusal.reason.as_str().into())
    }

    /// Sends the last packet of a connection, which is a `CONNACK` unless it has had one. Some clients never call again after a
    /// refusal, so one whose cause will pass is not sent. All call again after a close.
    pub fn refuse(&mut self, refusal: &Refusal, is_connected: bool, driver: &mut dyn Devices) {
        let reason_string = self.words(refusal, 0);
        if is_connected {
            let code =
                DisconnectReasonCode::from_u8(refusal.code).unwrap_or(DisconnectReasonCode::UnspecifiedError);
            let properties = v5::DisconnectProperties { reason_string, ..Default::default() };
            self.send(v5::Disconnect { reason_code: code, properties }, driver);
        } else {
            let code =
                ConnectReasonCode::from_u8(refusal.code).unwrap_or(ConnectReasonCode::ServerUnavailable);
            if matches!(code, ConnectReasonCode::ServerUnavailable | ConnectReasonCode::ServerBusy) {
                return;
            }
            let properties = v5::ConnackProperties { reason_string, ..Default::default() };
            self.send(v5::Connack { session_present: false, reason_code: code, properties }, driver);
        }
    }
}
