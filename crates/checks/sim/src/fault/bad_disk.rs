//! The faults that destroy data, and their budget: one disk at a time, until it has caught up.

use std::time::Duration;

use ledger::{Incarnation, ShardId, StorageState};

use super::{Act, Fault};
use crate::disk::Platter;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

/// How long the faults go on for the sake of each disk that is to go bad in turn.
const TURN: Duration = Duration::from_millis(1_500);

impl World {
    /// Ends the bad disk's hold on the budget, if it has recovered.
    pub fn renew_budget(&mut self) {
        let Some(node) = self.nemesis.bad_disk.filter(|_| self.env.now() < self.nemesis.calm_at) else {
            return;
        };
        if !self.has_recovered(node) || !self.is_past_rebuild() {
            return;
        }
        note!(self.env, "{} has recovered", Host::Storage(node));
        probe::reached("repair: a bad disk has recovered while the faults go on");
        (self.nemesis.bad_disk, self.nemesis.damaged) = (None, None);
        self.storage[node].disk.platter().remap_sectors();
        if let Some(left) = self.nemesis.spoil_in_turn.checked_sub(1) {
            self.nemesis.spoil_in_turn = left;
            self.nemesis.rage_until(self.env.now() + TURN);
            let (fault, step) = (
                self.nemesis.dice.pick(&[Fault::EmptyDisk, Fault::RollBackDisk]),
                self.nemesis.dice.within(1..=2),
            );
            self.spoil_disk(fault, (node + step) % self.storage.len());
        }
    }

    pub(super) fn spoil_in_turn(&mut self, node: usize) -> Option<()> {
        self.nemesis.spoil_in_turn = self.nemesis.dice.within(1..=4);
        self.nemesis.rage_until(self.env.now() + TURN);
        let fault = self.nemesis.dice.pick(&[Fault::EmptyDisk, Fault::RollBackDisk]);
        self.spoil_disk(fault, node)
    }

    pub(super) fn spoil_disk(&mut self, fault: Fault, node: usize) -> Option<()> {
        let has_backup = |node: &usize| self.storage[*node].backup.is_some();
        let node = match self.nemesis.bad_disk {
            Some(bad) => bad,
            None if fault == Fault::RollBackDisk => {
                (node..self.storage.len()).chain(0..node).find(has_backup)?
            }
            None => node,
        };
        let is_lost = self.nemesis.lost == Some(node);
        if (is_lost && fault != Fault::EmptyDisk) || (fault == Fault::RollBackDisk && !has_backup(&node)) {
            return None;
        }
        if is_lost {
            probe::reached("repair: a lost node gets a new disk");
            (self.nemesis.lost, self.storage[node].backup) = (None, None);
        }
        note!(self.env, "the disk of {} goes bad", Host::Storage(node));
        self.nemesis.bad_disk = Some(node);
        self.nemesis.spoiled.push(node);
        let shards = (0..self.scenario.settings.shards).map(ShardId);
        self.nemesis.open_when_spoiled =
            shards.map(|shard| self.env.checker.open_generation(shard).generation).collect();
        if fault != Fault::CorruptDisk || self.nemesis.dice.chance(0.4) {
            self.crash(Host::Storage(node), true);
        }
        let storage = &mut self.storage[node];
        match fault {
            Fault::CorruptDisk => {
                for _ in 0..self.nemesis.dice.pick(&[1, 1, 3, 10]) {
                    if let Some(story) =
                        storage.disk.platter().corrupt(&mut self.nemesis.dice, storage.is_running())
                    {
                        note!(self.env, "damage: {story}");
                    }
                }
            }
            Fault::RollBackDisk => *storage.disk.platter() = storage.backup.clone()?,
            _ => *storage.disk.platter() = Platter::default(),
        }
        // A backup may be of a damaged disk.
        let is_damaged = fault == Fault::CorruptDisk || storage.disk.platter().is_damaged();
        self.nemesis.damaged =
            is_damaged.then(|| storage.seat().map_or(Incarnation(0), |seat| seat.incarnation));
        Some(())
    }

    pub(super) fn lose_storage(&mut self, node: usize, is_dead: bool) -> Option<()> {
        let node = self.nemesis.bad_disk.unwrap_or(node);
        if self.nemesis.lost.is_some() {
            return None;
        }
        note!(self.env, "{} is given up", Host::Storage(node));
        (self.nemesis.bad_disk, self.nemesis.lost, self.nemesis.lost_is_dead) =
            (Some(node), Some(node), is_dead);
        if is_dead {
            self.stop(Host::Storage(node), true);
        }
        self.later(Act::SetState(node, StorageState::Lost));
        Some(())
    }
}
