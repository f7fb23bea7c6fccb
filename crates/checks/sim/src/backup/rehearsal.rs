//! Running each restored cluster, with nothing of the original but its bucket.
//!
//! Billing goes on there, after trying to commit every transaction that it ever wanted to. A transaction that the point had
//! torn would have a scan billed twice, or never.

use std::time::Duration;

use super::state::Restored;
use crate::bucket::FaultyBucket;
use crate::check::Promise;
use crate::dice::Dice;
use crate::env::Event;
use crate::host::Address;
use crate::scenario::Scenario;
use crate::trace::note;
use crate::world::World;

impl World {
    /// It ends this world: each restored cluster takes its place in turn, and adds to its trace.
    pub fn rehearse_restores(&mut self) {
        let Some((mut backup, billing)) = self.backup.take().zip(self.billing.take()) else { return };
        for restored in &backup.restored {
            self.env.checker.check_restorable(&restored.shards);
        }
        for restored in backup.restored {
            probe::reached("backup: a restored cluster runs");
            // A restored cluster is a new one, and has the level that it was made with.
            if metadata_core::at_once(metadata_core::in_force::level(&restored.store))
                == formats::Level::NEWEST
            {
                formats::watch::allow_only(None);
            }
            let mut world = self.restored_world(&restored, &mut backup.dice);
            world.billing = Some(billing.after_restore(restored.told, &world.scenario, backup.dice.fork()));
            std::mem::swap(&mut self.env.trace, &mut world.env.trace);
            *self = world;
            note!(self.env, "RESTORED {:?}", restored.shards);
            self.go_on_billing();
        }
    }

    fn restored_world(&self, restored: &Restored, dice: &mut Dice) -> Self {
        let mut scenario = Scenario {
            settings: restored.settings,
            topics: Vec::new(),
            metadata_flakiness: 0.0,
            is_crowded: false,
            ..self.scenario.clone()
        };
        scenario.tuning.far_rack = None;
        let bucket = FaultyBucket::draw(&mut scenario, dice.fork());
        bucket.heal();
        bucket.objects.objects().clone_from(&self.env.checker.bucket.objects());
        // Its checker has not seen the entries that a merge would move.
        scenario.tuning.log.merge_above_generations = usize::MAX / 4;
        let mut world = Self::new(scenario, dice, false);
        while world.env.agenda.next_by(self.env.now()).is_some() {}
        world.clients.clear();
        world.events = self.events;
        world.events_max += self.events;
        world.metadata.store = restored.store.clone();
        world.env.checker.bucket = bucket.objects.clone();
        world.env.checker.ignores_pointers = true;
        world.env.checker.inherit(&restored.shards);
        world.env.bucket = Some(bucket);
        world
    }

    fn go_on_billing(&mut self) {
        for host in self.nodes() {
            self.start(host);
        }
        for host in self.billing.iter().flat_map(|billing| billing.hosts()) {
            self.env.agenda.after(Duration::ZERO, Event::Wake(Address { host, port: 0 }));
        }
        self.renew_leases();
        self.heal();
        self.demand_as(Promise::Transactions, "after a restore", |world| {
            world.billing.as_ref()?.unfinished()
        });
        // A second invoice may come last.
        self.run_for(Duration::from_secs(2));
    }
}
