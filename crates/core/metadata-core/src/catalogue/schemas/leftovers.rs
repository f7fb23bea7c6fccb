//! The schemas that have been deleted, or are kept under a name which no topic has.
//!
//! Deleted ones stay for the messages that name them. They go when their namespace needs the room, or in time if their topic is gone.
//! Their numbers are never given out again: an *emptied* index still counts them, and the [floor] rises above one that is forgotten.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use ledger::Revision;
use records::catalogue::Refusal;
use records::quota::Amounts;
use records::versions::SchemaIndex;
use records::{feed, namespace_of};

use super::floor;
use super::kept::{Kept, change_of};
use crate::catalogue::listing::Pages;
use crate::catalogue::usage::Change;
use crate::catalogue::{CatalogueStore, Failure, feed_record, quota};
use crate::key;
use crate::kv::Item;

/// A caller that needs room looks whether it has enough after so many.
const FORGOTTEN_AT_ONCE: usize = 32;
/// So many indexes of a namespace that is deleted are forgotten side by side.
const FORGOTTEN_TOGETHER: usize = if cfg!(test) { 2 } else { 256 };
/// Of one namespace. Where more topics come and go, their indexes would fill the store.
pub(super) const EMPTIED_MAX: usize = if cfg!(test) { 4 } else { 10_000 };

/// Replaces an index, unless the name has become a topic's or the index has changed since it was read.
async fn replace_unused(
    store: &impl CatalogueStore,
    kept: &Kept,
    index: SchemaIndex,
    change: Change,
) -> Result<bool, Failure> {
    let Change { txn, charge } = kept.replace(index, change);
    let txn = txn.guarded(key::topic(&kept.name), Revision::ABSENT);
    store.commit(namespace_of(&kept.name), Change { txn, charge }).await
}

/// Deletes the schemas of a name that no topic has, and keeps the count of their numbers.
pub(super) async fn empty(store: &impl CatalogueStore, kept: &Kept) -> Result<bool, Failure> {
    let emptied = SchemaIndex { spent: kept.index.end(), ..SchemaIndex::default() };
    replace_unused(store, kept, emptied, change_of([])).await
}

/// Deletes the index too.
async fn forget(store: &impl CatalogueStore, kept: &Kept, change: Change) -> Result<bool, Failure> {
    if store.get::<u32>(key::topic(&kept.name)).await?.is_some() {
        return Ok(false);
    }
    floor::raise(store, namespace_of(&kept.name), kept.index.end()).await?;
    replace_unused(store, kept, SchemaIndex::default(), change).await
}

/// A deleted feed's sources go on numbering by its index.
fn is_all_deleted(kept: &Kept) -> bool {
    kept.index.end() > 0 && kept.index.is_of_deleted_topic() && !feed::is_feed(&kept.name)
}

/// Empties the indexes of the topics whose paths begin with `prefix`, and that had been deleted by the revision `until`.
pub async fn forget_deleted(
    store: &impl CatalogueStore,
    prefix: &str,
    until: Revision,
) -> Result<(), Failure> {
    let (mut indexes, mut counts) = (Indexes::under(prefix), BTreeMap::<String, usize>::new());
    while let Some(kept) = indexes.next(store).await? {
        if kept.revision > until || !is_all_deleted(&kept) {
            continue;
        }
        let count = counts.entry(namespace_of(&kept.name).into()).or_default();
        *count += 1;
        let is_forgotten = *count > EMPTIED_MAX && forget_unless_source(store, &kept).await?;
        if !is_forgotten && !kept.index.versions.0.is_empty() {
            empty(store, &kept).await?;
        }
    }
    Ok(())
}

