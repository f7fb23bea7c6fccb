//! Which feeds a namespace has. They are in one record, so that no two that overlap can be declared at once.
//!
//! Whatever adds a schema is guarded by that record too. So once a feed is in it, its sources' own versions never change.

use ledger::Revision;
use records::catalogue::Refusal;
use records::feed::Feeds;
use records::namespace_of;

use super::listing::Pages;
use super::{CatalogueStore, Failure};
use crate::key;
use crate::kv::{Store, revision_of};

pub(super) async fn read(store: &impl Store, namespace: &str) -> Result<(Feeds, Revision), Failure> {
    let record = store.get::<Feeds>(key::feeds(namespace)).await?;
    let revision = revision_of(&record);
    Ok((record.map(|record| record.value).unwrap_or_default(), revision))
}

pub(super) async fn is_declared(store: &impl Store, topic: &str) -> Result<bool, Failure> {
    let (Feeds(declared), _) = read(store, namespace_of(topic)).await?;
    Ok(declared.iter().any(|feed| feed == topic))
}

/// Whether any feed exists that shares the schemas which are kept under this one's name.
pub(super) async fn is_in_use(store: &impl Store, family: &str) -> Result<bool, Failure> {
    let (Feeds(declared), _) = read(store, namespace_of(family)).await?;
    for feed in declared {
        if records::feed::includes(family, &feed) && store.get::<u32>(key::topic(&feed)).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a feed has so many partitions, which is one for each shard.
pub(super) async fn is_count_of_feeds(store: &impl Store, partitions: u32) -> Result<bool, Failure> {
    let settings = store.get::<ledger::ClusterSettings>(key::CLUSTER.into()).await?;
    Ok(settings.is_none_or(|settings| settings.value.shards == partitions))
}

/// A topic that shares the schemas of this feed, if it is one and has any. It may have been deleted.
pub(super) async fn any_source(store: &impl CatalogueStore, feed: &str) -> Result<Option<String>, Failure> {
    if !is_declared(store, feed).await? {
        return Ok(None);
    }
    let mut pages = Pages::under(key::topic(records::feed::prefix(feed)));
    while let Some(page) = pages.next(store).await? {
        let mut paths = page.iter().map(|item| &item.key[key::TOPICS.len()..]);
        if let Some(source) = paths.find(|path| records::feed::covers(feed, path)) {
            return Ok(Some(source.into()));
        }
    }
    Ok(None)
}

/// Refuses a topic that has a feed's name and [cannot be told from one](records::Sharding).
pub(super) async fn check_lookalike(store: &impl Store, topic: &str, partitions: u32) -> Result<(), Failure> {
    if is_declared(store, topic).await? || !is_count_of_feeds(store, partitions).await? {
        return Ok(());
    }
    let reason =
        format!("{topic} would be taken for a feed; have the build that created it move its messages");
    Err(Refusal::Conflict(reason).into())
}
