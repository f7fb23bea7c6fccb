//! The drill of repair's pace: a node is drained while one of the others has a slow disk.
//!
//! The repair must go at about the pace of all the quick targets together, whoever was drawn for each generation.

use std::time::Duration;

use ledger::{Replication, StorageState};
use storage_engine::reconciler;

use crate::check::ensure;
use crate::client::Client;
use crate::fault::Act;
use crate::host::Host;
use crate::layout::Layout;
use crate::scenario::Scenario;
use crate::world::World;

/// The limit of each node's repair. It is so low that the copying outlasts every delay of the planning.
const REPAIR_BYTES_PER_SECOND: u64 = 30_000;
const GENERATION_BYTES: u64 = 10_000;
const STORAGE_NODES: usize = 9;
const WRITING: Duration = Duration::from_secs(60);
const SLOW_DISK_PART: f64 = 8.0;
/// How many times as long the repair may take as the quick targets need at their limit.
const SLOWNESS_MAX: f64 = 1.3;

impl Scenario {
    /// Every node but a generation's own three can take its seat.
    pub(crate) fn set_up_repair_pace(&mut self) {
        (self.storage_nodes, self.layout) = (STORAGE_NODES, Layout::default());
        self.settings.replication = Replication::default();
        self.tuning.log.roll_bytes = GENERATION_BYTES;
        // The copysets change as often, so that every node is a target.
        self.tuning.log.roll_age_seconds = 3;
        self.reconcile =
            reconciler::Tuning { repair_bytes_per_second: REPAIR_BYTES_PER_SECOND, ..Default::default() };
    }
}

impl World {
    pub(crate) fn drill_repair_pace(&mut self) {
        probe::reached("fault: a slow disk beside a repair, as a drill of its pace");
        self.clients.iter_mut().for_each(Client::wind_down);
        let steady = self.clients.len();
        let (env, scenario) = (&mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, 4_000, 1_000, env, scenario));
        self.run_for(WRITING);
        self.clients[steady].wind_down();
        let drained =
            (0..STORAGE_NODES).max_by_key(|&node| self.closed_bytes_on(node)).expect("there are nodes");
        let slow =
            (0..STORAGE_NODES).min_by_key(|&node| self.closed_bytes_on(node)).expect("there are nodes");
        self.storage[slow].pipe.bytes_per_second = Some(REPAIR_BYTES_PER_SECOND as f64 / SLOW_DISK_PART);

        let (start, bytes) = (self.env.now(), self.closed_bytes_on(drained));
        let least = bytes as f64 / (REPAIR_BYTES_PER_SECOND * (STORAGE_NODES as u64 - 2)) as f64;
        self.apply(Act::SetState(drained, StorageState::Draining));
        while self.closed_bytes_on(drained) > 0 && (self.env.now() - start).as_secs_f64() < 20.0 * least {
            self.run_for(Duration::from_millis(100));
        }
        let took = (self.env.now() - start).as_secs_f64();
        ensure!(
            took <= SLOWNESS_MAX * least,
            Progress,
            "beside one slow disk a repair takes {took:.1} s, although the other targets need only {least:.1}"
        );
        self.storage[slow].pipe.bytes_per_second = None;
        self.apply(Act::SetState(drained, StorageState::Active));
    }

    fn closed_bytes_on(&self, node: usize) -> u64 {
        let name = Host::Storage(node).name();
        let held = self.closed_generations().filter(|(_, closed)| closed.holders().any(|it| it.node == name));
        held.map(|(_, closed)| closed.ledgers.bytes()).sum()
    }
}
