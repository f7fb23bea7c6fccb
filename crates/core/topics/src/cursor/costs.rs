//! What a cursor's acks are charged in their namespace's budget.

use crate::settings::STORED_BYTE;

/// One acked range in memory, and its stored form.
pub const RANGE_BYTES: usize = 32 + 8 * STORED_BYTE;

/// The longest set of bits that an ack or a seek may bring. It is enough for a batch of a million messages.
pub const ACK_SET_WORDS_MAX: usize = 1 << 14;

/// What the bits of a partly acked batch cost.
pub fn ack_set_bytes(words: usize) -> usize {
    if words == 0 { 0 } else { RANGE_BYTES + words * size_of::<i64>() * STORED_BYTE }
}
