//! The drill of an overload: under a steady load, disks or links come to carry only half of what they did.
//!
//! The cluster must go on storing nearly all that they can carry. A collapse shows as too little of that, as a storm of
//! rolls or takeovers, or as entries that are sent again and again.

use std::time::Duration;

use ledger::{ShardId, ShardRecord};

use crate::capacity::Pipe;
use crate::check::ensure;
use crate::client::Client;
use crate::drill::{VIGIL, WARM_UP};
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

const PAYLOAD_BYTES_MAX: u64 = 4_000;
/// As in Java's client.
const PENDING_MAX: usize = 1_000;
const CAPACITY_SHARE: f64 = 0.5;
/// Queues have outgrown every timeout long before this ends.
const LASTS: Duration = Duration::from_secs(30);
const STORED_SHARE_MIN: f64 = 0.9;
/// What brokers send for each entry that is stored, over what they sent before. That is 3.3 copies for three.
const SENT_GROWTH_MAX: f64 = 1.1;
const GENERATIONS_PER_SHARD_MAX: u64 = 2;

/// What carries only half of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    AllDisks,
    AllBrokersLinks,
    OneBrokersLink,
}

/// What the cluster has done since it started.
#[derive(Clone, Copy, Debug)]
struct Totals {
    entries: u64,
    /// By brokers to storage nodes, as far as they have arrived.
    appended_bytes: u64,
    generations: u64,
    claims: u64,
    missed_copies: u64,
}

impl World {
    pub(crate) fn drill_overload(&mut self, bottleneck: Bottleneck) {
        probe::reached("fault: disks or links carry only half of the load");
        self.clients.iter_mut().for_each(Client::wind_down);
        let steady = self.clients.len();
        let (env, scenario) = (&mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, PAYLOAD_BYTES_MAX, PENDING_MAX, env, scenario));
        self.run_for(WARM_UP);
        let hosts: Vec<Host> = match bottleneck {
            Bottleneck::AllDisks => (0..self.storage.len()).map(Host::Storage).collect(),
            Bottleneck::AllBrokersLinks => (0..self.brokers.len()).map(Host::Broker).collect(),
            Bottleneck::OneBrokersLink => vec![self.owner_of(self.scenario.steady_topics().start)],
        };
        let is_hit = |topic: &usize| {
            bottleneck != Bottleneck::OneBrokersLink || hosts.contains(&self.owner_of(*topic))
        };
        let hit: Vec<usize> = self.scenario.steady_topics().filter(is_hit).collect();
        let hit_entries = |world: &Self| -> f64 {
            hit.iter().map(|&topic| world.env.checker.entries_logged_in(topic) as f64).sum()
        };

        for broker in 0..self.brokers.len() {
            self.env.network.link_of(Host::Broker(broker));
        }
        let (start, hit_at_start) = (self.totals(), hit_entries(self));
        for &host in &hosts {
            self.pipe_of(host).bytes = 0;
        }
        self.run_for(VIGIL);
        let (quiet, hit_when_quiet) = (self.totals(), hit_entries(self));
        // The machines are alike, so one that was idle carries no less than the others.
        let busiest = hosts.iter().map(|&host| self.pipe_of(host).bytes).max().unwrap_or(0);
        let capacity = CAPACITY_SHARE * busiest as f64 / VIGIL.as_secs_f64();
        note!(self.env, "DRILL {hosts:?} carry {capacity:.0} bytes a second");
        for &host in &hosts {
            self.pipe_of(host).bytes_per_second = Some(capacity);
        }
        self.run_for(LASTS);

        let end = self.totals();
        let offered = (hit_when_quiet - hit_at_start) * LASTS.div_duration_f64(VIGIL);
        let stored_share = (hit_entries(self) - hit_when_quiet) / (CAPACITY_SHARE * offered);
        let sent_growth = end.bytes_per_entry_since(quiet) / quiet.bytes_per_entry_since(start);
        let (generations, claims) = (end.generations - quiet.generations, end.claims - quiet.claims);
        let missed_copies = end.missed_copies - quiet.missed_copies;
        let shards = u64::from(self.scenario.settings.shards);
        // A broker that alone is slow may give its shards up.
        let claims_max = if bottleneck == Bottleneck::OneBrokersLink { shards } else { 0 };
        ensure!(
            stored_share >= STORED_SHARE_MIN
                && sent_growth <= SENT_GROWTH_MAX
                && generations <= GENERATIONS_PER_SHARD_MAX * shards
                && claims <= claims_max,
            Progress,
            "with {bottleneck:?} at half, the cluster collapses: it stores {stored_share:.2} of what can be carried, sends \
             {sent_growth:.2} times as much for each entry, and has {generations} new generations and {claims} claims"
        );
        // A seat that a new owner has fenced refuses what the old one still sends.
        ensure!(
            missed_copies == 0 || claims > 0,
            Progress,
            "with {bottleneck:?} at half and no fault, the seats miss {missed_copies} copies"
        );
        for &host in &hosts {
            self.pipe_of(host).bytes_per_second = None;
        }
        self.clients[steady].wind_down();
        self.demand("after an overload", Self::unserved);
    }

    fn owner_of(&self, topic: usize) -> Host {
        Host::named(&self.record_of(topic).owner.name)
    }

    pub(crate) fn record_of(&self, topic: usize) -> ShardRecord {
        let shard = ShardId::of_topic(&self.scenario.topics[topic], self.scenario.settings.shards);
        self.metadata.shard(shard).expect("the warm-up gives every topic an owner")
    }

    fn pipe_of(&mut self, host: Host) -> &mut Pipe {
        match host {
            Host::Storage(node) => &mut self.storage[node].pipe,
            _ => self.env.network.link_of(host),
        }
    }

    fn totals(&self) -> Totals {
        let records = self.records();
        Totals {
            entries: self.env.checker.entries_logged() as u64,
            appended_bytes: self.env.network.requested_bytes(),
            generations: records.iter().flat_map(|(_, record)| &record.open).map(|open| open.id.0).sum(),
            claims: records.iter().map(|(_, record)| record.epoch.0).sum(),
            missed_copies: self.sum_over_lanes(|lane| lane.counters.missed_copies),
        }
    }
}

impl Totals {
    fn bytes_per_entry_since(self, earlier: Self) -> f64 {
        (self.appended_bytes - earlier.appended_bytes) as f64 / (self.entries - earlier.entries) as f64
    }
}
