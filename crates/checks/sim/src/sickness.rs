//! The drills of the gauge: machines that are slow without failing.
//!
//! Work must leave those that are much slower than their peers, stay away while they are, and come back afterwards. It
//! must leave no other.

use std::collections::BTreeSet;
use std::iter::Sum;
use std::ops::RangeInclusive;
use std::time::Duration;

use ledger::{ShardId, ShardRecord};

use crate::check::ensure;
use crate::client::Client;
use crate::drill::WARM_UP;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

const PAYLOAD_BYTES_MAX: u64 = 100;
const PENDING_MAX: usize = 100;
const SLOW_SYNC: Duration = Duration::from_millis(200);
/// As long as TCP waits before it repeats a packet that nothing follows.
const STALL: Duration = Duration::from_millis(200);
const STALLS: usize = 150;
const LONG_STALL_MILLIS: RangeInclusive<u64> = 300..=1_000;
const LONG_STALLS: usize = 40;
const SILENT_LEFT_WITHIN: Duration = Duration::from_millis(1_500);
const AT_REST_WITHIN: Duration = Duration::from_secs(3);
const DISKS_LEFT_WITHIN: Duration = Duration::from_secs(3);
const BROKER_LEFT_WITHIN: Duration = Duration::from_secs(15);
/// Three of the balancer's measurements, its patience, and the moves.
const BALANCED_WITHIN: Duration = Duration::from_secs(25);
/// Longer than a first probation, with the looks that begin and end it.
const PROBATION: Duration = Duration::from_secs(14);

/// What is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    /// Two disks of one write set. They must lose their seats.
    TwoDisks,
    /// Every disk. No shard may keep rolling.
    AllDisks,
    /// Every storage node stalls now and then, as its link does where packets are lost. No shard may keep rolling.
    FitfulNodes,
    /// One storage node after another stops for up to a second, as on hosts that withhold their cores. No shard may keep
    /// rolling, and yet two nodes that then stop for good must lose their seats as soon as ever.
    JitteryNodes,
    /// One storage node after another restarts at once. The shards that return to it must then come to rest.
    RestartingNodes,
    /// A broker runs a tenth of the time. It must leave its shards.
    StarvedBroker,
    /// A broker is as late, because it works all the time. It must keep them.
    BusyBroker,
    /// The same with a balancer, which must take shards off it, and give it none.
    OverworkedBroker,
    /// A broker pauses for 3 s in every 8. It may lose its shards only once.
    PausingBroker,
    /// All brokers pause in turn, ever longer, as on one crowded machine. None may be deposed.
    CrowdedBrokers,
}

