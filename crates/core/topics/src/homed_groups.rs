//! Kafka's consumer groups, as far as they are durable. A topic that stands for a home keeps some of them.
//!
//! What is here is always what the records that have been handed to the state ledger amount to.

use std::collections::BTreeMap;

use ledger::GenerationId;
use smol_str::SmolStr;

use crate::stored::{Commit, GroupPartition, GroupRecord, Record, SavedGroup};

/// The groups of one home, each under its namespace, a slash and its name.
#[derive(Debug, Default)]
pub struct Groups {
    all: BTreeMap<SmolStr, StoredGroup>,
    /// The open generation when this owner first used them.
    tenure: Option<GenerationId>,
}

/// One consumer group.
#[derive(Debug, Default)]
pub struct StoredGroup {
    settled: SavedGroup,
    commits: BTreeMap<GroupPartition, Commit>,
}

impl StoredGroup {
    /// What its last rebalance has left.
    pub fn settled(&self) -> &SavedGroup {
        &self.settled
    }

    /// Its offsets.
    pub fn commits(&self) -> &BTreeMap<GroupPartition, Commit> {
        &self.commits
    }
}

impl Groups {
    pub fn all(&self) -> &BTreeMap<SmolStr, StoredGroup> {
        &self.all
    }

    /// A number that no other owner of the home has, and that is above all the earlier owners'.
    pub fn tenure(&mut self, open: GenerationId) -> GenerationId {
        *self.tenure.get_or_insert(open)
    }

    /// Any record fits, so that a salvage can take those that it finds.
    pub fn apply(&mut self, name: SmolStr, record: GroupRecord) {
        match record {
            GroupRecord::Settled(settled) => self.all.entry(name).or_default().settled = settled,
            GroupRecord::Committed(partition, commit) => {
                self.all.entry(name).or_default().commits.insert(partition, commit);
            }
            GroupRecord::Uncommitted(partition) => {
                self.all.get_mut(&name).map(|group| group.commits.remove(&partition));
            }
            GroupRecord::Deleted => drop(self.all.remove(&name)),
        }
    }

    /// The records for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = Record> {
        self.all.iter().flat_map(|(name, group)| {
            let commits = group.commits.iter();
            let commits =
                commits.map(|(partition, commit)| GroupRecord::Committed(partition.clone(), commit.clone()));
            let records = [GroupRecord::Settled(group.settled.clone())].into_iter().chain(commits);
            records.map(|record| Record::Group(name.clone(), Box::new(record)))
        })
    }
}
