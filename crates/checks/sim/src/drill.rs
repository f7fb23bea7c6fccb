//! Failure detection and balancing. Under random faults any takeover is fair, however late or needless.
//! So some seeds begin with a drill: one event in a healthy cluster, with a deadline and no false alarms.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::meta::Move;
use ledger::{NodeName, Revision, ShardId, ShardRecord};
use records::Change;

use crate::aside::Separation;
use crate::check::ensure;
use crate::client::Client;
use crate::fault::Fault;
use crate::host::Host;
use crate::late_rack::Lateness;
use crate::network::Cut;
use crate::overload::Bottleneck;
use crate::sickness::Sickness;
use crate::trace::note;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drill {
    /// With how soon every shard that it hits must be writing a new generation without the victim.
    Failure(Fault, Duration),
    /// An owner loses the metadata store in the middle of a roll. Its seats still hear it, but the shard must move.
    StuckRoll,
    /// A broker joins. It must be given its share of the load, and then nothing may move.
    Growth,
    /// A cut that lasts. Only a broker whose own fault it is may stand aside.
    Separation(Separation),
    /// The limits change while an owner cannot hear of it.
    Lease,
    /// One partitioned topic grows, is deleted and has its subscriptions changed, all at once.
    Changes,
    /// A namespace is cleared while its topics are made, changed and deleted.
    Clearance,
    /// Disks or links carry only half of a steady load. It takes too long for any seed to draw it.
    Overload(Bottleneck),
    /// Some machine is slow under a steady load. No seed draws this either.
    Sickness(Sickness),
    /// One rack of three is late under a steady load, while the others confirm at once. No seed draws it.
    LateRack(Lateness),
    /// A node is drained beside a slow disk. No seed draws it.
    RepairPace,
    /// Busy lanes share a few nodes, lose one of them, and then get more load. No seed draws it.
    Sharing,
    /// Some of very many storage nodes fall silent. No seed draws it.
    ManyNodes,
    /// The racks are regions, one of which is home, and is lost for a while. No seed draws it.
    Regions,
}

impl Drill {
    pub(crate) fn is_of_changes(self) -> bool {
        matches!(self, Self::Changes | Self::Clearance)
    }

    /// Whether some topics have producers that send all the time.
    pub(crate) fn has_steady_load(self) -> bool {
        matches!(
            self,
            Self::Growth
                | Self::Overload(_)
                | Self::Sickness(_)
                | Self::LateRack(_)
                | Self::RepairPace
                | Self::Sharing
                | Self::ManyNodes
                | Self::Regions
        )
    }
}

const fn within(millis: u64, fault: Fault) -> Drill {
    Drill::Failure(fault, Duration::from_millis(millis))
}

pub const DRILLS: [Drill; 17] = [
    within(100, Fault::KillBroker),
    within(1_500, Fault::RetireBroker),
    within(900, Fault::PauseBroker),
    within(900, Fault::PowerOffBroker),
    within(900, Fault::MaroonBroker),
    within(2_500, Fault::PowerOffRack),
    within(1_200, Fault::KillStorage),
    within(2_000, Fault::PauseStorage),
    within(2_000, Fault::PowerOffStorage),
    within(0, Fault::CutMetadata),
    Drill::Growth,
    Drill::Lease,
    Drill::Changes,
    Drill::Clearance,
    Drill::Separation(Separation::OneFromStorage),
    Drill::Separation(Separation::AllFromStorage),
    Drill::Separation(Separation::OneFromClients),
];

/// Long enough for every topic to have an owner.
pub const WARM_UP: Duration = Duration::from_millis(1_200);
/// A broker that is leaving keeps a shard for so much longer if an ordered consumer of Java's there has not acked.
const JAVAS_ACKS: Duration = Duration::from_secs(4);
/// Longer than any successor waits.
pub const VIGIL: Duration = Duration::from_secs(6);

impl World {
    pub fn drill(&mut self, drill: Drill) {
        match drill {
            Drill::Failure(fault, deadline) => self.drill_failure(fault, deadline),
            Drill::StuckRoll => self.drill_stuck_roll(),
            Drill::Growth => self.drill_growth(),
            Drill::Overload(bottleneck) => self.drill_overload(bottleneck),
            Drill::Sickness(sickness) => self.drill_sickness(sickness),
            Drill::LateRack(lateness) => self.drill_late_rack(lateness),
            Drill::RepairPace => self.drill_repair_pace(),
            Drill::ManyNodes => self.drill_many_nodes(),
            Drill::Sharing => self.drill_sharing(),
            Drill::Regions => self.drill_regions(),
            Drill::Lease => self.drill_lease(),
            Drill::Changes => self.drill_changes(),
            Drill::Clearance => self.drill_clearance(),
            Drill::Separation(separation) => self.drill_separation(separation),
        }
    }

