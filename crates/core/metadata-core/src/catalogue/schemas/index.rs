//! The versions that one topic's messages may name, under the numbers by which they do.
//!
//! A feed's sources share its versions, the *family*. One that had versions of its own keeps them, and numbers the family's
//! on from there. Any of those decodes a message. But a topic's latest version, and the rule for its next, go by its
//! *history*: what it has used itself, or else what the family shares. So no stranger's schema is ever taken for its own.

use futures_util::future::try_join;
use ledger::Revision;
use records::versions::{Aside, Summary};
use records::{Compatibility, Layout, Schema, SchemaVersion, compatibility, namespace_of};

use super::floor;
use super::kept::{Kept, may_name_partition};
use super::leftovers::commit_with_room;
use crate::catalogue::usage::Change;
use crate::catalogue::{CatalogueStore, Failure, feed_record};
use crate::key;
use crate::kv::Store;

pub struct Index {
    /// Where new versions go: under the topic's name, or under its feed's.
    pub family: Kept,
    /// What the topic has beside a feed's family.
    pub own: Option<Kept>,
    /// That of the namespace's feeds, by which the family was chosen.
    feeds_revision: Revision,
    /// That of the namespace's floor, if the family is to begin there.
    floor_revision: Option<Revision>,
}

impl Index {
    pub async fn of_topic(store: &impl CatalogueStore, topic: &str) -> Result<Self, Failure> {
        loop {
            let (own, (feeds, feeds_revision)) =
                try_join(Kept::own_of(store, topic), feed_record::read(store, namespace_of(topic))).await?;
            let Some(family) = feeds.family_of(topic).filter(|&family| *family != own.name) else {
                return Ok(Self { family: own, own: None, feeds_revision, floor_revision: None });
            };
            if own.name == topic || may_name_partition(topic) || feeds.family_of(&own.name).is_some() {
                // The first read may be from before the feed, when the topic could still add versions. Their count decides
                // all its later numbers.
                let (family, again) = try_join(Kept::read(store, family), Kept::own_of(store, topic)).await?;
                if (&again.name, again.revision) != (&own.name, own.revision) {
                    continue;
                }
                return Ok(Self { family, own: Some(own), feeds_revision, floor_revision: None });
            }
            // Its namesake is no source, so those versions may grow, and would then renumber the feed's.
            own.copy_to(store, topic).await?;
        }
    }

    /// The same, for one who may add a version.
    pub async fn for_adding(store: &impl CatalogueStore, topic: &str) -> Result<Self, Failure> {
        let mut index = Self::of_topic(store, topic).await?;
        if index.family.index.end() == 0 {
            let (floor, revision) = floor::read(store, namespace_of(topic)).await?;
            index.family.index.spent = floor;
            index.floor_revision = Some(revision);
        }
        Ok(index)
    }

    /// Whether it is stored where the family's numbers begin. It must have been read [for adding](Self::for_adding).
    pub fn has_begun(&self) -> bool {
        self.floor_revision.is_none()
    }

    /// What the topic has of its own, if it is a source. A feed within a deleted wider one is none.
    pub fn source(&self) -> Option<&Kept> {
        self.own.as_ref().filter(|own| !records::feed::is_feed(&own.name))
    }

    /// How many numbers a source has taken for itself, with those that are spent.
    pub fn own_count(&self) -> SchemaVersion {
        self.source().map_or(0, |own| own.index.end())
    }

    /// The topic's number for the family's first version.
    pub fn family_start(&self) -> SchemaVersion {
        if self.own_count() > 0 { self.own_count() } else { self.family.index.spent }
    }

    /// Where a version is kept, and its place there. `None` if its number is spent.
    fn locate(&self, version: SchemaVersion) -> Option<(&Kept, SchemaVersion)> {
        match &self.own {
            Some(own) if version < self.own_count() => Some((own, version.checked_sub(own.index.spent)?)),
            _ => Some((&self.family, version.checked_sub(self.family_start())?)),
        }
    }

    /// `None` if there is no such version, or it is retired.
    pub fn summary(&self, version: SchemaVersion) -> Option<Summary> {
        let (kept, version) = self.locate(version)?;
        *kept.index.versions.0.get(version as usize)?
    }

    pub fn aside(&self, version: SchemaVersion) -> Option<Aside> {
        let (kept, version) = self.locate(version)?;
        kept.index.aside.get(&version).copied()
    }

    pub fn is_former(&self, version: SchemaVersion) -> bool {
        self.locate(version).is_none_or(|(kept, version)| kept.index.is_former(version))
    }

    /// The family's versions that have not been retired, with the former ones.
    pub fn decodable(&self) -> Vec<SchemaVersion> {
        self.family.index.versions.live().map(|(version, _)| version + self.family_start()).collect()
    }

    /// Those of them that have not been deleted.
    pub fn of_family(&self) -> Vec<SchemaVersion> {
        self.decodable().into_iter().filter(|&version| !self.is_former(version)).collect()
    }

