//! The names of a backup's objects, and what they keep from [expiring](crate::expiry). Times are in milliseconds.
//!
//! ```text
//! CLUSTER/cuts/TIME                    a restore point
//! CLUSTER/points/TIME                  all that the point needs is archived; empty, unless TIME is ahead of the clock
//! CLUSTER/pieces/TIME-RANDOM/NUMBER    what the points of one series share
//! CLUSTER/holds/OTHER                  empty; this cluster was restored, and reads the other's generations
//! CLUSTER/succeeds/OTHER               empty; it has taken the other's place, and deletes those in their time
//! CLUSTER/promoted                     another cluster has taken this one's place
//! CLUSTER/handed-over                  this cluster has stopped for good, and lost nothing
//! ```

use std::collections::BTreeSet;

use ledger::{ClusterId, WallTime};
use probe::Bug;

use crate::bucket::Bucket;
use crate::error::Result;

/// A restore point.
pub fn cuts(cluster: ClusterId, time: WallTime) -> String {
    format!("{cluster}/cuts/{}", time.0)
}

/// The mark that it can be restored.
pub fn point(cluster: ClusterId, time: WallTime) -> String {
    format!("{cluster}/points/{}", time.0)
}

/// A restore point whose newest entries are in the far rack.
pub fn far_point(cluster: ClusterId, time: WallTime) -> String {
    format!("{cluster}/far/{}", time.0)
}

/// The folder of a series' pieces.
pub fn series(cluster: ClusterId, began: WallTime, random: u64) -> String {
    format!("{cluster}/pieces/{}-{random:016x}", began.0)
}

/// It lies in the holder's folder, so that it goes when a rehearsal is cleared away.
pub fn hold(holder: ClusterId, held: ClusterId) -> String {
    format!("{holder}/holds/{held}")
}

/// It is written once the heir's promotion has won.
pub fn inheritance(heir: ClusterId, ended: ClusterId) -> String {
    format!("{heir}/succeeds/{ended}")
}

/// The marker of a promotion.
pub fn promoted(cluster: ClusterId) -> String {
    format!("{cluster}/promoted")
}

/// The marker of a hand-over.
pub fn handed_over(cluster: ClusterId) -> String {
    format!("{cluster}/handed-over")
}

/// Those that have a folder.
pub async fn clusters(bucket: &impl Bucket) -> Result<Vec<ClusterId>> {
    let folders = bucket.folders("").await?;
    Ok(folders.iter().filter_map(|name| parse_cluster(name)).collect())
}

/// Those whose place this one has taken, directly or not.
pub async fn predecessors(bucket: &impl Bucket, cluster: ClusterId) -> Result<Vec<ClusterId>> {
    let names = bucket.list(&format!("{cluster}/succeeds")).await?;
    Ok(names.iter().filter_map(|name| parse_cluster(name.rsplit_once('/')?.1)).collect())
}

/// Whether it reads another's generations, and has taken nobody's place.
pub async fn is_rehearsal(bucket: &impl Bucket, cluster: ClusterId) -> Result<bool> {
    let holds = bucket.list(&format!("{cluster}/holds")).await?;
    Ok(!holds.is_empty() && predecessors(bucket, cluster).await?.is_empty())
}

/// The times of a cluster's restore points.
pub async fn written(bucket: &impl Bucket, cluster: ClusterId) -> Result<BTreeSet<WallTime>> {
    times_in(bucket, format!("{cluster}/cuts")).await
}

/// The times of those that can be restored.
pub async fn published(bucket: &impl Bucket, cluster: ClusterId) -> Result<BTreeSet<WallTime>> {
    times_in(bucket, format!("{cluster}/points")).await
}

/// The times of its far points.
pub async fn far_points(bucket: &impl Bucket, cluster: ClusterId) -> Result<BTreeSet<WallTime>> {
    times_in(bucket, format!("{cluster}/far")).await
}

/// The folders of the series that began before this time.
pub async fn series_before(bucket: &impl Bucket, cluster: ClusterId, time: WallTime) -> Result<Vec<String>> {
    let all = format!("{cluster}/pieces");
    let began = |name: &String| name.split_once('-')?.0.parse().ok().map(WallTime);
    let folders =
        bucket.folders(&all).await?.into_iter().filter(|name| began(name).is_some_and(|at| at < time));
    Ok(folders.map(|name| format!("{all}/{name}")).collect())
}

/// No restore point of a cluster or its predecessors, which are its `homes`, needs a generation whose record had gone before
/// this time. `None` if nothing at all may be deleted, because another cluster reads it, or a first point is being made.
pub(crate) async fn needed_from(bucket: &impl Bucket, homes: &[ClusterId]) -> Result<Option<WallTime>> {
    let never = WallTime(u64::MAX);
    let mut oldest = never;
    for &home in homes.iter().filter(|_| !probe::planted(Bug::ExpiryIgnoresPoints)) {
        match written(bucket, home).await?.first() {
            Some(&first) => oldest = oldest.min(first),
            None if home != homes[0] || series_before(bucket, home, never).await?.is_empty() => {}
            None => return Ok(None),
        }
    }
    // A restore writes its hold before it looks for its point again, so one of the two is found here.
    for other in clusters(bucket).await?.into_iter().filter(|other| !homes.contains(other)) {
        for &home in homes.iter().filter(|_| !probe::planted(Bug::ExpiryIgnoresHolds)) {
            if bucket.size(&hold(other, home)).await?.is_some() {
                return Ok(None);
            }
        }
    }
    Ok(Some(oldest))
}

fn parse_cluster(name: &str) -> Option<ClusterId> {
    u64::from_str_radix(name, 16).ok().map(ClusterId)
}

async fn times_in(bucket: &impl Bucket, folder: String) -> Result<BTreeSet<WallTime>> {
    let names = bucket.list(&folder).await?;
    Ok(names.iter().filter_map(|name| name.rsplit_once('/')?.1.parse().ok().map(WallTime)).collect())
}
