//! The hash that places a key on a Key_Shared consumer. Clients that declare their own ranges
//! compute it too, so it must be exactly theirs.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::Metadata;

/// Clients that declare ranges expect messages without a key in the slot of this one.
const NO_KEY: &[u8] = b"NONE_KEY";

/// How many slots keys are spread over.
pub const KEY_SLOTS: u32 = 1 << 16;

/// Murmur3-32 with seed zero and the sign bit cleared.
pub fn key_hash(mut key: &[u8]) -> u32 {
    murmur3::murmur3_32(&mut key, 0).expect("reading a slice cannot fail") & 0x7fff_ffff
}

/// The hash by which Java's and Go's clients choose a key's partition.
pub fn java_hash(key: &str) -> u32 {
    key.encode_utf16().fold(0_u32, |hash, unit| hash.wrapping_mul(31).wrapping_add(unit.into())) & 0x7fff_ffff
}

/// The key's slot, which the range of one Key_Shared consumer contains.
pub fn key_slot(key: &[u8]) -> u16 {
    (key_hash(key) % KEY_SLOTS) as u16
}

impl Metadata<'_> {
    /// The slot of the entry's key. A batch has one key, in its own metadata, whatever its messages say.
    pub fn key_slot(&self) -> u16 {
        if let Some(slot) = self.source_slot {
            return slot;
        }
        let key = self.routing_key().unwrap_or(NO_KEY);
        if self.partition_key_is_base64
            && self.ordering_key.is_none()
            && let Ok(bytes) = BASE64_STANDARD.decode(key)
        {
            return key_slot(&bytes);
        }
        key_slot(key)
    }
}
