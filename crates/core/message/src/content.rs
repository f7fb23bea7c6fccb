//! What an application has put into one message, without what its client adds anew each time that it sends it.

use crate::fields::{Fields, Value, put_bytes, split_sized};
use crate::metadata::{
    BATCHED_PARTITION_KEY, BATCHED_PROPERTIES, BATCHED_SEQUENCE_ID, PARTITION_KEY, payload_size, split,
};
use crate::{Body, Metadata};

const PROPERTIES: u64 = 4;

impl Body {
    /// The properties, the key and the payload of this entry's message with the given sequence id. The bytes are the
    /// same however the message was batched or compressed, and mean nothing else. `None` if the entry has no such
    /// message, is a chunk, or [cannot be read](Self::uncompressed).
    pub fn content_of(&self, metadata: &Metadata, sequence_id: u64) -> Option<Vec<u8>> {
        let payload = self.uncompressed(metadata).filter(|_| metadata.chunk.is_none())?;
        if metadata.batch_size.is_none() {
            let header = split(&self.bytes).ok()?.0;
            return (metadata.sequence_id == sequence_id)
                .then(|| content(header, [PROPERTIES, PARTITION_KEY], &payload));
        }
        let is_wanted =
            |field| matches!(field, Ok((BATCHED_SEQUENCE_ID, Value::Number(id))) if id == sequence_id);
        let mut batch = &payload[..];
        loop {
            let (header, rest) = split_sized(batch)?;
            let (payload, rest) = rest.split_at_checked(payload_size(header)?)?;
            if Fields::new(header).any(is_wanted) {
                return Some(content(header, [BATCHED_PROPERTIES, BATCHED_PARTITION_KEY], payload));
            }
            batch = rest;
        }
    }
}

/// `tags` are those under which `header` has the properties and the key.
fn content(header: &[u8], tags: [u64; 2], payload: &[u8]) -> Vec<u8> {
    let mut content = Vec::new();
    for (part, wanted) in (1..).zip(tags) {
        for field in Fields::new(header).map_while(Result::ok) {
            if let (tag, Value::Bytes(bytes)) = field
                && tag == wanted
            {
                put_bytes(part, bytes, &mut content);
            }
        }
    }
    put_bytes(3, payload, &mut content);
    content
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::append_numbered_to_batch;

    fn content_of(metadata: Metadata, payload: &[u8], sequence_id: u64) -> Option<Vec<u8>> {
        Body::compose(&metadata, payload).content_of(&metadata, sequence_id)
    }

    #[test]
    fn a_message_has_the_same_content_alone_and_in_a_batch_and_whenever_it_is_sent() {
        let alone =
            content_of(Metadata { sequence_id: 4, publish_time: 1, ..Metadata::default() }, b"scan", 4);
        let mut batch = Vec::new();
        append_numbered_to_batch(3, b"other", &mut batch);
        append_numbered_to_batch(4, b"scan", &mut batch);
        let metadata = Metadata { sequence_id: 3, batch_size: Some(2), ..Metadata::default() };
        assert!(alone.is_some());
        assert_eq!(content_of(metadata, &batch, 4), alone);
        assert_ne!(content_of(metadata, &batch, 3), alone);
        assert_eq!(content_of(metadata, &batch, 5), None);
    }

    #[test]
    fn the_key_is_a_part_of_the_content() {
        let keyed = Metadata { partition_key: Some(b"truck-7"), ..Metadata::default() };
        assert_ne!(content_of(keyed, b"scan", 0), content_of(Metadata::default(), b"scan", 0));
    }
}
