//! Measuring the shards' loads and, on one broker, planning moves from them.
//!
//! The balancer is the first available broker in the metadata store's list of members. It only publishes
//! planned moves, which their targets carry out as ordinary claims; so two balancers at once, or none, do no
//! harm, and failover never waits for one.

mod candidates;
mod homecoming;
mod plan;
mod rates;
mod relief;
mod tolerance;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::meta::{MetaReply, MetaRequest, Move, ShardLoad};
use ledger::owner::Env;
use ledger::{NodeName, Now, ShardId, Time};
use probe::Bug;

use self::candidates::Candidates;
use self::plan::{ShardCosts, plan};
use self::rates::Rates;
use self::relief::{Relief, Reports};
use self::tolerance::Tolerance;
use crate::cluster::Cluster;
use crate::directory::Directory;
use crate::shards::ShardTable;

/// Every lane measures the same stretches of the wall clock, of this length. Otherwise a load that rises everywhere
/// would look like an imbalance, between the lanes that have reported it and those that have not.
const PERIOD_MILLIS: u64 = 5000;
/// The loads are read this long after a period's end, when all of them have been published.
const READ_DELAY_MILLIS: u64 = PERIOD_MILLIS / 5;
const PLAN_INTERVAL: Duration = Duration::from_millis(2 * READ_DELAY_MILLIS);
/// An imbalance must last through three measurements, because a burst or a draining queue is soon over.
const PATIENCE: Duration = Duration::from_millis(2 * PERIOD_MILLIS).saturating_add(PLAN_INTERVAL);
/// Brokers that start together have all joined once none has for this long.
const JOINING: Duration = Duration::from_millis(500);
/// A plan that has not been carried out in this time is replaced.
const PLAN_LASTS: Duration = Duration::from_millis(3 * PERIOD_MILLIS);
/// An overload that lasts for longer is the new state of things, and moves may be its cure.
const SIT_OUT: Duration = Duration::from_millis(12 * PERIOD_MILLIS);
/// After the disks were behind, the rates have forgotten that, and the draining of the queues, in this time.
const DISKS_REST: Duration = Duration::from_millis(6 * PERIOD_MILLIS);
/// A lane counts as overloaded if it was behind with its input at this many of a period's heartbeats.
const OVERLOADED_TICKS: u32 = 8;
/// So does one whose work waited for this long on average, for its thread or for its network. A starved lane may read all
/// its input in each of a few long turns.
const WAIT_MAX: Duration = Duration::from_millis(50);
/// A lane with fewer messages a second is idle, and has no work that could wait.
const BUSY_RATE_MIN: u64 = 20;

#[derive(Debug)]
pub struct Balancer {
    pub is_behind: bool,
    ticks_behind: u32,
    /// The sum of the delays that the lane has measured in this period, and their number.
    delays: (Duration, u32),
    measured_at: Time,
    measured_period: u64,
    published_any: bool,
    read_period: Option<u64>,
    /// `None` until the first answer: a broker that has just become the balancer must not go by the number of shards.
    rates: Option<Rates>,
    /// The newest answer, until the next tick.
    unweighed: Option<Vec<ShardLoad>>,
    relief: Relief,
    planned_at: Time,
    next_plan: Time,
    plan_expires: Time,
    uneven_since: Option<Time>,
    tolerance: Tolerance,
}

impl Balancer {
    pub fn new(now: Now) -> Self {
        Self {
            is_behind: false,
            ticks_behind: 0,
            delays: Default::default(),
            measured_at: now.time,
            measured_period: now.wall.0 / PERIOD_MILLIS,
            published_any: false,
            read_period: None,
            rates: None,
            unweighed: None,
            relief: Relief::default(),
            planned_at: now.time,
            next_plan: now.time,
            plan_expires: now.time + PLAN_LASTS,
            uneven_since: None,
            tolerance: Tolerance::default(),
        }
    }

