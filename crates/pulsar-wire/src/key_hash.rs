//! The hash that places a key on a Key_Shared consumer. Clients that declare their own ranges
//! compute it too, so it must be exactly theirs.

/// How many slots keys are spread over.
pub const KEY_SLOTS: u32 = 1 << 16;

/// Murmur3-32 with seed zero and the sign bit cleared.
pub fn key_hash(mut key: &[u8]) -> u32 {
    murmur3::murmur3_32(&mut key, 0).expect("reading a slice cannot fail") & 0x7fff_ffff
}

/// The key's slot, which a [`HashRange`](crate::HashRange) may contain.
pub fn key_slot(key: &[u8]) -> u16 {
    (key_hash(key) % KEY_SLOTS) as u16
}
