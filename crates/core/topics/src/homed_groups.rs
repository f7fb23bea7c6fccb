//! Kafka's consumer groups, as far as they are durable. A topic that stands for a home keeps some of them.
//!
//! What is here is always what the records that have been handed to the state ledger amount to.

use std::collections::BTreeMap;

use ledger::GenerationId;
use smol_str::SmolStr;

use crate::stored::{Commit, GroupPartition, GroupRecord, Record, Release, SavedGroup};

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
    /// The last member that has gone since.
    leaver: Option<SmolStr>,
    commits: BTreeMap<GroupPartition, Commit>,
    /// No partition is both here and among the commits.
    releases: BTreeMap<GroupPartition, Release>,
    metadata_bytes: usize,
}

impl StoredGroup {
    /// What its last rebalance has left.
    pub fn settled(&self) -> &SavedGroup {
        &self.settled
    }

    /// Whether a member has gone since, whose partitions nobody reads.
    pub fn must_rebalance(&self) -> bool {
        self.leaver.is_some()
    }

    /// Its offsets.
    pub fn commits(&self) -> &BTreeMap<GroupPartition, Commit> {
        &self.commits
    }

    /// Those in the topic that has this name in Kafka's protocol.
    pub fn commits_in(&self, name: &SmolStr) -> impl Iterator<Item = (&GroupPartition, &Commit)> {
        self.commits.range(GroupPartition(name.clone(), 0)..=GroupPartition(name.clone(), i32::MAX))
    }

    /// The holds that it has yet to end.
    pub fn releases(&self) -> &BTreeMap<GroupPartition, Release> {
        &self.releases
    }

    /// The size of what the application has stored with its offsets.
    pub fn metadata_bytes(&self) -> usize {
        self.metadata_bytes
    }

    fn forget(&mut self, partition: &GroupPartition) {
        self.releases.remove(partition);
        self.metadata_bytes -= self.commits.remove(partition).map_or(0, |commit| commit.metadata.len());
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
            GroupRecord::Settled(settled) => {
                let group = self.all.entry(name).or_default();
                (group.settled, group.leaver) = (settled, None);
            }
            GroupRecord::Left(id) => {
                let group = self.all.entry(name).or_default();
                group.settled.members.retain(|member| member.id != id);
                group.leaver = Some(id);
            }
            GroupRecord::Committed(partition, commit) => {
                let group = self.all.entry(name).or_default();
                group.forget(&partition);
                group.metadata_bytes += commit.metadata.len();
                group.commits.insert(partition, commit);
            }
            GroupRecord::Releasing(partition, release) => {
                let group = self.all.entry(name).or_default();
                group.forget(&partition);
                group.releases.insert(partition, release);
            }
            GroupRecord::Uncommitted(partition) => {
                self.all.get_mut(&name).into_iter().for_each(|group| group.forget(&partition));
            }
            GroupRecord::Deleted => drop(self.all.remove(&name)),
        }
    }

    pub fn check_invariants(&self) {
        for group in self.all.values() {
            assert_eq!(
                group.metadata_bytes,
                group.commits.values().map(|it| it.metadata.len()).sum::<usize>()
            );
        }
    }

    /// The records for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = Record> {
        self.all.iter().flat_map(|(name, group)| {
            let commits = group.commits.iter();
            let commits =
                commits.map(|(partition, commit)| GroupRecord::Committed(partition.clone(), commit.clone()));
            let releases = group.releases.iter();
            let releases =
                releases.map(|(partition, it)| GroupRecord::Releasing(partition.clone(), it.clone()));
            let members = [GroupRecord::Settled(group.settled.clone())].into_iter();
            let records =
                members.chain(group.leaver.clone().map(GroupRecord::Left)).chain(commits).chain(releases);
            records.map(|record| Record::Group(name.clone(), Box::new(record)))
        })
    }
}
