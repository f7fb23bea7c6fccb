//! What a cluster does after each cold start, before it writes a restore point or deletes from its bucket.
//!
//! A [copy](pack::copies) that runs while the original is stopped has a later roll call, like the original after a restart.
//! But if the original went on after it was copied, its restore points name generations that the copy has never opened.

use ledger::lineage::Provenance;
use ledger::{ClusterId, RollCallId};
use metadata::kv::Store;
use pack::{Bucket, backups, copies};

use crate::error::Error;
use crate::point::Point;

/// That a cluster has left its roll call in the bucket.
#[derive(Clone, Copy, Debug)]
pub struct Signature {
    /// Its roll call.
    pub roll_call: RollCallId,
    /// Whether another history of the cluster has ever been noticed there, so that nothing may be deleted.
    pub has_noticed_copy: bool,
}

/// Leaves the cluster's roll call in the bucket, once it is known whether the bucket has a history that the store lacks.
pub async fn sign(bucket: &impl Bucket, store: &impl Store, cluster: ClusterId) -> Result<Signature, Error> {
    let found = copies::roll_calls(bucket, cluster).await?;
    let roll_call = metadata::roll_call::read(store).await?.call.id;
    if !found.contains(&roll_call) && has_other_history(bucket, store, cluster).await? {
        copies::notice(bucket, cluster).await?;
    }
    Ok(Signature { roll_call, has_noticed_copy: copies::sign(bucket, cluster, roll_call, &found).await? })
}

async fn has_other_history(
    bucket: &impl Bucket,
    store: &impl Store,
    cluster: ClusterId,
) -> Result<bool, Error> {
    let Some(&newest) = backups::written(bucket, cluster).await?.last() else { return Ok(false) };
    let shards = match async { Point::read(bucket, cluster, newest).await?.records(bucket).await }.await {
        Err(pack::Error::Missing(_) | pack::Error::Damaged(_)) => return Ok(false),
        shards => shards?,
    };
    let mut undecided = None;
    for (shard, records) in shards {
        // A rebuilt store forgets empty generations, so only those with entries count.
        let last = records.last().and_then(|record| record.archive_name(shard));
        let Some(last) = last.filter(|name| name.home == cluster) else { continue };
        let status = metadata::seats::status(store, last.key).await?;
        match status.provenance {
            Provenance::Own | Provenance::CutShort => {}
            // The storage nodes have that history, or have yet to say so. A rebuild would bring it back.
            Provenance::Foreign if !has_gone_on(store, last.key).await? => undecided = Some(shard),
            Provenance::Foreign | Provenance::GivenUp => return Ok(true),
        }
    }
    undecided.map_or(Ok(false), |shard| Err(Error::BucketIsAhead(shard)))
}

async fn has_gone_on(store: &impl Store, key: ledger::Key) -> Result<bool, Error> {
    let is_over = metadata::roll_call::read(store).await?.call.is_over;
    Ok(is_over && !metadata::seats::status(store, key).await?.is_stopped)
}
