//! The metadata store is lost for good, and is rebuilt from the storage nodes' disks while the other faults go on.
//!
//! The old brokers outlive the rebuild for a while, cut off from the new store, as they would be in life.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use ledger::catalogue_copy::{Addition, Catalogue, Saved};
use ledger::rebuild::{Finding, Overview, Survey};
use ledger::{ClusterId, ClusterSettings, DiskId, Incarnation, Revision};
use metadata_core::rebuild::{self, Failure, Surveyor};
use metadata_core::reinstate::{self, Held};
use metadata_core::{MemoryStore, at_once, cluster, copy, if_known, limits, roll_call, without_waiting};
use storage_engine::identity::Identity;
use storage_engine::{Settings, Setup, Surveyed, catalogue_file};

use super::Act;
use crate::check::{ensure, violated};
use crate::disk::Disk;
use crate::env::Event;
use crate::host::Host;
use crate::metadata::{catalogue_of, is_under_freeze};
use crate::network::Cut;
use crate::trace::note;
use crate::world::World;

#[derive(Default)]
pub struct Rebuilding {
    /// While the store is lost: the records of its catalogue that it had called saved.
    pub saved: Option<Catalogue>,
    /// There has been a rebuild since the bad disk went bad.
    pub follows_bad_disk: bool,
    /// What each node's present run has last copied.
    copied: BTreeMap<usize, (Incarnation, Catalogue)>,
}

/// The nodes that await the rebuild.
struct Nodes<'a>(Vec<(RefCell<Surveyed>, &'a Disk)>);

impl Nodes<'_> {
    fn answer(&self, (node, survey): (usize, Survey)) -> Finding {
        let (surveyed, disk) = &self.0[node];
        surveyed.borrow_mut().answer(*disk, survey).expect("this disk does not fail")
    }

    fn overviews(&self) -> Vec<Overview> {
        let overview = |node| match self.answer((node, Survey::Overview)) {
            Finding::Overview(overview) => *overview,
            other => panic!("{other:?} is no overview"),
        };
        (0..self.0.len()).map(overview).collect()
    }
}

impl Surveyor for Nodes<'_> {
    async fn ask(&self, questions: Vec<(usize, Survey)>) -> Result<Vec<Finding>, Failure> {
        Ok(questions.into_iter().map(|question| self.answer(question)).collect())
    }
}

impl World {
    /// The node brings its copy of the catalogue up to date.
    pub fn keep_catalogue(&mut self, node: usize) {
        let store = &self.metadata.store;
        let Some(seat) = self.storage[node].seat().filter(|_| self.scenario.copies_catalogue()).cloned()
        else {
            return;
        };
        let Some(version) = if_known(roll_call::version(store)) else { return };
        // The copy may be what a restored store must get back.
        if self.scenario.restores_metadata()
            && (is_under_freeze(store) || self.env.checker.predates_restore(seat.incarnation))
        {
            return;
        }
        let copied = (seat.incarnation, catalogue_of(store));
        if self.nemesis.rebuilding.copied.get(&node) == Some(&copied) {
            return;
        }
        let addition = Addition::Writes(copied.1.clone().into_iter().collect(), version);
        match self.storage[node].save_catalogue(&mut self.env, &addition) {
            Ok(true) => {
                at_once(copy::note_saved(
                    store,
                    &seat.node,
                    Saved { disk: seat.disk, revision: version.revision },
                ));
                self.nemesis.rebuilding.copied.insert(node, copied);
            }
            Ok(false) => {}
            Err(_) => self.crash(Host::Storage(node), true),
        }
    }

    /// Gives a restored store the node's copy of the catalogue, if that is newer. Returns whether the node may sign now.
    pub fn reinstate_catalogue(&mut self, node: usize) -> bool {
        if !self.scenario.restores_metadata() || !self.scenario.copies_catalogue() {
            return true;
        }
        let Some(roll) = self.metadata.roll() else { return false };
        let Ok((summary, records)) = catalogue_file::read(&self.storage[node].disk) else { return false };
        let Some(version) = summary.version else { return true };
        let (node, random) = (&Host::Storage(node).name(), self.nemesis.dice.any() as u32);
        let held = Held { node, roll_call: version.roll_call, records: &records, is_contradicted: false };
        let met = if_known(reinstate::meet(&self.metadata.store, roll.call.id, held, random));
        if met == Some(true) {
            probe::reached("restore: a node gives the store its catalogue back");
        }
        self.metadata.notify(&mut self.env);
        met.is_some()
    }

    /// Nothing is repaired while the store is lost. And a rebuild cannot know what repair had moved to a disk that has
    /// gone bad since, so its records do not show when that disk is made up for. The other disks do.
    pub(super) fn is_past_rebuild(&mut self) -> bool {
        let Rebuilding { saved: None, follows_bad_disk, .. } = self.nemesis.rebuilding else { return false };
        if follows_bad_disk && !self.has_ack_quorums_on_disk() {
            return false;
        }
        self.nemesis.rebuilding.follows_bad_disk = false;
        true
    }

