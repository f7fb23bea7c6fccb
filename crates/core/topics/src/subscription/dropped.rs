//! The counts of what was acked on a subscription's behalf.

use ledger::Time;

use crate::api::{DropReason, Drops, Loss};

/// What a subscription has once anything has been dropped from it.
#[derive(Debug, Default)]
pub struct Dropped {
    /// An estimate.
    pub messages: Drops,
    /// `None` unless there has been a drop at level 2, since level 1 cannot save this count.
    pub entries: Option<Drops>,
    /// What has just been dropped, and is not in those counts yet. It is empty between two steps.
    pub unreported: Vec<(DropReason, Loss)>,
    pub is_unsaved: bool,
    /// For each reason, when it may next be logged.
    pub quiet_until: [Time; DropReason::ALL.len()],
}
