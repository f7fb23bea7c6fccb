//! The record by which a roll call knows how far [reinstating](crate::reinstate) the catalogue has got.

use ledger::catalogue_copy::Version;
use ledger::{NodeName, Revision, RollCallId};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Store};
use crate::pages::Pages;
use crate::{Error, key};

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

impl Origin {
    /// The records of a roll call that ends without nodes which [may know better](crate::latecomer).
    pub async fn note_skip(mut self, store: &impl Store) -> Result<[Op; 2], Error> {
        if self.changed_at.is_none() {
            for prefix in key::CATALOGUE.iter().chain(key::OWN) {
                let mut pages = Pages::of_catalogue(prefix);
                while let Some(page) = pages.next(store).await? {
                    self.changed_at = self.changed_at.max(page.iter().map(|item| item.revision).max());
                }
            }
        }
        Ok([format!("{}{}", key::SKIPPED, self.during), self.handed_in_key()].map(|key| Op::put(key, &self)))
    }

    pub fn handed_in_key(&self) -> String {
        format!("{}{}", key::HANDED_IN, self.during)
    }

    /// How new that catalogue is, in the record of a skip.
    pub fn version(&self) -> Version {
        Version { roll_call: self.used_under, revision: self.changed_at.unwrap_or_default() }
    }
}

pub(crate) fn being_written_by(node: &str) -> Error {
    Error::Unknown(format!(
        "{node} is giving it back the catalogue that it had lost; start that node if it is down"
    ))
}
