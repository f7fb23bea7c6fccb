//! What a cluster does after each cold start, before it writes a restore point or deletes from its bucket.
//!
//! A [copy](pack::copies) that runs while the original is stopped has a later roll call, like the original after a restart.
//! But if the original went on after it was copied, its restore points name generations that the copy has never opened.
//! If it did not, they still show where its disks were.

use std::collections::BTreeMap;

use ledger::archive::Archived;
use ledger::catalogue_copy::Catalogue;
use ledger::contents::{self, Contents};
use ledger::cut::Cut;
use ledger::lineage::Provenance;
use ledger::{ClosedGeneration, ClusterId, RollCallId, WallTime};
use metadata::kv::Store;
use pack::{Bucket, backups, copies};

use crate::error::Error;
use crate::point::Point;
use crate::succession;

/// That a cluster has left its roll call in the bucket.
#[derive(Clone, Copy, Debug)]
pub struct Signature {
    /// Its roll call.
    pub roll_call: RollCallId,
    /// Whether another history of the cluster has ever been noticed there, so that nothing may be deleted.
    pub has_noticed_copy: bool,
}

/// Leaves the cluster's roll call in the bucket, once it is known whether the bucket has a history that the store lacks.
pub async fn sign(bucket: &impl Bucket, store: &impl Store, cluster: ClusterId) -> Result<Signature, Error> {
    let found = copies::roll_calls(bucket, cluster).await?;
    let roll_call = metadata::roll_call::present(store).await?.id;
    if !found.contains(&roll_call) {
        // The store knows nothing of it, if the whole cluster has been put back.
        if succession::hand_over(bucket, cluster).await?.is_some() {
            return Err(Error::HandedOver);
        }
        if has_other_history(bucket, store, cluster).await? {
            copies::notice(bucket, cluster).await?;
        }
    }
    Ok(Signature { roll_call, has_noticed_copy: copies::sign(bucket, cluster, roll_call, &found).await? })
}

/// Stops all deleting if a shard has closed a generation short of what the newest point has of it. Quiet shards keep a
/// generation open for an hour, so a cluster may have been put back by that much without lacking any. Call it with the `cuts`
/// of a series' first beat, which all have their contents, before their point is written.
pub async fn notice_lost_ends(bucket: &impl Bucket, cluster: ClusterId, cuts: &[Cut]) -> Result<(), Error> {
    let Some(&newest) = backups::written(bucket, cluster).await?.last() else { return Ok(()) };
    let point = match Point::read(bucket, cluster, newest).await {
        Err(pack::Error::Missing(_) | pack::Error::Damaged(_)) => return Ok(()),
        read => read?,
    };
    let earlier = BTreeMap::from_iter(point.cuts.iter().map(|(cut, _)| (cut.key.shard, cut)));
    for cut in cuts {
        // Numbers skip where a loss has been accepted or risked, and an operator knows of that.
        let is_comparable =
            |it: &&&Cut| it.key != cut.key && it.key.generation.skips() == cut.key.generation.skips();
        let Some(earlier) = earlier.get(&cut.key.shard).filter(is_comparable) else { continue };
        let contents: Contents = contents::decode(&cut.contents)?;
        let closed = contents.closed.iter().filter(|record| record.key(cut.key.shard) == earlier.key);
        let mut ends = closed.flat_map(|record| record.ledgers.iter());
        if ends.any(|(ledger, end)| earlier.ends.get(&ledger).is_some_and(|had| had.entries > end.entries)) {
            return Ok(copies::notice(bucket, cluster).await?);
        }
    }
    Ok(())
}

async fn has_other_history(
    bucket: &impl Bucket,
    store: &impl Store,
    cluster: ClusterId,
) -> Result<bool, Error> {
    let Some(&newest) = backups::written(bucket, cluster).await?.last() else { return Ok(false) };
    let read = async {
        let point = Point::read(bucket, cluster, newest).await?;
        Ok((point.records(bucket).await?.0, point.read_catalogue(bucket).await?))
    };
    let (shards, catalogue) = match read.await {
        Err(pack::Error::Missing(_) | pack::Error::Damaged(_)) => return Ok(false),
        read => read?,
    };
    if is_elsewhere(store, &catalogue, newest).await? {
        return Ok(true);
    }
    let mut undecided = None;
    for (shard, records) in shards {
        // A rebuilt store forgets empty generations, so only those with entries count.
        let name = |record: &ClosedGeneration| {
            record.archived.unwrap_or(Archived::whole(cluster)).name(shard, record)
        };
        let last = records.last().map(name);
        let Some(last) = last.filter(|name| name.home == cluster) else { continue };
        let status = metadata::seats::status(store, last.key).await?;
        match status.provenance {
            Provenance::Own | Provenance::CutShort => {}
            Provenance::GivenUp if metadata::forgotten::may_include(store, last.key, &catalogue).await? => {}
            // The storage nodes have that history, or have yet to say so. A rebuild would bring it back.
            Provenance::Foreign if !has_gone_on(store, last.key).await? => undecided = Some(shard),
            Provenance::Foreign | Provenance::GivenUp => return Ok(true),
        }
    }
    undecided.map_or(Ok(false), |shard| Err(Error::BucketIsAhead(shard)))
}

/// Whether every disk that runs has another directory or address than in this catalogue. Nothing tells a copy from a cluster
/// that has been moved as a whole, so an operator must. The one disk of `standalone` has a new port at each start.
async fn is_elsewhere(store: &impl Store, catalogue: &Catalogue, at: WallTime) -> Result<bool, Error> {
    let roll = metadata::roll_call::read(store).await?;
    let (mut copied, mut moved, mut stayed) = (0, 0, 0);
    for (name, before) in metadata::copy::storage_nodes(catalogue)? {
        match roll
            .nodes
            .get(&name)
            .filter(|now| now.disk == before.disk && now.standing.signed == roll.call.id)
        {
            Some(now) if metadata::place::has_changed(store, catalogue, at, now.disk).await? => copied += 1,
            Some(now) if now.address == before.address => stayed += 1,
            Some(_) => moved += 1,
            None => {}
        }
    }
    Ok((copied > 0 || moved > 1) && stayed == 0)
}

async fn has_gone_on(store: &impl Store, key: ledger::Key) -> Result<bool, Error> {
    let is_over = metadata::roll_call::present(store).await?.is_over;
    // An import may have brought that history back since the last look.
    let status = metadata::seats::status(store, key).await?;
    Ok(is_over && !status.is_stopped && !matches!(status.provenance, Provenance::Own | Provenance::CutShort))
}
