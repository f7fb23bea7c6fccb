//! Deleting the generations that retention has let go.
//!
//! A restore point may still need a generation whose record has gone. So a sweep first only notes the time, in the name of
//! an empty object, and a later sweep deletes the generation once that time is before the [horizon]. The bucket has all
//! of that state, so a takeover loses none of it.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use ledger::WallTime;
use ledger::archive::{Name, Sweep};
use probe::Bug;

use crate::bucket::Bucket;
use crate::error::Result;
use crate::names;

/// One generation's objects.
#[derive(Default)]
struct Objects {
    data: Vec<String>,
    expired_at: Vec<WallTime>,
}

/// What has had no record since before this time may be deleted. `None` while a hold forbids all deleting.
pub async fn horizon(bucket: &impl Bucket, sweep: &Sweep) -> Result<Option<WallTime>> {
    let is_held = !bucket.list(&format!("{}/holds", sweep.home)).await?.is_empty();
    Ok((!is_held).then_some(WallTime(sweep.now.0.saturating_sub(sweep.keep.as_millis() as u64))))
}

/// Returns whether some generations wait for a later sweep.
pub(crate) async fn sweep(bucket: &impl Bucket, sweep: &Sweep) -> Result<bool> {
    let shard = names::shard(sweep.home, sweep.shard);
    let mut has_more = false;
    for folder in bucket.folders(&shard).await? {
        let is_merged = names::generations_in(&folder).is_some_and(|all| {
            sweep.merged.iter().any(|merged| merged.contains(all.start()) && merged.contains(all.end()))
        });
        if !is_merged {
            has_more |= sweep_folder(bucket, sweep, &format!("{shard}/{folder}")).await?;
        }
    }
    Ok(has_more)
}

async fn sweep_folder(bucket: &impl Bucket, sweep: &Sweep, folder: &str) -> Result<bool> {
    let mut generations = BTreeMap::<Name, Objects>::new();
    for object in bucket.list(folder).await? {
        match names::parse(sweep.home, sweep.shard, &object) {
            Some((name, None)) => generations.entry(name).or_default().data.push(object),
            Some((name, Some(at))) => generations.entry(name).or_default().expired_at.push(at),
            None => {}
        }
    }
    let has_expired = generations.values().any(|objects| !objects.expired_at.is_empty());
    let horizon = if has_expired { horizon(bucket, sweep).await? } else { None };
    let mut has_more = false;
    for (name, Objects { data, expired_at }) in generations {
        // One that is needed may have been noted all the same, if the metadata has since been restored.
        if !is_needed(name, sweep) {
            if expired_at.is_empty() {
                bucket.put(&names::expired(name, sweep.now), Default::default()).await?;
            }
            if expired_at.iter().all(|&at| Some(at) >= horizon) {
                has_more = true;
                continue;
            }
            probe::reached("archive: a generation is deleted");
            try_join_all(data.iter().map(|object| bucket.delete(object))).await?;
        }
        for at in expired_at {
            bucket.delete(&names::expired(name, at)).await?;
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
