//! What the simulated keeper remembers.

use std::collections::BTreeMap;

use backup::{Publisher, Series};
use lane::beat::{self, Cuts};
use ledger::catalogue_copy::Catalogue;
use ledger::{ClosedGeneration, ClusterSettings, Key, Revision, ShardId, WallTime};
use metadata_core::MemoryStore;

use crate::billing::Audit;
use crate::dice::Dice;
use crate::metadata::Caller;

pub struct Backup {
    pub(super) dice: Dice,
    /// `None` when the keeper has just died.
    pub(super) keeper: Option<Keeper>,
    pub(super) beat: Option<BeatUnderWay>,
    /// What billing had been told when each point's beat began, and when it ended.
    pub(super) told: BTreeMap<WallTime, [Audit; 2]>,
    pub(super) restored: Vec<Restored>,
    /// The time that the last point must reach.
    pub(super) wanted: WallTime,
    pub(super) has_stopped: bool,
}

pub(super) struct Keeper {
    pub publisher: Publisher,
    pub series: Series,
    /// As far as the series has been told.
    pub catalogue: Catalogue,
}

pub(super) struct BeatUnderWay {
    pub time: WallTime,
    pub before: Revision,
    pub lanes: Vec<Caller>,
    pub unanswered: usize,
    pub cuts: Cuts,
    /// Each shard's open generation when it began, and what billing had been told.
    pub open: Vec<Key>,
    pub told: Audit,
}

/// A store that has been restored, and whose cluster runs once the original's life is over.
pub(super) struct Restored {
    pub settings: ClusterSettings,
    pub store: MemoryStore,
    pub shards: BTreeMap<ShardId, Vec<ClosedGeneration>>,
    pub told: [Audit; 2],
}

pub enum Step {
    Begin,
    Reach(Caller, beat::Step),
    End,
}

impl Backup {
    pub fn new(dice: Dice) -> Self {
        Self {
            dice,
            keeper: None,
            beat: None,
            told: BTreeMap::new(),
            restored: Vec::new(),
            wanted: WallTime(0),
            has_stopped: false,
        }
    }
}
