//! What a generation says of its shard's records, so that a lost metadata store can be rebuilt from the storage nodes.
//!
//! The first ticket of every generation is its [`Contents`], in the ledger [`LedgerId::CONTENTS`]. Tickets are confirmed
//! in order, so nothing is shown to a client under a generation before Qa disks know where all the earlier ones end.
//! Each later entry of that ledger is a list of [`Trims`], which is confirmed before the store is asked to make them.
//! So a rebuilt record never lists what the nodes were allowed to delete.

use std::collections::BTreeMap;

use formats::{METADATA, Unreadable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::protocol::put;
use crate::{ClosedGeneration, GenerationId, LedgerId, Payload, RollCallId, ShardRecord};

/// A shard's records, as they were when a generation was opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The one under which it was opened.
    pub roll_call: RollCallId,
    /// That roll call's. No other history of the shard has a number from here up to this generation's.
    pub first_free_number: GenerationId,
    /// It names this generation as the open one.
    pub record: ShardRecord,
    /// Oldest first. Their ends are final, but repair may move them to other holders.
    pub closed: Vec<ClosedGeneration>,
    /// Those that were under way.
    pub trims: Trims,
}

/// For each chain with ledgers that are to go, its first generation that stays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trims(BTreeMap<LedgerId, GenerationId>);

impl Trims {
    /// Lets the chain's ledgers before `keep_from` go.
    pub fn add(&mut self, ledger: LedgerId, keep_from: GenerationId) {
        let wanted = self.0.entry(ledger).or_default();
        *wanted = keep_from.max(*wanted);
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (&ledger, &keep_from) in &other.0 {
            self.add(ledger, keep_from);
        }
    }

    /// Whether this generation's ledger is to go.
    pub fn covers(&self, ledger: LedgerId, generation: GenerationId) -> bool {
        self.0.get(&ledger).is_some_and(|&keep_from| generation < keep_from)
    }

    /// The record's ledgers that are to go. A volume's index goes with the last of the others.
    pub fn ledgers_in(&self, closed: &ClosedGeneration) -> Vec<LedgerId> {
        let mut ledgers: Vec<_> =
            closed.ledgers.keys().copied().filter(|&ledger| self.covers(ledger, closed.last())).collect();
        if closed.volume.is_some() && ledgers.len() + 1 == closed.ledgers.len() {
            ledgers.push(LedgerId::INDEX);
        }
        ledgers
    }

    /// Whether nothing is to go.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The entry for some [`Contents`] or [`Trims`]: the version of the metadata format, and then the fields.
pub fn encode(fields: &impl Serialize) -> Payload {
    let mut bytes = vec![METADATA.version];
    put(fields, &mut bytes);
    Payload::new(bytes)
}

/// The inverse of [`encode`].
pub fn decode<T: DeserializeOwned>(entry: &[u8]) -> Result<T, Unreadable> {
    let (version, fields) = METADATA.take::<u8>(entry)?;
    METADATA.check(version)?;
    METADATA.decode(fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_contents() {
        let mut golden = golden::Golden::new(METADATA, "contents");
        golden.heading("The first entry of a generation's contents");
        golden.binary::<Contents>(|fields| encode(fields).bytes.into(), |entry| decode(entry).unwrap());
        golden.heading("Each later entry");
        golden.binary::<Trims>(|fields| encode(fields).bytes.into(), |entry| decode(entry).unwrap());
        golden.check();
    }
}
