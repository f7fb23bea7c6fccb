//! The count of the messages that were acked on a subscription's behalf.

use ledger::Time;

use crate::api::{DropReason, Drops};

/// What a subscription has once anything has been dropped from it.
#[derive(Debug, Default)]
pub struct Dropped {
    pub counts: Drops,
    pub is_unsaved: bool,
    /// For each reason, when it may next be logged.
    pub quiet_until: [Time; DropReason::ALL.len()],
}
