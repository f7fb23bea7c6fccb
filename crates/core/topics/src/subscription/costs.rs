//! What the parts of a subscription are charged in their namespace's budget.

use budget::Charge;

pub use crate::settings::STORED_BYTE;

/// What a subscription's namespace pays for it.
#[derive(Debug)]
pub struct Charges {
    /// For the subscription itself, in the fixed budget.
    pub base: Charge,
    /// For the entries that are lent or parked.
    pub loans: Charge,
    /// For the acks above its floor.
    pub gaps: Charge,
}

/// One acked range in memory, and its stored form.
pub const RANGE_BYTES: usize = 32 + 8 * STORED_BYTE;

/// An entry that is with a consumer, or waits for one.
pub const PENDING_ENTRY_BYTES: usize = 64;

/// Charges move in steps, so that most deliveries and acks do not touch the account.
pub const STEP_BYTES: usize = 256;

/// What the bits of a partly acked batch cost.
pub fn ack_set_bytes(words: usize) -> usize {
    if words == 0 { 0 } else { RANGE_BYTES + words * size_of::<i64>() * STORED_BYTE }
}

/// The longest set of bits that an ack or a seek may bring. It is enough for a batch of a million messages.
pub const ACK_SET_WORDS_MAX: usize = 1 << 14;
