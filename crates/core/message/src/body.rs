//! What a producer publishes and a consumer receives. The bytes and the checksum travel unchanged
//! from one to the other, so the consumer's check covers every hop and disk between them. Only a [mark](Body::marked)
//! is ever added, or [an index](Body::with_index), or [another uuid](Body::with_uuid), or [a token moved](Body::with_token_moved).

use bytes::Bytes;

use crate::fields::{Fields, Value, put_bytes, put_sized};
use crate::metadata::{BATCH_MESSAGES_MAX, CHUNK_UUID, COMPRESSION, PUBLISH_TIME, split};
use crate::{Malformed, Metadata};

/// So much of a body does not count towards its size, if it is not payload.
const METADATA_ALLOWANCE: usize = 8 << 10;
/// The most that 64 messages take in a delivery's list of those that are unacked.
const ACK_WORD_BYTES: usize = 11;

/// A message could hold millions of empty properties, which take 24 times their size once decoded.
const PROPERTIES_MAX: usize = 4096;

/// How a mark begins: field 2,047 of the metadata, with eight bytes. Pulsar has no such field, so clients pass over it.
const MARK_KEY: [u8; 3] = [0xfa, 0x7f, 8];

/// One message, batch or chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Body {
    /// The CRC32C of `bytes`.
    pub crc: u32,
    /// `[metadata size][metadata][payload]`
    pub bytes: Bytes,
}

impl Body {
    /// Wraps bytes that are already laid out, and computes their checksum.
    pub fn new(bytes: Bytes) -> Self {
        Self { crc: crc_fast::crc32_iscsi(&bytes), bytes }
    }

    /// The same for a copy. The checksum is taken of the original, which is in the cache.
    #[inline]
    pub fn copy_of(bytes: &[u8]) -> Self {
        Self { bytes: Bytes::copy_from_slice(bytes), crc: crc_fast::crc32_iscsi(bytes) }
    }

    /// Lays out a message as a producer does.
    pub fn compose(metadata: &Metadata<'_>, payload: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(4 + metadata.size_hint() + payload.len());
        put_sized(&mut bytes, |out| metadata.write(out));
        bytes.extend_from_slice(payload);
        Self::new(bytes.into())
    }

