//! Filling a new cluster's store from a restore point.
//!
//! The cluster keeps its own ID, quorums and storage nodes. From the claim until the last write its [site](Site) keeps
//! brokers away, so a restore that was interrupted is simply made again.

use std::collections::BTreeMap;

use ledger::catalogue_copy::Catalogue;
use ledger::roll_call::RollCall;
use ledger::{
    ClosedGeneration, ClusterId, ClusterSettings, Epoch, GenerationId, NodeName, Owner, Revision, RollCallId,
    ShardId, ShardRecord,
};

use super::site::{self, Site};
use crate::kv::{Op, Store, Txn, revision_of};
use crate::rebuild::{Filling, Target};
use crate::starts::{self, Starts};
use crate::{Error, checksum, cluster, copy, in_force, key, level, roll_call, seats};

/// All that a restored cluster begins with.
#[derive(Clone)]
pub struct Image {
    pub catalogue: Catalogue,
    /// None of these has a holder.
    pub shards: BTreeMap<ShardId, Vec<ClosedGeneration>>,
    /// No message ID that the original can have given out has this generation, or a later one.
    pub first_free: GenerationId,
    /// The same for transactions. Those that are undecided abort, since some of their sends may be missing. It is `None`
    /// after a hand-over, which has lost nothing.
    pub aborted_below: Option<u64>,
}

/// Why a store is not restored into. The restore can be made again after any of these.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Store(#[from] Error),
    #[error("cannot restore into this cluster: {0}")]
    Level(#[from] ledger::NotFinalized),
    #[error("this etcd holds cluster {0}, which has been used. Restore into a new cluster")]
    InUse(ClusterId),
    #[error("the broker {0} is running. Stop the new cluster's brokers until it is restored")]
    BrokerRuns(NodeName),
    #[error("etcd was changed meanwhile, by a rebuild or by another restore; run this again")]
    Overtaken,
}

/// A cluster that has never served, or whose restore was interrupted.
#[derive(Clone, Copy, Debug)]
pub struct Vacancy {
    pub settings: ClusterSettings,
    site: Revision,
}

/// The right to fill a store. A later claim ends it.
pub struct Claim(Revision);

impl Vacancy {
    /// Changes nothing.
    pub async fn read(store: &impl Store) -> Result<Self, Refusal> {
        let site = site::read(store).await?;
        let settings: ClusterSettings =
            store.get(key::CLUSTER.into()).await?.ok_or(Refusal::Overtaken)?.value;
        if site.as_ref().is_some_and(|site| site.value != Site::Restoring) {
            return Err(Refusal::InUse(settings.id));
        }
        let vacancy = Self { settings, site: revision_of(&site) };
        vacancy.check_unserved(store).await.map(|()| vacancy)
    }

    async fn check_unserved(self, store: &impl Store) -> Result<(), Refusal> {
        let broker = cluster::brokers(store).await?.into_keys().next();
        let target = Target::read(store).await?;
        if target.cluster.is_none() || (self.site == Revision::ABSENT && target.is_used) {
            return Err(Refusal::InUse(self.settings.id));
        }
        broker.map_or(Ok(()), |name| Err(Refusal::BrokerRuns(name)))
    }

    /// A broker reads the site after it has joined, so one that this does not see will not serve.
    pub async fn claim(self, store: &impl Store) -> Result<Claim, Refusal> {
        let claim =
            Txn::of([Op::put(key::SITE.into(), &Site::Restoring)]).guarded(key::SITE.into(), self.site);
        let claimed = store.transact(claim).await?;
        let revision = claimed.guards_held.then_some(claimed.revision).ok_or(Refusal::Overtaken)?;
        let checked = self.check_unserved(store).await;
        if checked.is_err() && self.site == Revision::ABSENT {
            site::replace(store, revision, None).await?;
        }
        checked.map(|()| Claim(revision))
    }
}

impl Image {
    /// The lowest number that the original would have given a generation after its last roll call.
    pub fn first_free_in(catalogue: &Catalogue) -> Result<GenerationId, Error> {
        Ok(copy::record::<RollCall>(catalogue, key::ROLL_CALL)?.unwrap_or_default().first_free_number)
    }

    /// How many namespaces, topics and versions of schemas it has.
    pub fn counts(&self) -> [usize; 3] {
        copy::counts(&self.catalogue)
    }

    /// `bucket` is [the number](crate::bucket) of the one that has the generations.
    pub async fn write(
        &self,
        store: &impl Store,
        Claim(claimed_at): Claim,
        bucket: u64,
    ) -> Result<(), Refusal> {
        // A cluster whose nodes all know a higher level than the original's stays there.
        let needs = level::of_copy(&self.catalogue)?;
        in_force::level(store).await?.require(needs)?;
        let filling = Filling::new(store, [(key::SITE, claimed_at)], || Refusal::Overtaken);
        let own = [key::SHARDS, key::CLOSED, key::CHECKSUMS, key::RESTORED];
        filling
            .clear(|key| copy::is_catalogue(key) || own.iter().any(|prefix| key.starts_with(prefix)))
            .await?;
        let shards = Vec::from_iter(self.shards.keys().copied());
        filling.write([vec![Op::put(key::INHERITED_SHARDS.into(), &shards)]]).await?;
        filling.write([vec![Op::put(key::BUCKET.into(), &bucket)]]).await?;
        // A limit may have been lifted after the restore point.
        filling.write_catalogue(&self.catalogue, self.aborted_below.is_some()).await?;
        filling.write(self.shard_records()).await?;

        let theirs = copy::record::<RollCall>(&self.catalogue, key::ROLL_CALL)?.unwrap_or_default().id;
        let roll = roll_call::read(store).await?;
        let call = roll.next_call(theirs, 0, roll.call.absent_max);
        // The shards' states remember the limits that they saw in the original.
        let mut starts: Starts = copy::record(&self.catalogue, key::STARTS)?.unwrap_or_default();
        starts.absorb([theirs, roll.call.id, RollCallId(call.id.0 - 1)].into_iter());
        let mut last = vec![
            Op::put(key::STARTS.into(), &starts),
            Op::put(key::REBUILT.into(), &call.id),
            Op::put(key::ROLL_CALL.into(), &RollCall { first_free_number: self.first_free, ..call }),
            Op::Delete(key::SITE.into()),
            // So the first clients wait until the storage nodes have copied all this.
            Op::put(key::CATALOGUE_TOUCHED.into(), &()),
        ];
        if let Some(below) = self.aborted_below {
            let earlier: Option<u64> = copy::record(&self.catalogue, key::ABORTED_BELOW)?;
            last.push(Op::put(key::ABORTED_BELOW.into(), &below.max(earlier.unwrap_or(0))));
        }
        last.push(starts::limits_changed());
        filling.write([last]).await
    }

    fn shard_records(&self) -> impl Iterator<Item = Vec<Op>> {
        self.shards.iter().flat_map(|(&shard, closed)| {
            // No broker has this incarnation, so one soon takes the shard over.
            let nobody = Owner { name: "backup".into(), incarnation: Default::default() };
            let record = ShardRecord {
                epoch: Epoch(1),
                given_up_below: self.first_free,
                predecessor: None,
                ..ShardRecord::unused(nobody)
            };
            let closed = closed.iter().map(move |closed| seats::rewrite(shard, None, closed));
            closed.chain([checksum::put(key::shard(shard), &record).into()])
        })
    }
}
