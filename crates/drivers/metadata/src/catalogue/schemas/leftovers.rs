//! The schemas that have been deleted, or are kept under a name which no topic has.
//!
//! Deleted ones stay for the messages that name them. They go when their namespace needs the room, or in time if their topic is gone.

use ledger::Revision;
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

/// Forgets those of all the topics that had been deleted by the revision `until`.
pub async fn forget_deleted(store: &impl CatalogueStore, until: Revision) -> Result<(), Failure> {
    let mut indexes = Indexes::under("");
    while let Some(kept) = indexes.next(store).await? {
        if kept.revision <= until && is_all_deleted(&kept) {
            forget(store, &kept).await?;
        }
    }
    Ok(())
}

/// Gives up a namespace's deleted schemas: those of topics that are gone if there are any, and else the others.
/// Returns whether there were any.
pub(super) async fn make_room(store: &impl CatalogueStore, namespace: &str) -> Result<bool, Failure> {
    let (prefix, mut has_any_gone) = (format!("{namespace}/"), false);
    let mut indexes = Indexes::under(&prefix);
    while let Some(kept) = indexes.next(store).await? {
        has_any_gone |= is_all_deleted(&kept) && forget(store, &kept).await?;
    }
    let mut indexes = Indexes::under(&prefix);
    while !has_any_gone && let Some(kept) = indexes.next(store).await? {
        let rest = kept.index.without_former();
        has_any_gone =
            rest != kept.index && store.commit(namespace, kept.replace(rest, change_of([]))).await?;
    }
    Ok(has_any_gone)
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
