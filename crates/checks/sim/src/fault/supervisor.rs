//! etcd's restarts and elections, and what its supervisors and the operator do about them.

use std::time::Duration;

use ledger::NodeName;
use ledger::roll_call::Roll;
use metadata_core::{MemoryStore, at_once, if_known, roll_call};
use probe::Bug;

use super::Act;
use crate::env::Event;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

impl World {
    /// Every member stops, and they start again on `store`.
    pub(super) fn start_metadata_cold(&mut self, store: MemoryStore) {
        self.metadata.replace_store(&mut self.env, store);
        self.metadata.is_cold = !probe::planted(Bug::RollCallOnlyIfDeclared);
        self.metadata.restarted_at.get_or_insert(self.env.now());
        self.elect_leader();
    }

    /// The supervisors are usually quick, but brokers must be safe however slow they are.
    pub(super) fn elect_leader(&mut self) {
        self.metadata.store.raise_term();
        let dice = &mut self.nemesis.dice;
        let delay = if dice.chance(0.8) { dice.millis(1..=50) } else { dice.millis(50..=3_000) };
        self.env.agenda.after(delay, Event::Act(Act::Supervise));
    }

    pub(super) fn supervise(&mut self) {
        let store = &self.metadata.store;
        if std::mem::take(&mut self.metadata.is_cold) {
            at_once(roll_call::begin(store, self.nemesis.dice.any() as u32, 0, true, Default::default()));
        } else {
            at_once(roll_call::vouch(store, "meta", 1));
        }
        self.metadata.notify(&mut self.env);
    }

    /// Within the promise this is needed only when the absent disks will never answer.
    pub fn skip_hopeless_nodes(&mut self) {
        let is_hopeless = |name: &NodeName| {
            let node = Host::named(name).number();
            self.nemesis.lost == Some(node) || self.storage[node].is_empty()
        };
        let is_stuck = |roll: &Roll| roll.may_miss_a_restore() && roll.absent().iter().all(is_hopeless);
        if let Some(roll) = self.metadata.roll().filter(is_stuck) {
            probe::reached("operator: skips nodes whose disks are gone");
            self.skip_absent(&roll);
        }
    }

    /// An operator does not wait for the nodes that know better.
    pub(super) fn skip_impatiently(&mut self) {
        let is_allowed =
            |roll: &Roll| roll.may_miss_a_restore() && roll.absent().len() < roll.call.awaited.len();
        if let Some(roll) = self.metadata.roll().filter(is_allowed) {
            probe::reached("operator: skips nodes after a restore");
            self.skip_absent(&roll);
            self.run_for(Duration::from_secs(2));
        }
    }

    fn skip_absent(&mut self, roll: &Roll) {
        note!(self.env, "the operator goes on without {:?}", roll.absent());
        self.env.checker.on_absent_skipped();
        assert_eq!(if_known(roll_call::skip_absent(&self.metadata.store, roll)), Some(true));
        self.metadata.notify(&mut self.env);
    }
}
