//! Whether the bucket has every object that some records need.

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{ClosedGeneration, ShardId};
use metadata::kv::Store;
use pack::{Archive, Bucket, Depth};

use crate::error::Error;

const GENERATIONS_AT_ONCE: usize = 8;
pub(crate) const SHARDS_AT_ONCE: usize = 16;

/// Fails if the bucket lacks anything of which a running cluster has no other copy.
pub async fn examine_history(bucket: &impl Bucket, store: &impl Store, shards: u32) -> Result<(), Error> {
    let examine = |shard| async move {
        let mut records = metadata::seats::history(store, shard).await?;
        records.retain(|record| !record.is_on_disks());
        examine_shard(bucket, shard, &records).await
    };
    stream::iter(0..shards).map(ShardId).map(examine).buffer_unordered(SHARDS_AT_ONCE).try_collect().await
}

pub(crate) async fn examine_shard(
    bucket: &impl Bucket,
    shard: ShardId,
    records: &[ClosedGeneration],
) -> Result<(), Error> {
    let archive = &Archive::new(bucket.clone(), Default::default());
    let examine = |index: usize| async move {
        let Some(name) = records[index].archive_name(shard) else { return Ok(()) };
        Ok(archive.check(name, &records[index], Depth::SmallPacks).await?)
    };
    stream::iter(0..records.len()).map(examine).buffer_unordered(GENERATIONS_AT_ONCE).try_collect().await
}
