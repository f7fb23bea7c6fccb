//! The notes of skips whose callers may not have had their answers.
//!
//! Java's admin library silently repeats a request whose connection breaks, and a skip by a count would then be made twice.
//! So a skip is noted before it is made, and the note is removed once the answer has left.

use ledger::Revision;
use records::catalogue::Refusal;
use records::namespace_of;

use super::listing::Pages;
use super::{CatalogueStore, Failure};
use crate::key;
use crate::kv::{Op, Store, Txn};

/// About the most notes that a namespace may have. They outlive their subscriptions, so nothing else bounds them.
const NOTES_MAX: usize = 1024;

/// One skip's note.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    key: String,
    revision: Revision,
}

/// Notes a skip. If the subscription has a note already, that one is the error.
pub async fn note(
    store: &impl Store,
    topic: &str,
    subscription: &str,
) -> Result<Result<Note, Note>, Failure> {
    let key = key::skip(topic, subscription);
    let prefix = format!("{}{}/", key::SKIPS, namespace_of(topic));
    let page = Op::Page { from: prefix.clone(), prefix, limit: NOTES_MAX };
    let read = store.transact(Txn::of([page, Op::Get(key.clone())])).await?;
    if read.reads[0].len() == NOTES_MAX && read.reads[1].is_empty() {
        let reason = "the callers of too many skips in this namespace have left without their answers; \
                      try again in twenty minutes, or reset the subscription to an id";
        return Err(Refusal::NotNow(reason.into()).into());
    }
    let txn = Txn::of([Op::put(key.clone(), &())]).guarded(key.clone(), Revision::ABSENT);
    let outcome = store.transact(txn.or_else(Op::Get(key.clone()))).await?;
    Ok(match outcome.reads.iter().flatten().next() {
        Some(earlier) => Err(Note { key, revision: earlier.revision }),
        None => Ok(Note { key, revision: outcome.revision }),
    })
}

/// Removes this very note, if it is still there.
pub async fn remove(store: &impl Store, Note { key, revision }: Note) -> Result<(), Failure> {
    store.transact(Txn::of([Op::Delete(key.clone())]).guarded(key, revision)).await?;
    Ok(())
}

/// Every note that there is.
pub async fn all(store: &impl CatalogueStore) -> Result<Vec<Note>, Failure> {
    let (mut pages, mut all) = (Pages::under(key::SKIPS.into()), Vec::new());
    while let Some(page) = pages.next(store).await? {
        all.extend(page.into_iter().map(|item| Note { key: item.key, revision: item.revision }));
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, ClusterSettings};

    use super::*;
    use crate::{MemoryStore, at_once};

    #[test]
    fn a_namespace_has_only_so_many_notes_and_all_are_found() {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 1,
            replication: Default::default(),
        });
        let note = |topic, n: usize| at_once(async { Ok(note(&store, topic, &n.to_string()).await) });
        (0..NOTES_MAX).for_each(|n| assert!(matches!(note("a/b/t", n), Ok(Ok(_)))));
        assert!(note("a/b/u", 0).is_err());
        assert!(matches!(note("a/b/t", 0), Ok(Err(_))));
        assert!(matches!(note("a/bc/t", 0), Ok(Ok(_))));
        assert_eq!(at_once(async { Ok(all(&store).await) }).unwrap().len(), NOTES_MAX + 1);
    }
}
