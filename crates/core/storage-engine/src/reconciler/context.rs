//! What the parts of the reconciler share: the node's identity, its view of the cluster, and the table of generations.

use std::collections::{BTreeMap, BTreeSet};

use ledger::read_time::ReadTime;
use ledger::reconcile::Roster;
use ledger::{Key, NodeName, Replication, Revision, Seat, Time};
use rand::rngs::SmallRng;

use super::generation::GenerationState;
use super::{Output, Progress, Tuning};
use crate::Maintenance;

/// About how much memory a record takes for each of its ledgers.
const LEDGER_BYTES: u64 = 40;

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
    /// How many ledgers the records in that table list.
    pub listed_ledgers: usize,
    /// Generations on the disk that are not in that table, and whose turn to be read has yet to come.
    pub unread: BTreeSet<Key>,
    /// The generations that may have a question for the metadata store.
    pub to_ask: BTreeSet<Key>,
    /// The generations that may have work for the disk.
    pub to_work: BTreeSet<Key>,
    /// Whether this node may be the planner of some repair that is under way.
    pub may_have_repairs: bool,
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

    /// The memory that the records' lists of ledgers take.
    pub fn record_bytes(&self) -> u64 {
        self.listed_ledgers as u64 * LEDGER_BYTES
    }

    /// A generation has nothing to ask. Those that wait keep their whole records only in the first half of the memory for those.
    pub fn abridge_if_short(&mut self, key: Key) {
        if self.record_bytes() > self.tuning.record_bytes / 2
            && let Some(state) = self.generations.get_mut(&key)
        {
            self.listed_ledgers -= state.listed_ledgers();
            state.abridge(&self.me.holder());
            self.listed_ledgers += state.listed_ledgers();
        }
    }

    /// Changes a generation's state, if it has one, in a way that may call for work on the disk.
    pub fn update(&mut self, key: Key, change: impl FnOnce(&mut GenerationState)) {
        if let Some(state) = self.generations.get_mut(&key) {
            change(state);
            if state.is_abridged && !state.is_asking {
                state.is_stale = true;
                self.to_ask.insert(key);
            }
            self.to_work.insert(key);
        }
    }
}
