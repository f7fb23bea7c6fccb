//! What compaction needs of an entry: its messages' keys, and batches from which some messages have been taken out.
//!
//! A message's index in its batch is a part of its ID. So a *thinned* batch is stored without the others, and is delivered
//! with a placeholder for each that came before a survivor. The delivery must hide those.

use crate::body::Body;
use crate::fields::{Fields, Value, put_bytes, put_number, put_sized, split_sized, without};
use crate::metadata::{
    BATCH_SIZE, BATCHED_PARTITION_KEY, BATCHED_PAYLOAD_SIZE, COMPRESSION, Metadata, UNCOMPRESSED_SIZE, split,
};
use crate::parts::BATCHED;

const NULL_VALUE: u64 = 25;
/// A batched message without a payload, which Pulsar's flag `compacted_out` marks.
const PLACEHOLDER: [u8; 8] = [0, 0, 0, 4, 3 << 3, 0, 4 << 3, 1];
/// More than the two fields take that [`Body::with_placeholders`] adds.
const SIZE_FIELDS_BYTES: usize = 12;

/// One message of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batched<'a> {
    /// Its own key. The batch's says nothing of it.
    pub key: Option<&'a [u8]>,
    /// Whether that key stands for other bytes.
    pub is_key_base64: bool,
    /// What its application has sent. It is empty if that was null.
    pub value: &'a [u8],
    is_null: bool,
    /// All that it takes of the batch.
    bytes: &'a [u8],
}

impl<'a> Batched<'a> {
    /// The messages of an uncompressed batch, if it has exactly `count` that are well formed.
    pub fn all_of(mut batch: &'a [u8], count: usize) -> Option<Vec<Self>> {
        let mut messages = Vec::with_capacity(count.min(batch.len()));
        while !batch.is_empty() && messages.len() < count {
            let (header, rest) = split_sized(batch)?;
            let (mut key, mut size, mut is_key_base64, mut is_null) = (None, None, false, false);
            for field in Fields::new(header) {
                match field.ok()? {
                    (BATCHED_PARTITION_KEY, Value::Bytes(bytes)) => key = Some(bytes),
                    (BATCHED_PAYLOAD_SIZE, Value::Number(number)) => size = usize::try_from(number).ok(),
                    (tag, Value::Number(flag)) if tag == BATCHED.is_key_base64 => is_key_base64 = flag != 0,
                    (tag, Value::Number(flag)) if tag == BATCHED.is_null => is_null = flag != 0,
                    _ => {}
                }
            }
            let (value, rest) = rest.split_at_checked(size?)?;
            messages.push(Self {
                key,
                is_key_base64,
                value,
                is_null,
                bytes: &batch[..batch.len() - rest.len()],
            });
            batch = rest;
        }
        (batch.is_empty() && messages.len() == count).then_some(messages)
    }

    /// Whether it deletes its key, in a batch with this `metadata`. Kafka's producers tell an empty value from a null one.
    pub fn is_tombstone(&self, metadata: &Metadata) -> bool {
        self.value.is_empty() && (self.is_null || metadata.series_bytes.is_none())
    }
}

/// Appends a message with a key to the payload of a batch.
pub fn append_keyed_to_batch(key: &[u8], value: &[u8], batch: &mut Vec<u8>) {
    put_sized(batch, |out| {
        put_bytes(BATCHED_PARTITION_KEY, key, out);
        put_number(BATCHED_PAYLOAD_SIZE, value.len() as u64, out);
    });
    batch.extend_from_slice(value);
}

impl Body {
    /// Whether this single message, which has this `metadata`, is known to have an empty or a null value.
    pub fn is_tombstone(&self, metadata: &Metadata) -> bool {
        let may_be_empty = metadata.compression == 0 || metadata.uncompressed_size == 0;
        (may_be_empty && self.uncompressed(metadata).is_some_and(|value| value.is_empty())) || self.is_null()
    }

    /// Whether this single message has a null value, and not just an empty one.
    pub fn is_null(&self) -> bool {
        let is_null = |field| matches!(field, Ok((NULL_VALUE, Value::Number(1..))));
        Fields::new(split(&self.bytes).unwrap_or_default().0).any(is_null)
    }

