//! The records that every broker watches, as last seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::{BrokerRecord, Level, NodeName, ShardId, ShardRecord, StorageRecord};
use records::{Change, Role};
use smol_str::SmolStr;

#[derive(Clone, Default)]
pub struct Records {
    /// Whether they are current.
    pub following: bool,
    pub brokers: BTreeMap<NodeName, BrokerRecord>,
    pub storage: BTreeMap<NodeName, StorageRecord>,
    /// The HTTP addresses of the nodes that ought to run, apart from storage nodes.
    pub roster: BTreeMap<(Role, NodeName), SmolStr>,
    /// `None` stands for the first.
    pub level: Option<Level>,
    pub shards: BTreeMap<ShardId, Arc<ShardRecord>>,
}

impl Records {
    pub fn apply(&mut self, change: &Change) {
        match change {
            // The lanes raise the alert, which the console shows.
            Change::RollCall(_) => {}
            Change::Following(following) => self.following = *following,
            Change::Broker(name, record) => set(&mut self.brokers, name, record),
            Change::Storage(name, record) => set(&mut self.storage, name, record),
            Change::Shard(shard, record) => drop(self.shards.insert(*shard, record.value.clone().into())),
            Change::Roster(role, name, address) => set(&mut self.roster, &(*role, name.clone()), address),
            Change::Level(level) => self.level = Some(*level),
            Change::Moves(_)
            | Change::Retention(..)
            | Change::Unconfirmed(..)
            | Change::Restored(_)
            | Change::LimitsChanged(_)
            | Change::Policies(..)
            | Change::BusyTopics(..)
            | Change::AbortedBelow(_)
            | Change::Growing(..)
            | Change::Partitions(..) => {}
        }
    }
}

fn set<K: Clone + Ord, T: Clone>(records: &mut BTreeMap<K, T>, name: &K, record: &Option<T>) {
    match record {
        Some(record) => records.insert(name.clone(), record.clone()),
        None => records.remove(name),
    };
}
