//! A message's metadata as a borrowed view. A broker reads it for every message, so reading is one
//! pass with no allocation.

use crate::fields::{Fields, Value, put_bytes, put_number, put_sized, split_sized};
use crate::{Malformed, Series};

/// The most messages that one batch may hold.
pub const BATCH_MESSAGES_MAX: u32 = 1 << 20;

pub(crate) const PRODUCER_NAME: u64 = 1;
const SEQUENCE_ID: u64 = 2;
pub(crate) const PUBLISH_TIME: u64 = 3;
const REPLICATED_FROM: u64 = 5;
pub(crate) const PARTITION_KEY: u64 = 6;
pub(crate) const COMPRESSION: u64 = 8;
pub(crate) const UNCOMPRESSED_SIZE: u64 = 9;
pub(crate) const BATCH_SIZE: u64 = 11;
pub(crate) const ENCRYPTION_KEYS: u64 = 13;
pub(crate) const SCHEMA_VERSION: u64 = 16;
pub(crate) const PARTITION_KEY_IS_BASE64: u64 = 17;
const ORDERING_KEY: u64 = 18;
const DELIVER_AT: u64 = 19;
const MARKER_TYPE: u64 = 20;
const TXN_ID_LOW: u64 = 22;
const TXN_ID_HIGH: u64 = 23;
const HIGHEST_SEQUENCE_ID: u64 = 24;
pub(crate) const CHUNK_UUID: u64 = 26;
const CHUNK_COUNT: u64 = 27;
const CHUNKED_BYTES: u64 = 28;
const CHUNK_INDEX: u64 = 29;
/// Pulsar has no such field, so clients pass over it.
pub(crate) const TOKEN: u64 = 2046;
/// Nor has it this one.
pub(crate) const TRANSACTION: u64 = 2045;
/// Nor this one, which only a feed's deliveries have.
pub(crate) const SOURCE_SLOT: u64 = 2044;
/// Nor this one, which only the messages of devices have.
pub(crate) const DEVICE_STAMP: u64 = 2040;
/// Nor this one, which only messages that were posted over HTTP have.
pub(crate) const NONCE: u64 = 2039;
/// Nor this one, which only the entries of a topic that counts its messages have.
pub(crate) const INDEX: u64 = 2038;
/// Nor this one, which only the batches of Kafka's producers have.
pub(crate) const SERIES: u64 = 2037;
/// Nor this one, which stands for that in a batch that a client has copied. Only a broker may write a series.
pub const COPIED_FROM_KAFKA: u64 = 2031;

/// In the header of each message inside a batch.
pub(crate) const BATCHED_PROPERTIES: u64 = 1;
pub(crate) const BATCHED_PARTITION_KEY: u64 = 2;
pub(crate) const BATCHED_PAYLOAD_SIZE: u64 = 3;
pub(crate) const BATCHED_SEQUENCE_ID: u64 = 8;
/// Protobuf allows no higher tag. Some clients would read the low bits of one as another field.
const TAG_MAX: u64 = (1 << 29) - 1;

