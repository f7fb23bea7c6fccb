//! The schemas that have been deleted, or are kept under a name which no topic has.
//!
//! Deleted ones stay for the messages that name them. They go when their namespace needs the room, or in time if their topic is gone.

use ledger::Revision;
use records::catalogue::Refusal;
use records::namespace_of;

use super::kept::{Kept, change_of};
use crate::catalogue::listing::Pages;
use crate::catalogue::usage::Change;
use crate::catalogue::{CatalogueStore, Failure};
use crate::key;
use crate::kv::Item;

/// Forgets them, unless the name has become a topic's or they have changed since they were read.
pub(super) async fn forget(store: &impl CatalogueStore, kept: &Kept) -> Result<bool, Failure> {
    let Change { txn, charge } = kept.clear();
    let txn = txn.guarded(key::topic(&kept.name), Revision::ABSENT);
    store.commit(namespace_of(&kept.name), Change { txn, charge }).await
}

/// A deleted feed's sources go on numbering by its index.
fn is_all_deleted(kept: &Kept) -> bool {
    kept.index.is_former(0) && kept.index.is_of_deleted_topic() && !records::feed::is_feed(&kept.name)
}

/// Forgets those of the topics whose paths begin with `prefix`, and that had been deleted by the revision `until`.
pub async fn forget_deleted(
    store: &impl CatalogueStore,
    prefix: &str,
    until: Revision,
) -> Result<(), Failure> {
    let mut indexes = Indexes::under(prefix);
    while let Some(kept) = indexes.next(store).await? {
        if kept.revision <= until && is_all_deleted(&kept) {
            forget(store, &kept).await?;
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
    let (prefix, mut has_forgotten, mut has_more) = (format!("{namespace}/"), false, true);
    loop {
        let verdict = store.commit(namespace, Change { txn: txn.clone(), charge }).await;
        if !has_more || !matches!(verdict, Err(Failure::Refused(Refusal::OverLimit(_)))) {
            return verdict;
        }
        // It is tried again even after a step that finds nothing, since another caller may just have made the room.
        if std::mem::replace(&mut has_forgotten, true) {
            has_more = retire_some(store, &prefix).await?;
        } else {
            forget_deleted(store, &prefix, Revision(u64::MAX)).await?;
        }
    }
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

/// Forgets all that a namespace had at the revision `asked`, and what the deletion of its topics has left since.
pub async fn forget_with_namespace(
    store: &impl CatalogueStore,
    namespace: &str,
    asked: Revision,
) -> Result<(), Failure> {
    let mut indexes = Indexes::under(&format!("{namespace}/"));
    while let Some(kept) = indexes.next(store).await? {
        if kept.revision <= asked || kept.index.is_of_deleted_topic() {
            forget(store, &kept).await?;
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
                let name = item.key[key::SCHEMA_INDEXES.len()..].into();
                return Ok(Some(Kept { name, revision: item.revision, index: item.decode()? }));
            }
            let Some(page) = self.pages.next(store).await? else { return Ok(None) };
            self.page = page.into_iter();
        }
    }
}
