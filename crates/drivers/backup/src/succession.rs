//! The markers by which one cluster takes another's place.
//!
//! A *promotion* creates a marker in the old cluster's folder, unless there is one, so only one of two rivals succeeds. The
//! old brokers stop once they see it. A *hand-over* leaves a marker that names its last restore point.

use ledger::{ClusterId, GenerationId, WallTime};
use pack::{Bucket, backups, object};
use probe::Bug;
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::point::Point;

/// What the marker of a promotion says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The cluster that goes on.
    pub successor: ClusterId,
    /// Where its generations' numbers begin.
    pub(crate) first_free: GenerationId,
}

/// The promotion that has ended this cluster, if any has.
pub async fn promotion(bucket: &impl Bucket, cluster: ClusterId) -> Result<Option<Promotion>, Error> {
    Ok(object::read(bucket, &backups::promoted(cluster)).await?)
}

/// That one, and then those that have ended its successors.
pub(crate) async fn line_of(bucket: &impl Bucket, mut cluster: ClusterId) -> Result<Vec<Promotion>, Error> {
    let mut line = Vec::new();
    while let Some(next) = promotion(bucket, cluster).await?.filter(|next| !line.contains(next)) {
        cluster = next.successor;
        line.push(next);
    }
    Ok(line)
}

/// Ends `cluster`, and fails if another successor has.
pub(crate) async fn promote(bucket: &impl Bucket, cluster: ClusterId, own: Promotion) -> Result<(), Error> {
    let name = backups::promoted(cluster);
    if probe::planted(Bug::PromoteUnconditionally) {
        bucket.delete(&name).await?;
    }
    bucket.create(&name, object::encode(&name, &own)).await?;
    let winner = promotion(bucket, cluster).await?.ok_or(pack::Error::Missing(name))?.successor;
    if winner == own.successor { Ok(()) } else { Err(Error::PromotedAlready(winner)) }
}

/// Replaces the marker of a promotion that the same successor has won.
pub(crate) async fn renew(bucket: &impl Bucket, cluster: ClusterId, own: Promotion) -> Result<(), Error> {
    let name = backups::promoted(cluster);
    Ok(bucket.put(&name, object::encode(&name, &own)).await?)
}

/// Says that the cluster will never serve again, and that its points from `last` on have everything.
pub async fn mark_hand_over(bucket: &impl Bucket, cluster: ClusterId, last: WallTime) -> Result<(), Error> {
    let name = backups::handed_over(cluster);
    Ok(bucket.put(&name, object::encode(&name, &last)).await?)
}

/// What [`mark_hand_over`] has written, or if that is damaged, a time that serves as well.
pub async fn hand_over(bucket: &impl Bucket, cluster: ClusterId) -> Result<Option<WallTime>, Error> {
    match object::read(bucket, &backups::handed_over(cluster)).await {
        Err(damage @ pack::Error::Damaged(_)) => {
            // That it exists shows that the last hand-over has ended, and every point of a hand-over says that it is one.
            for time in backups::published(bucket, cluster).await?.into_iter().rev() {
                if Point::read(bucket, cluster, time).await?.is_sealed() {
                    return Ok(Some(time));
                }
            }
            Err(damage.into())
        }
        read => Ok(read?),
    }
}
