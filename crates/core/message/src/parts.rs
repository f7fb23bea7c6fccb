//! The messages of an entry, each with all that Kafka's protocol can say of a record.

use crate::fields::{Fields, Value, put_bytes, put_length, put_number, put_sized, split_sized};
use crate::metadata::{
    BATCHED_PARTITION_KEY, BATCHED_PAYLOAD_SIZE, BATCHED_PROPERTIES, PARTITION_KEY, PARTITION_KEY_IS_BASE64,
    payload_size, split,
};
use crate::{Body, Malformed, Metadata};

/// Pulsar has no such field, so clients pass over it.
const EXACT_HEADERS: u64 = 2036;

/// The tags under which a message has what a [`Part`] shows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tags {
    properties: u64,
    key: u64,
    pub is_key_base64: u64,
    event_time: u64,
    pub is_null: u64,
    is_key_null: u64,
}

const ALONE: Tags = Tags {
    properties: crate::device::PROPERTIES,
    key: PARTITION_KEY,
    is_key_base64: PARTITION_KEY_IS_BASE64,
    event_time: crate::device::EVENT_TIME,
    is_null: 25,
    is_key_null: 30,
};
pub(crate) const BATCHED: Tags = Tags {
    properties: BATCHED_PROPERTIES,
    key: BATCHED_PARTITION_KEY,
    is_key_base64: 6,
    event_time: 5,
    is_null: 9,
    is_key_null: 10,
};

/// One message, apart from its properties.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Part<'a> {
    /// As it is stored.
    pub key: Option<&'a [u8]>,
    /// Whether that key is bytes, written in Base64.
    pub is_key_base64: bool,
    /// `None` is no value at all, which differs from an empty one.
    pub value: Option<&'a [u8]>,
    /// When what it is about has happened, if its application has said so.
    pub event_time: Option<u64>,
    /// Its headers as Kafka's protocol writes them, if properties cannot say them all.
    pub exact_headers: Option<&'a [u8]>,
}

/// The properties of one message, each as a name and a value.
#[derive(Clone, Copy, Debug)]
pub struct PartProperties<'a>(&'a [u8], u64);

impl<'a> PartProperties<'a> {
    /// In their order.
    pub fn iter(self) -> impl Iterator<Item = [&'a [u8]; 2]> {
        let pairs = crate::unpacking::fields_of(self.0, self.1);
        pairs.map(|pair| [1, 2].map(|tag| crate::unpacking::fields_of(pair, tag).last().unwrap_or_default()))
    }
}

impl<'a> Part<'a> {
    /// The message of an entry that is no batch, with this payload in place of its own.
    pub fn alone(entry: &'a Body, payload: &'a [u8]) -> (Self, PartProperties<'a>) {
        Self::read(split(&entry.bytes).unwrap_or_default().0, payload, ALONE)
    }

    /// Takes the first message off the payload of a batch.
    pub fn split_off(batch: &mut &'a [u8]) -> Result<(Self, PartProperties<'a>), Malformed> {
        let split = split_sized(batch)
            .and_then(|(header, rest)| Some((header, rest.split_at_checked(payload_size(header)?)?)));
        let (header, (payload, rest)) =
            split.ok_or(Malformed("a message is malformed, or longer than its batch"))?;
        *batch = rest;
        Ok(Self::read(header, payload, BATCHED))
    }

    /// The time that its producer gave it. Kafka's producers date each record, and all others a whole entry.
    pub fn time(&self, entry: &Metadata) -> Option<u64> {
        if entry.is_kafkas() { self.event_time } else { Some(entry.publish_time) }
    }

    /// Adds it to the payload of a batch, with these properties.
    pub fn append_to(&self, properties: &[[&[u8]; 2]], batch: &mut Vec<u8>) {
        let value = self.value.unwrap_or_default();
        put_sized(batch, |out| {
            for [name, value] in properties {
                let length = |bytes: &[u8]| 1 + prost::length_delimiter_len(bytes.len()) + bytes.len();
                put_length(BATCHED.properties, length(name) + length(value), out);
                put_bytes(1, name, out);
                put_bytes(2, value, out);
            }
            self.key.inspect(|key| put_bytes(BATCHED.key, key, out));
            put_number(BATCHED_PAYLOAD_SIZE, value.len() as u64, out);
            self.event_time.inspect(|&time| put_number(BATCHED.event_time, time, out));
            for (tag, is_set) in
                [(BATCHED.is_key_base64, self.is_key_base64), (BATCHED.is_null, self.value.is_none())]
            {
                is_set.then(|| put_number(tag, 1, out));
            }
            self.exact_headers.inspect(|headers| put_bytes(EXACT_HEADERS, headers, out));
        });
        batch.extend_from_slice(value);
    }

    #[inline]
    fn read(header: &'a [u8], payload: &'a [u8], tags: Tags) -> (Self, PartProperties<'a>) {
        let mut part = Self { value: Some(payload), ..Self::default() };
        let (mut has_properties, mut is_key_null) = (false, false);
        for field in Fields::new(header).map_while(Result::ok) {
            match field {
                (tag, Value::Bytes(key)) if tag == tags.key => part.key = Some(key),
                (tag, Value::Bytes(_)) if tag == tags.properties => has_properties = true,
                (EXACT_HEADERS, Value::Bytes(headers)) => part.exact_headers = Some(headers),
                (tag, Value::Number(time)) if tag == tags.event_time => part.event_time = Some(time),
                (tag, Value::Number(flag)) if tag == tags.is_key_base64 => part.is_key_base64 = flag != 0,
                (tag, Value::Number(flag)) if tag == tags.is_key_null => is_key_null = flag != 0,
                (tag, Value::Number(1..)) if tag == tags.is_null => part.value = None,
                _ => {}
            }
        }
        part.key.take_if(|_| is_key_null);
        (part, PartProperties(if has_properties { header } else { &[] }, tags.properties))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BatchEntries;

    #[test]
    fn what_is_appended_is_read_back_and_is_a_batch_to_anybody() {
        let odd = Part {
            key: Some(b"/w=="),
            is_key_base64: true,
            value: None,
            event_time: Some(0),
            exact_headers: Some(b"\x02\x00\x01"),
        };
        let (plain, long) = (Part { value: Some(b"scan"), ..Part::default() }, [b'x'; 300]);
        let mut batch = Vec::new();
        odd.append_to(&[], &mut batch);
        plain.append_to(&[[b"trip", &long]], &mut batch);
        assert_eq!(BatchEntries::new(&batch).collect::<Vec<_>>(), [Ok(&b""[..]), Ok(b"scan")]);
        let mut rest = &batch[..];
        assert_eq!(Part::split_off(&mut rest).unwrap().0, odd);
        let (part, properties) = Part::split_off(&mut rest).unwrap();
        assert_eq!((part, Vec::from_iter(properties.iter())), (plain, vec![[&b"trip"[..], &long]]));
    }
}
