//! The records of shards that were restored from a bucket.
//!
//! A rebuild takes a shard's records from the contents of its newest generation. Until a restored shard is first opened
//! it has none, so the storage nodes keep its records in their [copies of the catalogue](crate::copy) instead. Nothing
//! changes those before contents are confirmed, and so a snapshot of them needs no updates.

use ledger::catalogue_copy::{Catalogue, Write};
use ledger::{ClosedGeneration, ShardId, ShardRecord};

use crate::kv::{GETS_MAX, Op, Store, Txn};
use crate::{Error, copy, key};

/// The restored shards that have no closed generation of this cluster's, and so may have no contents on any disk.
pub async fn shards(store: &impl Store) -> Result<Vec<ShardId>, Error> {
    let Some(inherited) = store.get::<Vec<ShardId>>(key::INHERITED_SHARDS.into()).await? else {
        return Ok(Vec::new());
    };
    let mut undescribed = Vec::new();
    for shards in inherited.value.chunks(GETS_MAX) {
        let records = store.transact(Txn::of(shards.iter().map(|&shard| Op::Get(key::shard(shard))))).await?;
        let mut first_own = Txn::default();
        for (place, &shard) in shards.iter().enumerate() {
            let first = records.record::<ShardRecord>(place)?.map(|record| record.value.given_up_below);
            let from = key::closed(shard, first.unwrap_or_default());
            first_own.then.push(Op::Page { prefix: key::closed_of(shard), from, limit: 1 });
        }
        for (&shard, found) in shards.iter().zip(store.transact(first_own).await?.reads) {
            undescribed.extend(found.is_empty().then_some(shard));
        }
    }
    Ok(undescribed)
}

/// What a copy must have of such a shard. Its own record shows that the copy has all the others, even if there are none.
pub async fn records(store: &impl Store, shard: ShardId) -> Result<Vec<(String, Write)>, Error> {
    let read = store.transact(Txn::of([Op::Get(key::shard(shard)), Op::List(key::closed_of(shard))])).await?;
    // A damaged record must not keep the catalogue from being copied. A rebuild then names the shard.
    Ok(read.reads.into_iter().flatten().map(copy::write_of).collect::<Result<_, _>>().unwrap_or_default())
}

/// The shard's closed generations, if this copy has them.
pub(crate) fn closed_in(
    catalogue: &Catalogue,
    shard: ShardId,
) -> Result<Option<Vec<ClosedGeneration>>, Error> {
    if !catalogue.contains_key(&key::shard(shard)) {
        return Ok(None);
    }
    copy::items(catalogue, &key::closed_of(shard)).map(|item| item.decode().map(Some)).collect()
}
