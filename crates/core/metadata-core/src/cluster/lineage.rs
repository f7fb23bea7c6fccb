//! Each shard's lineage in the store, and stopping a shard of which a node knows more than that.
//!
//! The rules are in [`ledger::lineage`]. A takeover records where the tenure before it ended, in the swap that
//! opens its own. These records are never deleted: any disk may return with a generation of any age.

use std::collections::BTreeMap;

use ledger::lineage::{Fork, Provenance, TenureEnd};
use ledger::meta::Swap;
use ledger::{Key, NodeName, ShardId, ShardRecord, Versioned};

use crate::kv::{GETS_MAX, Op, Outcome, Store, Txn, revision_of};
use crate::{Error, checksum, key, starts};

/// The write that must go with a swap, if it ends a tenure.
pub(crate) fn end_tenure(swap: &Swap) -> Option<Op> {
    let replaced = swap.replaces.as_ref()?;
    let before = replaced.open.as_ref()?;
    let after = swap.record.open.as_ref()?;
    let end = TenureEnd { last: before.id, is_cut_short: replaced.fork.is_some() };
    (before.tenure != after.tenure).then(|| Op::put(key::tenure(swap.shard, before.tenure), &end))
}

/// The reads that must come first in a transaction whose outcome goes to [`judge`].
pub(crate) fn reads(generation: Key) -> [Op; 2] {
    [key::shard(generation.shard), key::tenure(generation.shard, generation.tenure)].map(Op::Get)
}

/// The shard's record, and how the generation is related to it.
pub(crate) fn judge(
    generation: Key,
    read: &Outcome,
) -> Result<(Option<Versioned<ShardRecord>>, Provenance), Error> {
    let shard = read.record::<ShardRecord>(0)?;
    let ended = read.record::<TenureEnd>(1)?.map(|end| end.value);
    let provenance = Provenance::of(generation, shard.as_ref().map(|shard| &shard.value), ended);
    Ok((shard, provenance))
}

/// Stops the shard if the evidence is of a foreign generation. Returns the shard's record as it then stands.
pub(crate) async fn report(
    store: &impl Store,
    evidence: Fork,
) -> Result<Option<Versioned<ShardRecord>>, Error> {
    let generation = evidence.newest;
    let shard_key = key::shard(generation.shard);
    loop {
        let (shard, provenance) = judge(generation, &store.transact(Txn::of(reads(generation))).await?)?;
        if provenance != Provenance::Foreign
            || Fork::covers(shard.as_ref().map(|shard| &shard.value), generation)
        {
            return Ok(shard);
        }
        let expected = revision_of(&shard);
        let stopped = evidence.clone().stop(shard.map(|shard| shard.value));
        let txn =
            Txn::of(starts::restored(None).into_iter().chain(checksum::put(shard_key.clone(), &stopped)))
                .guarded(shard_key.clone(), expected);
        if store.transact(txn).await?.guards_held {
            tracing::error!(witness = %evidence.reported_by, "stopped shard {}: {}", generation.shard, evidence.advice());
        }
    }
}

/// Stops the shard of each of a node's `generations` that is foreign.
pub(crate) async fn check(store: &impl Store, node: &NodeName, generations: &[Key]) -> Result<(), Error> {
    for some in generations.chunks(GETS_MAX / 2) {
        let read = store.transact(Txn::of(some.iter().copied().flat_map(reads))).await?;
        for (&newest, reads) in some.iter().zip(read.reads.chunks(2)) {
            let own = Outcome { reads: reads.to_vec(), ..read };
            if judge(newest, &own)?.1 == Provenance::Foreign {
                report(store, Fork::new(newest, node.clone())).await?;
            }
        }
    }
    Ok(())
}

/// Each shard's open generation, and the evidence against it if it is stopped.
pub(crate) async fn newest(store: &impl Store) -> Result<Vec<Key>, Error> {
    let of_shard = |(shard, record): (ShardId, ShardRecord)| {
        record.fork.map(|fork| fork.newest).into_iter().chain(record.open.map(|open| open.key(shard)))
    };
    Ok(shard_records(store).await?.into_iter().flat_map(of_shard).collect())
}

/// Whether any shard has a [newest] generation. Every broker asks at its start, and the first record nearly always says.
pub(crate) async fn has_begun(store: &impl Store) -> Result<bool, Error> {
    match store.transact(Txn::of([Op::first_under(key::SHARDS)])).await?.record::<ShardRecord>(0)? {
        None => Ok(false),
        Some(first) => Ok(first.value.open.is_some() || !newest(store).await?.is_empty()),
    }
}

/// The evidence against each shard that is stopped.
pub async fn forks(store: &impl Store) -> Result<Vec<Fork>, Error> {
    Ok(shard_records(store).await?.into_values().filter_map(|record| record.fork.map(|fork| *fork)).collect())
}

/// The record of every shard that has been claimed.
pub async fn shard_records(store: &impl Store) -> Result<BTreeMap<ShardId, ShardRecord>, Error> {
    let mut records = BTreeMap::new();
    for item in store.list(key::SHARDS.into()).await? {
        records.extend(key::parse_shard(&item.key).zip(Some(item.decode()?)));
    }
    Ok(records)
}
