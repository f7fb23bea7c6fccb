//! A namespace's *floor* lies above every number that a forgotten index of it had given out. New indexes begin there.

use ledger::Revision;
use records::SchemaVersion;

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
