//! Messages that come from devices or go to them, which know nothing of batches or of this layout.

use crate::fields::{Fields, Value, put_bytes, put_number, put_sized, without};
use crate::metadata::{DEVICE_STAMP, NONCE, PUBLISH_TIME, split};
use crate::{Body, Metadata};

pub(crate) const PROPERTIES: u64 = 4;
pub(crate) const EVENT_TIME: u64 = 12;

/// What a topic's owner adds to a device's message. A takeover learns from it alone what the device has had stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeviceStamp {
    /// The topic's number for the device's session.
    pub guest: u64,
    /// Which of the session's connections sent it.
    pub epoch: u64,
    /// How many messages that connection had sent to the topic before.
    pub sequence: u64,
    /// The level of service: 0, 1 or 2.
    pub level: u8,
    /// The ID under which it is held at level 2.
    pub packet_id: u16,
    /// Whether later subscribers are to get it too.
    pub is_retained: bool,
}

/// The property that holds a device's Message Expiry Interval.
pub const EXPIRY_SECONDS: &str = "mqtt-expiry-seconds";

impl Body {
    /// A digest of all that a device's resend repeats: its name, its properties and its payload. The expiry is left out, since
    /// a bridge lowers it. Topics save these digests, so the rule must never change.
    pub fn content_digest(&self) -> u64 {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        let mut add = |part: &[u8]| {
            digest.update(&(part.len() as u64).to_le_bytes());
            digest.update(part);
        };
        add(self.metadata().ok().and_then(|metadata| metadata.partition_key).unwrap_or_default());
        for property in self.properties().iter().filter(|property| property.key != EXPIRY_SECONDS) {
            add(property.key.as_bytes());
            add(property.value.as_bytes());
        }
        add(self.payload().unwrap_or_default());
        digest.finalize()
    }

    /// Lays out a message with properties, as a producer does.
    pub fn compose_with<'a>(
        metadata: &Metadata<'_>,
        properties: impl IntoIterator<Item = (&'a str, &'a str)>,
        payload: &[u8],
    ) -> Self {
        let mut bytes = Vec::with_capacity(4 + metadata.size_hint() + payload.len());
        put_sized(&mut bytes, |out| {
            metadata.write(out);
            put_properties(properties, out);
        });
        bytes.extend_from_slice(payload);
        Self::new(bytes.into())
    }

    /// The same message, with further properties.
    pub(crate) fn with_properties<'a>(
        &self,
        properties: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Self {
        self.with_field(|out| put_properties(properties, out))
    }

    /// The same message, with a stamp.
    pub fn with_device_stamp(&self, stamp: DeviceStamp) -> Self {
        let DeviceStamp { guest, epoch, sequence, level, packet_id, is_retained } = stamp;
        let numbers = [guest, epoch, sequence, level.into(), packet_id.into(), is_retained.into()];
        let mut fields = Vec::with_capacity(48);
        for (tag, number) in (1..).zip(numbers).filter(|&(_, number)| number != 0) {
            put_number(tag, number, &mut fields);
        }
        self.with_field(|out| put_bytes(DEVICE_STAMP, &fields, out))
    }

    /// The same message, published at another time. Of a field that is given twice, the later one counts.
    pub fn with_publish_time(&self, time: u64) -> Self {
        self.with_field(|out| put_number(PUBLISH_TIME, time, out))
    }

    /// The same message, about something that happened at this time.
    pub fn with_event_time(&self, time: u64) -> Self {
        self.with_field(|out| put_number(EVENT_TIME, time, out))
    }

    /// The same message, with bytes that no other has if the `nonce` is random.
    pub fn with_nonce(&self, nonce: u64) -> Self {
        self.with_field(|out| put_number(NONCE, nonce, out))
    }

    /// When what it is about has happened, if its application has said so.
    pub fn event_time(&self) -> Option<u64> {
        let times = Fields::new(split(&self.bytes).ok()?.0).filter_map(|field| match field {
            Ok((EVENT_TIME, Value::Number(time))) => Some(time),
            _ => None,
        });
        times.last().filter(|&time| time > 0)
    }

    fn with_field(&self, write: impl FnOnce(&mut Vec<u8>)) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        let mut field = Vec::with_capacity(56);
        write(&mut field);
        Self::join(&[metadata, &field], payload)
    }

    /// The same message without a stamp. Its metadata must be well formed.
    pub fn without_device_stamp(&self) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        Self::join(&[&without(DEVICE_STAMP, metadata)], payload)
    }

    /// Its stamp, if a device has sent it.
    pub fn device_stamp(&self) -> Option<DeviceStamp> {
        let fields = Fields::new(split(&self.bytes).ok()?.0).find_map(|field| match field {
            Ok((DEVICE_STAMP, Value::Bytes(fields))) => Some(fields),
            _ => None,
        })?;
        let mut numbers = [0; 6];
        for field in Fields::new(fields) {
            if let (tag @ 1..=6, Value::Number(number)) = field.ok()? {
                numbers[tag as usize - 1] = number;
            }
        }
        let [guest, epoch, sequence, level, packet_id, is_retained] = numbers;
        let (level, packet_id) = (level.try_into().ok()?, packet_id.try_into().ok()?);
        Some(DeviceStamp { guest, epoch, sequence, level, packet_id, is_retained: is_retained != 0 })
    }
}

fn put_properties<'a>(properties: impl IntoIterator<Item = (&'a str, &'a str)>, out: &mut Vec<u8>) {
    let mut pair = Vec::new();
    for (name, value) in properties {
        pair.clear();
        put_bytes(1, name.as_bytes(), &mut pair);
        put_bytes(2, value.as_bytes(), &mut pair);
        put_bytes(PROPERTIES, &pair, out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_covers_what_a_resend_repeats_and_never_changes() {
        let digest = |name: &[u8], publish_time, property, payload: &[u8]| {
            let metadata = Metadata { partition_key: Some(name), publish_time, ..Metadata::default() };
            Body::compose_with(&metadata, [("trip", "7"), property], payload).content_digest()
        };
        let first = digest(b"scans", 1, (EXPIRY_SECONDS, "60"), b"berth 4");
        assert_eq!(first, 16_945_094_112_574_818_132);
        assert_eq!(digest(b"scans", 2, (EXPIRY_SECONDS, "59"), b"berth 4"), first);
        assert_ne!(digest(b"scan", 1, (EXPIRY_SECONDS, "60"), b"sberth 4"), first);
        assert_ne!(digest(b"scans", 1, ("leg", "60"), b"berth 4"), first);
        assert_ne!(digest(b"scans", 1, (EXPIRY_SECONDS, "60"), b"berth 5"), first);
    }

    #[test]
    fn a_stamp_is_read_back_and_can_be_removed() {
        let plain = Body::compose_with(&Metadata::default(), [("trip", "7")], b"scan");
        let stamp =
            DeviceStamp { guest: u64::MAX, epoch: 9, sequence: 0, level: 2, packet_id: 4, is_retained: true };
        let stamped = plain.with_device_stamp(stamp);
        assert!(stamped.metadata().unwrap().has_device_stamp);
        assert_eq!((plain.device_stamp(), stamped.device_stamp()), (None, Some(stamp)));
        assert_eq!(stamped.without_device_stamp(), plain);
        assert_eq!(stamped.properties()[0].value, "7");
    }
}
