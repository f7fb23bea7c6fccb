//! A topic's schemas. Each version is a record, and one more small record lists their digests and sizes. So a schema that the
//! topic has is recognised without reading any version, unless it has a [`Layout`]. Any other is read one at a time.
//!
//! A feed's sources share its schemas. One that had versions of its own keeps them, and numbers the feed's on from there.

mod adoption;
mod recognition;

use ledger::Revision;
use records::catalogue::{Refusal, SchemaUse};
use records::partitions::{PARTITIONS_MAX, partition_of};
use records::versions::{Summary, Versions, check_size, unfit};
use records::{Compatibility, Layout, Schema, SchemaVersion, TopicPath, compatibility, namespace_of};

pub(super) use self::adoption::{Adoption, translation};
pub(super) use self::recognition::recognise;
use super::listing::Pages;
use super::usage::Change;
use super::{CatalogueStore, Failure};
use crate::key;
use crate::kv::{Op, Store, Txn, revision_of};

/// A schema this small is recognised without waiting for a worker. After a takeover, every attach brings one.
const SMALL_BYTES_MAX: usize = 4 << 10;

/// The versions that a topic has had, in order.
pub(super) struct Index {
    /// The name under which they are kept.
    family: TopicPath,
    revision: Revision,
    versions: Versions,
    /// The first so many versions are kept under this name instead. They are a topic's own, from before it shared a feed's.
    own: Option<(TopicPath, usize)>,
    /// That of the namespace's feeds, by which the family was chosen.
    feeds_revision: Revision,
}

impl Index {
    async fn of_topic(store: &impl Store, topic: &str) -> Result<Self, Failure> {
        let (own, (feeds, feeds_revision)) = tokio::try_join!(
            Self::own_of(store, topic),
            super::feed_record::read(store, namespace_of(topic))
        )?;
        let Some(family) = feeds.family_of(topic).filter(|&family| *family != own.family) else {
            return Ok(Self { feeds_revision, ..own });
        };
        let shared = Self::read(store, family).await?;
        let versions = Versions([&own.versions.0[..], &shared.versions.0].concat());
        Ok(Self { own: Some((own.family, own.versions.0.len())), versions, feeds_revision, ..shared })
    }

    fn own_count(&self) -> usize {
        self.own.as_ref().map_or(0, |&(_, count)| count)
    }

    /// Adds a version to the family.
    fn add(&self, topic: &str, schema: &Schema, summary: Summary) -> Result<Change, Refusal> {
        let before = Self {
            versions: Versions(self.versions.0[self.own_count()..].into()),
            family: self.family.clone(),
            own: None,
            ..*self
        };
        let put = Op::put(key::schema(&self.family, before.versions.0.len() as SchemaVersion), schema);
        let Change { txn, charge } = before.replace(before.versions.with(topic, summary)?, [put].into_iter());
        Ok(Change { txn: txn.guarded(key::feeds(namespace_of(topic)), self.feeds_revision), charge })
    }

    /// The index from which a request about this topic may delete.
    async fn deletable(store: &impl Store, topic: &str) -> Result<Self, Failure> {
        let index = Self::of_topic(store, topic).await?;
        if index.own.is_some() {
            let reason =
                format!("{topic} shares the schemas of the feed {}; delete them there", index.family);
            return Err(Refusal::Conflict(reason).into());
        }
        Ok(index)
    }

