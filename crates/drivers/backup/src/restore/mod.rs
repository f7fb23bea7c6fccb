//! Restoring a new cluster from a restore point.
//!
//! [`Restore::plan`] only reads. Unless it is a promotion, [`Restore::carry_out`] writes nothing outside the new cluster's
//! own folder, so a rehearsal cannot harm the original.

mod promotion;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::archive::Archived;
use ledger::{ClosedGeneration, ClusterId, Entry, GenerationId, Key, ShardId, WallTime};
use metadata::backup::{Claim, Image, Vacancy};
use metadata::kv::Store;
use pack::{Archive, Bucket, backups, identity};
use probe::Bug;
use topics::transactions::SKEW_MILLIS_MAX;

use crate::error::Error;
use crate::examine::{Examiner, Findings, Subject};
use crate::piece::REQUESTS_AT_ONCE;
use crate::point::{Point, Recent};
use crate::publisher;
use crate::succession::{self, Promotion};

/// What an operator asks for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Order {
    /// Whose backup. It is needed only if the bucket has several.
    pub cluster: Option<ClusterId>,
    /// The newest point that is no later than this is taken.
    pub at: Option<WallTime>,
    /// Whether the original is to stop for good.
    pub promotes: bool,
    /// A cluster that has been promoted before, and is to stop too.
    pub instead_of: Option<ClusterId>,
}

/// All that a restore will write.
pub struct Restore {
    /// The point that is restored.
    pub point: Point,
    /// The new cluster's records.
    pub image: Image,
    /// The entries of those that are not archived, because the point encloses them.
    pub enclosed: BTreeMap<Key, Vec<Entry>>,
    /// The other generations that are not archived. Only a far point has any, and they must be [copied](Self::copy_from).
    pub in_far_rack: Vec<Key>,
    /// The published point that keeps the bucket from deleting what this needs. It is the same, unless that is a far one.
    anchor: WallTime,
    /// The promotions that have followed the original already.
    line: Vec<Promotion>,
    recent: Recent,
    order: Order,
    planned_at: WallTime,
}

impl Restore {
    /// Reads a restore point with all its pieces, but [not the generations](Self::examine) that it names.
    pub async fn plan(bucket: &impl Bucket, order: Order, now: WallTime) -> Result<Self, Error> {
        Self::plan_for(bucket, order, now, None).await
    }

    /// The `vacant` cluster has used no ID, even if it has been promoted.
    async fn plan_for(
        bucket: &impl Bucket,
        order: Order,
        now: WallTime,
        vacant: Option<ClusterId>,
    ) -> Result<Self, Error> {
        let original = match order.cluster {
            Some(cluster) => cluster,
            None => only_cluster(bucket).await?,
        };
        let times = backups::published(bucket, original).await?;
        let &oldest = times.first().ok_or(Error::NoBackupOf(original))?;
        // Later points than a hand-over's have nothing more, and have less if the site's disks have been put back.
        let handed_over = succession::hand_over(bucket, original).await?;
        let at = order.at.or(handed_over.filter(|last| times.contains(last)));
        let time = publisher::point_at(bucket, original, &times, at.unwrap_or(WallTime(u64::MAX))).await?;
        let point = Point::read(bucket, original, time.ok_or(Error::TooEarly(oldest))?).await?;
        Self::of_point(bucket, point, handed_over, order, now, vacant).await
    }

    async fn of_point(
        bucket: &impl Bucket,
        point: Point,
        handed_over: Option<WallTime>,
        order: Order,
        now: WallTime,
        vacant: Option<ClusterId>,
    ) -> Result<Self, Error> {
        let (original, anchor) = (point.settings.id, point.time);
        let catalogue = point.read_catalogue(bucket).await?;
        let (shards, recent) = point.records(bucket).await?;
        let enclosed = point.read_enclosed(bucket).await?;

        let line = succession::line_of(bucket, original).await?;
        let mut used = Used { generation: Image::first_free_in(&catalogue)?, transactions_below: 0 };
        used.add(&point);
        used.add_newest(bucket, original).await?;
        for promotion in line.iter().filter(|promotion| Some(promotion.successor) != vacant) {
            used.generation = used.generation.max(promotion.first_free);
            used.add_newest(bucket, promotion.successor).await?;
        }
        let is_whole =
            handed_over.is_some_and(|last| last == point.time || (last < point.time && point.is_sealed()));
        let by_clock =
            topics::transactions::first_number_at(WallTime(now.max(point.time).0 + SKEW_MILLIS_MAX));
        let aborted_below = (!is_whole || order.instead_of.is_some()).then(|| {
            by_clock.max(
                used.transactions_below + topics::transactions::first_number_at(WallTime(SKEW_MILLIS_MAX)),
            )
        });
        let image = Image { catalogue, shards, first_free: used.first_free()?, aborted_below };
        Ok(Self {
            point,
            image,
            enclosed,
            in_far_rack: Vec::new(),
            anchor,
            recent,
            line,
            order,
            planned_at: now,
        })
    }

