//! An owner's part in a [merge](crate::volume). It moves no entry: one roll records the draft, and a later one puts it
//! in force.
//!
//! Only the owner that made a draft completes it, and only while each seat's node is still the run that it was then. So
//! no vouch is older than a restart, and neither repair nor catching up need know of drafts.
//!
//! With a bucket, a draft has no seats, and the owner has only its index written there.

use std::sync::Arc;
use std::time::Duration;

use probe::Bug;

use super::{Env, Health};
use crate::archive::{ArchiveReply, ArchiveRequest, Archived};
use crate::meta::{MetaId, MetaReply, MetaRequest};
use crate::protocol::Room;
use crate::volume::{self, Policy};
use crate::{ClosedGeneration, Seat, ShardId, StorageState, Time};

/// How many of a lane's shards may merge at once.
const MERGES_PER_LANE: usize = 4;
/// A merge is called off after this long, and as long again as its weight takes at the rate below. The sources' trims
/// wait meanwhile. Each time that this happens, the next merge gets twice as long.
const PATIENCE: Duration = Duration::from_secs(10);
const WEIGHT_PER_SECOND: u64 = 256 << 10;
const LEDGER_WEIGHT: u64 = 4 << 10;
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// The draft is read again when it has grown older by a quarter, and at least this often.
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(10);

/// What a roll's swap writes for a merge.
#[derive(Clone, Debug)]
pub(super) struct MergeStep {
    /// A draft, or the volume that it has become.
    pub record: Box<ClosedGeneration>,
    /// The runs of its seats' nodes.
    pub runs: Vec<Seat>,
}

#[derive(Debug)]
enum Phase {
    /// The swap that records the draft is under way.
    Proposed,
    Copying {
        poll: Option<MetaId>,
        poll_at: Time,
    },
    /// Every seat has vouched for this volume, and it waits for a roll.
    Copied(Box<ClosedGeneration>),
    /// The swap that puts it in force is under way, so it can no longer be called off.
    Completing,
}

#[derive(Debug)]
struct Merge {
    draft: ClosedGeneration,
    runs: Vec<Seat>,
    phase: Phase,
    began_at: Time,
    patience: Duration,
    /// Counts it among the lane's merges for as long as it lives.
    _permit: Arc<()>,
}

#[derive(Debug)]
pub(super) struct Merger {
    pub policy: Policy,
    merge: Option<Box<Merge>>,
    /// How many merges in a row have taken too long.
    timeouts: u32,
    /// When the history is next searched for a merge that is worth a roll of its own.
    look_at: Time,
    /// How many such rolls it has asked for since the last volume.
    fruitless_rolls: u32,
}

impl Env {
    fn may_merge(&self) -> bool {
        Arc::strong_count(&self.merge_permits) <= MERGES_PER_LANE
    }

    /// Whether the node is still this run, and could keep a volume.
    fn can_merge_on(&self, run: &Seat) -> bool {
        self.nodes.get(&run.node).is_some_and(|node| {
            node.occupies(run)
                && node.record.incarnation == run.incarnation
                && node.record.state == StorageState::Active
                && node.status().room == Room::Ample
        })
    }
}

impl Merger {
    pub fn new(env: &Env) -> Self {
        let roll_age = Duration::from_secs(env.tuning.roll_age_seconds.min(u32::MAX.into()));
        let policy = Policy {
            records: env.tuning.merge_above_generations,
            roll_age,
            is_for_bucket: env.tuning.archive.is_some(),
        };
        Self { policy, merge: None, timeouts: 0, look_at: env.now.time + LOOK_INTERVAL, fruitless_rolls: 0 }
    }

    /// The draft whose sources must stay as they are.
    pub fn draft(&self) -> Option<&ClosedGeneration> {
        self.merge.as_ref().map(|merge| &merge.draft)
    }

    /// What the roll that is about to be sent is to do. [`Self::on_rolled`] must follow.
    pub fn next_step(
        &mut self,
        history: &[ClosedGeneration],
        is_busy: impl Fn(&ClosedGeneration) -> bool,
        env: &mut Env,
    ) -> Option<MergeStep> {
        if let Some(merge) = &mut self.merge {
            let Phase::Copied(volume) = &merge.phase else { return None };
            let step = MergeStep { record: volume.clone(), runs: merge.runs.clone() };
            merge.phase = Phase::Completing;
            return Some(step);
        }
        if !env.may_merge() {
            return None;
        }
        let (chosen, _) = self.policy.choose(history, env.now.wall, is_busy)?;
        let seats = if self.policy.is_for_bucket { Vec::new() } else { env.choose_seats()? };
        let runs: Vec<Seat> = seats.into_iter().collect::<Option<_>>()?;
        let is_good =
            |run: &Seat| env.nodes.get(&run.node).is_some_and(|it| it.health(env.now.time) == Health::Good);
        if !runs.iter().all(|run| env.can_merge_on(run) && is_good(run)) {
            return None;
        }
        let draft = volume::draft(history, chosen, runs.iter().map(Seat::holder).collect());
        let ledgers: usize = draft.sources().iter().map(|source| source.ledgers.len()).sum();
        let weight = draft.bytes() + ledgers as u64 * LEDGER_WEIGHT;
        let step = MergeStep { record: draft.clone().into(), runs: runs.clone() };
        self.merge = Some(Box::new(Merge {
            draft,
            runs,
            phase: Phase::Proposed,
            began_at: env.now.time,
            patience: (PATIENCE + Duration::from_secs(weight / WEIGHT_PER_SECOND))
                * (1 << self.timeouts.min(8)),
            _permit: env.merge_permits.clone(),
        }));
        Some(step)
    }

