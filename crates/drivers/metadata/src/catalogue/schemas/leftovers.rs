//! The schemas that are kept under a name which no topic has.
//!
//! Those of a deleted topic stay for its producers' resends. They go in time, or when their namespace needs the room.

use ledger::Revision;
use records::namespace_of;
use records::versions::SchemaIndex;

use super::kept::Kept;
use crate::catalogue::listing::Pages;
use crate::catalogue::usage::Change;
use crate::catalogue::{CatalogueStore, Failure};
use crate::key;

/// Forgets them, unless the name has become a topic's or they have changed since they were read.
pub(super) async fn forget(store: &impl CatalogueStore, kept: &Kept) -> Result<bool, Failure> {
    let Change { txn, charge } = kept.clear();
    let txn = txn.guarded(key::topic(&kept.name), Revision::ABSENT);
    store.commit(namespace_of(&kept.name), Change { txn, charge }).await
}

/// Forgets those of the topics whose paths begin with `prefix`, and that had been deleted by the revision `until`.
/// Returns whether any went.
pub async fn forget_deleted(
    store: &impl CatalogueStore,
    prefix: &str,
    until: Revision,
) -> Result<bool, Failure> {
    let is_due = |kept: &Kept| {
        kept.revision <= until
            && kept.index.is_former(0)
            && kept.index.is_of_deleted_topic()
            && !records::feed::is_feed(&kept.name)
    };
    forget_all(store, prefix, is_due).await
}

/// Forgets all that a namespace had at the revision `asked`, and what the deletion of its topics has left since.
pub async fn forget_with_namespace(
    store: &impl CatalogueStore,
    namespace: &str,
    asked: Revision,
) -> Result<(), Failure> {
    let is_due = |kept: &Kept| kept.revision <= asked || kept.index.is_of_deleted_topic();
    forget_all(store, &format!("{namespace}/"), is_due).await.map(drop)
}

async fn forget_all(
    store: &impl CatalogueStore,
    prefix: &str,
    is_due: impl Fn(&Kept) -> bool,
) -> Result<bool, Failure> {
    let (mut pages, mut has_any_gone) = (Pages::under(key::schema_index(prefix)), false);
    while let Some(page) = pages.next(store).await? {
        for item in page {
            let (name, index) = (item.key[key::SCHEMA_INDEXES.len()..].into(), item.decode::<SchemaIndex>()?);
            let kept = Kept { name, revision: item.revision, index };
            has_any_gone |= is_due(&kept) && forget(store, &kept).await?;
        }
    }
    Ok(has_any_gone)
}
