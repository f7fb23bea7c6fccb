//! Beyond the promise. More disks are lost than it allows for, and the cluster must then stop rather
//! than mislead anyone. An operator accepts the loss, and it must go on with what is left.

use std::time::Duration;

use ledger::reconcile::{Answer, Question};
use ledger::{ClosedGeneration, Key, Ranges};
use metadata::{at_once, impasse};

use crate::disk::Platter;
use crate::host::Host;
use crate::storage::Inspection;
use crate::trace::note;
use crate::world::World;

impl World {
    /// Nothing can notice two disks that go back in time together, so these come back empty.
    pub fn lose_too_much(&mut self) {
        probe::reached("fault: more disks lost than promised");
        let (first, lost) = (self.nemesis.dice.index(self.storage.len()), self.nemesis.dice.within(2..=3));
        for nth in first..first + lost {
            let node = nth % self.storage.len();
            self.nemesis.spoiled.push(node);
            self.stop(Host::Storage(node), true);
            *self.storage[node].disk.platter() = Platter::default();
        }
        if self.nemesis.dice.chance(0.7) {
            (0..self.brokers.len()).for_each(|broker| self.stop(Host::Broker(broker), false));
        }
    }

    /// Within the promise there is one thing to accept, and it must cost nothing. An owner that has not
    /// heard of a disk's loss may still give it a seat, even after its node has caught up. If a second
    /// seat then goes the same way, and the owner too, the recovery sees two losses.
    pub fn attend_to_alerts(&mut self) {
        if self.env.now() - self.nemesis.calm_at < Duration::from_secs(3) {
            return;
        }
        for pending in at_once(impasse::pending(&self.metadata.store)) {
            let key = Key { shard: pending.shard, generation: pending.impasse.generation };
            if self.scenario.is_doomed {
                probe::reached("operator: accepts a shard's loss");
                self.env.checker.forgive();
            } else if self.metadata.born_lame.contains(&key) {
                probe::reached("operator: accepts a loss of nothing, for a seat given to a lost disk");
            } else {
                continue;
            }
            note!(self.env, "the operator gives up {}", pending.impasse.gives_up);
            at_once(impasse::accept(&self.metadata.store, pending));
        }
        if self.scenario.is_doomed {
            self.give_up_holes();
        }
    }

    fn give_up_holes(&mut self) {
        let mut disks: Vec<_> = (0..self.storage.len()).map(|node| self.inspect(node)).collect();
        for key in self.env.checker.closed().keys().copied().collect::<Vec<_>>() {
            let Answer::Read(_, standing) = self.metadata.store.answer("operator", &Question::Read(key))
            else {
                continue;
            };
            let before = standing.closed.expect("the checker follows the records");
            let after =
                ClosedGeneration { lost: holes(key, &before.value, &mut disks), ..before.value.clone() };
            if after.lost != before.value.lost && !after.lost.is_empty() {
                probe::reached("operator: gives up entries that no holder has");
                note!(self.env, "the operator gives up {:?} of {key}", after.lost);
                self.env.checker.forgive();
                self.env.checker.on_rewrite(key, &after);
                let rewrite =
                    Question::Rewrite { shard: key.shard, before: before.into(), after: after.into() };
                self.metadata.store.answer("operator", &rewrite);
                self.metadata.notify(&mut self.env);
            }
        }
    }
}

/// The entries that no node named in the record can give.
fn holes(key: Key, closed: &ClosedGeneration, disks: &mut [Inspection]) -> Ranges {
    let mut holes = Ranges::new();
    for (&ledger, extent) in &closed.ledgers {
        let mut entry = 0;
        while entry < extent.entries {
            let runs = closed
                .named()
                .map(|holder| disks[Host::named(&holder.node).number()].read(key, ledger, entry).len());
            let run = runs.max().unwrap_or(0) as u64;
            if run == 0 {
                let ranges = holes.entry(ledger).or_default();
                let start = ranges.pop_if(|last| last.end == entry).map_or(entry, |last| last.start);
                ranges.push(start..entry + 1);
            }
            entry += run.max(1);
        }
    }
    holes
}
