//! Turning an entry into the messages that a device is sent, which know nothing of batches, chunks or compression.
//!
//! A message may have hundreds of megabytes, and its lane has other work. So a large payload is never copied at once.

use std::task::Poll;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;

use crate::compression::Decompressor;
use crate::device::PROPERTIES;
use crate::fields::{Fields, Value, put_bytes, put_number, split_sized};
use crate::metadata::{
    BATCHED_PARTITION_KEY, BATCHED_PROPERTIES, ENCRYPTION_KEYS, PARTITION_KEY, PUBLISH_TIME, payload_size,
    split,
};
use crate::{Body, Metadata};

/// No packet of MQTT holds more.
const PLAIN_BYTES_MAX: usize = 256 << 20;
/// About so much is copied or decompressed at a time.
const STEP_BYTES: usize = 2 << 20;
const ENCRYPTION_PARAMETER: u64 = 15;

/// One message. Only its key, its properties, its time and its payload can be relied on.
#[derive(Debug)]
pub struct Plain {
    /// What comes before the entry's own payload, if the message is large or was chunked.
    pub front: Vec<Bytes>,
    /// Its metadata, and the rest of its payload.
    pub entry: Body,
}

impl Plain {
    fn new(metadata: &[u8], payload: Bytes) -> Self {
        if payload.len() <= STEP_BYTES {
            Self { front: Vec::new(), entry: Body::join(&[metadata], &payload) }
        } else {
            Self { front: vec![payload], entry: Body::join(&[metadata], &[]) }
        }
    }
}

impl Body {
    /// About what it takes on its way to a device. A first chunk answers for its whole message: parts that waited
    /// for memory could otherwise hold all of it.
    pub fn size_for_device(&self) -> usize {
        let Ok(metadata) = self.metadata() else { return self.bytes.len() };
        let inflated = if metadata.compression == 0 { 0 } else { metadata.uncompressed_size as usize };
        match metadata.chunk {
            _ if !metadata.may_reach_device() => self.bytes.len(),
            Some(chunk) if chunk.index > 0 => 0,
            Some(_) => self.bytes.len().max(metadata.chunked_bytes as usize) + inflated,
            None => self.bytes.len() + inflated,
        }
    }

    fn shared_payload(&self) -> Bytes {
        self.bytes.slice(self.bytes.len() - self.payload().map_or(0, <[u8]>::len)..)
    }

    fn raw_metadata(&self) -> &[u8] {
        split(&self.bytes).unwrap_or_default().0
    }
}

impl Metadata<'_> {
    /// Whether its message is within MQTT's limit.
    pub fn may_reach_device(&self) -> bool {
        let inflated = if self.compression == 0 { 0 } else { self.uncompressed_size };
        inflated.max(self.chunk.map_or(0, |_| self.chunked_bytes)) as usize <= PLAIN_BYTES_MAX
    }
}

/// What is left of an entry's messages. There are none if it is malformed, or too large.
#[derive(Default)]
pub struct Unpacking(Stage);

#[derive(Default)]
enum Stage {
    /// The chunks that are left are being added to the payload, since the codecs want that in one piece.
    Joining(Body, std::vec::IntoIter<Body>, Vec<u8>),
    Inflating(Body, Bytes, Box<Decompressor>),
    Single(Plain),
    /// With the time of its publish.
    Batch(Bytes, u64),
    #[default]
    Over,
}

impl Unpacking {
    /// If the `entry` is a last chunk, its message's others are `earlier`.
    pub fn new(entry: Body, mut earlier: Vec<Body>) -> Self {
        let Some(metadata) = entry.metadata().ok().filter(Metadata::may_reach_device) else {
            return Self::default();
        };
        let front = || earlier.iter().map(Body::shared_payload).collect();
        Self(match metadata {
            Metadata { is_encrypted: true, .. } => {
                Stage::Single(Plain { front: front(), entry: described(&entry, &metadata, &earlier) })
            }
            Metadata { compression: 0, batch_size: None, .. } => {
                Stage::Single(Plain { front: front(), entry })
            }
            Metadata { chunk: None, .. } => Stage::of_whole(entry.shared_payload(), entry),
            Metadata { chunked_bytes, .. } => {
                earlier.push(entry.clone());
                Stage::Joining(entry, earlier.into_iter(), Vec::with_capacity(chunked_bytes as usize))
            }
        })
    }

    /// Yields the entry as it is, for a device that does not want it.
    pub fn untouched(entry: Body) -> Self {
        Self::again(Plain { front: Vec::new(), entry })
    }

    /// Yields a message that has been unpacked already.
    pub fn again(plain: Plain) -> Self {
        Self(Stage::Single(plain))
    }

    /// The next message. If that is pending, call again once other work has had its turn.
    pub fn poll_next(&mut self) -> Poll<Option<Plain>> {
        std::task::ready!(self.poll_unpacked());
        Poll::Ready(match std::mem::take(&mut self.0) {
            Stage::Single(plain) => Some(plain),
            Stage::Batch(batch, publish_time) => split_batch(&batch, publish_time).map(|(plain, rest)| {
                self.0 = Stage::Batch(rest, publish_time);
                plain
            }),
            Stage::Joining(..) | Stage::Inflating(..) | Stage::Over => None,
        })
    }

