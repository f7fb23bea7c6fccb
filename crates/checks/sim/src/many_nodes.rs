//! The drill of a lane's circle: a cluster has far more storage nodes than any lane needs, and some fall silent.
//!
//! The shards must leave those for nodes that answer, and no publish may wait. The pings that this takes must grow with the
//! lanes and with the nodes, but not with their product.

use std::time::Duration;

use ledger::Replication;

use crate::check::ensure;
use crate::client::Client;
use crate::drill::WARM_UP;
use crate::host::Host;
use crate::layout::Layout;
use crate::scenario::Scenario;
use crate::trace::note;
use crate::world::World;

const BROKERS: usize = 8;
const STORAGE_NODES: usize = 60;
const SPARE_NODES: usize = 6;
/// A lane's seats and substitutes, the ends of its copyset, and the idle node whose turn it is.
const FURTHER_NODES: usize = 8;
const PAYLOAD_BYTES_MAX: u64 = 100;
const PENDING_MAX: usize = 100;
const LEFT_WITHIN: Duration = Duration::from_secs(3);
const WAIT_MAX: Duration = Duration::from_millis(100);

impl Scenario {
    pub(crate) fn set_up_many_nodes(&mut self) {
        (self.brokers, self.lanes_max, self.storage_nodes) = (BROKERS, 1, STORAGE_NODES);
        self.layout = Layout { racks: 3, ..Layout::default() };
        self.settings.replication = Replication::default();
        self.tuning.log.spare_nodes = SPARE_NODES;
    }
}

impl World {
    pub(crate) fn drill_many_nodes(&mut self) {
        probe::reached("fault: some of many nodes fall silent, as a drill of the circle");
        self.clients.iter_mut().for_each(Client::wind_down);
        let steady = self.clients.len();
        let (env, scenario) = (&mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, PAYLOAD_BYTES_MAX, PENDING_MAX, env, scenario));
        self.run_for(WARM_UP);

        let rack =
            self.storage.iter().filter(|node| node.rack == Some(0)).map(|node| Host::Storage(node.number));
        let silent = Vec::from_iter(rack.filter(|_| self.nemesis.dice.chance(0.6)));
        note!(self.env, "DRILL {silent:?} fall silent");
        self.paused.extend(silent.iter().map(|&node| (node, Vec::new())));
        self.storage.iter_mut().for_each(|node| node.pings = 0);
        let wait = self.longest_wait(steady, LEFT_WITHIN);
        ensure!(wait <= WAIT_MAX, Progress, "a publish waits {wait:?} while part of one rack is silent");
        for (shard, record) in self.records() {
            let mut seats = record.open.iter().flat_map(|open| &open.seats);
            let answer =
                seats.all(|seat| seat.as_ref().is_some_and(|it| !silent.contains(&Host::named(&it.node))));
            ensure!(answer, Detection, "shard {shard} has an empty seat, or one among the silent {silent:?}");
        }
        let ticks = LEFT_WITHIN.div_duration_f64(self.scenario.tuning.timeouts.heartbeat()) as usize;
        let pings = self.storage.iter().map(|node| node.pings).sum::<usize>() / ticks;
        let pings_max = STORAGE_NODES + BROKERS * (SPARE_NODES + FURTHER_NODES);
        ensure!(
            pings <= pings_max,
            Detection,
            "the nodes get {pings} pings in a tick, and {pings_max} would do"
        );
        silent.into_iter().for_each(|node| self.resume(node));
        self.clients[steady].wind_down();
    }
}
