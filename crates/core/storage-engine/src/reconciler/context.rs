//! What the parts of the reconciler share: the node's identity, its view of the cluster, and the table of generations.

use std::collections::{BTreeMap, BTreeSet};

use ledger::read_time::ReadTime;
use ledger::reconcile::Roster;
use ledger::{Key, NodeName, Replication, Revision, Seat, Time};
use rand::rngs::SmallRng;

use super::generation::GenerationState;
use super::{Output, Progress, Tuning};
use crate::Maintenance;

#[derive(Debug)]
pub(super) struct Context {
    pub now: Time,
    pub me: Seat,
    pub replication: Replication,
    pub tuning: Tuning,
    pub rng: SmallRng,
    pub roster: Roster,
    /// How promptly each node has answered pulls.
    pub read_times: BTreeMap<NodeName, ReadTime>,
    pub generations: BTreeMap<Key, GenerationState>,
    /// Generations on the disk that are not in that table, and whose turn to be read has yet to come.
    pub unread: BTreeSet<Key>,
    /// The generations that may have a question for the metadata store.
    pub to_ask: BTreeSet<Key>,
    /// The generations that may have work for the disk.
    pub to_work: BTreeSet<Key>,
    /// The part of the progress that is counted as it happens. The rest is worked out on demand.
    pub counts: Progress,
    pub outputs: Vec<Output>,
}

impl Context {
    pub fn start(&mut self, task: Maintenance) {
        self.outputs.push(Output::Maintenance(task));
    }

    /// Whether that node is known to be in another rack than this one.
    pub fn is_far(&self, node: &str) -> bool {
        ledger::racks::are_apart(self.roster.rack(&self.me.node), self.roster.rack(node))
    }

    /// The state of a generation that has a question or some work under way.
    pub fn state(&mut self, key: Key) -> &mut GenerationState {
        self.generations.get_mut(&key).expect("a generation is remembered while anything is under way for it")
    }

    /// Has the record read again, unless the copy here is as new as `revision`.
    pub fn refresh(&mut self, key: Key, revision: Option<Revision>) {
        self.unread.remove(&key);
        let state = self.generations.entry(key).or_default();
        let known = state.record.as_ref().map(|record| record.revision);
        if revision.is_none() || revision > known {
            state.is_stale = true;
            self.to_ask.insert(key);
        }
    }

    /// Looks again at a generation whose question or work has ended.
    pub fn revisit(&mut self, key: Key) {
        if self.generations[&key].can_be_forgotten() {
            self.generations.remove(&key);
        } else {
            self.to_ask.insert(key);
            self.to_work.insert(key);
        }
    }

    /// Changes a generation's state, if it has one, in a way that may call for work on the disk.
    pub fn update(&mut self, key: Key, change: impl FnOnce(&mut GenerationState)) {
        if let Some(state) = self.generations.get_mut(&key) {
            change(state);
            self.to_work.insert(key);
        }
    }
}