/// The fields of a message's metadata that a broker or a checker acts on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Metadata<'a> {
    /// The name under which the producer is attached.
    pub producer_name: &'a str,
    /// The producer's number for the message, or for the first message of a batch.
    pub sequence_id: u64,
    /// The last sequence id of a batch, or zero if the client did not say.
    pub highest_sequence_id: u64,
    /// Milliseconds since 1970, by the producer's clock.
    pub publish_time: u64,
    /// Set, and never zero, if the payload is laid out as a batch, even of one message.
    pub batch_size: Option<u32>,
    /// The key that the application gave the message.
    pub partition_key: Option<&'a [u8]>,
    /// Whether that key is bytes, written in Base64.
    pub partition_key_is_base64: bool,
    /// A key that takes its place for routing among consumers.
    pub ordering_key: Option<&'a [u8]>,
    /// Not to be delivered before this many milliseconds since 1970.
    pub deliver_at: Option<i64>,
    /// Set if the entry is one piece of a larger message.
    pub chunk: Option<Chunk<'a>>,
    /// The protocol's number for the payload's compression; zero is none.
    pub compression: u32,
    /// The size of the payload before it was compressed.
    pub uncompressed_size: u32,
    /// Set on the control entries that Pulsar's own brokers write.
    pub marker_type: Option<u32>,
    /// Whether its client has named a transaction in Pulsar's own fields.
    pub in_transaction: bool,
    /// The bytes of its [transaction's ID](crate::TransactionId), once the broker has added that.
    pub transaction: Option<&'a [u8; 16]>,
    /// Whether the producer has encrypted the payload, which only a consumer can then look into.
    pub is_encrypted: bool,
    /// For a chunk, the size of the whole message. A consumer allocates this much at the first chunk.
    pub chunked_bytes: u32,
    /// Whether a replicator has forwarded it from another cluster, under its origin's name and number.
    pub is_replicated: bool,
    /// The name of the cluster from which it was replicated.
    pub origin: &'a [u8],
    /// The version of its schema. It is empty if there is none.
    pub schema_version: &'a [u8],
    /// The [token](crate::with_token) of the attachment on which it was first sent, once that has been moved here.
    pub token: Option<&'a [u8]>,
    /// In a feed, the key slot of the topic that it came from.
    pub source_slot: Option<u16>,
    /// Whether it has a [stamp](crate::DeviceStamp).
    pub has_device_stamp: bool,
    /// Whether it has the field [`COPIED_FROM_KAFKA`].
    pub is_copied_from_kafka: bool,
    /// The bytes of its [index](Self::index), once the broker has added that.
    pub index_bytes: Option<&'a [u8; 8]>,
    /// The bytes of its [series](Self::series).
    pub series_bytes: Option<&'a [u8]>,
}

/// One piece of a message that was too large to send whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Chunk<'a> {
    /// Shared by all chunks of the message.
    pub uuid: &'a [u8],
    /// Its place among them, from 0.
    pub index: u32,
    /// How many chunks the message has.
    pub count: u32,
}

impl Chunk<'_> {
    /// Whether it completes its message.
    pub fn is_last(&self) -> bool {
        self.index.saturating_add(1) >= self.count
    }
}

impl<'a> Metadata<'a> {
    /// Reads the metadata at the start of a [`Body`](crate::Body)'s bytes.
    pub fn of_body(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut metadata = Self::default();
        let mut chunk = Chunk::default();
        for field in Fields::new(split(bytes)?.0) {
            match field? {
                (PRODUCER_NAME, Value::Bytes(name)) => {
                    metadata.producer_name =
                        str::from_utf8(name).map_err(|_| Malformed("the producer name is not UTF-8"))?;
                }
                (SEQUENCE_ID, Value::Number(id)) => metadata.sequence_id = id,
                (HIGHEST_SEQUENCE_ID, Value::Number(id)) => metadata.highest_sequence_id = id,
                (PUBLISH_TIME, Value::Number(time)) => metadata.publish_time = time,
                (REPLICATED_FROM, Value::Bytes(origin)) => {
                    (metadata.is_replicated, metadata.origin) = (true, origin)
                }
                (BATCH_SIZE, Value::Number(size)) => metadata.batch_size = Some(batch_size(size)?),
                (PARTITION_KEY, Value::Bytes(key)) => metadata.partition_key = Some(key),
                (PARTITION_KEY_IS_BASE64, Value::Number(flag)) => {
                    metadata.partition_key_is_base64 = flag != 0
                }
                (SCHEMA_VERSION, Value::Bytes(version)) => metadata.schema_version = version,
                (TOKEN, Value::Bytes(token)) => metadata.token = Some(token),
                (TRANSACTION, Value::Bytes(id)) => metadata.transaction = id.try_into().ok(),
                (SOURCE_SLOT, Value::Number(slot)) => metadata.source_slot = Some(slot as u16),
                (DEVICE_STAMP, _) => metadata.has_device_stamp = true,
                // One of another form is no index, and must be removed all the same.
                (INDEX, Value::Bytes(index)) => {
                    metadata.index_bytes = index.try_into().ok().or(Some(&[0; 8]))
                }
                (INDEX, _) => metadata.index_bytes = Some(&[0; 8]),
                (SERIES, Value::Bytes(series)) => {
                    metadata.series_bytes = Series::fits(series).then_some(series)
                }
                (COPIED_FROM_KAFKA, _) => metadata.is_copied_from_kafka = true,
                (ORDERING_KEY, Value::Bytes(key)) => metadata.ordering_key = Some(key),
                (DELIVER_AT, Value::Number(time)) => metadata.deliver_at = Some(time as i64),
                (COMPRESSION, Value::Number(kind)) => metadata.compression = kind as u32,
                (UNCOMPRESSED_SIZE, Value::Number(size)) => metadata.uncompressed_size = size as u32,
                (MARKER_TYPE, Value::Number(kind)) => metadata.marker_type = Some(kind as u32),
                (TXN_ID_LOW | TXN_ID_HIGH, _) => metadata.in_transaction = true,
                (ENCRYPTION_KEYS, Value::Bytes(_)) => metadata.is_encrypted = true,
                (CHUNKED_BYTES, Value::Number(size)) => metadata.chunked_bytes = size as u32,
                (CHUNK_UUID, Value::Bytes(uuid)) => chunk.uuid = uuid,
                (CHUNK_COUNT, Value::Number(count)) => chunk.count = count as u32,
                (CHUNK_INDEX, Value::Number(index)) => chunk.index = index as u32,
                _ => {}
            }
        }
        metadata.chunk = (chunk.count > 1).then_some(chunk);
        Ok(metadata)
    }

