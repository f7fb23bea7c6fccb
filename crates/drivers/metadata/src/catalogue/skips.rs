//! The notes of skips whose callers may not have had their answers.
//!
//! Java's admin library silently repeats a request whose connection breaks, and a skip by a count would then be made twice.
//! So a skip is noted before it is made, and the note is removed once the answer has left.

use ledger::Revision;

use super::Failure;
use crate::key;
use crate::kv::{Op, Store, Txn};

/// The most notes that one look finds.
const PAGE_NOTES: usize = 1024;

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

/// Some of the notes that there are.
pub async fn some(store: &impl Store) -> Result<Vec<Note>, Failure> {
    let page = Op::Page { prefix: key::SKIPS.into(), from: key::SKIPS.into(), limit: PAGE_NOTES };
    let items = store.transact(Txn::of([page])).await?.reads.swap_remove(0);
    Ok(items.into_iter().map(|item| Note { key: item.key, revision: item.revision }).collect())
}
