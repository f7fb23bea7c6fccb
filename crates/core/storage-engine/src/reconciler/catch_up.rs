//! Finding out when a node that has restarted holds everything that it should.
//!
//! First it waits until no open generation names an earlier run of the node, since those can still grow. It finds that
//! out by a *census* of the shards' records. Then it waits until each closed generation that names it is reconciled.

use std::time::Duration;

use ledger::reconcile::{Census, Question};
use ledger::{ClosedGeneration, Key, SeatSet, ShardId, Time};

use super::Output;
use super::context::Context;
use crate::Maintenance;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    due: Time,
    pause: Duration,
    /// The shards whose open generations named an earlier incarnation at the last census.
    open: Option<Vec<ShardId>>,
    /// The closed generations still to reconcile, once no open one names an earlier incarnation.
    backlog: Option<Vec<Key>>,
    is_reconciled: bool,
}

impl CatchUp {
    /// Takes the next step, and returns when the next census is due.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        if let Some(backlog) = &mut self.backlog {
            while backlog.pop_if(|key| is_reconciled(*key, cx)).is_some() {}
            if !self.is_reconciled && (backlog.is_empty() || probe::planted(probe::Bug::CaughtUpEarly)) {
                self.is_reconciled = true;
                cx.start(Maintenance::ForgetGaps);
            }
        } else if self.due <= cx.now {
            self.due = Time::NEVER;
            cx.outputs.push(Output::Ask(Question::Census { me: cx.me.clone(), among: self.open.clone() }));
        }
        self.due
    }

    /// `None` means that the metadata store did not answer.
    pub fn on_census(&mut self, census: Option<Census>, cx: &mut Context) {
        match census {
            Some(Census::Closed(closed)) => {
                self.backlog = Some(closed.iter().map(|&(key, _)| key).collect());
                for (key, revision) in closed {
                    cx.refresh(key, Some(revision));
                }
                return;
            }
            Some(Census::Open(open)) => self.open = Some(open),
            None => {}
        }
        self.pause = cx.tuning.census_backoff(self.pause);
        self.due = cx.now + self.pause;
    }
}

fn is_reconciled(key: Key, cx: &Context) -> bool {
    let Some(state) = cx.generations.get(&key) else { return true };
    let may_be_missed = state.closed().is_some_and(|closed| relies_on_earlier_run(closed, cx));
    // No draft from before this start will be put in force.
    let is_draft = state.closed().is_some_and(ClosedGeneration::is_draft);
    !state.is_stale && !state.is_asking && (is_draft || (!state.is_behind(&cx.me.holder()) && !may_be_missed))
}

/// Whether the record counts on something that this node had before its start and cannot fetch again. That is a
/// seat on an earlier disk, or an extra holder's entries, which no record lists and an old disk may lack.
///
/// A repair onto an earlier disk counts as a seat. The earlier run's rewrite that takes the seat may still be on its
/// way, and can succeed until the planner has called the repair off.
fn relies_on_earlier_run(closed: &ClosedGeneration, cx: &Context) -> bool {
    let Context { me, replication, roster, .. } = cx;
    let can_vouch = |seat: &usize| closed.seats[*seat].as_ref().is_some_and(|holder| !roster.is_lost(holder));
    let is_covered = |set: SeatSet| {
        set.and(closed.vouched).len() >= replication.ack_quorum().min(set.iter().filter(can_vouch).count())
    };
    let seats_suffice = replication.for_seats(closed.seats.len()).write_sets().all(is_covered);
    let targets = closed.repairs.iter().map(|repair| &repair.target);
    let mut seated = closed.seats.iter().flatten().chain(targets);
    seated.any(|holder| holder.node == me.node && holder.disk != me.disk)
        || (!seats_suffice && closed.has_extra_holder(&me.node))
}
