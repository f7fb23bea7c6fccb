//! The record by which a roll call knows how far [reinstating](crate::reinstate) the catalogue has got.

use ledger::{NodeName, Revision, RollCallId};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Which catalogue the store holds during a roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The roll call for which this record holds.
    pub during: RollCallId,
    /// The roll call under which that catalogue was last in use.
    pub used_under: RollCallId,
    /// When it was last changed, if it has been reinstated. Otherwise its records' own revisions say so.
    pub changed_at: Option<Revision>,
    /// The node that is replacing it. Until one has finished, it is a mixture, and the roll call cannot end.
    pub writer: Option<NodeName>,
}

pub(crate) fn being_written_by(node: &str) -> Error {
    Error::Unknown(format!(
        "{node} is giving it back the catalogue that it had lost; start that node if it is down"
    ))
}
