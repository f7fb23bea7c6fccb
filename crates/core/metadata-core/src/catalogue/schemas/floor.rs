//! A namespace's *floor* lies above every number that a forgotten index of it had given out. New indexes begin there.

use ledger::Revision;
use records::versions::SchemaIndex;
use records::{SchemaVersion, namespace_of};

use super::kept::Kept;
use crate::catalogue::Failure;
use crate::key;
use crate::kv::{Op, Store, Txn, revision_of};

pub async fn read(store: &impl Store, namespace: &str) -> Result<(SchemaVersion, Revision), Failure> {
    let record = store.get::<SchemaVersion>(key::schema_floor(namespace)).await?;
    let revision = revision_of(&record);
    Ok((record.map_or(0, |record| record.value), revision))
}

pub async fn raise(store: &impl Store, namespace: &str, to: SchemaVersion) -> Result<(), Failure> {
    loop {
        let (floor, revision) = read(store, namespace).await?;
        if floor >= to {
            return Ok(());
        }
        let key = key::schema_floor(namespace);
        store.transact(Txn::of([Op::put(key.clone(), &to)]).guarded(key, revision)).await?;
    }
}

/// Adds to a feed's declaration that what was uploaded to it gets new numbers, if the floor has risen since. Its sources
/// will name those numbers, and may have spent the old ones. No message can name them yet.
pub async fn lift_uploads(store: &impl Store, feed: &str, mut txn: Txn) -> Result<Txn, Failure> {
    let (floor, floor_revision) = read(store, namespace_of(feed)).await?;
    let Kept { index, revision, .. } = Kept::read(store, feed).await?;
    if index.end() > 0 && index.spent < floor {
        let lifted = SchemaIndex { spent: floor.max(index.end()), ..index };
        txn.then.push(Op::put(key::schema_index(feed), &lifted));
    }
    Ok(txn
        .guarded(key::schema_index(feed), revision)
        .guarded(key::schema_floor(namespace_of(feed)), floor_revision))
}
