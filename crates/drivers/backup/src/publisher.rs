//! Marking restore points as usable, and deleting old ones.
//!
//! A point is written at its beat, when the generations that it cuts are still open. It is *published* once the cuts of a
//! later point show that they are all archived. The newest published point is never deleted, however old it is.
//!
//! Names only rise, so after one clock that was fast they run ahead of the right time. The mark then has the clock's time.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::cut::Cut;
use ledger::{ClusterId, GenerationId, Revision, ShardId, WallTime};
use pack::{Bucket, Error, backups, copies, object};

use crate::piece::REQUESTS_AT_ONCE;
use crate::point::Point;
use crate::series::SERIES_MAX;

/// While uploads lag by more beats than this, each new point takes the place of the one before it.
const PENDING_MAX: usize = 32;
/// So that a long backlog of deletions does not hold up the beats.
const DELETIONS_MAX: usize = 16;

/// A cluster's restore points, as its keeper knows them.
pub struct Publisher {
    cluster: ClusterId,
    /// Every point in the bucket. Those that are neither pending nor published are to be deleted.
    written: BTreeSet<WallTime>,
    pending: BTreeMap<WallTime, Pending>,
    published: BTreeSet<WallTime>,
    /// When the newest published point was cut, by the clock.
    backed_up_at: Option<WallTime>,
    /// Those that may still have restore points.
    predecessors: Vec<ClusterId>,
}

struct Pending {
    /// See [`Point::needs_below`].
    needs_below: Vec<(ShardId, GenerationId)>,
    sealed_by: Option<Revision>,
    cut_at: WallTime,
}

/// A point that has just become usable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Published {
    /// Its time.
    pub time: WallTime,
    /// The revision at which a hand-over began, if the point has all that any client was ever told.
    pub sealed_by: Option<Revision>,
}