impl World {
    pub(crate) fn drill_sickness(&mut self, sickness: Sickness) {
        probe::reached("fault: a slow machine, as a drill of the gauge");
        self.clients.iter_mut().for_each(Client::wind_down);
        let steady = self.clients.len();
        let (env, scenario) = (&mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, PAYLOAD_BYTES_MAX, PENDING_MAX, env, scenario));
        self.run_for(WARM_UP);
        let record = self.record_of(self.scenario.steady_topics().start);
        let owner = Host::named(&record.owner.name);
        let seats = record.open.iter().flat_map(|open| open.seats.iter().flatten());
        note!(self.env, "DRILL {sickness:?}");
        match sickness {
            Sickness::TwoDisks => {
                self.slow_disks(&Vec::from_iter(seats.take(2).map(|seat| Host::named(&seat.node))))
            }
            Sickness::AllDisks => self.slow_all_disks(),
            Sickness::FitfulNodes => self.stall_nodes_at_random(),
            Sickness::JitteryNodes => self.stall_one_node_after_another(),
            Sickness::RestartingNodes => self.restart_one_node_after_another(),
            Sickness::StarvedBroker => self.delay_broker(owner, false),
            Sickness::BusyBroker => self.delay_broker(owner, true),
            Sickness::OverworkedBroker => self.overwork(owner),
            Sickness::CrowdedBrokers => self.pause_each_in_turn(),
            Sickness::PausingBroker => self.pause_again_and_again(owner),
        }
        self.clients[steady].wind_down();
        self.storage.iter_mut().for_each(|node| node.write_time = Duration::ZERO);
        self.run_for(PROBATION);
        ensure!(self.links_to_the_sick() == 0, Detection, "a disk is still avoided long after {sickness:?}");
        let is_any_aside = self.brokers.iter().any(|broker| broker.is_aside);
        ensure!(!is_any_aside, Detection, "a broker is still aside long after {sickness:?}");
    }

    fn slow_disks(&mut self, victims: &[Host]) {
        victims.iter().for_each(|victim| self.storage[victim.number()].write_time = SLOW_SYNC);
        for wait in [DISKS_LEFT_WITHIN, PROBATION] {
            self.run_for(wait);
            for (shard, record) in self.records() {
                let mut seats = record.open.iter().flat_map(|open| open.seats.iter().flatten());
                let stays = seats.any(|seat| victims.contains(&Host::named(&seat.node)));
                ensure!(
                    !stays,
                    Detection,
                    "shard {shard} still writes to one of the slow disks of {victims:?}"
                );
            }
        }
    }

    fn slow_all_disks(&mut self) {
        self.storage.iter_mut().for_each(|node| node.write_time = SLOW_SYNC);
        // An idle disk looks prompt until it is tried.
        self.run_for(PROBATION);
        ensure!(self.links_to_the_sick() == 0, Detection, "a disk is avoided although all are as slow");
    }

    fn stall_nodes_at_random(&mut self) {
        let share = self.nemesis.dice.within(0.1..=0.5);
        let before = self.generations();
        for _ in 0..STALLS {
            let nodes = (0..self.storage.len()).map(Host::Storage);
            let stalled = Vec::from_iter(nodes.filter(|_| self.nemesis.dice.chance(share)));
            self.paused.extend(stalled.iter().map(|&node| (node, Vec::new())));
            self.run_for(STALL);
            stalled.into_iter().for_each(|node| self.resume(node));
            self.run_for(STALL / 20);
        }
        let generations = self.generations() - before;
        ensure!(
            generations <= 2 * u64::from(self.scenario.settings.shards),
            Detection,
            "all nodes stall for {share:.2} of the time, and that causes {generations} new generations"
        );
    }

    fn stall_one_node_after_another(&mut self) {
        let before = self.generations();
        for _ in 0..LONG_STALLS {
            let node = Host::Storage(self.nemesis.dice.within(0..=self.storage.len() - 1));
            self.paused.insert(node, Vec::new());
            let millis = self.nemesis.dice.within(LONG_STALL_MILLIS);
            self.run_for(Duration::from_millis(millis));
            self.resume(node);
            self.run_for(Duration::from_secs(1));
        }
        let generations = self.generations() - before;
        ensure!(
            generations <= 2 * u64::from(self.scenario.settings.shards),
            Detection,
            "{LONG_STALLS} brief stalls of single nodes cause {generations} new generations"
        );

        let topic = self.scenario.steady_topics().start;
        let seats_of = |world: &Self| {
            let seats = world.record_of(topic).open.into_iter().flat_map(|open| open.seats).flatten();
            Vec::from_iter(seats.map(|seat| Host::named(&seat.node)))
        };
        let victims = seats_of(self)[..2].to_vec();
        self.paused.extend(victims.iter().map(|&node| (node, Vec::new())));
        self.run_for(SILENT_LEFT_WITHIN);
        let stays = seats_of(self).iter().any(|node| victims.contains(node));
        ensure!(!stays, Detection, "a shard without a quorum still writes to one of the silent {victims:?}");
        victims.into_iter().for_each(|node| self.resume(node));
        // For one of them this may be a relapse.
        self.run_for(PROBATION);
    }

    fn restart_one_node_after_another(&mut self) {
        for node in (0..self.storage.len()).map(Host::Storage) {
            self.stop(node, false);
            self.run_for(STALL);
            self.start(node);
            self.run_for(AT_REST_WITHIN);
            let before = self.records();
            self.run_for(AT_REST_WITHIN);
            for (shard, old) in before {
                let id_of = |record: &ShardRecord| record.open.as_ref().map_or(0, |open| open.id.0);
                let rolls = self.metadata.shard(shard).map_or(0, |record| id_of(&record) - id_of(&old));
                ensure!(rolls <= 1, Detection, "shard {shard} keeps rolling after {node} has restarted");
            }
        }
    }

    fn delay_broker(&mut self, victim: Host, is_working: bool) {
        let (stopped, running) = (Duration::from_millis(200), Duration::from_millis(22));
        let end = self.env.now() + BROKER_LEFT_WITHIN;
        while self.env.now() < end {
            self.stutter(victim, stopped, running);
            if is_working {
                self.brokers[victim.number()].cpu_time += stopped;
            }
        }
        let keeps_shards = self.records().iter().any(|(_, record)| record.owner.name == victim.name());
        ensure!(is_working || !keeps_shards, Detection, "{victim} is starved, but keeps shards");
        ensure!(
            !is_working || keeps_shards,
            Detection,
            "{victim} has left its shards although it is only busy"
        );
    }

    fn overwork(&mut self, victim: Host) {
        let shards_of = |world: &Self| {
            let own = world.records().into_iter().filter(|(_, record)| record.owner.name == victim.name());
            BTreeSet::from_iter(own.map(|(shard, _)| shard))
        };
        self.run_for(BALANCED_WITHIN);
        let before = shards_of(self);
        // A lane keeps its last shard, and an idle one has no work that waits.
        let lanes = self.brokers[victim.number()].record.as_ref().map_or(1, |record| record.lanes);
        let busy = self
            .scenario
            .steady_topics()
            .map(|topic| ShardId::of_topic(&self.scenario.topics[topic], self.scenario.settings.shards));
        let shares_lane = |shard: ShardId| {
            before.iter().any(|other| *other != shard && other.lane(lanes) == shard.lane(lanes))
        };
        let can_give =
            Vec::from_iter(busy).into_iter().any(|shard| before.contains(&shard) && shares_lane(shard));
        // As long again, so that a balancer which hands the shards back is seen to.
        for _ in 0..2 {
            let end = self.env.now() + BALANCED_WITHIN;
            while self.env.now() < end {
                self.stutter(victim, Duration::from_millis(200), Duration::from_millis(22));
                self.brokers[victim.number()].cpu_time += Duration::from_millis(200);
            }
            let now = shards_of(self);
            ensure!(
                now.is_subset(&before) && (now.len() < before.len() || !can_give),
                Detection,
                "the work of {victim} waits, and the balancer has made its shards {before:?} into {now:?}"
            );
        }
    }

    fn pause_again_and_again(&mut self, victim: Host) {
        for _ in 0..4 {
            self.stutter(victim, Duration::from_secs(3), Duration::from_secs(5));
            ensure!(
                self.brokers[victim.number()].is_aside,
                Detection,
                "{victim} would take shards between its pauses"
            );
        }
    }

    fn pause_each_in_turn(&mut self) {
        let before = self.records();
        for millis in [550, 1000] {
            for broker in 0..self.brokers.len() {
                self.stutter(Host::Broker(broker), Duration::from_millis(millis), Duration::from_millis(200));
            }
        }
        for (shard, old) in before {
            let is_kept = self.metadata.shard(shard).is_some_and(|record| record.epoch == old.epoch);
            ensure!(is_kept, Detection, "shard {shard} is claimed although all brokers pause alike");
        }
    }

    fn stutter(&mut self, victim: Host, stopped: Duration, running: Duration) {
        self.paused.insert(victim, Vec::new());
        self.run_for(stopped);
        self.resume(victim);
        // A real process renews an overdue lease as soon as it runs.
        self.announce(victim);
        self.run_for(running);
    }

    fn links_to_the_sick(&self) -> usize {
        self.sum_over_lanes(|lane| lane.storage_nodes_sick)
    }

    pub(crate) fn sum_over_lanes<T: Sum>(&self, of: impl Fn(lane::LaneStats) -> T) -> T {
        self.brokers.iter().flat_map(|broker| broker.own().lanes).map(of).sum()
    }
}
