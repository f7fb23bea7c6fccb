//! Draining a storage node while the faults go on. Half of the drains are cancelled; the others must end.

use ledger::StorageState;
use metadata_core::{at_once, seats};

use super::Act;
use crate::host::Host;
use crate::world::World;

impl World {
    pub(super) fn drain(&mut self, node: usize) {
        self.apply(Act::SetState(node, StorageState::Draining));
        if self.nemesis.drained.is_none() && self.nemesis.dice.chance(0.5) {
            self.nemesis.drained = Some(node);
        } else {
            self.later(Act::SetState(node, StorageState::Active));
        }
    }

    /// The command refuses a drain that leaves fewer nodes than a generation has seats, or too few racks for them.
    pub(super) fn cancel_hopeless_drain(&mut self) {
        let (lost, seats) = (self.nemesis.lost, self.scenario.settings.replication.seats());
        let others = self.scenario.storage_nodes - 1 - usize::from(lost.is_some());
        self.nemesis.drained.take_if(|node| others < seats || lost == Some(*node));
    }

    pub fn undrained(&mut self) -> Option<String> {
        let node = self.nemesis.drained?;
        let name = Host::Storage(node).name();
        // A node that has come back on a new disk is in service again.
        if self.metadata.storage(&name).is_none_or(|record| record.state != StorageState::Draining) {
            self.apply(Act::SetState(node, StorageState::Draining));
        }
        let (open, closed) = at_once(seats::count(&self.metadata.store, &name));
        if !self.can_do_without(node) {
            self.nemesis.drained = None;
            self.apply(Act::SetState(node, StorageState::Active));
            return None;
        }
        if open + closed > 0 {
            return Some(format!("{name} still has {open} open and {closed} closed seats"));
        }
        probe::reached("repair: a node is drained to the end");
        None
    }
}
