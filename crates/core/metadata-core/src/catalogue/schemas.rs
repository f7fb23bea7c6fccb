//! A topic's schemas. Each version is a record, and one more small record lists their digests and sizes. So a schema that the
//! topic has is recognised without reading any version, unless it has a [`records::Layout`]. Any other is read one at a time.

mod admission;
mod adoption;
mod floor;
mod index;
mod kept;
mod leftovers;
mod recognition;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use records::catalogue::Refusal;
use records::versions::Aside;
use records::{Schema, SchemaVersion, namespace_of};

pub(super) use self::admission::check_nothing_is_added;
pub use self::admission::{admit, is_compatible};
pub(super) use self::adoption::{Adoption, check_room, translation};
pub(super) use self::floor::lift_uploads;
use self::index::Index;
use self::kept::change_of;
pub(super) use self::kept::{Kept, may_name_partition};
pub use self::leftovers::forget_deleted;
pub(super) use self::leftovers::forget_with_namespace;
pub(super) use self::recognition::recognise;
use super::{CatalogueStore, Failure, feed_record};
use crate::key;

/// The versions that an administrator is shown: a feed's are all of its family's, and a source's are no other source's.
fn shown(index: &Index) -> BTreeSet<SchemaVersion> {
    let is_feed = index.source().is_none() && records::feed::is_feed(&index.family.name);
    let shared = if is_feed { index.of_family() } else { index.standing(None) };
    let versions = BTreeSet::from_iter(index.history().into_iter().chain(shared));
    match index.standing(Some(Aside::Adopted))[..] {
        // The whole fleet had this one before its feed.
        [common] if versions.is_empty() => [common].into(),
        _ => versions,
    }
}

/// The versions that have not been retired, in order.
pub async fn versions(
    store: &impl CatalogueStore,
    topic: &str,
) -> Result<Vec<(SchemaVersion, Schema)>, Failure> {
    let index = Index::of_topic(store, topic).await?;
    let mut versions = Vec::new();
    for version in shown(&index) {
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
    if wanted.is_none() && index.is_latest_in_doubt() {
        let reason = format!(
            "an earlier build did not note which of its feed's schemas {topic} has used last; connect a producer that \
             brings its own schema, or upload that"
        );
        return Err(Refusal::Conflict(reason).into());
    }
    let version = wanted.or_else(|| index.history().pop()).or_else(|| shown(&index).pop_last());
    let version =
        version.filter(|&version| index.summary(version).is_some()).ok_or_else(|| missing(topic))?;
    let schema = index.fetch(store, version).await?.ok_or_else(|| missing(topic))?;
    Ok((version, schema))
}

/// The same for an administrator, who is shown no version that has been deleted.
pub async fn get_undeleted(
    store: &impl CatalogueStore,
    topic: &str,
    version: SchemaVersion,
) -> Result<(SchemaVersion, Schema), Failure> {
    if Index::of_topic(store, topic).await?.is_former(version) {
        return Err(missing(topic).into());
    }
    get(store, topic, Some(version)).await
}

/// The version that is this schema.
pub async fn version_of(
    store: &impl CatalogueStore,
    topic: &str,
    schema: &Schema,
) -> Result<SchemaVersion, Failure> {
    let summary = admission::summarize(store, topic, schema).await?;
    let found = Index::of_topic(store, topic).await?.find(store, schema, summary).await?;
    Ok(found.ok_or_else(|| missing(topic))?)
}

/// What a request about this topic may delete.
async fn deletable(store: &impl CatalogueStore, topic: &str) -> Result<Kept, Failure> {
    let Index { family, own, .. } = Index::of_topic(store, topic).await?;
    if own.is_some() {
        let reason = format!("{topic} shares the schemas of the feed {}; delete them there", family.name);
        return Err(Refusal::Conflict(reason).into());
    }
    Ok(family)
}

/// Ends the history. Each version still decodes the messages that name it.
pub async fn delete(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
    set_aside(store, topic, Aside::Deleted).await
}

async fn set_aside(store: &impl CatalogueStore, topic: &str, how: Aside) -> Result<(), Failure> {
    loop {
        let kept = deletable(store, topic).await?;
        let change = kept.replace(kept.index.after_deletion(how), change_of([]));
        // Without an index, a topic that is named like a partition would take its namesake's.
        if kept.index.versions.0.is_empty() || store.commit(namespace_of(topic), change).await? {
            return Ok(());
        }
    }
}

/// The same, but if no topic or feed has the name, it also frees their room.
pub async fn remove(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
    loop {
        let kept = deletable(store, topic).await?;
        if store.get::<u32>(key::topic(&kept.name)).await?.is_some()
            || (records::feed::is_feed(&kept.name) && feed_record::is_in_use(store, &kept.name).await?)
        {
            return set_aside(store, topic, Aside::Former).await;
        }
        if let Some(source) = feed_record::any_source(store, &kept.name).await? {
            let reason = format!(
                "the messages of {source} may name these versions; delete the topics of {topic} first"
            );
            return Err(Refusal::Conflict(reason).into());
        }
        let is_done = if records::feed::is_feed(&kept.name) {
            leftovers::forget_feed(store, &kept).await?
        } else {
            leftovers::empty(store, &kept).await?
        };
        if is_done {
            return Ok(());
        }
    }
}

/// Fails if the topic has a schema.
pub(super) async fn check_untyped(store: &impl CatalogueStore, topic: &str) -> Result<(), Failure> {
    if !Index::of_topic(store, topic).await?.is_typed() {
        return Ok(());
    }
    let reason =
        format!("{topic} has a schema, and `schemaValidationEnforced` is set; give the producer a schema");
    Err(Refusal::IncompatibleSchema(reason).into())
}

fn missing(topic: &str) -> Refusal {
    Refusal::NotFound(format!("the topic {topic} has no such schema"))
}