    /// What is left of its payload, if it is a batch that can be opened. It is pending as [`Self::poll_next`] is.
    pub fn poll_batch(&mut self) -> Poll<Option<Bytes>> {
        std::task::ready!(self.poll_unpacked());
        Poll::Ready(if let Stage::Batch(batch, _) = &self.0 { Some(batch.clone()) } else { None })
    }

    /// Does one step of joining and decompressing, unless that is over.
    fn poll_unpacked(&mut self) -> Poll<()> {
        loop {
            self.0 = match std::mem::take(&mut self.0) {
                Stage::Joining(entry, mut chunks, mut joined) => {
                    let until = joined.len() + STEP_BYTES;
                    while let Some(chunk) = chunks.next() {
                        joined.extend_from_slice(chunk.payload().unwrap_or_default());
                        if joined.len() >= until {
                            self.0 = Stage::Joining(entry, chunks, joined);
                            return Poll::Pending;
                        }
                    }
                    Stage::of_whole(joined.into(), entry)
                }
                Stage::Inflating(entry, packed, mut decompressor) => {
                    match decompressor.step(&packed, STEP_BYTES) {
                        Poll::Ready(Some(plain)) => Stage::of_plain(plain.into(), &entry),
                        Poll::Ready(None) => Stage::Over,
                        Poll::Pending => {
                            self.0 = Stage::Inflating(entry, packed, decompressor);
                            return Poll::Pending;
                        }
                    }
                }
                unpacked @ (Stage::Single(_) | Stage::Batch(..) | Stage::Over) => {
                    self.0 = unpacked;
                    return Poll::Ready(());
                }
            };
        }
    }
}

impl Stage {
    fn of_whole(payload: Bytes, entry: Body) -> Self {
        let Metadata { compression, uncompressed_size, .. } = entry.metadata().unwrap_or_default();
        if compression == 0 {
            return Self::of_plain(payload, &entry);
        }
        Self::Inflating(entry, payload, Box::new(Decompressor::new(compression, uncompressed_size as usize)))
    }

    fn of_plain(payload: Bytes, entry: &Body) -> Self {
        match entry.metadata().unwrap_or_default() {
            Metadata { batch_size: Some(_), publish_time, .. } => Self::Batch(payload, publish_time),
            _ => Self::Single(Plain::new(entry.raw_metadata(), payload)),
        }
    }
}

/// The first message of a batch, and the rest.
fn split_batch(batch: &Bytes, publish_time: u64) -> Option<(Plain, Bytes)> {
    let (header, rest) = split_sized(batch)?;
    let (payload, rest) = rest.split_at_checked(payload_size(header)?)?;
    let mut metadata = Vec::new();
    put_number(PUBLISH_TIME, publish_time, &mut metadata);
    for field in Fields::new(header) {
        match field.ok()? {
            (BATCHED_PROPERTIES, Value::Bytes(pair)) => put_bytes(PROPERTIES, pair, &mut metadata),
            (BATCHED_PARTITION_KEY, Value::Bytes(key)) => put_bytes(PARTITION_KEY, key, &mut metadata),
            _ => {}
        }
    }
    Some((Plain::new(&metadata, batch.slice_ref(payload)), batch.slice_ref(rest)))
}

/// An encrypted entry, with properties that say all that the holder of a key needs to open it. No broker can.
fn described(entry: &Body, metadata: &Metadata, earlier: &[Body]) -> Body {
    let mut properties = Vec::new();
    let mut known_keys = Vec::new();
    // Clients encrypt each chunk by itself.
    for part in earlier.iter().chain([entry]) {
        let keys: Vec<_> = fields_of(part.raw_metadata(), ENCRYPTION_KEYS).collect();
        for key in keys.iter().filter(|_| keys != known_keys) {
            let [name, wrapped] = [1, 2].map(|tag| fields_of(key, tag).last().unwrap_or_default());
            let value = format!("{} {}", BASE64_STANDARD.encode(wrapped), String::from_utf8_lossy(name));
            properties.push(("pulsar-encryption-key", value));
        }
        known_keys = keys;
        let nonce = fields_of(part.raw_metadata(), ENCRYPTION_PARAMETER).last().unwrap_or_default();
        let value = format!("{} {}", BASE64_STANDARD.encode(nonce), part.shared_payload().len());
        properties.push(("pulsar-encrypted-part", value));
    }
    if let Some(codec) =
        ["LZ4", "ZLIB", "ZSTD", "SNAPPY"].get((metadata.compression as usize).wrapping_sub(1))
    {
        properties.push(("pulsar-compression", format!("{codec} {}", metadata.uncompressed_size)));
    }
    if let Some(size) = metadata.batch_size {
        properties.push(("pulsar-batch-size", size.to_string()));
    }
    entry.with_properties(properties.iter().map(|(name, value)| (*name, value.as_str())))
}

pub(crate) fn fields_of(bytes: &[u8], wanted: u64) -> impl Iterator<Item = &[u8]> {
    Fields::new(bytes).map_while(Result::ok).filter_map(move |field| match field {
        (tag, Value::Bytes(value)) if tag == wanted => Some(value),
        _ => None,
    })
}