    /// Reads about `bytes_max` of the generations, and looks for all that are recent. Fails if anything is found to be missing
    /// or damaged, now or by the original's scrub.
    pub async fn examine(&self, bucket: &impl Bucket, bytes_max: u64) -> Result<Findings, Error> {
        self.examine_some(bucket, &self.image.shards, bytes_max).await
    }

    async fn examine_some(
        &self,
        bucket: &impl Bucket,
        shards: &BTreeMap<ShardId, Vec<ClosedGeneration>>,
        bytes_max: u64,
    ) -> Result<Findings, Error> {
        let subject =
            |open: Key| Subject { open, records: &shards[&open.shard], recent: &self.recent[&open.shard] };
        let examiner = Examiner::new(bucket, self.point.settings.id, self.point.time, bytes_max);
        examiner.examine(self.point.generations().map(subject).collect()).await
    }

    /// Call it after [`Self::examine`], during which the original goes on confirming. A promotion now stops
    /// the original, and only then takes the newest point, of which it examines what is new in the same way.
    pub async fn catch_up(
        self,
        bucket: &impl Bucket,
        store: &impl Store,
        now: WallTime,
        bytes_max: u64,
    ) -> Result<(Self, Findings), Error> {
        if !self.order.promotes {
            return Ok((self, Findings::default()));
        }
        let vacancy = Vacancy::read(store).await?;
        self.prepare(bucket, store, vacancy).await?;
        let order = Order { cluster: Some(self.point.settings.id), ..self.order };
        let mut newest = Self::plan_for(bucket, order, now, Some(vacancy.settings.id)).await?;
        newest.image.first_free = newest.image.first_free.max(self.image.first_free);
        let mut unread = newest.image.shards.clone();
        for (shard, records) in &mut unread {
            let read: BTreeMap<_, _> = self
                .image
                .shards
                .get(shard)
                .into_iter()
                .flatten()
                .map(|record| (record.id, record))
                .collect();
            records.retain(|record| read.get(&record.id) != Some(&record));
        }
        let findings = newest.examine_some(bucket, &unread, bytes_max).await?;
        Ok((newest, findings))
    }

    /// Whether the point is that of a hand-over, so that nothing is lost.
    pub fn is_whole(&self) -> bool {
        self.image.aborted_below.is_none()
    }

    /// Fails if this cluster cannot be restored so. It changes nothing.
    pub fn check(&self, vacancy: Vacancy) -> Result<(), Error> {
        let (backup, own) = (self.point.settings.shards, vacancy.settings.shards);
        if backup != own {
            return Err(Error::OtherShards { backup, own });
        }
        let rival = self.line.last().map(|promotion| promotion.successor).filter(|&rival| {
            self.order.promotes && rival != vacancy.settings.id && Some(rival) != self.order.instead_of
        });
        rival.map_or(Ok(()), |rival| Err(Error::PromotedAlready(rival)))
    }

    /// Fills the store. It can be interrupted, and made again.
    pub async fn carry_out(&self, bucket: &impl Bucket, store: &impl Store) -> Result<(), Error> {
        let vacancy = Vacancy::read(store).await?;
        let (claim, identity) = self.prepare(bucket, store, vacancy).await?;
        if self.enclosed.is_empty() && self.in_far_rack.is_empty() {
            return Ok(self.image.write(store, claim, identity).await?);
        }
        let image = Image { shards: self.records_in(vacancy.settings.id), ..self.image.clone() };
        let (archive, shards) = (&Archive::new(bucket.clone(), Default::default()), &image.shards);
        let write = |key: Key| async move {
            let record = shards[&key.shard].last().expect("the open generation comes last");
            let name = record.archive_name(key.shard).expect("it has just been marked");
            archive.write_whole(name, record, self.enclosed[&key].clone()).await
        };
        let keys = Vec::from_iter(self.enclosed.keys().copied());
        stream::iter(keys).map(write).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        Ok(image.write(store, claim, identity).await?)
    }

    /// The records that the cluster `own` is given. What the point encloses goes into that cluster's folder.
    pub fn records_in(&self, own: ClusterId) -> BTreeMap<ShardId, Vec<ClosedGeneration>> {
        let mut shards = self.image.shards.clone();
        for record in shards.values_mut().flatten() {
            record.archived.get_or_insert(Archived::whole(own));
        }
        shards
    }

