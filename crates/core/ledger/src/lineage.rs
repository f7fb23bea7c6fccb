//! Whether a generation belongs to the history that the metadata store remembers.
//!
//! A shard's *lineage* is every generation that the store has opened for it. It takes little space: the open
//! generation is in the shard's record, and each tenure that has ended records its last. Nobody hears of a
//! generation before the store has opened it. So one that is missing from the lineage proves that the store has
//! lost writes, however much has been written since, and a healthy store is never suspected.

use serde::{Deserialize, Serialize};

pub use crate::record::Fork;
use crate::{GenerationId, Key, NodeName, Owner, ShardRecord, SwapId};

/// How a generation is related to the store's history of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// The store opened it.
    Own,
    /// The store opened it, but closed it a second time when an operator gave up a lost history. Repair may have
    /// moved it in that history, so a node that the record does not name may have more of it than the record
    /// counts.
    CutShort,
    /// The store has forgotten it, or another copy of the store opened it.
    Foreign,
    /// It is foreign, and an operator has told the shard to go on without it.
    GivenUp,
}

/// Where a tenure ended. The takeover that ends it records this, and the record is never deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenureEnd {
    /// Its last generation.
    pub last: GenerationId,
    /// The takeover that ended it gave up a lost history, in which that generation may have been longer.
    pub is_cut_short: bool,
}

impl Provenance {
    /// Judges `key` by one read of its shard's record and of where its tenure `ended`, if that is recorded.
    /// The read must have begun after `key` was known.
    pub fn of(key: Key, shard: Option<&ShardRecord>, ended: Option<TenureEnd>) -> Self {
        let open = shard.and_then(|shard| shard.open.as_ref()).filter(|open| open.tenure == key.tenure);
        let last = open.map(|open| open.id).or(ended.map(|end| end.last));
        let newest_number = shard.and_then(|shard| shard.open.as_ref()).map(|open| open.id);
        let last = if probe::planted(probe::Bug::JudgeByNumber) { newest_number } else { last };
        let is_cut_short = ended.is_some_and(|end| end.is_cut_short && end.last == key.generation);
        if is_cut_short && !probe::planted(probe::Bug::DropCutShortGeneration) {
            Self::CutShort
        } else if last.is_some_and(|last| key.generation <= last) {
            Self::Own
        } else if shard.is_some_and(|shard| key.generation < shard.given_up_below) {
            Self::GivenUp
        } else {
            Self::Foreign
        }
    }
}

impl Fork {
    /// Evidence that a node knows of the generation `newest`.
    pub fn new(newest: Key, reported_by: NodeName) -> Self {
        Self { newest, reported_by, is_importing: false }
    }

    /// Whether the record already holds evidence at least as new as `key`.
    pub fn covers(shard: Option<&ShardRecord>, key: Key) -> bool {
        let fork = shard.and_then(|shard| shard.fork.as_ref());
        fork.is_some_and(|fork| key.generation <= fork.newest.generation)
    }

    /// The record that stops the shard. Its new epoch deposes whoever serves it, or is about to.
    pub fn stop(mut self, shard: Option<ShardRecord>) -> ShardRecord {
        // No broker has this name and incarnation, so one of them soon claims a shard that had no record.
        let nobody = Owner { name: self.reported_by.clone(), incarnation: Default::default() };
        let shard = shard.unwrap_or_else(|| ShardRecord::unused(nobody));
        self.is_importing |= shard.fork.as_ref().is_some_and(|fork| fork.is_importing);
        ShardRecord {
            epoch: shard.epoch.next(),
            written_by: SwapId::default(),
            fork: Some(self.into()),
            ..shard
        }
    }

    /// The number of the first generation after this history is given up. `open` is the store's own newest.
    pub fn first_free_number(&self, open: GenerationId) -> GenerationId {
        if probe::planted(probe::Bug::ReuseGivenUpNumbers) {
            return open.next();
        }
        self.newest.generation.max(open).after_loss()
    }

    /// What has happened, and what an operator can do.
    pub fn advice(&self) -> String {
        let remedy = if self.is_importing {
            "Release 0.1.0 has left an import of its records unfinished; see `ledgerline cluster rebuild-metadata`"
        } else {
            "Bring back the newest metadata, or see `ledgerline cluster rebuild-metadata` and `ledgerline cluster accept-loss`"
        };
        format!(
            "the metadata has gone backwards: storage nodes know of generation {} but etcd has no record of it. {remedy}",
            self.newest.generation
        )
    }

    /// What an operator consents to by letting the shard go on from `open`, the store's own newest generation.
    pub fn gives_up(&self, open: GenerationId) -> String {
        format!(
            "every message, ack and subscription of the generations that etcd has forgotten, from after its \
             generation {open} to at least {}, whatever of generation {open} has since left its seats, and any older \
             messages that have been merged since, all of which `ledgerline cluster rebuild-metadata` would keep. Their \
             senders were told that they were saved. Their message IDs will not be used again, and their files \
             stay on the storage nodes",
            self.newest.generation
        )
    }
}
