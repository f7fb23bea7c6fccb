//! The faults that hit a whole rack, and the demands that the cluster outlive one and spread its copies again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::StorageState;

use crate::check::Promise;
use crate::env::Event;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

/// How soon after a storage node's restart no open generation may rely on its earlier run.
const ROLLED_WITHIN: Duration = Duration::from_secs(10);

impl World {
    /// The storage nodes of the node's rack, and the broker.
    fn rack_with(&self, node: usize, broker: usize) -> Option<Vec<Host>> {
        let rack = self.storage[node].rack?;
        let nodes = self.storage.iter().filter(|storage| storage.rack == Some(rack));
        Some(nodes.map(|storage| storage.host()).chain([Host::Broker(broker)]).collect())
    }

    pub(super) fn power_off_rack(&mut self, node: usize, broker: usize) -> Option<()> {
        let delay = self.how_long();
        for host in self.rack_with(node, broker)? {
            self.stop(host, true);
            let is_quick = matches!(host, Host::Broker(_)) && self.nemesis.dice.chance(0.5);
            self.env.agenda.after(if is_quick { delay / 8 } else { delay }, Event::Start(host));
        }
        Some(())
    }

    /// The broker keeps its clients and its rack, and perhaps the metadata store.
    pub(super) fn isolate_rack(&mut self, node: usize, broker: usize) -> Option<()> {
        let inside = self.rack_with(node, broker)?;
        let mut outside = self.nodes();
        outside.retain(|host| !inside.contains(host));
        outside.extend(self.nemesis.dice.chance(0.5).then_some(Host::Metadata));
        self.cut(inside, outside, true);
        Some(())
    }

    /// The node is carried to another rack, with whatever it holds.
    pub(super) fn relabel(&mut self, node: usize) -> Option<()> {
        self.storage[node].rack?;
        self.crash(Host::Storage(node), false);
        self.storage[node].rack = Some(self.nemesis.dice.index(self.scenario.layout.racks));
        self.env.checker.promise_racks(None);
        Some(())
    }

    /// How many active nodes each rack has, by the metadata store. `None` counts those that name no rack.
    fn rack_sizes(&self, without: Option<usize>) -> BTreeMap<Option<usize>, usize> {
        let mut sizes = BTreeMap::new();
        for storage in self.storage.iter().filter(|storage| Some(storage.number) != without) {
            let record = self.metadata.storage(&storage.host().name());
            if record.is_some_and(|record| record.state == StorageState::Active) {
                *sizes.entry(storage.rack).or_default() += 1;
            }
        }
        sizes
    }

    /// Whether the cluster is now such that it is promised to outlive a rack.
    pub fn has_enough_racks(&self) -> bool {
        self.rack_sizes(None).keys().flatten().count() >= 3
    }

    /// The operator lifts the rule of two racks, which a cluster that has had three keeps until then.
    pub fn give_up_racks_if_too_few(&mut self) {
        if !self.has_enough_racks() {
            metadata_core::at_once(metadata_core::cluster::lift_rack_rule(&self.metadata.store));
            self.env.checker.promise_racks(None);
        }
    }

    /// Whether the other active nodes can fill a write set, or a whole generation if this one is the last of its rack.
    pub fn can_do_without(&self, node: usize) -> bool {
        let (sizes, replication) = (self.rack_sizes(Some(node)), self.scenario.settings.replication);
        if sizes.keys().flatten().count() < 3 {
            return sizes.values().sum::<usize>() >= replication.write_quorum();
        }
        let is_last = self.storage[node].rack.is_some_and(|rack| !sizes.contains_key(&Some(rack)));
        let seats = if is_last { replication.seats() } else { replication.write_quorum() };
        let limit = (replication.ack_quorum() - 1) * (seats / replication.write_quorum());
        let racks = sizes.iter().filter(|(rack, _)| rack.is_some());
        racks.map(|(_, &size)| size.min(limit)).sum::<usize>() >= seats
    }

    /// The promise is checked from the start, for as long as every broker must know that it holds.
    pub fn begin_rack_promise(&mut self) {
        let racks = self.storage.iter().map(|storage| storage.rack).collect();
        self.env.checker.promise_racks(self.has_enough_racks().then_some(racks));
    }

    /// Once the cluster is well, any one rack dies with a broker. Everyone must then be served without it.
    pub fn outlive_a_rack(&mut self) {
        let is_intact = self.nemesis.spoiled.is_empty() && self.nemesis.lost.is_none();
        let is_promised = self.env.checker.are_racks_promised() && !self.scenario.restores_metadata();
        if !(is_promised && is_intact && self.nemesis.dice.chance(0.4)) {
            return;
        }
        self.demand("before a rack is lost", |world| {
            let is_over = world.metadata.roll().is_some_and(|roll| roll.call.is_over);
            let is_up = world.nodes().into_iter().all(|host| world.is_running(host));
            (!(is_over && is_up)).then(|| "the cluster is not up".into())
        });
        self.run_for(ROLLED_WITHIN);
        let (node, broker) = (self.nemesis.dice.index(self.storage.len()), self.likely_owner());
        let Some(lost) = self.rack_with(node, broker) else { return };
        let replication = self.scenario.settings.replication;
        let sizes = self.rack_sizes(None);
        let others = sizes.iter().filter(|(rack, _)| rack.is_some() && **rack != self.storage[node].rack);
        if others.map(|(_, &size)| size.min(replication.ack_quorum() - 1)).sum::<usize>()
            < replication.ack_quorum()
        {
            return;
        }
        note!(self.env, "A RACK IS LOST: {lost:?}");
        probe::reached("racks: one is lost until everyone has been served");
        lost.iter().for_each(|&host| self.stop(host, true));
        self.nemesis.unbuilt = lost.into_iter().filter(|host| matches!(host, Host::Storage(_))).collect();
        self.env.soon(&mut self.nemesis.dice, 3_000_000, Event::Start(Host::Broker(broker)));
        self.wind_down();
        self.demand_as(Promise::Racks, "without one rack", Self::unserved);
        for host in std::mem::take(&mut self.nemesis.unbuilt) {
            self.start(host);
        }
    }

    /// A closed generation of one write set that is in fewer racks than it could be.
    pub fn unspread(&mut self) -> Option<String> {
        let write_quorum = self.scenario.settings.replication.write_quorum();
        let sizes = self.rack_sizes(None);
        let wanted = sizes.keys().flatten().count().min(write_quorum);
        self.env.checker.closed().iter().find_map(|(key, closed)| {
            let nodes = closed.seats.iter().flatten().map(|holder| Host::named(&holder.node).number());
            let racks: BTreeSet<_> = nodes.map(|node| self.storage[node].rack).collect();
            (closed.seats.len() == write_quorum && racks.len() < wanted)
                .then(|| format!("{key} is in only {} racks of {wanted}: {closed:?}", racks.len()))
        })
    }
}