/// Commits a change, and gives up as many deleted schemas as the quota demands: first those of topics that are gone.
pub(super) async fn commit_with_room(
    store: &impl CatalogueStore,
    namespace: &str,
    Change { txn, charge }: Change,
) -> Result<bool, Failure> {
    let (prefix, mut has_more, mut will_fit) = (format!("{namespace}/"), true, false);
    loop {
        let verdict = store.commit(namespace, Change { txn: txn.clone(), charge }).await;
        if !has_more || !matches!(verdict, Err(Failure::Refused(Refusal::OverLimit(_)))) {
            return verdict;
        }
        // It is tried again even after a step that finds nothing, since another caller may just have made the room.
        will_fit = will_fit || could_fit(store, namespace, charge).await?;
        has_more = will_fit && (forget_some(store, &prefix).await? || retire_some(store, &prefix).await?);
    }
}

/// Whether the quota would have room without all that may be given up. A change that is refused must cost nobody anything.
async fn could_fit(store: &impl CatalogueStore, namespace: &str, charge: Amounts) -> Result<bool, Failure> {
    let feeds = feed_record::read(store, namespace).await?.0;
    let (mut indexes, mut needed) = (Indexes::under(&format!("{namespace}/")), charge);
    while let Some(kept) = indexes.next(store).await? {
        let goes = is_all_deleted(&kept)
            && feeds.family_of(&kept.name).is_none()
            && store.get::<u32>(key::topic(&kept.name)).await?.is_none();
        let rest = if goes { SchemaIndex::default() } else { kept.index.without_former() };
        needed = needed + rest.cost(&kept.name) - kept.index.cost(&kept.name);
        if needed.schema_bytes <= 0 && has_room(store, namespace, needed).await? {
            return Ok(true);
        }
    }
    has_room(store, namespace, needed).await
}

async fn has_room(store: &impl CatalogueStore, namespace: &str, needed: Amounts) -> Result<bool, Failure> {
    let report = quota::report(store, namespace).await?;
    Ok(report.used.schema_bytes + needed.schema_bytes <= report.quota.schema_bytes)
}

/// Forgets the indexes of some topics that are gone. Returns false if there is none.
async fn forget_some(store: &impl CatalogueStore, prefix: &str) -> Result<bool, Failure> {
    let (mut indexes, mut count) = (Indexes::under(prefix), 0);
    while count < FORGOTTEN_AT_ONCE
        && let Some(kept) = indexes.next(store).await?
    {
        count += usize::from(is_all_deleted(&kept) && forget_unless_source(store, &kept).await?);
    }
    Ok(count > 0)
}

/// A source's index stays, since the numbers by which that source names its feed's versions depend on it.
async fn forget_unless_source(store: &impl CatalogueStore, kept: &Kept) -> Result<bool, Failure> {
    let namespace = namespace_of(&kept.name);
    let (feeds, revision) = feed_record::read(store, namespace).await?;
    let mut change = change_of([]);
    change.txn = change.txn.guarded(key::feeds(namespace), revision);
    Ok(feeds.family_of(&kept.name).is_none() && forget(store, kept, change).await?)
}

/// Retires the deleted versions of one index. Returns false if none has any.
async fn retire_some(store: &impl CatalogueStore, prefix: &str) -> Result<bool, Failure> {
    let mut indexes = Indexes::under(prefix);
    while let Some(kept) = indexes.next(store).await? {
        let rest = kept.index.without_former();
        if rest != kept.index {
            store.commit(namespace_of(&kept.name), kept.replace(rest, change_of([]))).await?;
            return Ok(true);
        }
    }
    Ok(false)
}

