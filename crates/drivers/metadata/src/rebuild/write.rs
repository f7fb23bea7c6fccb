//! Writing a planned rebuild into a store.
//!
//! Members that start on empty directories create a new cluster. A rebuild first takes that one's record away, which
//! stops whoever has joined it, and leaves its own mark. Each later write applies only while both are so.

use ledger::lineage::TenureEnd;
use ledger::rebuild::{Finding, Survey};
use ledger::{ClusterId, ClusterSettings, Revision, RollCallId};

use super::{Failure, Plan, Surveyor};
use crate::kv::{Item, Op, Store, Txn};
use crate::starts::{self, Starts};
use crate::{Error, checksum, copy, in_force, key, lineage, seats};

/// Within etcd's limits for one transaction.
const OPS_MAX: usize = 120;
const BYTES_MAX: usize = 768 << 10;
const WRITES_AT_ONCE: usize = 16;
/// What the members keep of their own, and what a node reads while it waits to join.
const KEPT: [&str; 5] = [key::FORMATS, key::TERM, key::CLOCK, key::BARRIER, key::REBUILT];

/// What a store holds before a rebuild.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// `None` after an interrupted rebuild.
    pub cluster: Option<ClusterId>,
    /// That cluster has been rebuilt, at some time.
    pub is_rebuilt: bool,
    /// That cluster has been rebuilt or has opened a generation, so it must not be overwritten.
    pub is_used: bool,
    revision: Revision,
}

impl Target {
    pub async fn read(store: &impl Store) -> Result<Self, Error> {
        let gets = [key::CLUSTER, key::REBUILT, key::TERM].map(|key| Op::Get(key.into()));
        let read = store.transact(Txn::of(gets)).await?;
        if read.reads[2].is_empty() {
            return Err(Error::Unknown("`ledgerline meta` has not set it up yet".into()));
        }
        let cluster = read.record::<ClusterSettings>(0)?.map(|settings| settings.value.id);
        let is_rebuilt = cluster.is_some()
            && read.record::<RollCallId>(1)?.is_some_and(|call| call.value != RollCallId::NONE);
        let is_used = is_rebuilt || (cluster.is_some() && !lineage::newest(store).await?.is_empty());
        Ok(Self { cluster, is_rebuilt, is_used, revision: read.revision_at(0) })
    }
}

impl Plan {
    /// Replaces all that an unused store holds. It counts only if no surveyed node has restarted by the end.
    pub async fn write(&self, store: &impl Store, surveyor: &impl Surveyor) -> Result<(), Failure> {
        let target = Target::read(store).await?;
        if let Some(cluster) = target.cluster.filter(|&cluster| target.is_used || cluster == self.settings.id)
        {
            return Err(Failure::InUse(cluster));
        }
        let claim =
            Txn::of([Op::Delete(key::CLUSTER.into()), Op::put(key::REBUILT.into(), &self.roll_call.id)]);
        let claimed = store.transact(claim.guarded(key::CLUSTER.into(), target.revision)).await?;
        let writer = Writer {
            store,
            claimed_at: claimed.guards_held.then_some(claimed.revision).ok_or(Failure::Overtaken)?,
        };
        writer.clear().await?;
        // Only limits that are written after the mark of a restore hold.
        let suspended_up_to = self.suspended_up_to()?;
        if suspended_up_to != Revision::ABSENT {
            writer.write(self.catalogue_records(|item| item.revision <= suspended_up_to)).await?;
            writer.write([starts::restored(None).into()]).await?;
        }
        writer.write(self.catalogue_records(|item| item.revision > suspended_up_to)).await?;
        writer.write(self.shard_records()).await?;
        writer
            .write(self.attendance.nodes.iter().map(|(name, node)| vec![Op::put(key::storage(name), node)]))
            .await?;
        self.check_still_fenced(surveyor).await?;
        let mut starts: Starts = copy::record(&self.catalogue, key::STARTS)?.unwrap_or_default();
        starts.absorb(
            self.overviews
                .iter()
                .flat_map(|node| [Some(node.notes.signed), node.catalogue.version.map(|at| at.roll_call)])
                .flatten(),
        );
        // This stands for any that only a broker has heard of.
        starts.absorb([RollCallId(self.roll_call.id.0 - 1)].into_iter());
        let last = vec![
            Op::put(key::STARTS.into(), &starts),
            Op::put(key::ROLL_CALL.into(), &self.roll_call),
            starts::limits_changed(),
            in_force::raise(),
            Op::put(key::CLUSTER.into(), &self.settings),
        ];
        writer.write([last]).await
    }