    /// Publishes this lane's loads at the end of each period. The first lane of the first broker also plans moves.
    pub fn tick(&mut self, table: &mut ShardTable, cluster: &mut Cluster) {
        let Cluster { env, directory, lane, .. } = cluster;
        if directory.claimant().is_none() {
            return;
        }
        self.ticks_behind += u32::from(self.is_behind);
        let period = env.now.wall.0 / PERIOD_MILLIS;
        if period != self.measured_period {
            self.measured_period = period;
            self.publish_loads(*lane, table, env);
        }
        let is_first = directory.available().next().is_some_and(|(name, _)| *name == directory.me().name);
        if is_first && *lane == 0 {
            self.read_loads(env);
            self.plan(directory, env);
        } else {
            self.step_down();
        }
    }

    /// Takes a sample of how long the lane's work waits.
    pub fn note_delay(&mut self, delay: Duration) {
        self.delays = (self.delays.0 + delay, self.delays.1 + 1);
    }

    fn publish_loads(&mut self, lane: u16, table: &mut ShardTable, env: &mut Env) {
        let since = std::mem::replace(&mut self.measured_at, env.now.time);
        let seconds = (env.now.time - since).as_secs_f64();
        let is_overloaded = std::mem::take(&mut self.ticks_behind) >= OVERLOADED_TICKS;
        let mut loads = Vec::new();
        for owned in table.iter_mut() {
            let count = owned.open_mut().map_or(0, |open| open.topics.take_load());
            // A shard that arrived during the interval would look lighter than it is.
            if owned.claimed_at <= since {
                loads.push(ShardLoad {
                    shard: owned.id,
                    rate: (count as f64 / seconds) as u32,
                    is_overloaded,
                });
            }
        }
        let (delays, samples) = std::mem::take(&mut self.delays);
        if delays > WAIT_MAX * samples
            && loads.iter().map(|load| u64::from(load.rate)).sum::<u64>() >= BUSY_RATE_MIN
        {
            loads.iter_mut().for_each(|load| load.is_overloaded = true);
        }
        // An empty list is published once, to replace the last one.
        let has_news = self.published_any || !loads.is_empty();
        self.published_any = !loads.is_empty();
        if has_news {
            env.ask_meta(None, MetaRequest::PublishLoad { lane, loads });
        }
    }

    pub fn on_reply(&mut self, reply: MetaReply, now: Time) {
        if let MetaReply::Loads(loads) = reply {
            self.unweighed = Some(loads.clone());
            self.rates.get_or_insert_with(|| Rates::new(SIT_OUT)).update(loads, now);
        }
    }

    fn read_loads(&mut self, env: &mut Env) {
        let period = env.now.wall.0.saturating_sub(READ_DELAY_MILLIS) / PERIOD_MILLIS;
        if self.read_period.replace(period) != Some(period) {
            env.ask_meta(None, MetaRequest::ReadLoads);
        }
    }

    fn step_down(&mut self) {
        self.read_period = None;
        (self.rates, self.unweighed, self.relief) = Default::default();
        self.uneven_since = None;
    }

    /// Whether most brokers have no shard, and have only now finished joining. After a power cut the first to start has
    /// taken everything, and may not be able to serve it.
    fn has_crowd_joined(&self, directory: &Directory, now: Time) -> bool {
        let settled_at = directory.available().map(|(_, member)| member.since + JOINING).max();
        settled_at.is_some_and(|at| self.planned_at < at && at <= now) && {
            let owners =
                directory.shards().filter_map(|(_, known)| directory.member(&known.record.value.owner));
            let owners: BTreeSet<_> = owners.map(|owner| &owner.name).collect();
            2 * owners.len() < directory.available().filter(|(_, member)| !member.is_away).count()
        }
    }

