//! The drill of shared nodes: busy lanes gather on a few storage nodes, lose one, gain one, and then get far more load.
//!
//! No publish may wait long for any of that, every entry must have all its copies, and the load must spread again.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{NodeName, Replication, StorageState};

use crate::check::ensure;
use crate::client::Client;
use crate::drill::VIGIL;
use crate::fault::Act;
use crate::host::Host;
use crate::layout::Layout;
use crate::scenario::Scenario;
use crate::world::World;

const STORAGE_NODES: usize = 9;
/// One set of seats can take the light load, and two cannot take the heavy one.
const NODE_BYTES_PER_SECOND: u64 = 200_000;
/// Ticks come at random, so with longer ones the load would pause for seconds, and rightly not count as steady.
const LIGHT_TICK_MILLIS: u64 = 100;
const HEAVY_TICK_MILLIS: u64 = 8;
const PAYLOAD_BYTES_MAX: u64 = 1_000;
const PENDING_MAX: usize = 1_000;
const GATHERED_WITHIN: Duration = Duration::from_secs(50);
const RETURNED_WITHIN: Duration = Duration::from_secs(90);
const SPREAD_WITHIN: Duration = Duration::from_secs(25);
const WAIT_MAX: Duration = Duration::from_millis(100);

impl Scenario {
    pub(crate) fn set_up_sharing(&mut self) {
        let racks = if self.layout.racks == 0 { 0 } else { 3 };
        (self.storage_nodes, self.layout) = (STORAGE_NODES, Layout { racks, ..Layout::default() });
        self.settings.replication = Replication::default();
        self.tuning.log.node_bytes_per_second = NODE_BYTES_PER_SECOND;
        (self.reconcile.repair_after_seconds, self.reconcile.repair_bytes_per_second) = (60, 1 << 30);
    }
}

impl World {
    pub(crate) fn drill_sharing(&mut self) {
        probe::reached("fault: a shared node dies, as a drill of the sharing");
        self.clients.iter_mut().for_each(Client::wind_down);
        let (steady, env, scenario) = (self.clients.len(), &mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, PAYLOAD_BYTES_MAX, PENDING_MAX, env, scenario));
        self.clients[steady].set_tick_millis(LIGHT_TICK_MILLIS);
        self.run_for(VIGIL);
        let mut longest = self.longest_wait(steady, GATHERED_WITHIN);
        let shared = self.seated_nodes();
        ensure!(
            shared.len() == 3,
            Progress,
            "one set of seats could take the load, but it goes to {shared:?}"
        );
        let missed = self.sum_over_lanes(|lane| lane.counters.missed_copies);
        ensure!(missed == 0, Progress, "the lanes have gathered, and missed {missed} copies on the way");

        let victim = Host::named(shared.first().expect("there are three"));
        self.stop(victim, false);
        longest = longest.max(self.longest_wait(steady, VIGIL));
        self.start(victim);
        longest = longest.max(self.longest_wait(steady, RETURNED_WITHIN));
        let after = self.seated_nodes();
        ensure!(after == shared, Progress, "a shared node is back, but the load goes to {after:?}");

        // To the lanes, a node whose drain is called off is as new as one that has just been started.
        let newcomer = (0..STORAGE_NODES).map(Host::Storage).find(|it| !shared.contains(&it.name()));
        let newcomer = newcomer.expect("most nodes rest");
        for state in [StorageState::Draining, StorageState::Active] {
            self.apply(Act::SetState(newcomer.number(), state));
            longest = longest.max(self.longest_wait(steady, VIGIL * 2));
        }
        let grown = self.seated_nodes();
        let is_used = grown.len() == 3 && grown.contains(&newcomer.name());
        ensure!(is_used, Progress, "{newcomer} has joined, but the load goes to {grown:?}");
        ensure!(longest <= WAIT_MAX, Progress, "a publish waits {longest:?} for shared nodes");

        self.clients[steady].set_tick_millis(HEAVY_TICK_MILLIS);
        self.run_for(SPREAD_WITHIN);
        let spread = self.seated_nodes();
        ensure!(spread.len() > 6, Progress, "the load is too much for two sets, but goes only to {spread:?}");
        let lack = self.unrepaired();
        ensure!(lack.is_none(), Progress, "a shared node is back, but {lack:?}");
        self.clients[steady].wind_down();
    }

    /// Those of the shards that the steady load writes to.
    fn seated_nodes(&self) -> BTreeSet<NodeName> {
        let topics = self.scenario.steady_topics().map(|topic| &self.scenario.topics[topic]);
        let shards = topics.map(|topic| ledger::ShardId::of_topic(topic, self.scenario.settings.shards));
        let open = shards.filter_map(|shard| self.metadata.shard(shard)?.open);
        open.flat_map(|open| open.seats).flatten().map(|seat| seat.node).collect()
    }
}
