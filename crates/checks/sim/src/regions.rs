//! The drill of three regions. The first rack is home, with the clients and the metadata store, and the others are 40 and
//! 70 ms from it.
//!
//! Home's brokers must own every shard while they can, so that a publish crosses between regions only once. When all of
//! them fail together the others must take over at once, however many come before them, and give the shards back later.

use std::time::Duration;

use ledger::Replication;

use crate::check::ensure;
use crate::client::Client;
use crate::dice::Dice;
use crate::drill::{VIGIL, WARM_UP};
use crate::host::Host;
use crate::layout::{Layout, rack_name};
use crate::scenario::Scenario;
use crate::trace::note;
use crate::world::World;

const ONE_WAY_MILLIS: [u64; 3] = [0, 20, 35];
/// The nearest round trip, and 15 ms.
const WAIT_MAX: Duration = Duration::from_millis(55);
const TAKEN_OVER_WITHIN: Duration = Duration::from_millis(2_500);
const HOME_AGAIN_WITHIN: Duration = Duration::from_secs(30);
const SEND_EVERY_MILLIS: u64 = 400;
const PAYLOAD_BYTES_MAX: u64 = 100;
const PENDING_MAX: usize = 1_000;

impl Scenario {
    pub(crate) fn set_up_regions(&mut self, dice: &mut Dice) {
        self.layout = Layout { racks: 3, ..Layout::default() };
        self.settings.replication = Replication::default();
        (self.brokers, self.storage_nodes) = (dice.pick(&[3, 6, 12]), dice.pick(&[3, 6]));
        self.tuning.home = lane::Home::of(&[rack_name(0)]);
        self.tuning.balance = true;
        // The drill writes for two minutes, and a scrub must get through that at the end.
        self.reconcile.scrub_bytes_per_second = 1 << 30;
    }
}

impl World {
    pub(crate) fn drill_regions(&mut self) {
        probe::reached("fault: home is lost, as a drill of regions");
        let hosts = |count, host: fn(usize) -> Host| Vec::from_iter((0..count).map(host));
        let (brokers, storage) =
            (hosts(self.brokers.len(), Host::Broker), hosts(self.storage.len(), Host::Storage));
        for &host in brokers.iter().chain(&storage) {
            self.env.network.set_distance(host, Duration::from_millis(ONE_WAY_MILLIS[host.number() % 3]));
        }
        let at_home = |all: &[Host]| Vec::from_iter(all.iter().copied().step_by(3));
        let (brokers, storage) = (at_home(&brokers), at_home(&storage));
        self.clients.iter_mut().for_each(Client::wind_down);
        let steady = self.clients.len();
        let (env, scenario) = (&mut self.env, &self.scenario);
        self.clients.push(self.workload.steady_client(steady, PAYLOAD_BYTES_MAX, PENDING_MAX, env, scenario));
        self.run_for(WARM_UP + HOME_AGAIN_WITHIN);
        self.demand_owners(true, "in a healthy cluster");
        let (wait, avoided) =
            (self.longest_wait(steady, VIGIL), self.sum_over_lanes(|it| it.storage_nodes_sick));
        ensure!(
            wait <= WAIT_MAX && avoided == 0,
            Progress,
            "a publish waits {wait:?}, and {avoided} links are avoided"
        );

        self.clients[steady].set_tick_millis(SEND_EVERY_MILLIS);
        note!(self.env, "DRILL home loses its storage");
        storage.iter().for_each(|&host| self.stop(host, true));
        self.run_for(3 * VIGIL);
        self.demand_owners(true, "while only home's storage is lost");
        storage.iter().for_each(|&host| self.start(host));
        self.run_for(3 * VIGIL);

        note!(self.env, "DRILL home is lost");
        brokers.iter().chain(&storage).for_each(|&host| self.stop(host, true));
        self.run_for(TAKEN_OVER_WITHIN);
        self.demand_owners(false, "soon after the loss of home");
        self.run_for(3 * VIGIL);
        storage.iter().chain(&brokers).for_each(|&host| self.start(host));
        self.run_for(HOME_AGAIN_WITHIN);
        self.demand_owners(true, "long after home's return");
        self.clients[steady].wind_down();
    }

    fn demand_owners(&self, at_home: bool, when: &str) {
        for (shard, record) in self.records() {
            let is_at_home = Host::named(&record.owner.name).number().is_multiple_of(3);
            ensure!(is_at_home == at_home, Detection, "{when}, {} owns shard {shard}", record.owner.name);
        }
    }
}