    fn plan(&mut self, directory: &Directory, env: &mut Env) {
        let now = env.now.time;
        let candidates = Candidates::of(directory, env.timeouts.shun(), now);
        if let Some(loads) = self.unweighed.take() {
            self.relief.update(reports(loads, directory, &candidates, now), now);
        }
        let has_pending = directory.moves.iter().any(|step| directory.is_pending(step));
        let is_under_way = directory
            .moves
            .iter()
            .any(|step| directory.is_pending(step) && !candidates.is_stranded(step, directory));
        let is_urgent = self.has_crowd_joined(directory, now);
        let is_due = is_urgent || (now >= self.next_plan && (!is_under_way || now >= self.plan_expires));
        let Some(rates) = self.rates.as_ref().filter(|_| is_due) else { return };
        (self.planned_at, self.next_plan) = (now, now + PLAN_INTERVAL);
        // The rates then show which shards the disks happened to serve, and a takeover would wait in their queues.
        if env.nodes.behind(DISKS_REST, now) >= env.replication.ack_quorum() && !is_urgent {
            self.uneven_since = None;
            return;
        }
        let is_blind = probe::planted(Bug::FeedTheStarved);
        let mut relief = if is_blind { BTreeMap::new() } else { self.relief.plan(now) };
        // Its measurement may be older than a broker's death.
        relief.retain(|_, to| candidates.has(to));
        if !relief.is_empty() {
            probe::reached("balancer: a lane whose work waits is relieved");
            tracing::info!(shards = relief.len(), "moving shards off brokers whose work waits");
            return self.publish(relief, directory, env);
        }
        let mut costs = costs(rates, directory, &candidates, now);
        let is_away = |name: &NodeName| directory.named(name).is_some_and(|member| member.is_away);
        let homeward = homecoming::plan(&mut costs, is_away, |name| self.relief.can_take(name, now));
        let load = |shards: &[(_, f64)]| shards.iter().map(|&(_, cost)| cost).sum::<f64>();
        let mean = costs.values().map(|shards| load(shards)).sum::<f64>() / costs.len() as f64;
        // A broker that waits may still give.
        let can_take = |name: &_| is_blind || self.relief.can_take(name, now);
        costs.retain(|name, shards| can_take(name) || load(shards) > mean);
        // A broker without any shard has just joined or come back, and that is no passing burst.
        let patience = if costs.values().any(Vec::is_empty) { PLAN_INTERVAL } else { PATIENCE };
        // Shards that are away are no burst either. They wait only until home's brokers have all come back.
        let has_settled = candidates.iter().all(|(_, it)| it.is_away || now - it.since >= PATIENCE);
        let patience =
            if is_urgent || (!homeward.is_empty() && has_settled) { Duration::ZERO } else { patience };
        let slack = self.tolerance.slack(&costs, now, PATIENCE);
        // An imbalance that has been noticed is followed up by the same measure.
        let slack = if self.uneven_since.is_some() || has_pending { 0.0 } else { slack };
        let mut moves = if homeward.is_empty() { plan(costs, slack) } else { homeward };
        moves.retain(|_, to| can_take(to));
        self.uneven_since = (!moves.is_empty()).then(|| self.uneven_since.unwrap_or(now));
        if has_pending || self.uneven_since.is_some_and(|since| now - since >= patience) {
            tracing::info!(shards = moves.len(), "moving shards to even out the load");
            self.publish(moves, directory, env);
        }
    }

    fn publish(&mut self, moves: BTreeMap<ShardId, NodeName>, directory: &Directory, env: &mut Env) {
        let epoch_of =
            |shard| directory.shard(shard).expect("a planned shard has a record").record.value.epoch;
        let moves = moves.into_iter().map(|(shard, to)| Move { shard, epoch: epoch_of(shard), to });
        env.ask_meta(None, MetaRequest::PublishMoves(moves.collect()));
        self.plan_expires = env.now.time + PLAN_LASTS;
        self.uneven_since = None;
    }
}

/// The loads by lane. One that an earlier owner has measured says nothing of the present one.
fn reports(loads: Vec<ShardLoad>, directory: &Directory, candidates: &Candidates, now: Time) -> Reports {
    let lanes =
        candidates.iter().flat_map(|(name, it)| (0..it.record.lanes).map(|lane| (name.clone(), lane)));
    let mut reports: Reports = lanes.map(|lane| (lane, Vec::new())).collect();
    for load in loads {
        if let Some(known) = directory.shard(load.shard)
            && now - known.epoch_since > Duration::from_millis(PERIOD_MILLIS + READ_DELAY_MILLIS)
            && let Some(owner) = directory.member(&known.record.value.owner)
            && let Some(lane) = reports.get_mut(&(owner.name.clone(), load.shard.lane(owner.record.lanes)))
        {
            lane.push(load);
        }
    }
    reports
}

