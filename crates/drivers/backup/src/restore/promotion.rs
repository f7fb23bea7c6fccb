//! Restoring a [far point](crate::far).

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::archive::Archived;
use ledger::{ClosedGeneration, ClusterId, Key, WallTime};
use metadata::backup::Vacancy;
use metadata::kv::Store;
use pack::{Archive, Bucket, backups};

use super::{Order, Restore, only_cluster};
use crate::error::Error;
use crate::far::{self, FarNode, FarRack};
use crate::piece::REQUESTS_AT_ONCE;
use crate::succession;

impl Restore {
    /// Reads the newest far point, or the newest published one if that is later. With it come the far rack's nodes.
    pub async fn plan_far(
        bucket: &impl Bucket,
        order: Order,
        now: WallTime,
    ) -> Result<(Self, Vec<FarNode>), Error> {
        let original = match order.cluster {
            Some(cluster) => cluster,
            None => only_cluster(bucket).await?,
        };
        let order = Order { cluster: Some(original), at: None, ..order };
        let (nodes, point) = far::newest(bucket, original).await?;
        let &anchor =
            backups::published(bucket, original).await?.last().ok_or(Error::NoBackupOf(original))?;
        if anchor >= point.time || succession::hand_over(bucket, original).await?.is_some() {
            return Ok((Self::plan(bucket, order, now).await?, nodes));
        }
        let mut restore = Self { anchor, ..Self::of_point(bucket, point, None, order, now, None).await? };
        restore.find_unarchived(bucket).await?;
        Ok((restore, nodes))
    }

    /// Takes the mark off each generation that had not been uploaded at the cut, unless it has been since.
    async fn find_unarchived(&mut self, bucket: &impl Bucket) -> Result<(), Error> {
        let (archive, archived_below) =
            (&Archive::new(bucket.clone(), Default::default()), self.point.archived_below());
        let records =
            self.image.shards.iter_mut().flat_map(|(&shard, all)| all.iter_mut().map(move |it| (shard, it)));
        let look = async |(shard, record): (_, &mut ClosedGeneration)| {
            let Some(name) = record.archive_name(shard) else { return Ok(None) };
            // Without its mark, a record is checked by its objects' sizes and not read.
            let mark = record.archived.take();
            let is_whole = archive.is_whole(name, record).await?;
            record.archived = mark.filter(|_| is_whole);
            Ok::<_, Error>((!is_whole).then(|| record.key(shard)))
        };
        // A volume has a later number than the generations that it stands for.
        let recent = records.filter(|(shard, record)| *record.stands_for().start() >= archived_below[shard]);
        let looks = stream::iter(recent).map(look).buffer_unordered(4 * REQUESTS_AT_ONCE);
        self.in_far_rack = looks.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        self.in_far_rack.sort_unstable();
        Ok(())
    }

    /// The record of one of the generations that are [in the far rack](Self::in_far_rack).
    pub fn record_of(&self, key: Key) -> &ClosedGeneration {
        let records = &self.image.shards[&key.shard];
        records.iter().rfind(|record| record.id == key.generation).expect("it is one of the point's")
    }

    /// Copies one of those into the archive of the new cluster, which is `own`. All must be copied before
    /// [`Self::carry_out`].
    pub async fn copy_from(
        &self,
        rack: &impl FarRack,
        key: Key,
        bucket: &impl Bucket,
        own: ClusterId,
    ) -> Result<(), Error> {
        let (archive, record) = (Archive::new(bucket.clone(), Default::default()), self.record_of(key));
        far::archive(&archive, rack, Archived::whole(own).name(key.shard, record), record).await
    }

    /// Leaves the marker that ends the original, as [`Self::carry_out`] would.
    pub async fn end_original(&self, bucket: &impl Bucket, store: &impl Store) -> Result<(), Error> {
        self.prepare(bucket, store, Vacancy::read(store).await?).await.map(drop)
    }
}
