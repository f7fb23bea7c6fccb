//! The number by which a cluster knows its bucket.

use ledger::Revision;

use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// `None` before the first upload.
pub async fn identity(store: &impl Store) -> Result<Option<u64>, Error> {
    Ok(store.get(key::BUCKET.into()).await?.map(|record| record.value))
}

/// Records it, unless another broker has been first. Returns the one that counts.
pub async fn record_identity(store: &impl Store, identity: u64) -> Result<u64, Error> {
    let txn = Txn::of([Op::put(key::BUCKET.into(), &identity)]);
    let outcome = store
        .transact(txn.guarded(key::BUCKET.into(), Revision::ABSENT).or_else(Op::Get(key::BUCKET.into())))
        .await?;
    Ok(if outcome.guards_held { identity } else { outcome.record(0)?.map_or(identity, |first| first.value) })
}