/// Forgets the index of a deleted feed, and then those that its deleted sources have left.
pub(super) async fn forget_feed(store: &impl CatalogueStore, family: &Kept) -> Result<bool, Failure> {
    if family.index.end() == 0 {
        return Ok(true);
    }
    let feeds = feed_record::read(store, namespace_of(&family.name)).await?.0;
    if !feeds.0.contains(&family.name) {
        // It has had no sources, and the topics under its prefix may be another feed's.
        return forget(store, family, change_of([])).await;
    }
    let (prefix, is_source) =
        (feed::prefix(&family.name), |kept: &Kept| feed::covers(&family.name, &kept.name));
    let end =
        highest(store, prefix, |kept| is_source(kept).then(|| kept.index.end())).await? + count_of(family);
    floor::raise(store, namespace_of(&family.name), end).await?;
    // What was uploaded to a feed within it would otherwise come into force, under numbers that are now spent.
    let is_hidden = |kept: &Kept| {
        kept.name != family.name
            && feed::is_feed(&kept.name)
            && feeds.family_of(&kept.name) == Some(&family.name)
    };
    forget_all(store, prefix, is_hidden).await?;
    if !forget(store, family, change_of([])).await? {
        return Ok(false);
    }
    forget_all(store, prefix, is_source).await.and(Ok(true))
}

/// Forgets all that a namespace had at the revision `asked`, and what the deletion of its topics has left since.
pub async fn forget_with_namespace(
    store: &impl CatalogueStore,
    namespace: &str,
    asked: Revision,
) -> Result<(), Failure> {
    let prefix = &format!("{namespace}/");
    let goes = |kept: &Kept| kept.revision <= asked || kept.index.is_of_deleted_topic();
    // A source has numbered its feed's versions on from its own.
    let of_feeds =
        highest(store, prefix, |kept| (goes(kept) && feed::is_feed(&kept.name)).then(|| count_of(kept)))
            .await?;
    let of_topics =
        highest(store, prefix, |kept| (goes(kept) && !feed::is_feed(&kept.name)).then(|| kept.index.end()))
            .await?;
    floor::raise(store, namespace, of_feeds + of_topics).await?;
    // The floor is above them all now, so they may go in any order, and share their transactions.
    let (mut indexes, mut some) = (Indexes::under(prefix), Vec::new());
    loop {
        let next = indexes.next(store).await?;
        let is_last = next.is_none();
        some.extend(next.filter(goes));
        if is_last || some.len() == FORGOTTEN_TOGETHER {
            try_join_all(some.iter().map(|kept| forget(store, kept, change_of([])))).await?;
            some.clear();
        }
        if is_last {
            return Ok(());
        }
    }
}

fn count_of(kept: &Kept) -> u64 {
    kept.index.versions.0.len() as u64
}

async fn highest(
    store: &impl CatalogueStore,
    prefix: &str,
    number_of: impl Fn(&Kept) -> Option<u64>,
) -> Result<u64, Failure> {
    let (mut indexes, mut highest) = (Indexes::under(prefix), 0);
    while let Some(kept) = indexes.next(store).await? {
        highest = highest.max(number_of(&kept).unwrap_or(0));
    }
    Ok(highest)
}

async fn forget_all(
    store: &impl CatalogueStore,
    prefix: &str,
    goes: impl Fn(&Kept) -> bool,
) -> Result<(), Failure> {
    let mut indexes = Indexes::under(prefix);
    while let Some(kept) = indexes.next(store).await? {
        if goes(&kept) {
            forget(store, &kept, change_of([])).await?;
        }
    }
    Ok(())
}

/// The indexes of the paths with one prefix.
struct Indexes {
    pages: Pages,
    page: std::vec::IntoIter<Item>,
}

impl Indexes {
    fn under(prefix: &str) -> Self {
        Self { pages: Pages::under(key::schema_index(prefix)), page: Vec::new().into_iter() }
    }

    async fn next(&mut self, store: &impl CatalogueStore) -> Result<Option<Kept>, Failure> {
        loop {
            if let Some(item) = self.page.next() {
                let name = &item.key[key::SCHEMA_INDEXES.len()..];
                return Ok(Some(Kept::new(name, item.revision, item.decode()?)));
            }
            let Some(page) = self.pages.next(store).await? else { return Ok(None) };
            self.page = page.into_iter();
        }
    }
}
