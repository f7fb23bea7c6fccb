//! What a restore point holds.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::catalogue_copy::{Catalogue, Write};
use ledger::cut::Cut;
use ledger::{
    ClosedGeneration, ClusterId, ClusterSettings, Entry, GenerationId, Key, Revision, ShardId, WallTime,
};
use pack::{Bucket, Error, backups, object};
use serde::{Deserialize, Serialize};

use crate::enclosed::Enclosed;
use crate::piece::{Piece, REQUESTS_AT_ONCE};

/// A whole cluster at one beat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// The cluster's.
    pub settings: ClusterSettings,
    /// It has all that was confirmed by this time of the keeper's clock. That is also its name.
    pub time: WallTime,
    /// Each shard that has been used, and where its contents are.
    pub(crate) cuts: Vec<(Cut, Piece)>,
    /// Lists of [`Writes`], which apply in this order.
    pub(crate) catalogue: Vec<Piece>,
    /// No transaction had this number, or a higher one.
    pub(crate) transactions_below: u64,
    /// The revision at which a hand-over began, if every broker had stopped serving for it.
    pub(crate) sealed_by: Option<Revision>,
    /// The open generations that need no upload.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) enclosed: Option<Enclosed>,
}

/// Each shard's generations that had not left the disks.
pub(crate) type Recent = BTreeMap<ShardId, Vec<GenerationId>>;

/// A page of the catalogue, or some later changes of it.
pub(crate) type Writes = Vec<(String, Write)>;

impl Point {
    /// The generation that each shard had open.
    pub fn generations(&self) -> impl Iterator<Item = Key> {
        self.cuts.iter().map(|(cut, _)| cut.key)
    }

    /// For each shard, the generation below which all must be archived before it can be restored.
    pub(crate) fn needs_below(&self) -> Vec<(ShardId, GenerationId)> {
        let need =
            |cut: &Cut| if self.encloses(cut.key.shard) { cut.key.generation } else { cut.needs_below() };
        self.cuts.iter().map(|(cut, _)| (cut.key.shard, need(cut))).collect()
    }

    fn encloses(&self, shard: ShardId) -> bool {
        self.enclosed.as_ref().is_some_and(|enclosed| enclosed.shards.contains(&shard))
    }

    /// For each shard, the generation below which all were in the bucket when it was cut.
    pub(crate) fn archived_below(&self) -> BTreeMap<ShardId, GenerationId> {
        self.cuts.iter().map(|(cut, _)| (cut.key.shard, cut.archived_below)).collect()
    }

    pub(crate) async fn read_enclosed(
        &self,
        bucket: &impl Bucket,
    ) -> Result<BTreeMap<Key, Vec<Entry>>, Error> {
        let Some(enclosed) = &self.enclosed else { return Ok(BTreeMap::new()) };
        enclosed.read(bucket, self.generations()).await
    }

    /// Whether every broker had stopped serving for a hand-over.
    pub(crate) fn is_sealed(&self) -> bool {
        self.sealed_by.is_some_and(|revision| revision != Revision::ABSENT)
    }

    /// Each shard's closed generations in a cluster that is restored from it. One that it encloses is not archived yet.
    pub(crate) async fn records(
        &self,
        bucket: &impl Bucket,
    ) -> Result<(BTreeMap<ShardId, Vec<ClosedGeneration>>, Recent), Error> {
        let read = |index: usize| async move {
            let (cut, contents) = &self.cuts[index];
            let whole = Cut { contents: contents.read(bucket).await?, ..cut.clone() };
            let (mut records, recent) = whole.records(self.settings.id, self.time)?;
            if let Some(open) = records.last_mut().filter(|_| self.encloses(cut.key.shard)) {
                assert_eq!(open.id, cut.key.generation, "only a generation with entries is enclosed");
                open.archived = None;
            }
            Ok(((cut.key.shard, records), (cut.key.shard, recent)))
        };
        stream::iter(0..self.cuts.len()).map(read).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    pub(crate) async fn read_catalogue(&self, bucket: &impl Bucket) -> Result<Catalogue, Error> {
        let mut pieces = stream::iter(0..self.catalogue.len())
            .map(|index| self.catalogue[index].read::<Writes>(bucket))
            .buffered(REQUESTS_AT_ONCE);
        let mut catalogue = Catalogue::new();
        while let Some(writes) = pieces.try_next().await? {
            catalogue.extend(writes);
        }
        Ok(catalogue)
    }

    pub(crate) async fn read(
        bucket: &impl Bucket,
        cluster: ClusterId,
        time: WallTime,
    ) -> Result<Self, Error> {
        let name = backups::cuts(cluster, time);
        object::read(bucket, &name).await?.ok_or(Error::Missing(name))
    }
}

#[cfg(test)]
mod tests {
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::succession::Promotion;

    fn record<T: Serialize + DeserializeOwned + std::fmt::Debug>(golden: &mut golden::Golden, heading: &str) {
        golden.heading(heading);
        golden.binary::<T>(
            |fields| object::encode("name", fields).into(),
            |bytes| object::decode("name", bytes).unwrap(),
        );
    }

    #[test]
    fn golden_objects() {
        let mut golden = golden::Golden::new(formats::BACKUP, "objects");
        record::<Point>(&mut golden, "A restore point");
        record::<Writes>(&mut golden, "A piece of the catalogue");
        record::<Promotion>(&mut golden, "The marker of a promotion");
        record::<WallTime>(&mut golden, "The marker of a hand-over");
        record::<Vec<ledger::cut::Enclosure>>(&mut golden, "A piece with the entries of quiet shards");
        record::<(Vec<crate::FarNode>, Point)>(&mut golden, "A far point");
        golden.check();
    }
}
