//! Metadata that goes backwards, and metadata that exists twice.
//!
//! A restore ends the faults of its scenario. Each process then runs on for a while as if nothing had happened,
//! which is worse than in life, where most notice at their first request. The shards that have lost history must
//! stop, the others must serve their clients, and both must stay so across a power cut. Only then does the
//! operator give the lost histories up.

use std::time::Duration;

use ledger::meta::MetaRequest;
use ledger::{ShardId, ShardRecord, StorageState};
use metadata_core::{MemoryStore, at_once, cluster, roll_call};
use strum::EnumIter;

use super::{Act, Fault};
use crate::check::Recollection;
use crate::client::Client;
use crate::env::Event;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

/// The longest that a process runs on with its memory of the lost writes.
const OBLIVIOUS_MAX: Duration = Duration::from_secs(4);

/// The ways in which a majority of the storage nodes once missed a restore. In each, the seats that the backup names
/// sleep through the lost history, and only they come back at first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub enum Script {
    /// Nothing more happens.
    HalfReturnsLate,
    /// All the other nodes are draining in the backup, and active in the lost history.
    DrainCancelled,
    /// All the other nodes join in the lost history.
    NodesAdded,
    /// The backup is taken while a node on an empty disk catches up, and it comes back on another.
    DiskEmptied,
}

/// A copy of the metadata store.
pub struct Backup {
    store: MemoryStore,
    recollection: Recollection,
    /// The storage nodes that sleep through the lost history.
    sleepers: Vec<Host>,
}

impl World {
    /// Sets the stage for the scenario's script, before any node has started.
    pub fn prepare_restore(&mut self) {
        if self.scenario.script == Some(Script::NodesAdded) {
            let founders = self.scenario.settings.replication.seats();
            self.nemesis.unbuilt = (founders..self.storage.len()).map(Host::Storage).collect();
        }
        let micros = self.scenario.duration.as_micros() as u64;
        let delay = if self.nemesis.dice.chance(0.1) { micros / 100 } else { micros };
        self.env.soon(&mut self.nemesis.dice, delay, Event::Act(Act::BackUpMetadata));
    }

    pub(super) fn back_up_metadata(&mut self) {
        if self.env.now() >= self.nemesis.calm_at {
            return;
        }
        // No promise covers a backup from before the cluster could store anything.
        let nodes = at_once(cluster::storage_nodes(&self.metadata.store));
        let members = nodes.values().filter(|node| node.standing.is_member).count();
        if members < self.scenario.settings.replication.ack_quorum() {
            return self.env.agenda.after(Duration::from_millis(5), Event::Act(Act::BackUpMetadata));
        }
        let script = self.scenario.script;
        let open =
            self.metadata.shard(ShardId(0)).and_then(|record| record.open).filter(|_| script.is_some());
        let seats = open.into_iter().flat_map(|open| open.seats).flatten();
        let sleepers: Vec<_> = seats.map(|seat| Host::named(&seat.node)).collect();
        let is_drained = |node: &usize| {
            script == Some(Script::DrainCancelled) && !sleepers.contains(&Host::Storage(*node))
        };
        let drained: Vec<_> = (0..self.storage.len()).filter(is_drained).collect();
        drained.iter().for_each(|&node| self.apply(Act::SetState(node, StorageState::Draining)));
        if script == Some(Script::DiskEmptied) {
            self.empty_some_disk();
        }
        let recollection = self.env.checker.recollect();
        self.nemesis.backup = Some(Backup { store: self.metadata.store.clone(), recollection, sleepers });
        drained.iter().for_each(|&node| self.apply(Act::SetState(node, StorageState::Active)));
        if script.is_some() {
            self.nemesis.rage_until(self.env.now() + Duration::from_secs(2));
        }
        if script != Some(Script::NodesAdded) {
            return self.send_to_sleep();
        }
        for newcomer in std::mem::take(&mut self.nemesis.unbuilt) {
            self.start(newcomer);
        }
        // Often the newcomers have witnesses, and sometimes they have not.
        let delay = self.nemesis.dice.millis(1..=1_000);
        self.env.agenda.after(delay, Event::Act(Act::Sleep));
    }

    pub(super) fn send_to_sleep(&mut self) {
        for sleeper in
            self.nemesis.backup.iter().flat_map(|backup| backup.sleepers.clone()).collect::<Vec<_>>()
        {
            self.stop(sleeper, false);
        }
    }

    fn empty_some_disk(&mut self) {
        let node = self.nemesis.dice.index(self.storage.len());
        self.spoil_disk(Fault::EmptyDisk, node);
    }

    /// Starts a broker on a copy of the store, in which it finds every shard without an owner.
    pub(super) fn rehearse(&mut self, broker: usize) -> Option<()> {
        let host = Host::Broker(broker);
        self.metadata.rehearsing.is_none().then_some(())?;
        self.stop(host, false);
        self.env.network.plug_in(&mut self.env.agenda, host);
        let record = self.brokers[broker].start(&mut self.env, &self.scenario).clone();
        self.env.checker.on_rehearsal(record.incarnation);
        let copy = self.metadata.store.clone();
        copy.raise_term();
        if self.nemesis.dice.chance(0.5) {
            at_once(roll_call::begin(&copy, self.nemesis.dice.any() as u32, 0, true, Default::default()));
        }
        (0..self.brokers.len()).for_each(|other| copy.expire_broker(&Host::Broker(other).name()));
        copy.put_broker(&host.name(), record.clone());
        self.metadata.copies.insert(record.incarnation, copy);
        self.metadata.rehearsing = Some((host, record.incarnation));
        self.later(Act::EndRehearsal);
        Some(())
    }

