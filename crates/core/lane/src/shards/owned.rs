//! One shard that a lane owns, from the claim until it is lost.

use std::time::Duration;

use ledger::owner::{ShardLog, Takeover, TakeoverReport};
use ledger::{Epoch, NodeName, Revision, ShardId, Time};
use topics::{Topics, Waitlist};

use super::admitted::Admitted;
use crate::cluster::Cluster;
use crate::failover::Reason;

pub struct OwnedShard {
    pub id: ShardId,
    pub phase: Phase,
    pub reason: Reason,
    pub claimed_at: Time,
    /// The revision that the claim replaced. The metadata store can never rightly show an older one.
    pub claimed_from: Revision,
    /// The broker that owned it before.
    pub predecessor: Option<NodeName>,
    /// What the takeover found. It is kept from the takeover's end until the shard has loaded.
    pub report: TakeoverReport,
    /// The attaches that cannot be answered yet.
    pub waitlist: Waitlist,
    /// Neither its seats nor the metadata store answer, so its clients are sent elsewhere.
    pub is_isolated: bool,
    /// Whether it is listed for the next flush.
    pub is_touched: bool,
    /// Whether it is listed for the next tick.
    pub is_active: bool,
    /// When the lane's timer for this shard is due.
    pub timer: Time,
    /// This shard's part of the lane's total.
    pub unconfirmed_bytes: usize,
}

pub enum Phase {
    /// The lane is claiming it, and finding where its ledgers end.
    TakingOver(Box<Takeover>),
    /// The last generation is closed and the next is open. The topics are reading their state from the log.
    Loading(Open),
    Serving(Open),
}

pub struct Open {
    pub log: Box<ShardLog>,
    pub topics: Box<Topics>,
    pub admitted: Admitted,
}

impl Open {
    fn alert(&self) -> Option<String> {
        self.topics.alerts().next().map(str::to_owned)
    }
}

impl OwnedShard {
    /// Sends the claim that begins a takeover.
    pub fn claim(id: ShardId, reason: Reason, cluster: &mut Cluster) -> Self {
        let Cluster { env, directory, .. } = cluster;
        let current = directory.shard(id).map(|known| &known.record);
        Self {
            id,
            phase: Phase::TakingOver(Box::new(Takeover::start(id, current, directory.me().clone(), env))),
            reason,
            claimed_at: env.now.time,
            claimed_from: current.map_or(Revision::ABSENT, |record| record.revision),
            predecessor: current.map(|record| record.value.owner.name.clone()),
            report: TakeoverReport::default(),
            waitlist: Waitlist::default(),
            is_isolated: false,
            is_touched: false,
            is_active: false,
            timer: Time::NEVER,
            unconfirmed_bytes: 0,
        }
    }

    /// Whether its topics have finished loading, and it has yet to be served.
    pub fn has_loaded(&self) -> bool {
        matches!(&self.phase, Phase::Loading(open) if open.topics.is_ready())
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Serving(_))
    }

    /// Whether a tick would have nothing to do for it, or to say of it.
    pub fn is_quiet(&self) -> bool {
        let Phase::Serving(Open { log, topics, .. }) = &self.phase else { return false };
        log.is_quiet() && self.waitlist.is_idle() && !self.is_isolated && !topics.is_moving()
    }

    pub fn open(&self) -> Option<&Open> {
        match &self.phase {
            Phase::TakingOver(_) => None,
            Phase::Loading(open) | Phase::Serving(open) => Some(open),
        }
    }

    pub fn open_mut(&mut self) -> Option<&mut Open> {
        match &mut self.phase {
            Phase::TakingOver(_) => None,
            Phase::Loading(open) | Phase::Serving(open) => Some(open),
        }
    }

    /// `None` until the claim is known to have applied.
    pub fn epoch(&self) -> Option<Epoch> {
        match &self.phase {
            Phase::TakingOver(takeover) => takeover.claimed_epoch(),
            Phase::Loading(open) | Phase::Serving(open) => Some(open.log.record().value.epoch),
        }
    }

    pub fn deadline(&self) -> Time {
        match &self.phase {
            Phase::TakingOver(takeover) => takeover.deadline(),
            Phase::Loading(open) | Phase::Serving(open) => open.log.deadline().min(open.topics.deadline()),
        }
    }

    /// Whether the shard is stopped because the metadata store has forgotten part of its history.
    pub fn is_forked(&self) -> bool {
        matches!(&self.phase, Phase::TakingOver(takeover) if takeover.fork().is_some())
    }

    /// Why the shard has been stuck for longer than `patience`, if it has.
    pub fn alert(&self, now: Time, patience: Duration) -> Option<String> {
        let is_overdue = now - self.claimed_at >= patience || self.is_forked();
        match &self.phase {
            Phase::TakingOver(takeover) => is_overdue.then(|| takeover.obstacle()),
            // A read knows best what it waits for, which may be the bucket.
            Phase::Loading(open) => open.alert().or_else(|| open.log.read_alert(now, Duration::ZERO).filter(|_| is_overdue)).or_else(|| {
                is_overdue
                    .then(|| "its state has yet to be read; bring back any storage nodes that are down, and check the network".into())
            }),
            Phase::Serving(open) if open.log.stalled_for(now) < patience => {
                open.alert().or_else(|| open.log.read_alert(now, patience))
            }
            Phase::Serving(open) if open.log.is_rolling() => {
                Some("it was rolling when the metadata store stopped answering".into())
            }
            Phase::Serving(_) => {
                Some("too few storage nodes take its writes; start more, or make room on them".into())
            }
        }
    }
}
