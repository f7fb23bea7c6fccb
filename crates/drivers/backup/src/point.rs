//! What a restore point holds.

use std::collections::BTreeMap;
use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::catalogue_copy::{Catalogue, Write};
use ledger::cut::Cut;
use ledger::{ClosedGeneration, ClusterId, ClusterSettings, Key, Revision, ShardId, WallTime};
use pack::{Bucket, Error, backups};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::object;

pub(crate) const REQUESTS_AT_ONCE: usize = 32;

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
}

/// A page of the catalogue, or some later changes of it.
pub(crate) type Writes = Vec<(String, Write)>;

/// Where something is that many points share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub object: String,
    pub place: Range<u64>,
}

impl Point {
    /// The generation that each shard had open.
    pub fn generations(&self) -> impl Iterator<Item = Key> {
        self.cuts.iter().map(|(cut, _)| cut.key)
    }

    /// Whether every broker had stopped serving for a hand-over.
    pub(crate) fn is_sealed(&self) -> bool {
        self.sealed_by.is_some_and(|revision| revision != Revision::ABSENT)
    }

    /// Each shard's closed generations in a cluster that is restored from it.
    pub(crate) async fn records(
        &self,
        bucket: &impl Bucket,
    ) -> Result<BTreeMap<ShardId, Vec<ClosedGeneration>>, Error> {
        let read = |index: usize| async move {
            let (cut, contents) = &self.cuts[index];
            let whole = Cut { contents: contents.read(bucket).await?, ..cut.clone() };
            Ok((cut.key.shard, whole.records(self.settings.id, self.time)?))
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

impl Piece {
    pub async fn read<T: DeserializeOwned>(&self, bucket: &impl Bucket) -> Result<T, Error> {
        let bytes = bucket.get_range(&self.object, self.place.clone()).await?;
        object::decode(&self.object, &bytes.ok_or_else(|| Error::Missing(self.object.clone()))?)
    }
}

#[cfg(test)]
mod tests {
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
        golden.check();
    }
}
