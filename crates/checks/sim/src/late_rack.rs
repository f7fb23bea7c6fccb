//! The drills of a late rack: the nodes of one rack of three are silent, slow or far away, and the others are prompt.
//!
//! Every write set still has an ack quorum that confirms at once, so no publish may wait long. That must hold just after
//! all disks have paused, as they do under a failover's surge, and when the rack returns. The copies that it has missed
//! must then follow soon.

use std::time::Duration;

use crate::check::ensure;
use crate::client::Client;
use crate::drill::{VIGIL, WARM_UP};
use crate::env::Event;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

const PAYLOAD_BYTES_MAX: u64 = 4_000;
const PENDING_MAX: usize = 1_000;
const COMMON_PAUSE: Duration = Duration::from_millis(400);
/// The longest wait for a receipt, beyond that pause.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// Longer than a link to a silent node is kept.
const LASTS: Duration = Duration::from_secs(16);
const REFILLED_WITHIN: Duration = Duration::from_secs(20);
/// A shard may try each node of the rack, and roll so many times besides.
const FURTHER_ROLLS_MAX: u64 = 2;
const HUNG_SYNC: Duration = Duration::from_secs(8);
const FAR_ONE_WAY: Duration = Duration::from_millis(35);

/// What is wrong with the rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    /// Its nodes say nothing.
    Silent,
    /// They answer pings, but a sync takes seconds.
    Hung,
    /// Their disks carry only this many hundredths of the load.
    Thin(u8),
    /// Nothing, but it is 70 ms away. No node of it may be avoided, and it must get every entry.
    Far,
}

impl World {
    pub(crate) fn drill_late_rack(&mut self, lateness: Lateness) {
        probe::reached("fault: one rack is late, as a drill of the pacing");
        let rack = Vec::from_iter(self.storage.iter().filter(|it| it.rack == Some(0)).map(|it| it.number));
        for &node in rack.iter().filter(|_| lateness == Lateness::Far) {
            self.env.network.set_distance(Host::Storage(node), FAR_ONE_WAY);
        }
        self.clients.iter_mut().for_each(Client::wind_down);
        let steady = self.clients.len();
        let (env, scenario) = (&mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, PAYLOAD_BYTES_MAX, PENDING_MAX, env, scenario));
        self.run_for(WARM_UP);
        self.storage.iter_mut().for_each(|node| node.pipe.bytes = 0);
        self.run_for(VIGIL);
        let generations = self.generations();

        note!(self.env, "DRILL {lateness:?}");
        self.make_late(&rack, lateness);
        let everyone = Vec::from_iter(0..self.storage.len());
        self.paused.extend(everyone.iter().map(|&node| (Host::Storage(node), Vec::new())));
        self.run_for(COMMON_PAUSE);
        let stays_paused = |node: &usize| lateness == Lateness::Silent && rack.contains(node);
        everyone.into_iter().filter(|it| !stays_paused(it)).for_each(|it| self.resume(Host::Storage(it)));
        self.run_for(WAIT_MAX);
        let while_late = self.longest_wait(steady, LASTS);
        let avoided = self.sum_over_lanes(|lane| lane.storage_nodes_sick);

        note!(self.env, "DRILL the rack is well again");
        for &node in &rack {
            if self.storage[node].pipe.bytes_per_second.take().is_some() {
                // A write's end was fixed when it began, so a large one would go on at the thin rate for half a minute.
                self.env.agenda.hasten(|event| matches!(event, Event::Work(of, _) if *of == node));
            }
            self.storage[node].write_time = Duration::ZERO;
            self.resume(Host::Storage(node));
        }
        let after = self.longest_wait(steady, REFILLED_WITHIN);
        let generations = self.generations() - generations;
        let missed = self.sum_over_lanes(|lane| lane.counters.missed_copies);
        let with_holes = self.sum_over_lanes(|lane| lane.shards_with_holes);
        ensure!(
            while_late.max(after) <= WAIT_MAX,
            Progress,
            "two racks are prompt, but a publish waits {while_late:?} while the third is {lateness:?}, and {after:?} afterwards"
        );
        ensure!(
            generations <= (rack.len() as u64 + FURTHER_ROLLS_MAX) * u64::from(self.scenario.settings.shards),
            Progress,
            "a rack that is {lateness:?} causes {generations} new generations"
        );
        ensure!(
            lateness != Lateness::Far || (avoided, missed) == (0, 0),
            Detection,
            "a rack is only far, but {avoided} links to it are avoided, and it has missed {missed} entries"
        );
        let lack = self.unrepaired();
        ensure!(
            with_holes == 0 && lack.is_none(),
            Progress,
            "{REFILLED_WITHIN:?} after a rack was {lateness:?}, {with_holes} shards have holes, and repair: {lack:?}"
        );
        self.clients[steady].wind_down();
    }

    fn make_late(&mut self, rack: &[usize], lateness: Lateness) {
        // The load moves between a rack's nodes, so they have its share together.
        let load = rack.iter().map(|&node| self.storage[node].pipe.bytes).sum::<u64>() / rack.len() as u64;
        for &node in rack {
            match lateness {
                Lateness::Silent | Lateness::Far => {}
                Lateness::Hung => self.storage[node].write_time = HUNG_SYNC,
                Lateness::Thin(hundredths) => {
                    let bytes = load as f64 * f64::from(hundredths) / 100.0;
                    self.storage[node].pipe.bytes_per_second = Some(bytes / VIGIL.as_secs_f64());
                }
            }
        }
    }

    /// Runs for this long, and returns the longest that a send of the client waited meanwhile.
    pub(crate) fn longest_wait(&mut self, client: usize, duration: Duration) -> Duration {
        let (end, mut longest) = (self.env.now() + duration, Duration::ZERO);
        while self.env.now() < end {
            let now = self.env.now();
            longest = longest.max(now - self.clients[client].waits_since().unwrap_or(now));
            self.run_for(WAIT_MAX / 10);
        }
        longest
    }

    pub(crate) fn generations(&self) -> u64 {
        self.records().iter().flat_map(|(_, record)| &record.open).map(|open| open.id.0).sum()
    }
}
