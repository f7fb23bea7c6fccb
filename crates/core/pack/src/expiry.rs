//! Deleting the generations that retention has let go.
//!
//! A restore point may still need a generation whose record has gone. So a sweep first only notes the time, in the name of
//! an empty object, and a later sweep deletes the generation once that time is before the [horizon]. The bucket has all
//! of that state, so a takeover loses none of it. A mark from before a restore counts for nothing, since the record may have
//! been back meanwhile.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use ledger::archive::{Name, Sweep};
use ledger::{ClusterId, WallTime};
use probe::Bug;

use crate::bucket::Bucket;
use crate::error::Result;
use crate::names::Expiry;
use crate::{backups, copies, names};

/// One generation's objects.
#[derive(Default)]
struct Objects {
    data: Vec<String>,
    marks: Vec<Expiry>,
}

/// What has had no record since before this time may be deleted. `None` while a hold or a copy forbids all deleting.
pub async fn horizon(bucket: &impl Bucket, sweep: &Sweep, homes: &[ClusterId]) -> Result<Option<WallTime>> {
    if copies::is_noticed(bucket, sweep.home).await? {
        return Ok(None);
    }
    let keep = sweep.keep.as_millis() as u64;
    // A restore point that was being written at the time of a mark may be named a little later.
    let needed_from = backups::needed_from(bucket, homes).await?.map(|time| time.0.saturating_sub(keep / 24));
    Ok(needed_from.map(|time| WallTime(time.min(sweep.now.0.saturating_sub(keep)))))
}

/// Sweeps the cluster's own objects, and those of its predecessors. Returns whether some wait for a later sweep.
pub(crate) async fn sweep(bucket: &impl Bucket, sweep: &Sweep) -> Result<bool> {
    let homes = [vec![sweep.home], backups::predecessors(bucket, sweep.home).await?].concat();
    let horizon = horizon(bucket, sweep, &homes).await?;
    // A mark is later than every point so far, whatever the clocks say. So those points all go before what it marks.
    let mut now = sweep.now;
    for &home in &homes {
        now = backups::written(bucket, home).await?.into_iter().fold(now, Ord::max);
    }
    let mut has_more = false;
    for home in homes {
        has_more |= sweep_home(bucket, &Sweep { home, now, ..sweep.clone() }, horizon).await?;
    }
    Ok(has_more)
}

async fn sweep_home(bucket: &impl Bucket, sweep: &Sweep, horizon: Option<WallTime>) -> Result<bool> {
    let shard = names::shard(sweep.home, sweep.shard);
    let mut has_more = false;
    for folder in bucket.folders(&shard).await? {
        let is_merged = names::generations_in(&folder).is_some_and(|all| {
            sweep.merged.iter().any(|merged| merged.contains(all.start()) && merged.contains(all.end()))
        });
        if !is_merged {
            has_more |= sweep_folder(bucket, sweep, &format!("{shard}/{folder}"), horizon).await?;
        }
    }
    Ok(has_more)
}

async fn sweep_folder(
    bucket: &impl Bucket,
    sweep: &Sweep,
    folder: &str,
    horizon: Option<WallTime>,
) -> Result<bool> {
    let mut generations = BTreeMap::<Name, Objects>::new();
    for object in bucket.list(folder).await? {
        match names::parse(sweep.home, sweep.shard, &object) {
            Some((name, None)) => generations.entry(name).or_default().data.push(object),
            Some((name, Some(mark))) => generations.entry(name).or_default().marks.push(mark),
            None => {}
        }
    }
    let mut has_more = false;
    let skips = sweep.open.skips();
    for (name, Objects { data, marks }) in generations {
        // One that is needed may have been noted all the same, if the metadata has since been restored.
        if !is_needed(name, sweep) {
            let expired_at = marks.iter().filter(|mark| mark.skips == skips).map(|mark| mark.at).min();
            if expired_at.is_none() {
                bucket
                    .put(&names::expired(name, Expiry { at: sweep.now, skips }), Default::default())
                    .await?;
            }
            if expired_at.is_none_or(|at| Some(at) >= horizon) {
                has_more = true;
                continue;
            }
            probe::reached("archive: a generation is deleted");
            try_join_all(data.iter().map(|object| bucket.delete(object))).await?;
        }
        for mark in marks {
            bucket.delete(&names::expired(name, mark)).await?;
        }
    }
    Ok(has_more)
}

fn is_needed(name: Name, sweep: &Sweep) -> bool {
    let is_merged = !name.is_index && sweep.merged.iter().any(|merged| merged.contains(&name.last));
    sweep.records.binary_search(&name.key.generation).is_ok()
        || (name.key.generation >= sweep.open && !probe::planted(Bug::SweepBeyondOpen))
        || (is_merged && !probe::planted(Bug::SweepMergedOriginals))
}
