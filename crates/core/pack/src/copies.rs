//! Noticing that a copy of the cluster, made from its disks, uses the same folder of the bucket.
//!
//! Each would delete what only the other needs. But a copy begins with a roll call of its own. So brokers leave their
//! roll call's ID in the bucket, and one that finds an ID which is not before its own stops all deleting, for both.

use ledger::{ClusterId, RollCallId};

use crate::bucket::Bucket;
use crate::error::Result;

/// Removing this folder lets deleting go on.
pub fn folder(cluster: ClusterId) -> String {
    format!("{cluster}/roll-calls")
}

/// Those under which the bucket has been used.
pub async fn roll_calls(bucket: &impl Bucket, cluster: ClusterId) -> Result<Vec<RollCallId>> {
    let parse = |object: &String| u64::from_str_radix(object.rsplit('/').next()?, 16).ok().map(RollCallId);
    Ok(bucket.list(&folder(cluster)).await?.iter().filter_map(parse).collect())
}

/// Leaves the cluster's `own` roll call, which must have been read after the others were `found`. Returns whether a copy
/// has ever been noticed.
pub async fn sign(
    bucket: &impl Bucket,
    cluster: ClusterId,
    own: RollCallId,
    found: &[RollCallId],
) -> Result<bool> {
    if !found.contains(&own) {
        bucket.put(&format!("{}/{own}", folder(cluster)), Default::default()).await?;
    }
    if found.iter().any(|&other| other != own && other.next(0) > own) {
        notice(bucket, cluster).await?;
    }
    is_noticed(bucket, cluster).await
}

/// Stops all deleting.
pub async fn notice(bucket: &impl Bucket, cluster: ClusterId) -> Result<()> {
    bucket.put(&marker(cluster), Default::default()).await
}

/// Whether nothing may be deleted because of a copy.
pub async fn is_noticed(bucket: &impl Bucket, cluster: ClusterId) -> Result<bool> {
    Ok(bucket.size(&marker(cluster)).await?.is_some())
}

fn marker(cluster: ClusterId) -> String {
    format!("{}/copied", folder(cluster))
}
