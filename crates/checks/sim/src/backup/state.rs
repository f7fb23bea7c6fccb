//! What the simulated keeper remembers.

use std::collections::BTreeMap;

use backup::{Point, Publisher, Series};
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
    pub(super) has_far_point: bool,
    /// Whether one of the restored clusters comes from a far point.
    pub(super) has_promoted: bool,
    /// The [`LastBeat::spoils`] of the newest far point.
    pub(super) spoils_at_far_point: usize,
    pub(super) last_beat: LastBeat,
}

#[derive(Clone, Default)]
pub struct LastBeat {
    pub(super) number: u64,
    pub(super) lanes: Vec<Caller>,
    /// How many disks had gone bad and recovered when it began.
    pub(super) spoils: usize,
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
    /// The lanes are asked whether the far rack has this point.
    AskFar(LastBeat, Box<Point>),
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
            has_far_point: false,
            has_promoted: false,
            spoils_at_far_point: 0,
            last_beat: Default::default(),
        }
    }
}
