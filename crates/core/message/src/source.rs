//! A message as a feed shows it. Only the metadata changes, so that works for compressed and encrypted batches too.

use crate::fields::{Fields, put_bytes, put_length, put_number, put_sized};
use crate::metadata::{CHUNK_UUID, PRODUCER_NAME, SCHEMA_VERSION, SOURCE_SLOT, split};
use crate::{Body, Metadata, key_slot};

/// More than the fields' tags and lengths take, with the slot and a schema's version.
const ADDED_BYTES: usize = 32;

impl Body {
    /// A copy whose producer is called `source/producer`, and which Key_Shared routes by `source`. It gets the
    /// `schema_version`, if there is one. `metadata` must be this body's.
    ///
    /// The producer's name is the only field that every stock client passes on from a batch to its messages. A chunk's uuid
    /// gets the same prefix, or clients would splice two topics' messages. Their hashes are stored, so that never changes.
    pub fn with_source(&self, metadata: &Metadata, source: &str, schema_version: Option<u64>) -> Self {
        let (mut encoded, payload) = split(&self.bytes).unwrap_or_default();
        let mut fields = Fields::new(encoded);
        if let Some(Ok((PRODUCER_NAME, _))) = fields.next() {
            encoded = &encoded[encoded.len() - fields.remaining()..];
        }
        let put_prefixed = |tag, value: &[u8], out: &mut Vec<u8>| {
            put_length(tag, source.len() + 1 + value.len(), out);
            out.extend_from_slice(source.as_bytes());
            out.push(b'/');
            out.extend_from_slice(value);
        };
        let uuid_bytes = metadata.chunk.map_or(0, |chunk| source.len() + chunk.uuid.len());
        let mut bytes = Vec::with_capacity(self.bytes.len() + source.len() + uuid_bytes + ADDED_BYTES);
        put_sized(&mut bytes, |out| {
            out.extend_from_slice(encoded);
            // Of a field that is given twice, the later one counts.
            put_prefixed(PRODUCER_NAME, metadata.producer_name.as_bytes(), out);
            if let Some(chunk) = metadata.chunk {
                put_prefixed(CHUNK_UUID, chunk.uuid, out);
            }
            if let Some(version) = schema_version {
                put_bytes(SCHEMA_VERSION, &version.to_be_bytes(), out);
            }
            put_number(SOURCE_SLOT, key_slot(source.as_bytes()).into(), out);
        });
        bytes.extend_from_slice(payload);
        Self::new(bytes.into())
    }
}
