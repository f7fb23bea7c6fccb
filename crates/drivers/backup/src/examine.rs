//! Whether the bucket has every byte that some records need. An object's size does not show that, so all are read.

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{ClosedGeneration, ShardId};
use metadata::kv::Store;
use pack::{Archive, Bucket, Depth};
use tokio::sync::Semaphore;

use crate::error::Error;

const GENERATIONS_AT_ONCE: usize = 8;
pub(crate) const SHARDS_AT_ONCE: usize = 16;
/// A generation is read one pack at a time, and a pack is about this large at most.
const PACK_BYTES: u32 = 16 << 20;
const BYTES_AT_ONCE: usize = 8 * PACK_BYTES as usize;

/// Fails if the bucket lacks anything of which a running cluster has no other copy.
pub async fn examine_history(bucket: &impl Bucket, store: &impl Store, shards: u32) -> Result<(), Error> {
    let examiner = &Examiner::new(bucket);
    let examine = |shard| async move {
        let mut records = metadata::seats::history(store, shard).await?;
        records.retain(|record| !record.is_on_disks());
        examiner.examine_shard(shard, &records).await
    };
    stream::iter(0..shards).map(ShardId).map(examine).buffer_unordered(SHARDS_AT_ONCE).try_collect().await
}

/// Reads many small generations at once, but few large ones.
pub(crate) struct Examiner<'a, B> {
    bucket: &'a B,
    room: Semaphore,
}

impl<'a, B: Bucket> Examiner<'a, B> {
    pub fn new(bucket: &'a B) -> Self {
        Self { bucket, room: Semaphore::new(BYTES_AT_ONCE) }
    }

    pub async fn examine_shard(&self, shard: ShardId, records: &[ClosedGeneration]) -> Result<(), Error> {
        let archive = &Archive::new(self.bucket.clone(), Default::default());
        let examine = |index: usize| async move {
            let record = &records[index];
            let Some(name) = record.archive_name(shard) else { return Ok(()) };
            let bytes: u64 = record.ledgers.values().map(|extent| extent.bytes).sum();
            let _room = self.room.acquire_many(bytes.min(PACK_BYTES.into()) as u32).await;
            Ok(archive.check(name, record, Depth::Bytes).await?)
        };
        stream::iter(0..records.len()).map(examine).buffer_unordered(GENERATIONS_AT_ONCE).try_collect().await
    }
}