    /// Claims the store, holds what the point needs, and promotes. Returns the claim, and the bucket's identity.
    async fn prepare(
        &self,
        bucket: &impl Bucket,
        store: &impl Store,
        vacancy: Vacancy,
    ) -> Result<(Claim, u64), Error> {
        self.check(vacancy)?;
        let (own, original) = (vacancy.settings.id, self.point.settings.id);
        let claim = vacancy.claim(store).await?;
        let records = self.image.shards.values().flatten();
        let homes: BTreeSet<_> =
            records.map(|record| record.archived.map_or(original, |it| it.home)).collect();
        for home in homes {
            bucket.put(&backups::hold(own, home), Default::default()).await?;
        }
        // A sweep looks for points before it looks for holds, so it now finds one or the other.
        ensure_present(bucket, backups::point(original, self.anchor)).await?;
        // Otherwise the cluster would adopt whichever bucket one of its brokers meets first.
        let identity = identity::establish(bucket, own, self.planned_at.0).await?;
        if own != original {
            publisher::delete_idle_points(bucket, own).await?;
        }
        if self.order.promotes {
            self.promote(bucket, own).await?;
        }
        Ok((claim, identity))
    }

    async fn promote(&self, bucket: &impl Bucket, own: ClusterId) -> Result<(), Error> {
        let original = self.point.settings.id;
        let last = self.line.last().map_or(original, |promotion| promotion.successor);
        let promotion = Promotion { successor: own, first_free: self.image.first_free };
        if last == own {
            // An interrupted attempt has won already, but this one skips further.
            let ended = self.line.iter().rev().nth(1).map_or(original, |earlier| earlier.successor);
            succession::renew(bucket, ended, promotion).await?;
        } else {
            succession::promote(bucket, last, promotion).await?;
        }
        let later = self.line.iter().map(|promotion| promotion.successor).filter(|&ended| ended != own);
        for ended in backups::predecessors(bucket, original).await?.into_iter().chain([original]).chain(later)
        {
            bucket.put(&backups::inheritance(own, ended), Default::default()).await?;
        }
        Ok(())
    }
}

/// The highest numbers that the original and its successors are known to have used, after the point too.
struct Used {
    generation: GenerationId,
    transactions_below: u64,
}

impl Used {
    fn add(&mut self, point: &Point) {
        self.generation =
            point.cuts.iter().map(|(cut, _)| cut.key.generation).fold(self.generation, Ord::max);
        self.transactions_below = self.transactions_below.max(point.transactions_below);
    }

    /// A damaged point may be the very reason for restoring an earlier one.
    async fn add_newest(&mut self, bucket: &impl Bucket, cluster: ClusterId) -> Result<(), Error> {
        for time in backups::written(bucket, cluster).await?.into_iter().rev() {
            match Point::read(bucket, cluster, time).await {
                Ok(point) => self.add(&point),
                Err(pack::Error::Missing(_) | pack::Error::Damaged(_)) => continue,
                Err(error) => return Err(error.into()),
            }
            break;
        }
        Ok(())
    }

    fn first_free(&self) -> Result<GenerationId, Error> {
        if probe::planted(Bug::RestoreWithoutSkip) {
            return Ok(self.generation.next());
        }
        self.generation.may_skip().then(|| self.generation.after_restore()).ok_or(Error::NoRoomToSkip)
    }
}

/// The one cluster with restore points, not counting those whose successors have some.
async fn only_cluster(bucket: &impl Bucket) -> Result<ClusterId, Error> {
    let mut all = Vec::new();
    for cluster in backups::clusters(bucket).await? {
        all.extend(backups::published(bucket, cluster).await?.last().map(|&newest| (cluster, newest)));
    }
    let mut current = Vec::new();
    for &(cluster, newest) in &all {
        let line = succession::line_of(bucket, cluster).await?;
        if !line.iter().any(|promotion| all.iter().any(|(other, _)| *other == promotion.successor)) {
            current.push((cluster, newest, backups::is_rehearsal(bucket, cluster).await?));
        }
    }
    match current[..] {
        [] => Err(Error::NoBackup),
        [(only, ..)] => Ok(only),
        _ => Err(Error::SeveralClusters(current)),
    }
}

async fn ensure_present(bucket: &impl Bucket, name: String) -> Result<(), pack::Error> {
    bucket.size(&name).await?.map(drop).ok_or(pack::Error::Missing(name))
}