    /// This batch with only these messages, uncompressed. It does not say how many they are.
    pub fn thinned_to(&self, survivors: &[Batched]) -> Self {
        let metadata = split(&self.bytes).unwrap_or_default().0;
        let metadata = without(BATCH_SIZE, &without(UNCOMPRESSED_SIZE, &without(COMPRESSION, metadata)));
        let parts: Vec<&[u8]> = survivors.iter().map(|message| message.bytes).collect();
        Self::join(&[&metadata], &parts.concat())
    }

    /// At least the size of what [`Self::with_placeholders`] makes.
    pub fn bytes_with_placeholders(&self, indexes: &[u32]) -> usize {
        let size = indexes.last().map_or(0, |&last| last as usize + 1);
        self.bytes.len() + SIZE_FIELDS_BYTES + size.saturating_sub(indexes.len()) * PLACEHOLDER.len()
    }

    /// The batch that has this thinned one's messages at these rising `indexes`, and ends with the last of them.
    pub fn with_placeholders(&self, indexes: &[u32]) -> Option<Self> {
        let (metadata, thinned) = split(&self.bytes).ok()?;
        let mut batch = Vec::with_capacity(self.bytes_with_placeholders(indexes));
        let mut size = 0;
        for (message, &index) in Batched::all_of(thinned, indexes.len())?.iter().zip(indexes) {
            for _ in size..index {
                batch.extend_from_slice(&PLACEHOLDER);
            }
            batch.extend_from_slice(message.bytes);
            size = index + 1;
        }
        let mut sizes = Vec::with_capacity(SIZE_FIELDS_BYTES);
        put_number(UNCOMPRESSED_SIZE, batch.len() as u64, &mut sizes);
        put_number(BATCH_SIZE, size.into(), &mut sizes);
        Some(Self::join(&[metadata, &sizes], &batch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch_of(keys: &[&str]) -> Vec<u8> {
        let mut batch = Vec::new();
        keys.iter().for_each(|key| append_keyed_to_batch(key.as_bytes(), b"value", &mut batch));
        batch
    }

    #[test]
    fn the_survivors_of_a_compressed_batch_keep_their_indexes() {
        let batch = batch_of(&["a", "b", "c", "d", "e"]);
        let metadata = Metadata {
            producer_name: "truck",
            batch_size: Some(5),
            compression: 1,
            uncompressed_size: batch.len() as u32,
            ..Metadata::default()
        };
        let body = Body::compose(&metadata, &lz4_flex::block::compress(&batch));
        let messages = Batched::all_of(&batch, 5).unwrap();
        let thinned = body.thinned_to(&[messages[1], messages[3]]);
        let delivered = thinned.with_placeholders(&[1, 3]).unwrap();
        assert!(delivered.bytes.len() <= thinned.bytes_with_placeholders(&[1, 3]));

        let metadata = delivered.metadata().unwrap();
        assert_eq!(
            (metadata.producer_name, metadata.batch_size, metadata.compression),
            ("truck", Some(4), 0)
        );
        let messages = Batched::all_of(delivered.payload().unwrap(), 4).unwrap();
        let keys: Vec<_> = messages.iter().map(|message| message.key).collect();
        assert_eq!(keys, [None, Some(&b"b"[..]), None, Some(&b"d"[..])]);
    }

    #[test]
    fn a_batch_that_lies_about_its_size_is_not_opened() {
        let batch = batch_of(&["a", "b"]);
        assert_eq!([1, 2, 3].map(|count| Batched::all_of(&batch, count).is_some()), [false, true, false]);
        assert_eq!(Batched::all_of(&batch[..batch.len() - 1], 2), None);
    }

    #[test]
    fn an_empty_value_is_a_tombstone_even_if_it_is_compressed() {
        let is_tombstone =
            |metadata: Metadata, payload: &[u8]| Body::compose(&metadata, payload).is_tombstone(&metadata);
        assert!(is_tombstone(Metadata::default(), b""));
        assert!(!is_tombstone(Metadata::default(), b"x"));
        assert!(is_tombstone(
            Metadata { compression: 1, ..Metadata::default() },
            &lz4_flex::block::compress(b"")
        ));
        assert!(!is_tombstone(
            Metadata { compression: 1, ..Metadata::default() },
            &lz4_flex::block::compress(b"x")
        ));
    }
}
