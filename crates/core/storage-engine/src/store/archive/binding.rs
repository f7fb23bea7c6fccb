//! Checksums that hold only in one place, and the *record*, in which every header and index is kept.
//!
//! | bytes | a record |
//! |---|---|
//! | 4 | `LLC`, and the version counted from ASCII `0` |
//! | 4 | the length of the fields |
//! | 4 | CRC32C of a [`Binding`], the version and the fields |
//! | | the fields, in postcard |
//!
//! Every version keeps the first twelve bytes, so that any build can tell another version's record from a damaged one.

use bytes::Buf;
use formats::{CHUNK, Unreadable};
use ledger::{AppendTime, ClusterId, EntryId, Key, LedgerId};
use serde::Serialize;

pub(super) const MAGIC: &[u8; 3] = b"LLC";
pub(super) const PREFIX_BYTES: usize = 12;

/// Ties checksums to a cluster, and to a file or a generation in it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Binding(u64);

impl Binding {
    pub fn of_generation(cluster: ClusterId, key: Key) -> Self {
        Self(0).and([cluster.0, key.shard.0.into(), key.generation.0, key.tenure.0])
    }

    pub fn and(self, parts: impl IntoIterator<Item = u64>) -> Self {
        Self(parts.into_iter().fold(self.0, |mixed, part| mix(mixed ^ part)))
    }

    pub fn of_entry(self, ledger: LedgerId, id: EntryId, time: AppendTime) -> u32 {
        let mixed = self.and([ledger.0.into(), id]).and(time.get().map(|time| time.0));
        // Never zero, or a stretch of zeros would read as an intact empty entry.
        (mixed.0 as u32).max(1)
    }

    pub fn record(self, fields: &impl Serialize) -> Vec<u8> {
        let fields = postcard::to_stdvec(fields).expect("writing to memory cannot fail");
        let (length, crc) = (fields.len() as u32, self.checksum(CHUNK.version, &fields));
        [MAGIC, &[b'0' + CHUNK.version][..], &length.to_le_bytes(), &crc.to_le_bytes(), &fields].concat()
    }

    /// The fields of the record at the start of `bytes`, or `None` unless one is there, intact and bound to this.
    pub fn open(self, bytes: &[u8]) -> Result<Option<&[u8]>, Unreadable> {
        let Some(fields) = claimed_length(bytes).and_then(|length| bytes.get(PREFIX_BYTES..length)) else {
            return Ok(None);
        };
        let version = bytes[MAGIC.len()].wrapping_sub(b'0');
        if self.checksum(version, fields).to_le_bytes() != bytes[8..PREFIX_BYTES] {
            return Ok(None);
        }
        CHUNK.check(version).map(|()| Some(fields))
    }

    fn checksum(self, version: u8, fields: &[u8]) -> u32 {
        let context = crc32c::crc32c_append(crc32c::crc32c(&self.0.to_le_bytes()), &[version]);
        crc32c::crc32c_append(context, fields)
    }
}

/// The length that the record at the start of `bytes` claims to have.
pub(super) fn claimed_length(bytes: &[u8]) -> Option<usize> {
    let prefix = bytes.get(..PREFIX_BYTES).filter(|prefix| prefix.starts_with(MAGIC))?;
    Some(PREFIX_BYTES + (&prefix[4..]).get_u32_le() as usize)
}

/// Spreads every bit over the whole word. It is part of the format.
fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 31).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (word ^ word >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(32)
}
