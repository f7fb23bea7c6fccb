//! The versions that are kept under one name, and what becomes of them when their topic comes or goes.

use ledger::Revision;
use records::partitions::partition_of;
use records::quota::Amounts;
use records::versions::{Aside, SchemaIndex};
use records::{Schema, TopicPath, namespace_of};

use crate::catalogue::listing::Pages;
use crate::catalogue::usage::Change;
use crate::catalogue::{CatalogueStore, Failure, feed_record};
use crate::key;
use crate::kv::{Op, Store, Txn, revision_of};

/// One name's index, as it was read.
pub struct Kept {
    pub name: TopicPath,
    pub revision: Revision,
    pub index: SchemaIndex,
    /// What the stored record takes of the quota.
    cost: Amounts,
}

impl Kept {
    pub fn new(name: &str, revision: Revision, index: SchemaIndex) -> Self {
        Self { name: name.into(), revision, cost: index.cost(name), index }
    }

    pub async fn read(store: &impl Store, name: &str) -> Result<Self, Failure> {
        let record = store.get(key::schema_index(name)).await?;
        let revision = revision_of(&record);
        Ok(Self::new(name, revision, record.map(|record| record.value).unwrap_or_default()))
    }

    /// A partitioned topic's partitions share its schemas.
    pub async fn own_of(store: &impl Store, topic: &str) -> Result<Self, Failure> {
        let Some((parent, _)) = partition_of(topic) else { return Self::read(store, topic).await };
        if !may_name_partition(topic) {
            // A broker's mirror has the indexes, but not the list of topics.
            let own = Self::read(store, topic).await?;
            if own.revision != Revision::ABSENT {
                return Ok(own);
            }
            // An earlier version made such a topic without an index, and wrote its messages under its namesake's.
            let is_listed = store.get::<u32>(key::topic(topic)).await?.is_some();
            let own = Self::read(store, topic).await?;
            if own.revision != Revision::ABSENT || !is_listed {
                return Ok(own);
            }
        }
        Self::read(store, parent).await
    }

    /// Whether a feed's source, or a plain topic that is named like a partition, may have written its messages under these versions too.
    async fn is_shared(
        &self,
        store: &impl CatalogueStore,
        feeds: &records::feed::Feeds,
    ) -> Result<bool, Failure> {
        if records::feed::is_feed(&self.name) {
            return Ok(feeds.0.contains(&self.name));
        }
        let mut namesakes = Pages::under(key::topic(&format!("{}-partition-", self.name)));
        while let Some(page) = namesakes.next(store).await? {
            for item in page.iter() {
                if Self::own_of(store, &item.key[key::TOPICS.len()..]).await?.name == self.name {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Adds to a topic's creation that it has an index, if only an empty one, and so shares no namesake's.
    pub fn keep_apart(&self, mut txn: Txn) -> Txn {
        let key = key::schema_index(&self.name);
        txn.then.push(Op::put(key.clone(), &self.index));
        txn.guarded(key, self.revision)
    }

    /// Ends a plain topic's sharing of its namesake's versions. Only the list of topics shows that sharing, so a broker's
    /// mirror could not tell the topic's schemas.
    pub async fn part_from_namesake(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
        while partition_of(topic).is_some() && !may_name_partition(topic) {
            let own = Self::own_of(store, topic).await?;
            if own.name == topic {
                break;
            }
            own.copy_to(store, topic).await?;
        }
        Ok(())
    }

    /// Gives a plain topic that has shared these versions a copy of its own. Each step can be repeated.
    pub async fn copy_to(&self, store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
        let unless_copied = |txn: Txn| txn.guarded(key::schema_index(topic), Revision::ABSENT);
        for (version, _) in self.index.versions.live() {
            let Some(schema) = store.get::<Schema>(key::schema(&self.name, version)).await? else {
                return Ok(());
            };
            store
                .transact(unless_copied(Txn::of([Op::put(key::schema(topic, version), &schema.value)])))
                .await?;
        }
        let txn = Txn::of([Op::put(key::schema_index(topic), &self.index)]);
        let txn = unless_copied(txn).guarded(key::schema_index(&self.name), self.revision);
        store.commit(namespace_of(topic), Change { txn, charge: self.index.cost(topic) }).await.map(drop)
    }

    /// Their part in the deletion of their topic.
    pub async fn at_deletion(&self, store: &impl CatalogueStore) -> Result<Change, Failure> {
        let (feeds, _) = feed_record::read(store, namespace_of(&self.name)).await?;
        if !self.index.versions.0.is_empty() && self.is_shared(store, &feeds).await? {
            return Ok(change_of([]));
        }
        // A producer can outlive its topic, and its resends name the numbers that it was given.
        Ok(self.replace(self.index.after_deletion(Aside::Former), change_of([])))
    }

    /// Adds to a change that the index is replaced, and that the versions are deleted which it no longer has.
    pub(super) fn replace(&self, index: SchemaIndex, Change { mut txn, charge }: Change) -> Change {
        for (version, _) in self.index.versions.live() {
            if index.versions.0.get(version as usize).is_none_or(Option::is_none) {
                txn.then.push(Op::Delete(key::schema(&self.name, version)));
            }
        }
        let key = key::schema_index(&self.name);
        let is_empty = index == SchemaIndex::default();
        txn.then.push(if is_empty { Op::Delete(key.clone()) } else { Op::put(key.clone(), &index) });
        let charge = charge + index.cost(&self.name) - self.cost;
        if probe::planted(probe::Bug::SchemaIndexUnguarded) {
            return Change { txn, charge };
        }
        Change { txn: txn.guarded(key, self.revision), charge }
    }
}

pub(super) fn change_of(ops: impl IntoIterator<Item = Op>) -> Change {
    Change { txn: Txn::of(ops), charge: Amounts::default() }
}

/// No partition has a number as high as a date or most serial numbers.
pub fn may_name_partition(topic: &str) -> bool {
    partition_of(topic).is_some_and(|(_, index)| index < records::partitions::PARTITIONS_MAX)
}