    /// A roll is over, and has `written` this, or never will. Returns the draft if that has put it in force.
    pub fn on_rolled(&mut self, written: Option<&ClosedGeneration>, now: Time) -> Option<ClosedGeneration> {
        let merge = self.merge.as_mut()?;
        match (&merge.phase, written) {
            (Phase::Proposed, None) => self.merge = None,
            (Phase::Completing, Some(_)) => {
                self.timeouts = 0;
                self.fruitless_rolls = 0;
                self.look_at = now;
                return self.merge.take().map(|merge| merge.draft);
            }
            (Phase::Proposed, Some(_)) | (Phase::Completing, None) => {
                merge.draft = written.unwrap_or(&merge.draft).clone();
                merge.phase = Phase::Copying { poll: None, poll_at: now };
            }
            (Phase::Copying { .. } | Phase::Copied(_), _) => {}
        }
        None
    }

    /// Gives up the merge, unless a swap is deciding on it. Returns the draft, which must be deleted.
    pub fn call_off(&mut self) -> Option<ClosedGeneration> {
        let merge =
            self.merge.take_if(|merge| matches!(merge.phase, Phase::Copying { .. } | Phase::Copied(_)))?;
        probe::reached("merge: called off");
        Some(merge.draft)
    }

    /// Asks how far the seats have got. Returns the draft if it has been called off instead.
    pub fn tick(
        &mut self,
        shard: ShardId,
        history: &[ClosedGeneration],
        env: &mut Env,
    ) -> Option<ClosedGeneration> {
        let (merge, now) = (self.merge.as_mut()?, env.now.time);
        let age = now - merge.began_at;
        if !merge.runs.iter().all(|run| env.can_merge_on(run)) && !probe::planted(Bug::VouchOutlivesRestart) {
            return self.call_off();
        }
        let Phase::Copying { poll, poll_at } = &mut merge.phase else { return None };
        if age >= merge.patience {
            tracing::warn!(%shard, "a merge of old generations has taken too long, and will be tried again");
            self.timeouts += 1;
            return self.call_off();
        }
        if poll.is_none() && self.policy.is_for_bucket {
            let sources = history.iter().filter(|record| merge.draft.stands_for().contains(&record.last()));
            let sources: Vec<_> = sources.filter_map(|record| record.archive_name(shard)).collect();
            assert_eq!(sources.len(), merge.draft.sources().len(), "a draft's sources stay as they are");
            let name = Archived::index(env.cluster).name(shard, &merge.draft);
            *poll = Some(
                env.ask_archive(shard, ArchiveRequest::Merge(name, merge.draft.clone().into(), sources)),
            );
        } else if poll.is_none() && *poll_at <= now {
            *poll = Some(env.ask_meta(Some(shard), MetaRequest::ReadDraft(merge.draft.key(shard))));
            *poll_at = now + (age / 4).min(POLL_INTERVAL_MAX);
        }
        None
    }

    /// Returns the draft if a seat has resigned, for want of room or of a source. Its sources' trims must wait no longer.
    pub fn on_reply(&mut self, id: MetaId, reply: &MetaReply) -> Option<ClosedGeneration> {
        let merge = self.merge.as_mut()?;
        let Phase::Copying { poll, .. } = &mut merge.phase else { return None };
        poll.take_if(|awaited| *awaited == id)?;
        let MetaReply::Closed(found) = reply else { return None };
        let found = found.first()?;
        if !found.released.is_empty() {
            probe::reached("merge: a seat resigns");
            return self.call_off();
        }
        let volume = ClosedGeneration { vouched: found.vouched, ..merge.draft.clone() }.completed()?;
        merge.phase = Phase::Copied(volume.into());
        None
    }

    /// Returns the draft if its index could not be written.
    pub fn on_archive(&mut self, id: MetaId, reply: &ArchiveReply, env: &Env) -> Option<ClosedGeneration> {
        let merge = self.merge.as_mut()?;
        let Phase::Copying { poll, .. } = &mut merge.phase else { return None };
        poll.take_if(|awaited| *awaited == id)?;
        if *reply != ArchiveReply::Whole {
            return self.call_off();
        }
        let volume =
            ClosedGeneration { archived: Some(Archived::index(env.cluster)), ..merge.draft.completed()? };
        merge.phase = Phase::Copied(volume.into());
        None
    }

    /// Whether a roll should be made for a merge's sake. One begins with the next roll that comes anyway, unless the shard
    /// has twice the records that it should.
    pub fn wants_roll(&mut self, history: &[ClosedGeneration], env: &Env) -> bool {
        if let Some(merge) = &self.merge {
            return matches!(merge.phase, Phase::Copied(_));
        }
        if env.now.time < self.look_at || history.len() < 2 * self.policy.records || !env.may_merge() {
            return false;
        }
        let chosen = self.policy.choose(history, env.now.wall, |_| false);
        let is_wanted = chosen.is_some_and(|(_, excess)| excess >= self.policy.records);
        // A roll that leads to no volume only adds a record.
        self.look_at = env.now.time + LOOK_INTERVAL * (1 << self.fruitless_rolls.min(10));
        self.fruitless_rolls += u32::from(is_wanted);
        is_wanted
    }
}