    /// Reads the metadata in place. A client can send anything here, so a failure is its error.
    pub fn metadata(&self) -> Result<Metadata<'_>, Malformed> {
        Metadata::of_body(&self.bytes)
    }

    /// Whether its metadata names a compression. This is quicker than [`Self::metadata`], and checks nothing.
    #[inline]
    pub fn may_be_compressed(&self) -> bool {
        let metadata = split(&self.bytes).unwrap_or_default().0;
        Fields::new(metadata).any(|field| matches!(field, Ok((COMPRESSION, Value::Number(1..)))))
    }

    /// The application's own properties, up to 4,096. Those of a batch's messages are in its payload.
    pub fn properties(&self) -> Vec<KeyValue> {
        const PROPERTIES_TAG: u64 = 4;
        let metadata = split(&self.bytes).unwrap_or_default().0;
        let property = |field| match field {
            (PROPERTIES_TAG, Value::Bytes(pair)) => prost::Message::decode(pair).ok(),
            _ => None,
        };
        Fields::new(metadata).map_while(Result::ok).filter_map(property).take(PROPERTIES_MAX).collect()
    }

    /// The metadata before its publish time, and all that follows that. A body without one is returned whole.
    pub fn around_publish_time(&self) -> [&[u8]; 2] {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        let mut fields = Fields::new(metadata);
        let mut start = 0;
        while let Some(Ok((tag, _))) = fields.next() {
            if tag == PUBLISH_TIME {
                let after = self.bytes.len() - payload.len() - fields.remaining();
                return [&metadata[..start], &self.bytes[after..]];
            }
            start = metadata.len() - fields.remaining();
        }
        [&self.bytes, &[]]
    }

    /// The same message, with a mark of the broker's at the end of its metadata.
    pub fn marked(&self, mark: u64) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        Self::join(&[metadata, &MARK_KEY, &mark.to_le_bytes()], payload)
    }

    /// What may be a mark, and the message without it. A producer can write such a field too.
    pub fn unmarked(&self) -> Option<(u64, Self)> {
        let (metadata, payload) = split(&self.bytes).ok()?;
        let (rest, mark) = metadata.split_last_chunk()?;
        Some((u64::from_le_bytes(*mark), Self::join(&[rest.strip_suffix(&MARK_KEY)?], payload)))
    }

    pub(crate) fn join(metadata: &[&[u8]], payload: &[u8]) -> Self {
        let mut bytes =
            Vec::with_capacity(4 + metadata.iter().map(|part| part.len()).sum::<usize>() + payload.len());
        put_sized(&mut bytes, |out| metadata.iter().for_each(|part| out.extend_from_slice(part)));
        bytes.extend_from_slice(payload);
        Self::new(bytes.into())
    }

    /// A copy of a chunk with another uuid. If this one does not match its checksum, neither does the copy.
    pub fn with_uuid(&self, uuid: &[u8]) -> Self {
        let Ok((metadata, payload)) = split(&self.bytes) else { return self.clone() };
        let mut bytes = Vec::with_capacity(self.bytes.len() + uuid.len() + 8);
        put_sized(&mut bytes, |out| {
            out.extend_from_slice(metadata);
            // Of a field that is given twice, the later one counts.
            put_bytes(CHUNK_UUID, uuid, out);
        });
        bytes.extend_from_slice(payload);
        let damage = self.crc ^ crc_fast::crc32_iscsi(&self.bytes);
        Self { crc: crc_fast::crc32_iscsi(&bytes) ^ damage, bytes: bytes.into() }
    }

    /// What follows the metadata, still compressed or batched if it was sent so.
    pub fn payload(&self) -> Result<&[u8], Malformed> {
        Ok(split(&self.bytes)?.1)
    }

    /// Its size, as a limit on messages counts it: the payload, and the metadata beyond 8 KiB. Clients allow a frame
    /// 10 KiB more than that limit, and the rest of that is for the command which delivers it.
    pub fn size(&self) -> usize {
        self.payload().map_or(0, <[u8]>::len).max(self.bytes.len().saturating_sub(METADATA_ALLOWANCE))
    }

    /// Whether its [size](Self::size) is over a limit.
    #[inline]
    pub fn exceeds(&self, size_max: usize) -> bool {
        self.bytes.len() > size_max && self.size() > size_max
    }

    /// Whether it is a batch that could be over a limit once it is acked in part. Its delivery then lists its messages, and
    /// that list must fit beside the metadata.
    #[inline]
    pub fn may_outgrow(&self, size_max: usize) -> bool {
        let overflows = |messages: u32| {
            self.bytes.len() + messages.div_ceil(64) as usize * ACK_WORD_BYTES > size_max + METADATA_ALLOWANCE
        };
        overflows(BATCH_MESSAGES_MAX)
            && self.metadata().is_ok_and(|metadata| metadata.batch_size.is_some_and(overflows))
    }

    /// The sequence ids of the messages in a batch with this `metadata`. There are none if it [cannot be read](Self::uncompressed).
    pub fn batched_sequence_ids(&self, metadata: &Metadata) -> Vec<u64> {
        let batch = metadata.batch_size.and_then(|_| self.uncompressed(metadata)).unwrap_or_default();
        crate::metadata::batched_sequence_ids(&batch).take(metadata.message_count() as usize).collect()
    }
}

/// One property of a message, producer, consumer or schema.
#[derive(Clone, PartialEq, prost::Message)]
pub struct KeyValue {
    /// The property's name.
    #[prost(string, required, tag = "1")]
    pub key: String,
    /// Its value.
    #[prost(string, required, tag = "2")]
    pub value: String,
}