    /// How many messages the entry holds, and so how many permits it costs. See [`Self::check_claims`].
    pub fn message_count(&self) -> u32 {
        self.batch_size.unwrap_or(1)
    }

    /// The index of its first message, if [it says one](crate::Body::with_index).
    pub fn index(&self) -> Option<u64> {
        self.index_bytes.copied().map(u64::from_le_bytes)
    }

    /// Where it lies among its producer's batches, if it has come by Kafka's protocol.
    pub fn series(&self) -> Option<Series> {
        self.series_bytes.map(Series::from_bytes)
    }

    /// Whether one of Kafka's producers has made it, here or in the cluster that it was migrated from.
    pub fn is_kafkas(&self) -> bool {
        self.series_bytes.is_some() || self.is_copied_from_kafka
    }

    /// How many indices the entry takes. A chunked message has its index at its last chunk.
    pub fn indices(&self) -> u32 {
        if self.chunk.is_some_and(|chunk| !chunk.is_last()) { 0 } else { self.message_count() }
    }

    /// The key by which a Key_Shared subscription routes the entry.
    pub fn routing_key(&self) -> Option<&'a [u8]> {
        self.ordering_key.or(self.partition_key)
    }

    /// Enough room for the usual fields.
    pub(crate) fn size_hint(&self) -> usize {
        40 + self.producer_name.len() + self.routing_key().map_or(0, <[u8]>::len)
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        put_bytes(PRODUCER_NAME, self.producer_name.as_bytes(), out);
        put_number(SEQUENCE_ID, self.sequence_id, out);
        put_number(PUBLISH_TIME, self.publish_time, out);
        let unless_zero = |number: u64| (number != 0).then_some(number);
        let numbers = [
            (COMPRESSION, unless_zero(self.compression.into())),
            (UNCOMPRESSED_SIZE, unless_zero(self.uncompressed_size.into())),
            (BATCH_SIZE, self.batch_size.map(u64::from)),
            (PARTITION_KEY_IS_BASE64, unless_zero(self.partition_key_is_base64.into())),
            (DELIVER_AT, self.deliver_at.map(|time| time as u64)),
            (MARKER_TYPE, self.marker_type.map(u64::from)),
            (TXN_ID_LOW, unless_zero(self.in_transaction.into())),
            (HIGHEST_SEQUENCE_ID, unless_zero(self.highest_sequence_id)),
            (CHUNK_COUNT, self.chunk.map(|chunk| chunk.count.into())),
            (CHUNKED_BYTES, unless_zero(self.chunked_bytes.into())),
            (CHUNK_INDEX, self.chunk.map(|chunk| chunk.index.into())),
        ];
        for (tag, number) in numbers {
            number.inspect(|&number| put_number(tag, number, out));
        }
        if self.is_encrypted {
            put_bytes(ENCRYPTION_KEYS, &[], out);
        }
        if self.is_replicated {
            put_bytes(REPLICATED_FROM, self.origin, out);
        }
        if !self.schema_version.is_empty() {
            put_bytes(SCHEMA_VERSION, self.schema_version, out);
        }
        self.token.inspect(|token| put_bytes(TOKEN, token, out));
        self.transaction.inspect(|id| put_bytes(TRANSACTION, &id[..], out));
        self.series_bytes.inspect(|series| put_bytes(SERIES, series, out));
        let uuid = self.chunk.map(|chunk| chunk.uuid);
        for (tag, bytes) in
            [(PARTITION_KEY, self.partition_key), (ORDERING_KEY, self.ordering_key), (CHUNK_UUID, uuid)]
        {
            bytes.inspect(|bytes| put_bytes(tag, bytes, out));
        }
    }
}

