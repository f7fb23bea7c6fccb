//! The balancer's drill: a broker joins a cluster under a steady, skewed load.
//!
//! The brokers must come to carry like shares of that load, and then no shard may move while it lasts. When it
//! has ended and been forgotten, no shard may move either.

use std::time::Duration;

use ledger::ShardId;

use crate::check::ensure;
use crate::client::Client;
use crate::drill::{VIGIL, WARM_UP};
use crate::host::Host;
use crate::world::World;

/// How many producers each topic of the steady load has. All producers send at the same rate.
pub const STEADY_PRODUCERS: [usize; 12] = [4, 3, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1];
/// The mean time between two entries of one of those producers.
pub const STEADY_INTERVAL_MILLIS: u64 = 40;

/// So long after the load has changed, the balancer has forgotten how it was before.
const SETTLED_AFTER: Duration = Duration::from_secs(60);
/// The balancer measures for some seconds and then waits twelve before it moves anything. So one that swings to
/// and fro does it slowly, and a short watch would mostly fall between two moves.
const WATCHED_FOR: Duration = Duration::from_secs(45);
/// The busiest broker may carry this many times the mean.
const BUSIEST_OVER_MEAN: f64 = 1.25;
/// What a shard costs even when it is idle, as entries a second.
const IDLE_SHARD_COST: f64 = 10.0;

impl World {
    pub(crate) fn drill_growth(&mut self) {
        probe::reached("fault: none, but a broker joins and must get its share");
        let newcomer = Host::Broker(self.brokers.len() - 1);
        self.stop(newcomer, false);
        self.expire_lease(newcomer);
        let usual_clients = self.clients.len();
        self.clients.push(self.workload.steady_client(usual_clients, 8, 100, &mut self.env, &self.scenario));
        self.run_for(WARM_UP);
        self.start(newcomer);
        self.run_for(VIGIL);
        self.clients[..usual_clients].iter_mut().for_each(Client::wind_down);
        self.run_for(SETTLED_AFTER);
        let before = self.env.checker.entries_logged();
        self.demand_no_moves(WATCHED_FOR);
        self.demand_even_loads();
        let rate = (self.env.checker.entries_logged() - before) as f64 / WATCHED_FOR.as_secs_f64();
        let offered = rate_of(STEADY_PRODUCERS.iter().sum());
        ensure!(rate > 0.8 * offered, Detection, "{rate} entries a second are stored, of {offered}");

        self.clients[usual_clients].wind_down();
        self.run_for(SETTLED_AFTER);
        let counts: Vec<_> = self.costs_by_broker().iter().map(Vec::len).collect();
        let is_idle_beside_busy = counts.contains(&0) && counts.iter().any(|&count| count > 2);
        ensure!(!is_idle_beside_busy, Detection, "the balancer leaves the brokers with {counts:?} shards");
        self.demand_no_moves(2 * VIGIL);
    }

    /// The busiest broker is within its limit, unless each of its shards is too large to give to the idlest.
    fn demand_even_loads(&self) {
        let mut brokers = self.costs_by_broker();
        let load = |costs: &[f64]| costs.iter().sum::<f64>();
        brokers.sort_by(|first, second| load(first).total_cmp(&load(second)));
        let mean = load(&brokers.concat()) / brokers.len() as f64;
        let busiest = &brokers[brokers.len() - 1];
        let gap = load(busiest) - load(&brokers[0]);
        let can_give = busiest.iter().any(|&cost| cost <= gap / 2.0);
        ensure!(
            load(busiest) <= BUSIEST_OVER_MEAN * mean || !can_give,
            Detection,
            "the balancer leaves the brokers with shards that cost {brokers:?}"
        );
    }

    fn demand_no_moves(&mut self, duration: Duration) {
        let settled = self.records();
        self.run_for(duration);
        for ((shard, before), (_, after)) in settled.iter().zip(self.records()) {
            ensure!(before.epoch == after.epoch, Detection, "shard {shard} moves although no load changes");
        }
    }

    /// What each shard of each broker costs under the steady load. This goes by what the producers send, and
    /// not by what the brokers have measured.
    fn costs_by_broker(&self) -> Vec<Vec<f64>> {
        let mut brokers = vec![Vec::new(); self.brokers.len()];
        for (shard, record) in self.records() {
            let is_here = |topic: usize| {
                ShardId::of_topic(&self.scenario.topics[topic], self.scenario.settings.shards) == shard
            };
            let topics = self.scenario.steady_topics().zip(STEADY_PRODUCERS);
            let producers = topics.filter(|&(topic, _)| is_here(topic)).map(|(_, producers)| producers).sum();
            brokers[Host::named(&record.owner.name).number()].push(IDLE_SHARD_COST + rate_of(producers));
        }
        brokers
    }
}

/// Entries a second.
fn rate_of(producers: usize) -> f64 {
    producers as f64 * 1000.0 / STEADY_INTERVAL_MILLIS as f64
}
