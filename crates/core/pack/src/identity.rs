//! Telling a cluster's bucket from any other.
//!
//! Brokers with different buckets would each archive what the others cannot read, and the disks would let it go. So the
//! first upload leaves a random number both in the bucket and in the metadata store, and a bucket without that number
//! takes no upload. A copy of the bucket has it too.

use ledger::ClusterId;

use crate::bucket::Bucket;
use crate::error::{Error, Result};

/// The bucket's number, which becomes `random` if it has none yet.
pub async fn establish(bucket: &impl Bucket, cluster: ClusterId, random: u64) -> Result<u64> {
    bucket.create(&object(cluster), format!("{random}\n").into()).await?;
    read(bucket, cluster).await?.ok_or_else(|| Error::Damaged(object(cluster)))
}

/// Fails unless the bucket has the number that the metadata store has `recorded`.
pub async fn confirm(bucket: &impl Bucket, cluster: ClusterId, recorded: u64) -> Result<()> {
    let is_same = bucket.size(&label_of(cluster, recorded)).await?.is_some()
        || read(bucket, cluster).await? == Some(recorded);
    is_same.then_some(()).ok_or_else(|| Error::OtherBucket(object(cluster), recorded))
}

/// Puts the number of a confirmed bucket into an object's name too. That is the oldest object there, and a store which has
/// moved it to a cold class shows its name but not its contents. Returns whether the store honours conditional writes.
pub async fn label(bucket: &impl Bucket, cluster: ClusterId, recorded: u64) -> Result<bool> {
    let name = label_of(cluster, recorded);
    Ok(!bucket.create(&name, Default::default()).await? || !bucket.create(&name, Default::default()).await?)
}

fn label_of(cluster: ClusterId, number: u64) -> String {
    format!("{}-{number}", object(cluster))
}

async fn read(bucket: &impl Bucket, cluster: ClusterId) -> Result<Option<u64>> {
    Ok(bucket
        .get(&object(cluster))
        .await?
        .and_then(|text| String::from_utf8_lossy(&text).trim().parse().ok()))
}

fn object(cluster: ClusterId) -> String {
    format!("{cluster}/identity")
}
