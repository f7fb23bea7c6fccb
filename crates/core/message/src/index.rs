//! The *index* of a message counts its topic's messages one by one, and is what Kafka's clients call its offset. A topic
//! that has such clients writes the index of each entry's first message into that entry's metadata.

use crate::Body;
use crate::fields::{put_sized, without};
use crate::metadata::{INDEX, SERIES, split};

/// How the field begins: its tag, and a length of eight.
const KEY: [u8; 3] = [(INDEX << 3) as u8 | 0x82, (INDEX >> 4) as u8, 8];

impl Body {
    /// A copy with this index. If this one does not match its checksum, neither does the copy.
    pub fn with_index(&self, index: u64) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        let mut bytes = Vec::with_capacity(self.bytes.len() + KEY.len() + size_of::<u64>());
        put_sized(&mut bytes, |out| {
            out.extend_from_slice(metadata);
            // Of a field that is given twice, the later one counts.
            out.extend_from_slice(&KEY);
            out.extend_from_slice(&index.to_le_bytes());
        });
        bytes.extend_from_slice(payload);
        let damage = self.crc ^ crc_fast::crc32_iscsi(&self.bytes);
        Self { crc: crc_fast::crc32_iscsi(&bytes) ^ damage, bytes: bytes.into() }
    }

    /// The same message without any index. Its metadata must be well formed.
    pub fn without_index(&self) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        Self::join(&[&without(INDEX, metadata)], payload)
    }

    /// The same for a [series](crate::Series), which only the broker may write too.
    pub fn without_series(&self) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        Self::join(&[&without(SERIES, metadata)], payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Metadata;

    #[test]
    fn the_last_index_counts_and_all_can_be_removed() {
        let plain = Body::compose(&Metadata { producer_name: "truck", ..Metadata::default() }, b"scan");
        let twice = plain.with_index(7).with_index(u64::MAX);
        assert_eq!(plain.metadata().unwrap().index(), None);
        assert_eq!(twice.metadata().unwrap().index(), Some(u64::MAX));
        assert_eq!(twice, Body::new(twice.bytes.clone()));
        assert_eq!(twice.without_index(), plain);
    }

    #[test]
    fn damage_is_not_covered_up() {
        let damaged = Body { crc: 1, ..Body::compose(&Metadata::default(), b"scan") }.with_index(7);
        assert_ne!(damaged, Body::new(damaged.bytes.clone()));
    }
}