/// A body's encoded metadata, and its payload.
#[inline]
pub(crate) fn split(body: &[u8]) -> Result<(&[u8], &[u8]), Malformed> {
    split_sized(body).ok_or(Malformed("the metadata is longer than its message"))
}

fn batch_size(number: u64) -> Result<u32, Malformed> {
    match i32::try_from(number) {
        Ok(size @ 1..) => Ok(size as u32),
        _ => Err(Malformed("a batch must hold at least one message")),
    }
}

/// Appends one message to the payload of a batch.
pub fn append_to_batch(payload: &[u8], batch: &mut Vec<u8>) {
    put_sized(batch, |out| put_number(BATCHED_PAYLOAD_SIZE, payload.len() as u64, out));
    batch.extend_from_slice(payload);
}

/// The same, for a message that says its own sequence id.
pub fn append_numbered_to_batch(sequence_id: u64, payload: &[u8], batch: &mut Vec<u8>) {
    put_sized(batch, |out| {
        put_number(BATCHED_PAYLOAD_SIZE, payload.len() as u64, out);
        put_number(BATCHED_SEQUENCE_ID, sequence_id, out);
    });
    batch.extend_from_slice(payload);
}

/// The sequence ids in an uncompressed batch, up to the first message that has none.
pub(crate) fn batched_sequence_ids(mut batch: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || {
        let (header, rest) = split_sized(batch)?;
        batch = rest.get(payload_size(header)?..)?;
        Fields::new(header).find_map(|field| match field {
            Ok((BATCHED_SEQUENCE_ID, Value::Number(id))) => Some(id),
            _ => None,
        })
    })
}

/// Yields the payload of each message in an uncompressed batch, and ends after the first error.
pub struct BatchEntries<'a> {
    rest: &'a [u8],
}

impl<'a> BatchEntries<'a> {
    /// Reads the payload of an entry that is a batch.
    pub fn new(batch: &'a [u8]) -> Self {
        Self { rest: batch }
    }

    /// The key of the message that comes next. The batch's own key is only its first message's.
    pub fn next_key(&self) -> Option<&'a [u8]> {
        Fields::new(split_sized(self.rest)?.0).find_map(|field| match field {
            Ok((BATCHED_PARTITION_KEY, Value::Bytes(key))) => Some(key),
            _ => None,
        })
    }

    /// The properties of the message that comes next, each as a name and a value.
    pub fn next_properties(&self) -> impl Iterator<Item = [&'a [u8]; 2]> + use<'a> {
        let part = |fields: &'a [u8], wanted| {
            Fields::new(fields).map_while(Result::ok).filter_map(move |field| match field {
                (tag, Value::Bytes(bytes)) if tag == wanted => Some(bytes),
                _ => None,
            })
        };
        let pairs = part(split_sized(self.rest).unwrap_or_default().0, BATCHED_PROPERTIES);
        pairs.map(move |pair| [1, 2].map(|tag| part(pair, tag).last().unwrap_or_default()))
    }
}

impl<'a> Iterator for BatchEntries<'a> {
    type Item = Result<&'a [u8], Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.rest.is_empty() {
            return None;
        }
        let split = split_sized(std::mem::take(&mut self.rest))
            .and_then(|(header, rest)| rest.split_at_checked(payload_size(header)?));
        let Some((payload, rest)) = split else {
            return Some(Err(Malformed("a message is malformed, or longer than its batch")));
        };
        self.rest = rest;
        Some(Ok(payload))
    }
}

/// The size that the header of a batched message gives, if all of the header is well formed.
pub(crate) fn payload_size(header: &[u8]) -> Option<usize> {
    let is_sound = |field: &Result<(u64, Value), Malformed>| matches!(field, Ok((1..=TAG_MAX, _)));
    let mut size = None;
    for field in Fields::new(header) {
        match is_sound(&field).then_some(field)?.ok()? {
            (BATCHED_PAYLOAD_SIZE, Value::Number(number)) => size = usize::try_from(number).ok(),
            (BATCHED_PROPERTIES, Value::Bytes(pair)) if !Fields::new(pair).all(|field| is_sound(&field)) => {
                return None;
            }
            _ => {}
        }
    }
    size
}