    /// A partitioned topic's partitions share its schemas.
    async fn own_of(store: &impl Store, topic: &str) -> Result<Self, Failure> {
        let Some((parent, _)) = partition_of(topic) else { return Self::read(store, topic).await };
        if !may_name_partition(topic) {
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
    pub async fn is_shared(&self, store: &impl CatalogueStore) -> Result<bool, Failure> {
        if self.versions.0.is_empty() {
            return Ok(false);
        }
        if records::feed::is_feed(&self.family) {
            return Ok(super::feed_record::read(store, namespace_of(&self.family))
                .await?
                .0
                .0
                .contains(&self.family));
        }
        let mut namesakes = Pages::under(key::topic(&format!("{}-partition-", self.family)));
        while let Some(page) = namesakes.next(store).await? {
            for item in page.iter() {
                if Index::own_of(store, &item.key[key::TOPICS.len()..]).await?.family == self.family {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Adds to a topic's creation that it has an index, if only an empty one, and so shares no namesake's.
    pub fn keep_apart(&self, mut txn: Txn) -> Txn {
        let key = key::schema_index(&self.family);
        txn.then.push(Op::put(key.clone(), &self.versions.0));
        txn.guarded(key, self.revision)
    }

    pub async fn read(store: &impl Store, family: &str) -> Result<Self, Failure> {
        let record = store.get(key::schema_index(family)).await?;
        let revision = revision_of(&record);
        Ok(Self {
            family: family.into(),
            own: None,
            feeds_revision: Revision::ABSENT,
            revision,
            versions: Versions(record.map(|record| record.value).unwrap_or_default()),
        })
    }

    /// Replaces the index, along with `ops` on the versions' own records.
    fn replace(&self, versions: Versions, ops: impl Iterator<Item = Op>) -> Change {
        let key = key::schema_index(&self.family);
        let write =
            if versions.0.is_empty() { Op::Delete(key.clone()) } else { Op::put(key.clone(), &versions.0) };
        let txn = Txn::of(ops.chain([write])).guarded(key, self.revision);
        Change { txn, charge: versions.cost(&self.family) - self.versions.cost(&self.family) }
    }

    /// Deletes every version, and leaves the first `numbers_kept` retired.
    pub fn clear(&self, numbers_kept: usize) -> Change {
        let deletes = self.versions.live().map(|(version, _)| Op::Delete(key::schema(&self.family, version)));
        self.replace(Versions(vec![None; numbers_kept]), deletes)
    }

    /// `None` if the version has been deleted since the index was read.
    async fn fetch(&self, store: &impl Store, version: SchemaVersion) -> Result<Option<Schema>, Failure> {
        let key = match (&self.own, version.checked_sub(self.own_count() as SchemaVersion)) {
            (Some((own, _)), None) => key::schema(own, version),
            (_, shared) => key::schema(&self.family, shared.unwrap_or(version)),
        };
        Ok(store.get(key).await?.map(|record| record.value))
    }

    /// The latest version that is this schema.
    async fn find(
        &self,
        store: &impl CatalogueStore,
        schema: &Schema,
        summary: Summary,
    ) -> Result<Option<SchemaVersion>, Failure> {
        if !Layout::matters_for(schema) {
            return Ok(self.versions.with_digest(summary.digest).next());
        }
        let alike: Vec<_> = self.versions.with_digest(summary.digest).collect();
        for version in alike {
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
    async fn check(
        &self,
        store: &impl CatalogueStore,
        new: &Schema,
        rule: Compatibility,
    ) -> Result<Result<(), String>, Failure> {
        let schema = new.clone();
        let mut verdict = store.compute(move || compatibility::check_alone(&schema)).await;
        for (version, _) in self.versions.live().rev().take(compatibility::versions_to_check(rule)) {
            if verdict.is_err() {
                break;
            }
            let Some(old) = self.fetch(store, version).await? else { continue };
            let new = new.clone();
            verdict = store.compute(move || compatibility::check(&new, &old, version, rule)).await;
        }
        Ok(verdict)
    }
}

/// The versions that have not been retired, in order.
pub async fn versions(
    store: &impl CatalogueStore,
    topic: &str,
) -> Result<Vec<(SchemaVersion, Schema)>, Failure> {
    let index = Index::of_topic(store, topic).await?;
    let mut versions = Vec::new();
    for (version, _) in index.versions.live() {
        versions.extend(index.fetch(store, version).await?.map(|schema| (version, schema)));
    }
    Ok(versions)
}

/// One version, or else the latest.
pub async fn get(
    store: &impl CatalogueStore,
    topic: &str,
    wanted: Option<SchemaVersion>,
) -> Result<(SchemaVersion, Schema), Failure> {
    let index = Index::of_topic(store, topic).await?;
    let found = index.versions.live().rfind(|&(version, _)| wanted.is_none_or(|wanted| wanted == version));
    let (version, _) = found.ok_or_else(|| missing(topic))?;
    let schema = index.fetch(store, version).await?.ok_or_else(|| missing(topic))?;
    Ok((version, schema))
}

/// The version that is this schema.
pub async fn version_of(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
) -> Result<SchemaVersion, Failure> {
    let summary = summarize(store, topic, schema).await?;
    Ok(Index::of_topic(store, topic)
        .await?
        .find(store, schema, summary)
        .await?
        .ok_or_else(|| missing(topic))?)
}

/// Whether a producer could bring this schema now.
pub async fn is_compatible(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
    rule: Compatibility,
) -> Result<bool, Failure> {
    let summary = summarize(store, topic, schema).await?;
    let index = Index::of_topic(store, topic).await?;
    Ok(index.find(store, schema, summary).await?.is_some() || index.check(store, schema, rule).await?.is_ok())
}

/// Forgets what every version was, but not its number. Messages that name one can no longer be decoded by it.
pub async fn retire(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
    loop {
        let index = Index::deletable(store, topic).await?;
        if store.commit(namespace_of(topic), index.clear(index.versions.0.len())).await? {
            return Ok(());
        }
    }
}

/// Forgets every version. The numbers will be given out again, so no message should still name one.
pub async fn remove(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
    loop {
        let index = Index::deletable(store, topic).await?;
        let mut change = index.clear(0);
        if index.family == topic
            && partition_of(topic).is_some()
            && store.get::<u32>(key::topic(topic)).await?.is_some()
        {
            // Without an index it would take its namesake's.
            change.txn.then.pop();
            change.txn.then.push(Op::put(key::schema_index(topic), &Versions(Vec::new()).0));
        }
        if store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
}

/// Refuses a client whose schema [`admit`] would store.
pub(super) async fn check_nothing_is_added(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
    usage: SchemaUse,
) -> Result<(), Failure> {
    let (summary, index) = (summarize(store, topic, schema).await?, Index::of_topic(store, topic).await?);
    let is_new = match usage {
        SchemaUse::Write => index.find(store, schema, summary).await?.is_none(),
        SchemaUse::Read => index.versions.live().next().is_none(),
    };
    let reason = "its namespace lets only administrators add a schema (isAllowAutoUpdateSchema)";
    if is_new { Err(unfit(topic, reason.into()).into()) } else { Ok(()) }
}

/// The version under which a client may use this schema. It is added if it is new and allowed.
pub async fn admit(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
    usage: SchemaUse,
    rule: Compatibility,
) -> Result<SchemaVersion, Failure> {
    let summary = summarize(store, topic, schema).await?;
    loop {
        let index = Index::of_topic(store, topic).await?;
        if let Some(version) = index.find(store, schema, summary).await? {
            return Ok(version);
        }
        index.check(store, schema, rule).await?.map_err(|reason| unfit(topic, reason))?;
        if let (SchemaUse::Read, Some((latest, _))) = (usage, index.versions.live().next_back()) {
            return Ok(latest);
        }
        let next = index.versions.0.len() as SchemaVersion;
        if store.commit(namespace_of(topic), index.add(topic, schema, summary)?).await? {
            return Ok(next);
        }
    }
}

/// Fails if the topic has a schema.
pub(super) async fn check_untyped(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
    if Index::of_topic(store, topic).await?.versions.live().next().is_none() {
        return Ok(());
    }
    let reason =
        format!("{topic} has a schema, and `schemaValidationEnforced` is set; give the producer a schema");
    Err(Refusal::IncompatibleSchema(reason).into())
}

async fn summarize(store: &impl CatalogueStore, topic: &str, schema: &Schema) -> Result<Summary, Refusal> {
    check_size(topic, schema)?;
    let bytes = schema.bytes();
    let digest = if bytes <= SMALL_BYTES_MAX {
        compatibility::digest(schema)
    } else {
        let schema = schema.clone();
        store.compute(move || compatibility::digest(&schema)).await
    };
    Ok(Summary { digest, bytes: bytes as u32 })
}

/// No partition has a number as high as a date or most serial numbers.
pub(super) fn may_name_partition(topic: &str) -> bool {
    partition_of(topic).is_some_and(|(_, index)| index < PARTITIONS_MAX)
}

fn missing(topic: &str) -> Refusal {
    Refusal::NotFound(format!("the topic {topic} has no such schema"))
}
