//! What the parts of a subscription are charged in their namespace's budget.

use budget::Charge;

/// What a subscription's namespace pays for what grows while its consumers are slow.
#[derive(Debug)]
pub struct Charges {
    /// For the entries that are lent or parked.
    pub loans: Charge,
    /// For the acks above its floor.
    pub gaps: Charge,
}

/// An entry that is with a consumer, or waits for one.
pub const PENDING_ENTRY_BYTES: usize = 64;

/// Charges move in steps, so that most deliveries and acks do not touch the account.
pub const STEP_BYTES: usize = 256;