    fn drill_failure(&mut self, fault: Fault, deadline: Duration) {
        self.run_for(WARM_UP);
        let before = self.records();
        let Some((_, record)) = before.first() else { return };
        let owner = Host::named(&record.owner.name);
        let Some(seat) = record.open.iter().flat_map(|open| open.seats.iter().flatten()).next() else {
            return;
        };
        let hits_storage = matches!(fault, Fault::KillStorage | Fault::PauseStorage | Fault::PowerOffStorage);
        let victim = if hits_storage { Host::named(&seat.node) } else { owner };
        let mut victims = vec![victim];
        if fault == Fault::PowerOffRack {
            let layout = self.scenario.layout;
            let rack = layout.rack_of_broker(owner.number());
            victims = (0..self.brokers.len())
                .filter(|&it| layout.rack_of_broker(it) == rack)
                .map(Host::Broker)
                .collect();
            let nodes: Vec<_> =
                self.storage.iter().filter(|node| node.rack == rack).map(|node| node.host()).collect();
            nodes.into_iter().for_each(|node| self.stop(node, true));
        }
        let is_victim = |name: &NodeName| victims.contains(&Host::named(name));
        note!(self.env, "DRILL {fault:?} of {victim}");
        probe::reached("fault: one alone, as a drill with a deadline");
        match fault {
            Fault::KillBroker | Fault::KillStorage => self.stop(victim, false),
            Fault::PowerOffBroker | Fault::PowerOffStorage | Fault::PowerOffRack => {
                victims.iter().for_each(|&victim| self.stop(victim, true));
            }
            Fault::PauseBroker | Fault::PauseStorage => drop(self.paused.insert(victim, Vec::new())),
            Fault::RetireBroker => _ = self.retire(victim.number()),
            Fault::MaroonBroker => {
                self.env.network.cut(Cut { from: vec![victim], to: self.behind_brokers() });
                self.env.network.cut(Cut { from: self.behind_brokers(), to: vec![victim] });
                self.brokers[victim.number()].lose_watches(&mut self.env);
            }
            // Nobody can reach it, so nobody's lease is better than another's.
            _ => self.env.network.cut(Cut { from: vec![Host::Metadata], to: self.nodes() }),
        }

        let check = |world: &Self, deadline: Duration, spared: &BTreeSet<ShardId>| {
            let is_judged = |shard: &ShardId| fault != Fault::CutMetadata && !spared.contains(shard);
            for (shard, record) in world.records().into_iter().filter(|(shard, _)| is_judged(shard)) {
                let old = before.iter().find(|(other, _)| *other == shard).map(|(_, old)| old);
                let seats = record.open.iter().flat_map(|open| open.seats.iter().flatten());
                let mut names = seats.map(|seat| &seat.node).chain([&record.owner.name]);
                let is_recovering =
                    old.is_some_and(|old| old.epoch < record.epoch && old.open == record.open);
                ensure!(
                    old.is_none() || !(is_recovering || names.any(is_victim)),
                    Detection,
                    "{deadline:?} after {fault:?} of {victim}, shard {shard} is still {record:?}"
                );
            }
        };
        let revision = self.metadata.store.revision();
        self.run_for(deadline);
        let held = if fault == Fault::RetireBroker { self.held_for_java(revision) } else { BTreeSet::new() };
        check(self, deadline, &held);
        // A shard is spared only for as long as its owner goes on holding it.
        let limit = if held.is_empty() { deadline } else { deadline + JAVAS_ACKS };
        let mut waited = deadline;
        while waited < limit {
            let (revision, step) = (self.metadata.store.revision(), deadline.min(limit - waited));
            self.run_for(step);
            waited += step;
            let held = if waited < limit { self.held_for_java(revision) } else { BTreeSet::new() };
            check(self, waited, &held);
        }

        self.run_for(VIGIL);
        if fault == Fault::MaroonBroker {
            let is_awaited = self.clients.iter().any(|client| client.is_attached_to(&self.env, victim));
            let keeps_any = is_awaited || self.brokers[victim.number()].attached() > 0;
            ensure!(!keeps_any, Detection, "{victim} is cut off, but keeps producers or consumers");
        }
        for (shard, old) in before {
            let claims = self.metadata.shard(shard).map_or(0, |record| record.epoch.0) - old.epoch.0;
            let needed = u64::from(is_victim(&old.owner.name) && fault != Fault::CutMetadata);
            ensure!(
                claims == needed,
                Detection,
                "{fault:?} of {victim} causes {claims} claims of shard {shard}"
            );
        }
    }

    /// The shards whose owners have put off their moves since `revision`, and on which Java consumes in order.
    fn held_for_java(&self, revision: Revision) -> BTreeSet<ShardId> {
        let topics = self.clients.iter().flat_map(Client::topics_that_java_sorts);
        let shard_of = |topic| ShardId::of_topic(topic, self.scenario.settings.shards);
        let changes = self.metadata.store.changes_after(revision);
        let is_held = |shard: &ShardId| {
            let holds = |step: &Move| step.is_hold() && step.shard == *shard;
            changes.iter().any(|it| matches!(it, Change::Moves(steps) if steps.iter().any(holds)))
        };
        topics.map(shard_of).filter(is_held).collect()
    }

    pub(crate) fn records(&self) -> Vec<(ShardId, ShardRecord)> {
        let shards = (0..self.scenario.settings.shards).map(ShardId);
        shards.filter_map(|shard| Some((shard, self.metadata.shard(shard)?))).collect()
    }
}
