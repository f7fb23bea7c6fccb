//! The number by which a cluster knows its bucket, and how recent its backup there is.

use ledger::{Revision, WallTime};

use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// `None` before the first upload.
pub async fn identity(store: &impl Store) -> Result<Option<u64>, Error> {
    Ok(store.get(key::BUCKET.into()).await?.map(|record| record.value))
}

/// Records it, unless another broker has been first. Returns the one that counts.
pub async fn record_identity(store: &impl Store, identity: u64) -> Result<u64, Error> {
    record_first(store, key::BUCKET, identity).await
}

/// The time of the newest restore point. If there has been none, it is the `now` of the first caller.
pub async fn backed_up_at(store: &impl Store, now: WallTime) -> Result<WallTime, Error> {
    record_first(store, key::BACKED_UP, now.0).await.map(WallTime)
}

pub async fn note_backed_up(store: &impl Store, at: WallTime) -> Result<(), Error> {
    store.transact(Txn::of([Op::put(key::BACKED_UP.into(), &at.0)])).await.map(drop)
}

async fn record_first(store: &impl Store, key: &str, number: u64) -> Result<u64, Error> {
    let txn = Txn::of([Op::put(key.into(), &number)]).guarded(key.into(), Revision::ABSENT);
    let outcome = store.transact(txn.or_else(Op::Get(key.into()))).await?;
    Ok(if outcome.guards_held { number } else { outcome.record(0)?.map_or(number, |first| first.value) })
}