    /// Whether limits will drop nothing until an operator confirms them, because one may have been lifted.
    pub fn suspends_limits(&self) -> bool {
        self.is_merged || self.attendance.doubt.is_some()
    }

    fn suspended_up_to(&self) -> Result<Revision, Error> {
        let restored =
            copy::items(&self.catalogue, key::RESTORED).next().map(|item| item.versioned()).transpose()?;
        Ok(if self.suspends_limits() { Revision(u64::MAX) } else { starts::restored_at(restored) })
    }

    /// A retention is written together with its checksum.
    fn catalogue_records(&self, is_wanted: impl Fn(&Item) -> bool) -> impl Iterator<Item = Vec<Op>> {
        let kinds = key::CATALOGUE.iter().filter(|&&prefix| prefix != key::RETENTION_CHECKSUMS);
        kinds.flat_map(|prefix| copy::items(&self.catalogue, prefix)).filter(is_wanted).map(|item| {
            let checksum = item.key.starts_with(key::RETENTION).then(|| key::checksum(&item.key));
            let checksum =
                checksum.and_then(|key| Some((self.catalogue.get(&key)?.value.as_ref()?.to_vec(), key)));
            let records = [(item.value, item.key)].into_iter().chain(checksum);
            records.map(|(value, key)| Op::Put { key, value, lease: None }).collect()
        })
    }

    fn shard_records(&self) -> impl Iterator<Item = Vec<Op>> {
        self.shards.iter().flat_map(|(&shard, rebuilt)| {
            let closed = rebuilt.closed.iter().map(move |closed| seats::rewrite(shard, None, closed));
            let lineage = rebuilt.lineage.iter().map(move |(&tenure, &last)| {
                vec![Op::put(key::tenure(shard, tenure), &TenureEnd { last, is_cut_short: false })]
            });
            closed.chain(lineage).chain([checksum::put(key::shard(shard), &rebuilt.record).into()])
        })
    }

    async fn check_still_fenced(&self, surveyor: &impl Surveyor) -> Result<(), Failure> {
        let findings =
            surveyor.ask((0..self.overviews.len()).map(|node| (node, Survey::Overview)).collect()).await?;
        for (before, finding) in self.overviews.iter().zip(findings) {
            let is_same = matches!(finding, Finding::Overview(now) if now.incarnation == before.incarnation);
            if !is_same && !probe::planted(probe::Bug::SurveyWithoutFence) {
                return Err(Failure::Node(format!(
                    "{} has restarted meanwhile; run this again",
                    before.node
                )));
            }
        }
        Ok(())
    }
}

struct Writer<'a, S> {
    store: &'a S,
    claimed_at: Revision,
}

impl<S: Store> Writer<'_, S> {
    async fn clear(&self) -> Result<(), Failure> {
        let found = self.store.list(key::ROOT.into()).await?;
        let stale = found.into_iter().filter(|item| !KEPT.contains(&item.key.as_str()));
        self.write(stale.map(|item| vec![Op::Delete(item.key)])).await
    }

    /// Each group stays in one transaction. They apply in any order.
    async fn write(&self, groups: impl IntoIterator<Item = Vec<Op>>) -> Result<(), Failure> {
        let mut groups = groups.into_iter().peekable();
        let txns = std::iter::from_fn(|| {
            let mut txn = Txn::of(groups.next()?);
            while let Some(group) =
                groups.next_if(|group| txn.then.len() + group.len() <= OPS_MAX && txn.bytes() < BYTES_MAX)
            {
                txn.then.extend(group);
            }
            Some(Ok(txn
                .guarded(key::CLUSTER.into(), Revision::ABSENT)
                .guarded(key::REBUILT.into(), self.claimed_at)))
        });
        let apply =
            async |txn| self.store.transact(txn).await?.guards_held.then_some(()).ok_or(Failure::Overtaken);
        futures_util::TryStreamExt::try_for_each_concurrent(
            futures_util::stream::iter(txns),
            WRITES_AT_ONCE,
            apply,
        )
        .await
    }
}
