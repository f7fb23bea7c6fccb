//! Every disk fills up in the middle of a run, whatever its clients are doing. What frees a disk must still work.

use std::time::Duration;

use ledger::LedgerId;

use crate::fault::Fault;
use crate::host::Host;
use crate::scenario::Scenario;
use crate::trace::note;
use crate::world::World;

/// As on real disks, it holds several snapshots of every shard.
const RESERVE_BYTES: u64 = 1 << 20;
/// The clients and the brokers have this long to use the reserves up.
const FULL_FOR: Duration = Duration::from_secs(20);

impl Scenario {
    /// Keeps only the faults after which nothing has to be copied, since repair has no room.
    pub(crate) fn into_full(mut self) -> Self {
        use Fault::*;
        self.faults.retain(|fault| {
            matches!(
                fault,
                KillBroker
                    | PowerOffBroker
                    | PauseBroker
                    | RetireBroker
                    | MoveShard
                    | PauseStorage
                    | ResetConnection
                    | Meddle
                    | DeleteTopic
            )
        });
        Self {
            full_reserve: Some(RESERVE_BYTES),
            drill: None,
            script: None,
            is_doomed: false,
            lateness: 0.0,
            ..self
        }
    }
}

impl World {
    /// Leaves each disk about its reserve, or under half of it, as builds did that let any writer use it up.
    pub(crate) fn fill_disks(&mut self) {
        note!(self.env, "FILL");
        let is_spent = self.nemesis.dice.chance(0.3);
        for storage in &self.storage {
            let share = self.nemesis.dice.within(if is_spent { 0.45..=0.5 } else { 0.99..=1.01 });
            storage.disk.platter().fill((share * RESERVE_BYTES as f64) as usize);
        }
    }

    /// Every shard must still be taken over, and have a trim confirmed and made: that of its earlier generations' contents.
    pub(crate) fn demand_trims_on_full_disks(&mut self) {
        self.metadata.flakiness = 0.0;
        self.metadata.interruptions = crate::interruptions::Interruptions::none();
        self.env.network.heal(&mut self.env.agenda);
        self.env.bucket.iter().for_each(crate::bucket::FaultyBucket::heal);
        self.run_for(FULL_FOR);
        let records = self.records();
        for host in (0..self.brokers.len()).map(Host::Broker) {
            self.stop(host, false);
            self.start(host);
        }
        self.demand("on full disks", |world| {
            let (shard, _) = records.iter().find(|(shard, before)| {
                let mut closed = world.env.checker.closed().iter().filter(|(key, _)| {
                    key.shard == *shard && before.open.as_ref().is_some_and(|open| key.generation <= open.id)
                });
                world.metadata.shard(*shard).is_some_and(|record| record.open == before.open)
                    || closed.any(|(_, closed)| closed.ledgers.contains(LedgerId::CONTENTS))
            })?;
            Some(format!("shard {shard} can free nothing"))
        });
    }
}