    pub(super) fn lose_metadata(&mut self, node: usize) -> Option<()> {
        let (store, replication) = (&self.metadata.store, self.scenario.settings.replication);
        let members =
            at_once(cluster::storage_nodes(store)).values().filter(|node| node.standing.is_member).count();
        let saved_up_to = at_once(copy::saved(store, replication));
        let is_promised = members >= replication.ack_quorum() && saved_up_to != Revision::ABSENT;
        (is_promised && self.nemesis.rebuilding.saved.is_none()).then_some(())?;
        let mut saved = catalogue_of(store);
        note!(self.env, "THE STORE IS LOST, saved up to {saved_up_to}");
        saved.retain(|key, write| copy::is_catalogue(key) && write.revision <= saved_up_to);
        self.nemesis.rebuilding.saved = Some(saved);
        self.env.network.unplug(Host::Metadata);
        if self.nemesis.dice.chance(0.6) {
            self.lose_storage(node, true);
        }
        let delay = self.how_long();
        // Some nodes await the rebuild while others still serve.
        for node in 0..self.storage.len() {
            if self.nemesis.dice.chance(0.3) {
                self.env.soon(
                    &mut self.nemesis.dice,
                    delay.as_micros() as u64,
                    Event::Act(Act::Crash(Host::Storage(node))),
                );
            }
        }
        self.env.agenda.after(delay, Event::Act(Act::RebuildMetadata));
        self.nemesis.rage_until(self.env.now() + delay + Duration::from_millis(1));
        Some(())
    }

    pub(super) fn rebuild_metadata(&mut self) {
        for node in 0..self.storage.len() {
            let loses_power = self.nemesis.dice.chance(0.5);
            self.stop(Host::Storage(node), loses_power);
            self.storage[node].disk.platter().make_room();
            self.env.soon(&mut self.nemesis.dice, 1_000_000, Event::Start(Host::Storage(node)));
        }
        let store = MemoryStore::new(ClusterSettings { id: ClusterId(0), ..self.scenario.settings });
        let plan =
            self.fill(&store).unwrap_or_else(|failure| violated!(Progress, "the rebuild fails: {failure}"));
        note!(self.env, "REBUILT {:?}", plan.shards);
        if let Some(doubt) = plan.doubts().next() {
            ensure!(
                !self.nemesis.spoiled.is_empty(),
                RightAnswer,
                "no disk was bad, but the rebuild says that {doubt}"
            );
        }
        crate::upgrade::check_level_is_kept(&self.metadata.store, &store);
        let rebuilt = catalogue_of(&store);
        for (key, write) in self.nemesis.rebuilding.saved.take().expect("the store is lost") {
            ensure!(
                rebuilt.get(&key).is_some_and(|found| found.value == write.value),
                NeverLost,
                "the rebuild loses {key}"
            );
        }
        for (scope, (record, _)) in at_once(limits::unconfirmed(&store)) {
            ensure!(
                plan.suspends_limits(),
                RightAnswer,
                "the rebuild suspends the limits of {scope} without saying so"
            );
            at_once(limits::confirm(&store, &scope, &record));
        }
        self.nemesis.rebuilding.copied.clear();
        self.nemesis.rebuilding.follows_bad_disk = self.nemesis.bad_disk.is_some();

        let old_brokers = self.brokers.iter().filter_map(|broker| Some(broker.record.as_ref()?.incarnation));
        self.env.checker.on_rebuild(&plan.shards, old_brokers);
        self.metadata.is_cold = false;
        self.metadata.replace_store(&mut self.env, store);
        self.forget_leases();
        for host in (0..self.brokers.len()).map(Host::Broker) {
            let delay = self.nemesis.dice.millis(1..=3_000);
            self.brokers[host.number()].lose_watches(&mut self.env);
            self.env.agenda.after(delay, Event::Act(Act::Crash(host)));
            // The host is repeated, so that the end of no other cut mends this one.
            let cut = Cut { from: vec![host; 1 + self.env.checker.rebuilds()], to: vec![Host::Metadata] };
            self.env.network.cut(cut.clone());
            self.env.agenda.after(delay + Duration::from_millis(1), Event::Act(Act::Mend(cut)));
            self.nemesis.rage_until(self.env.now() + delay + Duration::from_millis(2));
        }
        self.apply(Act::MetadataReturns);
        for _ in 0..self.nemesis.dice.index(4) {
            self.env.soon(&mut self.nemesis.dice, 3_000_000, Event::Act(Act::Strike(None)));
        }
    }

    /// As the command does.
    fn fill(&mut self, store: &MemoryStore) -> Result<rebuild::Plan, Failure> {
        let (mut nodes, mut lost) = (Nodes(Vec::new()), Vec::new());
        for storage in &self.storage {
            let name = storage.host().name();
            let is_dead = self.nemesis.lost_is_dead && self.nemesis.lost == Some(storage.number);
            if is_dead || Identity::read(&storage.disk).expect("this disk does not fail").is_none() {
                lost.push(name);
                continue;
            }
            let (cluster, incarnation) = (self.scenario.settings.id, Incarnation(self.nemesis.dice.any()));
            let setup =
                Setup { cluster, name, incarnation, fresh_disk: DiskId(0), settings: Settings::tiny() };
            let rack = storage.rack.map(crate::layout::rack_name);
            let surveyed =
                Surveyed::open(&storage.disk, setup, rack).expect("a node starts on any disk with room");
            nodes.0.push((surveyed.into(), &storage.disk));
        }
        let plan = loop {
            match without_waiting(rebuild::plan(
                &nodes,
                nodes.overviews(),
                &lost,
                self.nemesis.dice.any() as u32,
            )) {
                Err(Failure::NoSuchNode(name)) => lost.retain(|lost| *lost != name),
                outcome => break outcome?,
            }
        };
        without_waiting(plan.write(store, &nodes))?;
        Ok(plan)
    }
}