    /// Those of them that are set aside for this reason, or else those that the family shares.
    pub fn standing(&self, aside: Option<Aside>) -> Vec<SchemaVersion> {
        self.decodable().into_iter().filter(|&version| self.aside(version) == aside).collect()
    }

    /// What a source has used itself, in order. It is empty while the source simply follows its feed.
    pub fn own_history(&self) -> Vec<SchemaVersion> {
        let Some(Kept { index, .. }) = self.source() else { return Vec::new() };
        let had = index.versions.live().filter(|(version, _)| !index.aside.contains_key(version));
        let had = had.map(|(version, summary)| (version + index.spent, summary));
        let brought =
            index.brought.iter().map(|&(version, summary)| (version + self.family_start(), summary));
        let is_live =
            |&(version, summary): &_| self.summary(version) == Some(summary) && !self.is_former(version);
        let mut history: Vec<_> = had.chain(brought).filter(is_live).map(|(version, _)| version).collect();
        if index.brought.is_empty() && !history.is_empty() {
            let family = &self.family.index;
            let tracked_from =
                self.family_start() + family.versions.0.len() as SchemaVersion - family.tracked;
            history.extend(self.of_family().into_iter().filter(|&version| version < tracked_from));
        }
        history
    }

    /// Whether a source's history ends with a version that may be only a neighbour's. A build before 0.1.0 did not note which
    /// of its feed's versions a source had used.
    pub fn is_latest_in_doubt(&self) -> bool {
        let history = self.own_history();
        let digest = |version: &SchemaVersion| self.summary(*version).map(|summary| summary.digest);
        let last_of_its_own = history.iter().rfind(|&&version| version < self.own_count());
        self.source().is_some_and(|source| source.index.brought.is_empty())
            && last_of_its_own.and_then(digest) != history.last().and_then(digest)
    }

    /// The topic's versions, of which the last is its latest.
    pub fn history(&self) -> Vec<SchemaVersion> {
        let own = self.own_history();
        if own.is_empty() { self.standing(None) } else { own }
    }

    /// Whether the topic or its feed has a schema, other than a guest's.
    pub fn is_typed(&self) -> bool {
        !self.history().is_empty() || !self.standing(Some(Aside::Adopted)).is_empty()
    }

    /// `None` if the version has been deleted since the index was read.
    pub async fn fetch(&self, store: &impl Store, version: SchemaVersion) -> Result<Option<Schema>, Failure> {
        let Some((kept, version)) = self.locate(version) else { return Ok(None) };
        Ok(store.get(key::schema(&kept.name, version)).await?.map(|record| record.value))
    }

    /// The version that is this schema: in the topic's history if possible, and otherwise in the family.
    pub async fn find(
        &self,
        store: &impl CatalogueStore,
        schema: &Schema,
        summary: Summary,
    ) -> Result<Option<SchemaVersion>, Failure> {
        self.find_among(
            [self.of_family(), self.standing(None), self.history()].concat(),
            store,
            schema,
            summary,
        )
        .await
    }

    /// The last of these versions that is this schema.
    pub async fn find_among(
        &self,
        mut versions: Vec<SchemaVersion>,
        store: &impl CatalogueStore,
        schema: &Schema,
        summary: Summary,
    ) -> Result<Option<SchemaVersion>, Failure> {
        versions.retain(|&version| self.summary(version).is_some_and(|old| old.digest == summary.digest));
        if !Layout::matters_for(schema) {
            return Ok(versions.pop());
        }
        while let Some(version) = versions.pop() {
            versions.retain(|&other| other != version);
            let Some(old) = self.fetch(store, version).await? else { continue };
            let new = schema.clone();
            if old.properties == new.properties
                || store.compute(move || Layout::of(&new).agrees_with(&Layout::of(&old))).await
            {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// The inner error says what keeps `new` from following these versions.
    pub async fn check(
        &self,
        versions: &[SchemaVersion],
        store: &impl CatalogueStore,
        new: &Schema,
        rule: Compatibility,
    ) -> Result<Result<(), String>, Failure> {
        for &version in versions.iter().rev().take(compatibility::versions_to_check(rule)) {
            let Some(old) = self.fetch(store, version).await? else { continue };
            let new = new.clone();
            if let Err(reason) = store.compute(move || compatibility::check(&new, &old, version, rule)).await
            {
                return Ok(Err(reason));
            }
        }
        Ok(Ok(()))
    }

    /// Returns false if anything has changed that the change was made from.
    pub async fn commit(
        &self,
        store: &impl CatalogueStore,
        Change { txn, charge }: Change,
    ) -> Result<bool, Failure> {
        let namespace = namespace_of(&self.family.name);
        let mut txn = txn.guarded(key::feeds(namespace), self.feeds_revision);
        if let Some(revision) = self.floor_revision {
            txn = txn.guarded(key::schema_floor(namespace), revision);
        }
        commit_with_room(store, namespace, Change { txn, charge }).await
    }
}
