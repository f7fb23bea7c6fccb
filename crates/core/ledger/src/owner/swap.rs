//! A compare-and-swap of the shard record, repeated until its outcome is known.
//!
//! A request without an answer may still apply at any later time. Repeating the *same* swap settles
//! it: only one copy can match the revision, and the record then names the swap that wrote it.

use rand::RngExt;

use super::merge::MergeStep;
use super::{Env, Loss};
use crate::meta::{MetaId, MetaReply, MetaRequest, Swap};
use crate::timeouts::RETRY_SWAP;
use crate::{
    ClosedGeneration, GenerationId, OpenGeneration, Revision, RollCallId, Seat, ShardId, ShardRecord,
    StorageRecord, StorageState, SwapId, Tenure, Time, Versioned,
};

#[derive(Debug)]
pub(super) struct PendingSwap {
    swap: Swap,
    attempt: Attempt,
}

#[derive(Debug)]
enum Attempt {
    InFlight(MetaId),
    Due(Time),
}

/// What a swap does besides closing one generation and opening the next.
pub(super) enum Besides {
    Nothing,
    /// The numbers skip ahead, because a loss has been accepted.
    SkipAfterLoss,
    Merge(MergeStep),
}

#[allow(clippy::large_enum_variant, reason = "most swaps apply")]
pub(super) enum Outcome {
    Applied { record: Versioned<ShardRecord>, closed: Option<ClosedGeneration>, roll_call: RollCallId },
    Lost(Loss),
    Unknown,
}

impl PendingSwap {
    /// `runs` are the storage nodes that the new records count on, as this broker has met them.
    pub fn start(
        shard: ShardId,
        current: Option<&Versioned<ShardRecord>>,
        mut record: ShardRecord,
        closed: Option<ClosedGeneration>,
        volume: Option<Box<ClosedGeneration>>,
        runs: &[Seat],
        env: &mut Env,
    ) -> Self {
        record.written_by = SwapId(env.rng.random());
        let expected = current.map_or(Revision::ABSENT, |current| current.revision);
        let replaces = current.map(|current| current.value.clone().into());
        let with_record = |&Seat { ref node, disk, incarnation }| {
            let watched = env.nodes.get(node)?.record.clone();
            // The store must judge a lost node, since the watch may still show the loss of an earlier disk.
            let state =
                if watched.state == StorageState::Lost { StorageState::Active } else { watched.state };
            Some((node.clone(), StorageRecord { disk, incarnation, state, ..watched }))
        };
        let nodes = runs.iter().filter_map(with_record).collect();
        let mut pending = Self {
            swap: Swap {
                shard,
                expected,
                replaces,
                record,
                closed,
                volume,
                nodes,
                roll_call: env.roll_call.clone(),
                level: env.level,
            },
            attempt: Attempt::Due(env.now.time),
        };
        pending.flush(env);
        pending
    }

    /// Closes the open generation of `current`, if it has one, and opens the next on the best seats to be
    /// had. `None` while too few nodes are alive, or a roll call is under way.
    pub fn open_next(
        shard: ShardId,
        current: &Versioned<ShardRecord>,
        tenure: Tenure,
        closed: Option<ClosedGeneration>,
        copied_to: &[Seat],
        besides: Besides,
        env: &mut Env,
    ) -> Option<Self> {
        let mut record = ShardRecord { predecessor: None, ..current.value.clone() };
        let (mut id, mut merge) = match besides {
            Besides::Nothing => (record.open_number().next(), None),
            Besides::SkipAfterLoss => (record.open_number().after_loss(), None),
            Besides::Merge(step) => (record.open_number().next(), Some(step)),
        };
        // A takeover gets this far with a fork only once an operator has given the other history up.
        if let Some(fork) = record.fork.take() {
            id = fork.first_free_number(record.open_number());
            record.given_up_below = id.max(fork.newest.generation.next());
        }
        let mut id = id.kept_up_with(env.roll_call.first_free_number);
        if let Some(step) = merge.as_mut().filter(|step| step.record.is_draft()) {
            step.record.id = id;
            step.record.tenure = tenure;
            id = id.next().usable();
        }
        // Operators' commands refuse long before this, so it takes centuries of rolls to get here.
        if id.skips() >= GenerationId::SKIPS.end {
            return None;
        }
        let seats = env.choose_seats()?;
        let is_extra = |run: &&Seat| closed.iter().any(|closed| closed.extra_holders.contains(&run.holder()));
        let others = copied_to.iter().filter(is_extra).chain(merge.iter().flat_map(|step| &step.runs));
        let runs: Vec<_> = seats.iter().flatten().chain(others).cloned().collect();
        record.open = Some(OpenGeneration { id, tenure, seats, format: Default::default() });
        Some(Self::start(shard, Some(current), record, closed, merge.map(|step| step.record), &runs, env))
    }

    /// The draft or the volume that it writes.
    pub fn take_volume(&mut self) -> Option<Box<ClosedGeneration>> {
        self.swap.volume.take()
    }

    pub fn flush(&mut self, env: &mut Env) {
        if self.deadline() <= env.now.time {
            let request = MetaRequest::Swap(self.swap.clone());
            self.attempt = Attempt::InFlight(env.ask_meta(Some(self.swap.shard), request));
        }
    }

    pub fn deadline(&self) -> Time {
        match self.attempt {
            Attempt::InFlight(_) => Time::NEVER,
            Attempt::Due(time) => time,
        }
    }

    pub fn awaits(&self, id: MetaId) -> bool {
        matches!(self.attempt, Attempt::InFlight(awaited) if awaited == id)
    }

    pub fn on_reply(&mut self, reply: MetaReply, env: &Env) -> Outcome {
        assert!(matches!(self.attempt, Attempt::InFlight(_)), "only a swap that was sent has a reply");
        let revision = match reply {
            MetaReply::Swapped(revision) => revision,
            MetaReply::Shard(Some(found)) if found.value == self.swap.record => {
                probe::reached("swap: an earlier attempt had applied");
                found.revision
            }
            MetaReply::Shard(found) => return Outcome::Lost(Loss::Superseded(found.map(Box::new))),
            MetaReply::Restarted => {
                probe::reached("swap: overtaken by a roll call");
                return Outcome::Lost(Loss::StoreRestarted);
            }
            MetaReply::Unknown
            | MetaReply::Done
            | MetaReply::Accepted
            | MetaReply::Closed(_)
            | MetaReply::Storage(_)
            | MetaReply::Limits(_)
            | MetaReply::LimitsBySeats(_)
            | MetaReply::Loads(_) => {
                self.attempt = Attempt::Due(env.now.time + RETRY_SWAP);
                return Outcome::Unknown;
            }
        };
        let record = Versioned { revision, value: self.swap.record.clone() };
        Outcome::Applied { record, closed: self.swap.closed.take(), roll_call: self.swap.roll_call.id }
    }
}
