//! The *scrub*: a shard's owner reads back, little by little, all that only the [bucket](crate::archive) has.
//!
//! Each generation is read before it leaves the disks, and then in every *round*. So once a round has ended, all that the
//! shard needs has been read intact since that round began. That date is kept in the bucket, and lets a restore go ahead
//! without reading the whole archive. A round does not pass damage: it waits there until that is mended or given up. See
//! `journal/scrub.md`.
//!
//! A deposed owner can still reach the bucket, and does not know what its successor has taken off the disks. So a round is
//! dated by the last moment at which its owner is known to have had none.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClosedGeneration, ClusterId, GenerationId, ShardId, WallTime};

/// Asks for the next step of a shard's scrub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// The cluster whose scrub it is.
    pub home: ClusterId,
    /// The shard.
    pub shard: ShardId,
    /// The owner's open generation.
    pub open: GenerationId,
    /// The archived records, up to the last one that has left the disks, or is being read back in order to.
    pub records: Vec<ClosedGeneration>,
    /// By the owner's clock.
    pub now: WallTime,
    /// So long ago it sent a barrier that has passed.
    pub owned_ago: Duration,
    /// How long a round is to take.
    pub round: Duration,
    /// What this owner's last step has returned.
    pub earlier: Option<Progress>,
}

/// How far a shard's scrub has got, as the bucket keeps it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The history that it is of: how often the shard's numbers [had skipped](GenerationId::skips).
    pub skips: u64,
    /// The last rounds that have ended, oldest first.
    pub rounds: Vec<Round>,
    /// When the round that is under way began, and the last generation that it has read.
    pub under_way: Option<(WallTime, GenerationId)>,
    /// The generation that it cannot get past.
    pub damaged: Option<GenerationId>,
}

/// A round that has found everything intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct Round {
    pub began_at: WallTime,
    pub ended_at: WallTime,
}

/// What a step has come to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// It is written only now and then, since a request that writes costs more than a step's reads.
    pub state: State,
    /// When it last was.
    pub saved_at: WallTime,
    /// When the next step is due, for the round to end in its time.
    pub due_at: WallTime,
    /// What is wrong with the generation that is [damaged](State::damaged).
    pub finding: Option<String>,
}

impl Step {
    /// The date of a round that begins with this step.
    pub fn owned_at(&self) -> WallTime {
        WallTime(self.now.0.saturating_sub(self.owned_ago.as_micros().div_ceil(1000) as u64))
    }
}

impl State {
    /// Since when all that had left the disks `at` this time has been read. A round that ended later may have passed over
    /// what expired meanwhile, so it says nothing of that.
    pub fn read_since(&self, at: WallTime) -> Option<WallTime> {
        let has_ended =
            |round: &&Round| round.ended_at <= at || probe::planted(probe::Bug::ScrubVouchesForThePast);
        Some(self.rounds.iter().rfind(has_ended)?.began_at)
    }
}
