//! Measuring the shards' loads and, on one broker, planning moves from them.
//!
//! The balancer is the first available broker in the metadata store's list of members. It only publishes
//! wishes, which their targets carry out as ordinary claims; so two balancers at once, or none, do no
//! harm, and failover never waits for one.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::meta::{MetaReply, MetaRequest, Move, ShardLoad};
use ledger::owner::Env;
use ledger::{ShardId, Time};

use super::Lane;
use super::directory::Directory;
use super::plan::{Burdens, plan};

const MEASURE_EVERY: Duration = Duration::from_secs(5);
const PLAN_EVERY: Duration = Duration::from_secs(2);
/// A plan that has not been carried out in this time is replaced.
const PLAN_LASTS: Duration = Duration::from_secs(15);
/// How much of a shard's smoothed rate comes from its newest measurement.
const SMOOTHING: f64 = 0.4;

#[derive(Debug)]
pub struct Balancer {
    measured_at: Time,
    published_any: bool,
    /// Smoothed here rather than by the owner, so that a shard's history survives its move.
    rates: BTreeMap<ShardId, f64>,
    next_plan: Time,
    plan_expires: Time,
    was_uneven: bool,
}

impl Balancer {
    pub fn new(now: Time) -> Self {
        let rates = BTreeMap::new();
        Self {
            measured_at: now,
            published_any: false,
            rates,
            next_plan: now,
            plan_expires: now + PLAN_LASTS,
            was_uneven: false,
        }
    }

    pub fn on_reply(&mut self, reply: MetaReply) {
        let MetaReply::Loads(loads) = reply else { return };
        for ShardLoad { shard, rate } in loads {
            let smoothed = self.rates.entry(shard).or_insert(rate.into());
            *smoothed += SMOOTHING * (f64::from(rate) - *smoothed);
        }
    }

    fn plan(&mut self, directory: &Directory, env: &mut Env) {
        let now = env.now.time;
        let is_pending = |step: &Move| {
            directory.shard(step.shard).is_some_and(|known| known.record.value.epoch == step.epoch)
        };
        let has_pending = directory.moves.iter().any(is_pending);
        if now < self.next_plan || (has_pending && now < self.plan_expires) {
            return;
        }
        self.next_plan = now + PLAN_EVERY;
        let epoch_of =
            |shard| directory.shard(shard).expect("a planned shard has a record").record.value.epoch;
        let moves = plan(self.burdens(directory));
        let moves: Vec<_> =
            moves.into_iter().map(|(shard, to)| Move { shard, epoch: epoch_of(shard), to }).collect();
        // An imbalance seen only once may be a failover or a start that is still under way.
        let is_uneven = !moves.is_empty();
        if (is_uneven && self.was_uneven) || has_pending {
            tracing::info!(shards = moves.len(), "moving shards to even out the load");
            env.ask_meta(None, MetaRequest::PublishMoves(moves));
            self.plan_expires = now + PLAN_LASTS;
            self.was_uneven = false;
        } else {
            self.was_uneven = is_uneven;
        }
    }

    fn burdens(&self, directory: &Directory) -> Burdens {
        // Even an idle shard costs memory and heartbeats, and may wake up.
        let base =
            (self.rates.values().sum::<f64>() / directory.shards().count().max(1) as f64 / 8.0).max(10.0);
        let mut burdens: Burdens =
            directory.available().map(|(name, _)| (name.clone(), Vec::new())).collect();
        for (shard, known) in directory.shards() {
            let owner = &known.record.value.owner;
            if let Some(shards) = burdens.get_mut(&owner.name).filter(|_| directory.member(owner).is_some()) {
                shards.push((shard, base + self.rates.get(&shard).copied().unwrap_or(0.0)));
            }
        }
        burdens
    }
}

impl Lane {
    pub(super) fn balance(&mut self) {
        if !self.config.tuning.balance || self.directory.claimant().is_none() {
            return;
        }
        let is_first =
            self.directory.available().next().is_some_and(|(name, _)| *name == self.config.me.name);
        let is_balancer = is_first && self.config.lane == 0;
        if self.env.now.time - self.balancer.measured_at >= MEASURE_EVERY {
            self.publish_loads();
            if is_balancer {
                self.env.ask_meta(None, MetaRequest::ReadLoads);
            }
        }
        if is_balancer {
            self.balancer.plan(&self.directory, &mut self.env);
        } else {
            self.balancer.rates.clear();
        }
    }

    fn publish_loads(&mut self) {
        let since = std::mem::replace(&mut self.balancer.measured_at, self.env.now.time);
        let seconds = (self.env.now.time - since).as_secs_f64();
        let mut loads = Vec::new();
        for holding in self.holdings.iter_mut().flatten() {
            let count = holding.open_mut().map_or(0, |open| open.topics.take_load());
            // A shard that arrived during the interval would look lighter than it is.
            if holding.claimed_at <= since {
                loads.push(ShardLoad { shard: holding.shard, rate: (count as f64 / seconds) as u32 });
            }
        }
        if std::mem::replace(&mut self.balancer.published_any, !loads.is_empty()) || !loads.is_empty() {
            self.env.ask_meta(None, MetaRequest::PublishLoad { lane: self.config.lane, loads });
        }
    }
}