impl Publisher {
    /// Takes up the points that an earlier keeper has left pending, so that its death does not age the backup.
    pub async fn resume(bucket: &impl Bucket, cluster: ClusterId) -> Result<Self, Error> {
        let written = backups::written(bucket, cluster).await?;
        let published = backups::published(bucket, cluster).await?;
        let mut pending = BTreeMap::new();
        for &time in written.iter().filter(|&time| Some(time) > published.last()).take(PENDING_MAX) {
            match Point::read(bucket, cluster, time).await {
                Ok(point) => drop(pending.insert(time, Pending::of(&point, time))),
                Err(Error::Missing(_) | Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let mut backed_up_at = None;
        if let Some(&newest) = published.last() {
            backed_up_at = Some(cut_at(bucket, cluster, newest).await?);
        }
        Ok(Self {
            cluster,
            written,
            pending,
            published,
            backed_up_at,
            predecessors: backups::predecessors(bucket, cluster).await?,
        })
    }

    /// The time for the next point. It is after all others, even if the clock has gone back.
    pub fn next_time(&self, now: WallTime) -> WallTime {
        self.written.last().map_or(now, |last| now.max(WallTime(last.0 + 1)))
    }

    /// The time of the newest point that can be restored.
    pub fn newest(&self) -> Option<WallTime> {
        self.published.last().copied()
    }

    /// When that point was cut, by the clock.
    pub fn backed_up_at(&self) -> Option<WallTime> {
        self.backed_up_at
    }

    /// Takes a point that has just been written, and publishes all that it shows to be usable. Returns the newest of those.
    /// `cut_at` is what [`Self::next_time`] was given for it.
    pub async fn advance(
        &mut self,
        bucket: &impl Bucket,
        point: &Point,
        cut_at: WallTime,
    ) -> Result<Option<Published>, Error> {
        if self.pending.len() >= PENDING_MAX {
            self.pending.pop_last();
        }
        self.written.insert(point.time);
        self.pending.insert(point.time, Pending::of(point, cut_at));
        let cuts: BTreeMap<_, _> = point.cuts.iter().map(|(cut, _)| (cut.key.shard, cut)).collect();
        // Numbers skip when a loss is accepted or risked, and then what a pending point names may never be archived.
        self.pending.retain(|_, pending| {
            pending.holds(&cuts, |below, cut| below.skips() == cut.key.generation.skips())
        });
        let mut newest = None;
        while let Some(first) = self.pending.first_entry()
            && first.get().holds(&cuts, |below, cut| below <= cut.archived_below)
        {
            let (name, cut_at) = (backups::point(self.cluster, *first.key()), first.get().cut_at);
            let mark =
                if cut_at < *first.key() { object::encode(&name, &cut_at) } else { Default::default() };
            bucket.put(&name, mark).await?;
            self.backed_up_at = Some(cut_at);
            let (time, Pending { sealed_by, .. }) = first.remove_entry();
            self.published.insert(time);
            newest = Some(Published { time, sealed_by });
        }
        Ok(newest)
    }

    /// Deletes some of what no restore to `keep_from` or later needs.
    pub async fn prune(&mut self, bucket: &impl Bucket, keep_from: WallTime) -> Result<(), Error> {
        let old: Vec<_> = self.published.range(..=keep_from).copied().take(DELETIONS_MAX).collect();
        if old.len() > 1 && copies::is_noticed(bucket, self.cluster).await? {
            return Ok(());
        }
        for pair in old.windows(2) {
            bucket.delete(&backups::point(self.cluster, pair[0])).await?;
            self.published.remove(&pair[0]);
        }
        let unused = self.written.difference(&self.published).filter(|time| !self.pending.contains_key(time));
        for time in unused.copied().take(DELETIONS_MAX).collect::<Vec<_>>() {
            // A rival keeper may have published it, or a write that seemed to fail.
            if bucket.size(&backups::point(self.cluster, time)).await?.is_some() {
                self.published.insert(time);
            } else {
                bucket.delete(&backups::cuts(self.cluster, time)).await?;
                self.written.remove(&time);
            }
        }
        if let Some(&ended) = self.predecessors.last().filter(|_| !old.is_empty())
            && !delete_some_points(bucket, ended).await?
        {
            self.predecessors.pop();
        }
        let Some(oldest) = self.written.first() else { return Ok(()) };
        let began_before = WallTime(oldest.0.saturating_sub(SERIES_MAX.as_millis() as u64));
        delete_some_pieces(bucket, self.cluster, began_before).await.map(drop)
    }
}

/// When a published point was cut, by its keeper's clock. A mark that is damaged still marks its point.
async fn cut_at(bucket: &impl Bucket, cluster: ClusterId, time: WallTime) -> Result<WallTime, Error> {
    let name = backups::point(cluster, time);
    let mark = bucket.get(&name).await?;
    Ok(mark.and_then(|bytes| object::decode(&name, &bytes).ok()).unwrap_or(time))
}

/// Of the `published` points, the one that has this name, or else the last that was cut by then.
pub(crate) async fn point_at(
    bucket: &impl Bucket,
    cluster: ClusterId,
    published: &BTreeSet<WallTime>,
    at: WallTime,
) -> Result<Option<WallTime>, Error> {
    if published.contains(&at) {
        return Ok(Some(at));
    }
    let by_name = published.range(..at).next_back().map(|&time| (time, time));
    let date = |time| async move { Ok::<_, Error>((cut_at(bucket, cluster, time).await?, time)) };
    let named_later = Vec::from_iter(published.range(at..).copied());
    let dated: Vec<_> =
        stream::iter(named_later).map(date).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
    Ok(dated.into_iter().filter(|&(cut_at, _)| cut_at <= at).chain(by_name).max().map(|(_, time)| time))
}

/// Deletes the points that a cluster has written before it used any shard. Once it is restored into, they would pass for
/// its backup, and stand for those of its predecessors.
pub(crate) async fn delete_idle_points(bucket: &impl Bucket, cluster: ClusterId) -> Result<(), Error> {
    let delete_if_idle = |time| async move {
        match Point::read(bucket, cluster, time).await {
            Ok(point) if !point.cuts.is_empty() => return Ok(()),
            Ok(_) | Err(Error::Missing(_) | Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
        delete_point(bucket, cluster, time).await
    };
    let times = backups::written(bucket, cluster).await?;
    stream::iter(times).map(delete_if_idle).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
}

async fn delete_point(bucket: &impl Bucket, cluster: ClusterId, time: WallTime) -> Result<(), Error> {
    bucket.delete(&backups::point(cluster, time)).await?;
    bucket.delete(&backups::cuts(cluster, time)).await
}

/// Of a cluster whose successor has points that are old enough to stand for them all. Returns whether there were any.
async fn delete_some_points(bucket: &impl Bucket, cluster: ClusterId) -> Result<bool, Error> {
    let times = backups::written(bucket, cluster).await?;
    for &time in times.iter().take(DELETIONS_MAX) {
        delete_point(bucket, cluster, time).await?;
    }
    for time in backups::far_points(bucket, cluster).await? {
        bucket.delete(&backups::far_point(cluster, time)).await?;
    }
    Ok(!times.is_empty() || delete_some_pieces(bucket, cluster, WallTime(u64::MAX)).await?)
}

/// Returns whether there were any.
async fn delete_some_pieces(
    bucket: &impl Bucket,
    cluster: ClusterId,
    began_before: WallTime,
) -> Result<bool, Error> {
    let mut names = Vec::new();
    for folder in backups::series_before(bucket, cluster, began_before).await? {
        names.extend(bucket.list(&folder).await?);
    }
    for name in names.iter().take(DELETIONS_MAX) {
        bucket.delete(name).await?;
    }
    Ok(!names.is_empty())
}

impl Pending {
    fn of(point: &Point, cut_at: WallTime) -> Self {
        Self { needs_below: point.needs_below(), sealed_by: point.sealed_by, cut_at }
    }

    fn holds(&self, later: &BTreeMap<ShardId, &Cut>, test: impl Fn(GenerationId, &Cut) -> bool) -> bool {
        self.needs_below.iter().all(|(shard, below)| later.get(shard).is_some_and(|cut| test(*below, cut)))
    }
}
