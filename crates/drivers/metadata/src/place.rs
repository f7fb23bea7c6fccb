//! Where each storage disk's files lie. That is in none of their bytes, so it tells a copy of them from the original.

use ledger::DiskId;
use ledger::catalogue_copy::Catalogue;

use crate::kv::{Op, Store, Txn};
use crate::{Error, copy, key};

/// A node says this at each start, before it signs a roll call.
pub async fn note(store: &impl Store, disk: DiskId, place: u64) -> Result<(), Error> {
    store.transact(Txn::of([Op::put(key_of(disk), &place)])).await.map(drop)
}

/// Whether the disk is known to lie elsewhere than when `earlier` was copied from the store.
pub async fn has_changed(store: &impl Store, earlier: &Catalogue, disk: DiskId) -> Result<bool, Error> {
    let Some(before) = copy::record::<u64>(earlier, &key_of(disk))? else { return Ok(false) };
    Ok(store.get::<u64>(key_of(disk)).await?.is_some_and(|now| now.value != before))
}

fn key_of(disk: DiskId) -> String {
    format!("{}{disk}", key::PLACES)
}
