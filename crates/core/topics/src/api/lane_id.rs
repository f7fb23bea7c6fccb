//! How lanes name each other.

use ledger::Incarnation;
use serde::{Deserialize, Serialize};

/// One lane of one run of a broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaneId {
    /// The broker's run.
    pub broker: Incarnation,
    /// The lane's index there.
    pub lane: u16,
}
