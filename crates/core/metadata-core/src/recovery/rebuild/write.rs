//! Writing a planned rebuild into a store.
//!
//! Members that start on empty directories create a new cluster. A rebuild first takes that one's record away, which
//! stops whoever has joined it, and leaves its own mark. Each later write applies only while both are so.
//! A member that restarts meanwhile creates yet another, over the half-written records. That one is never served.

use ledger::lineage::TenureEnd;
use ledger::rebuild::{Finding, Survey};
use ledger::{ClusterId, ClusterSettings, Revision, RollCallId};

use super::{Failure, Filling, Plan, Surveyor};
use crate::kv::{Op, Store, Txn};
use crate::starts::{self, Starts};
use crate::{Error, checksum, copy, key, level, lineage, seats};

/// What the members keep of their own, and what a node reads while it waits to join.
const KEPT: [&str; 6] = [key::FORMATS, key::TERM, key::CLOCK, key::BARRIER, key::REBUILT, key::HALF_REBUILT];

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
        let gets = [key::CLUSTER, key::REBUILT, key::TERM, key::HALF_REBUILT].map(|key| Op::Get(key.into()));
        let read = store.transact(Txn::of(gets)).await?;
        if read.reads[2].is_empty() {
            return Err(Error::Unknown("`ledgerline meta` has not set it up yet".into()));
        }
        let cluster = read.record::<ClusterSettings>(0)?.map(|settings| settings.value.id);
        let cluster = cluster.filter(|_| read.reads[3].is_empty());
        let is_rebuilt = cluster.is_some()
            && read.record::<RollCallId>(1)?.is_some_and(|call| call.value != RollCallId::NONE);
        let is_used = is_rebuilt || (cluster.is_some() && !lineage::newest(store).await?.is_empty());
        Ok(Self { cluster, is_rebuilt, is_used, revision: read.revision_at(0) })
    }
}

impl Plan {
    /// Replaces all that an unused store holds. It counts only if no surveyed node has restarted by the end.
    pub async fn write(&self, store: &impl Store, surveyor: &impl Surveyor) -> Result<(), Failure> {
        let level = match probe::planted(probe::Bug::RebuildFinalizes) {
            false => level::of_copy(&self.catalogue)?,
            true => ledger::Level::NEWEST,
        };
        let target = Target::read(store).await?;
        if let Some(cluster) = target.cluster.filter(|&cluster| target.is_used || cluster == self.settings.id)
        {
            return Err(Failure::InUse(cluster));
        }
        let claim = Txn::of([
            Op::Delete(key::CLUSTER.into()),
            Op::put(key::REBUILT.into(), &self.roll_call.id),
            Op::put(key::HALF_REBUILT.into(), &()),
        ]);
        let claimed = store.transact(claim.guarded(key::CLUSTER.into(), target.revision)).await?;
        let claimed_at = claimed.guards_held.then_some(claimed.revision).ok_or(Failure::Overtaken)?;
        let guards = [(key::CLUSTER, Revision::ABSENT), (key::REBUILT, claimed_at)];
        let writer = Filling::new(store, guards, || Failure::Overtaken);
        writer.clear(|key| !KEPT.contains(&key)).await?;
        writer.write_catalogue(&self.catalogue, self.suspends_limits()).await?;
        let own = key::OWN.iter().filter(|key| !level::is_its_key(key)).chain([&key::MARKS]);
        let own = own.flat_map(|prefix| copy::items(&self.catalogue, prefix));
        writer.write(own.map(|item| vec![Op::Put { key: item.key, value: item.value, lease: None }])).await?;
        writer.write(self.shard_records()).await?;
        writer
            .write(self.attendance.nodes.iter().map(|(name, node)| vec![Op::put(key::storage(name), node)]))
            .await?;
        writer
            .write(crate::place::put_back_in_rebuild(&self.catalogue, &self.overviews)?.map(|op| vec![op]))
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
            Op::put(key::INHERITED_SHARDS.into(), &self.unopened),
            Op::Delete(key::HALF_REBUILT.into()),
            Op::put(key::CLUSTER.into(), &self.settings),
        ];
        // The blank cluster was at the newest level, whatever the lost one had reached.
        writer.write([[level::establishing(level), last].concat()]).await
    }

    /// Whether limits will drop nothing until an operator confirms them, because one may have been lifted.
    pub fn suspends_limits(&self) -> bool {
        self.attendance.doubt.is_some()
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