fn costs(rates: &Rates, directory: &Directory, candidates: &Candidates, now: Time) -> ShardCosts {
    // Even an idle shard costs memory and heartbeats, and may wake up.
    let base = (rates.total() / directory.shards().count().max(1) as f64 / 8.0).max(10.0);
    let mut costs: ShardCosts = candidates.iter().map(|(name, _)| (name.clone(), Vec::new())).collect();
    for (shard, known) in directory.shards() {
        let owner = &known.record.value.owner;
        if let Some(shards) = costs.get_mut(&owner.name).filter(|_| directory.member(owner).is_some()) {
            let is_ignored = probe::planted(Bug::BalanceByCount)
                || (probe::planted(Bug::ForgetMovedLoad) && now - known.since < 2 * PATIENCE);
            let rate = if is_ignored { 0.0 } else { rates.of(shard) };
            shards.push((shard, base + rate));
        }
    }
    costs
}

#[cfg(test)]
mod tests {
    use ledger::{
        BrokerRecord, DiskId, Epoch, Incarnation, Owner, Revision, ShardId, ShardRecord, StorageRecord,
        StorageState, Versioned,
    };

    use super::*;

    /// The second at which shards are first moved to the brokers that have none, if these nodes are behind for a minute.
    fn first_move(empty: &[&str], behind: &[&str]) -> Option<u64> {
        first_move_after_loss(empty, behind, None)
    }

    /// The same, if a shard has just been taken from the `loser`, of which the witnesses have told this lane nothing.
    fn first_move_after_loss(empty: &[&str], behind: &[&str], loser: Option<&str>) -> Option<u64> {
        let lost = loser.map(|name| Owner { name: name.into(), incarnation: Incarnation(2) });
        let (now, incarnation) = (Now::default(), Incarnation(1));
        let mut env = Env::new(now, Default::default(), Default::default(), Default::default(), 0);
        let owner = Owner { name: "full".into(), incarnation };
        let mut directory = Directory::new(owner.clone(), 8, Duration::ZERO);
        for &name in empty.iter().chain(&["full"]) {
            let (host, build) = (name.into(), "".into());
            let record = BrokerRecord {
                incarnation: if loser == Some(name) { Incarnation(2) } else { incarnation },
                host,
                port: 1,
                lanes: 1,
                http_port: 0,
                leaving: false,
                build,
                rack: None,
            };
            directory.set_broker(name.into(), Some(record), now.time);
        }
        for shard in (0..8).map(ShardId) {
            for (number, owner) in (1..).zip(lost.iter().chain([&owner])) {
                let value = ShardRecord { epoch: Epoch(number), ..ShardRecord::unused(owner.clone()) };
                directory.set_shard(shard, Versioned { revision: Revision(number), value }, now.time);
            }
        }
        for &name in behind {
            let record = StorageRecord {
                address: name.into(),
                http_port: 0,
                disk: DiskId(1),
                incarnation,
                rack: None,
                state: StorageState::Active,
                pledge: Default::default(),
                standing: Default::default(),
            };
            env.nodes.set_record(name.into(), Some(record));
        }
        let mut balancer = Balancer::new(now);
        balancer.on_reply(MetaReply::Loads(Vec::new()), now.time);
        (0..200).find(|&second| {
            env.now.time = now.time + Duration::from_secs(second);
            behind.iter().filter(|_| second <= 60).for_each(|name| env.nodes.mark_behind(name, env.now.time));
            balancer.plan(&directory, &mut env);
            !env.meta_requests.is_empty()
        })
    }

    #[test]
    fn no_shard_is_moved_while_so_many_disks_are_behind_that_they_hold_up_publishes() {
        let first_moves = [&[][..], &["a"], &["a", "b"]].map(|behind| first_move(&["empty"], behind));
        assert_eq!(first_moves, [Some(2), Some(2), Some(92)]);
    }

    #[test]
    fn no_move_is_planned_to_a_dead_broker_while_its_lease_lasts() {
        for (bug, second) in [(Some(Bug::PlanForTheDead), 2), (None, 14)] {
            probe::plant(bug);
            assert_eq!(first_move_after_loss(&["dead"], &[], Some("dead")), Some(second));
        }
    }

    #[test]
    fn a_broker_that_started_before_most_of_the_others_is_relieved_at_once() {
        assert_eq!([&[][..], &["a", "b"]].map(|behind| first_move(&["late", "later"], behind)), [Some(1); 2]);
    }
}
