//! An owner's part in the [scrub](crate::scrub): asking for each step when it is due.

use std::sync::Arc;
use std::time::Duration;

use formats::Level;
use probe::Bug;
use rand::RngExt;

use super::writer::Writer;
use super::{ArchiveTuning, Env};
use crate::archive::{ArchiveReply, ArchiveRequest};
use crate::log::Ticket;
use crate::meta::MetaId;
use crate::scrub::{Progress, Step};
use crate::{ClosedGeneration, GenerationId, Time, WallTime};

/// How many of a lane's shards may take a step at once. Each holds one pack.
const STEPS_PER_LANE: usize = 2;
/// A scrub that is behind rests for a period divided by this between its steps.
const RESTS_PER_PERIOD: u32 = 100;
/// The wall clock may be set, so no wait is longer than a round divided by this.
const LOOKS_PER_ROUND: u32 = 8;

/// How a shard's scrub stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubStanding {
    /// For how long some byte may have gone unread. Before the first round has ended, how long that has taken.
    pub age: Duration,
    /// For how long the next step has been due.
    pub late: Duration,
    /// Whether it has stopped at an object that is missing or damaged.
    pub is_damaged: bool,
}

#[derive(Debug)]
pub(super) struct Scrubber {
    step_at: Time,
    /// The request, and its place among the lane's.
    asked: Option<(MetaId, Arc<()>)>,
    progress: Option<Progress>,
    /// The barrier that the next step waits for, and when that was asked for. One does for a whole round.
    barrier: Option<(Ticket, Time)>,
    /// When the first step was asked for, which stands in for what none has told yet.
    first_asked_at: Option<WallTime>,
}

impl Scrubber {
    pub fn new(first_step_at: Time) -> Self {
        Self { step_at: first_step_at, asked: None, progress: None, barrier: None, first_asked_at: None }
    }

    /// `leaving` is the generation that is being read back in order to leave the disks. It may do so long after that read.
    pub fn tick(
        &mut self,
        writer: &mut Writer,
        closed: &[ClosedGeneration],
        leaving: Option<GenerationId>,
        tuning: &ArchiveTuning,
        env: &mut Env,
    ) {
        let is_due = self.step_at <= env.now.time && self.asked.is_none() && env.level >= Level::TWO;
        if !is_due {
            return;
        }
        self.first_asked_at.get_or_insert(env.now.wall);
        let Some(owned_ago) = self.owned_ago(writer, env.now.time) else { return };
        if Arc::strong_count(&env.scrub_permits) > STEPS_PER_LANE {
            return;
        }
        let leaving = leaving.filter(|_| !probe::planted(Bug::ScrubOmitsWhatIsLeaving));
        let needs_bucket = |record: &ClosedGeneration| !record.is_on_disks() || leaving == Some(record.id);
        let (open, end) = (writer.key(), closed.iter().rposition(needs_bucket).map_or(0, |last| last + 1));
        let step = Step {
            home: env.cluster,
            shard: open.shard,
            open: open.generation,
            records: closed[..end].iter().filter(|record| record.archived.is_some()).cloned().collect(),
            now: env.now.wall,
            owned_ago,
            round: tuning.scrub_round,
            earlier: self.progress.clone(),
        };
        let id = env.ask_archive(open.shard, ArchiveRequest::Scrub(step.into()));
        self.asked = Some((id, env.scrub_permits.clone()));
    }

    /// How long ago the shard surely had no other owner. `None` until a barrier has passed.
    fn owned_ago(&mut self, writer: &mut Writer, now: Time) -> Option<Duration> {
        if probe::planted(Bug::DeposedOwnerScrubs) {
            return Some(Duration::ZERO);
        }
        let (ticket, asked_at) = *self.barrier.get_or_insert_with(|| (writer.barrier(), now));
        writer.oldest_pending().is_none_or(|oldest| ticket < oldest).then(|| now - asked_at)
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &ArchiveReply, tuning: &ArchiveTuning, env: &mut Env) {
        if self.asked.take_if(|(asked, _)| *asked == id).is_none() {
            return;
        }
        let mut wait = tuning.period.mul_f64(env.rng.random_range(0.5..1.0));
        if let ArchiveReply::Scrubbed(progress) = reply {
            if progress.finding.is_none() {
                wait = since(env.now.wall, progress.due_at).min(tuning.scrub_round / LOOKS_PER_ROUND);
            }
            self.progress = Some((**progress).clone());
        }
        if self.progress.as_ref().is_none_or(|progress| progress.state.under_way.is_none()) {
            self.barrier = None;
        }
        self.step_at = env.now.time + wait.max(tuning.period / RESTS_PER_PERIOD);
    }

    pub fn standing(&self, now: WallTime) -> ScrubStanding {
        let Some(Progress { state, due_at, .. }) = &self.progress else {
            return ScrubStanding {
                late: since(self.first_asked_at.unwrap_or(now), now),
                ..Default::default()
            };
        };
        let read_since = state.read_since(now).or(state.under_way.map(|(began_at, _)| began_at));
        let (age, late) = (since(read_since.unwrap_or(now), now), since(*due_at, now));
        ScrubStanding { age, late, is_damaged: state.damaged.is_some() }
    }
}

fn since(earlier: WallTime, later: WallTime) -> Duration {
    Duration::from_millis(later.0.saturating_sub(earlier.0))
}