    pub(super) fn end_rehearsal(&mut self) {
        if let Some((host, _)) = self.metadata.rehearsing {
            self.stop(host, false);
            self.start(host);
        }
    }

    /// Puts the backup in the store's place, and sees the cluster through to the operator's decision.
    pub fn restore_metadata(&mut self) {
        let Some(Backup { store, recollection, sleepers }) = self.nemesis.backup.take() else { return };
        note!(self.env, "RESTORE to revision {}", store.revision());
        let lost_revision = self.metadata.store.revision();
        let seats_before = self.shard_records();
        self.start_metadata_cold(store);
        let running = self.brokers.iter().filter_map(|broker| Some(broker.record.as_ref()?.incarnation));
        let running = running.chain(self.storage.iter().filter_map(|node| Some(node.seat()?.incarnation)));
        self.env.checker.on_restore(recollection, running.collect());
        self.env.checker.on_limits_suspended();
        self.count_losses(&seats_before);
        if self.nemesis.dice.chance(0.5) {
            probe::reached("restore: the store is written past its old revision");
            while self.metadata.store.revision() < lost_revision {
                self.metadata.store.request("operator", MetaRequest::PublishMoves(Vec::new()));
            }
        }
        self.restart_leases();
        if self.scenario.script == Some(Script::DiskEmptied) || self.nemesis.dice.chance(0.1) {
            probe::reached("restore: a disk is emptied at the same time");
            self.empty_some_disk();
        }
        let is_power_cut = self.nemesis.dice.chance(0.4);
        for host in self.nodes() {
            if !sleepers.is_empty() && matches!(host, Host::Storage(_)) && !sleepers.contains(&host) {
                probe::reached("restore: a node that knows better stays down");
                self.stop(host, true);
            } else if is_power_cut {
                self.crash(host, true);
            } else {
                self.env.soon(
                    &mut self.nemesis.dice,
                    OBLIVIOUS_MAX.as_micros() as u64,
                    Event::Act(Act::Crash(host)),
                );
            }
        }
        self.nemesis.is_restoring = true;
        let unattended = OBLIVIOUS_MAX + self.nemesis.dice.millis(1..=8_000);
        self.run_for(unattended);
        // No promise covers the schemas that only skipped nodes knew.
        if self.nemesis.dice.chance(0.3) && !self.scenario.has_schemas {
            self.skip_impatiently();
        }
        self.heal();
        self.clients.iter_mut().for_each(Client::wind_down);
        self.demand("after a restore", Self::unsorted);
        if self.nemesis.dice.chance(0.5) {
            self.nodes().into_iter().for_each(|host| self.crash(host, true));
            self.heal();
            self.demand("after a restore and a power cut", Self::unsorted);
        }
        self.nemesis.is_restoring = false;
    }

    fn shard_records(&self) -> Vec<Option<ShardRecord>> {
        (0..self.scenario.settings.shards).map(|shard| self.metadata.shard(ShardId(shard))).collect()
    }

    fn count_losses(&self, before: &[Option<ShardRecord>]) {
        for ((shard, before), after) in (0..).map(ShardId).zip(before).zip(self.shard_records()) {
            let Some(missed) = self.env.checker.missed_generation(shard) else { continue };
            probe::reached("restore: a generation that clients know of is lost");
            let nodes = |record: &ShardRecord| -> Vec<_> {
                record
                    .open
                    .iter()
                    .flat_map(|open| open.seats.iter().flatten())
                    .map(|seat| seat.node.clone())
                    .collect()
            };
            let Some(after) = after.filter(|after| after.open.is_some()) else {
                probe::reached("restore: a shard's first generation is lost");
                continue;
            };
            if missed.generation > after.open_number().next() {
                probe::reached("restore: several generations of a shard are lost");
            }
            if before.iter().flat_map(nodes).all(|node| !nodes(&after).contains(&node)) {
                probe::reached("restore: the lost rolls had left all the seats");
            }
        }
    }

    /// A shard that has lost history and does not say so, or a client of another shard that is not served.
    fn unsorted(&mut self) -> Option<String> {
        let (checker, shards) = (&self.env.checker, self.scenario.settings.shards);
        let alerts: Vec<_> = self.brokers.iter().flat_map(|broker| broker.alerts()).collect();
        for shard in (0..shards).map(ShardId) {
            let words = format!("shard {shard} is stuck: the metadata has gone backwards");
            if checker.missed_generation(shard).is_some()
                && !alerts.iter().any(|alert| alert.starts_with(&words))
            {
                return Some(format!("shard {shard} has lost history, and no broker says so"));
            }
        }
        let has_lost_nothing = |topic: &str| !checker.has_strayed(ShardId::of_topic(topic, shards));
        self.clients.iter().find_map(|client| client.unfinished_among(&self.env, has_lost_nothing))
    }
}
