//! Bringing a stopped shard forward from another copy of the cluster's metadata.
//!
//! After a restore, the shards that lost nothing carry on in the restored store. If the newer store turns up
//! later, each shard's whole history is in one of the two, and this moves it into the one that the cluster uses.
//! The shard stays stopped until the last write, so an import can be interrupted and run again.

use std::collections::BTreeMap;

use ledger::lineage::{Fork, Provenance};
use ledger::{ClosedGeneration, Key, ShardId, ShardRecord, Versioned};

use crate::kv::{GETS_MAX, Op, Store, Txn, revision_of};
use crate::{Error, checksum, key, lineage, seats};

/// Whether `source` has all that is known of a stopped shard: both what `live` has, and what `live` has lost.
pub async fn is_possible(source: &impl Store, live: &impl Store, shard: ShardId) -> Result<bool, Error> {
    match live.get::<ShardRecord>(key::shard(shard)).await? {
        Some(stopped) => Ok(complete_record(source, shard, &stopped.value).await?.is_some()),
        None => Ok(false),
    }
}

/// Replaces a stopped shard's records with those of `source`, which no node may be using. Returns false, and
/// leaves the shard stopped, unless that [is possible](is_possible).
pub async fn import(source: &impl Store, live: &impl Store, shard: ShardId) -> Result<bool, Error> {
    loop {
        let Some(stopped) = live.get::<ShardRecord>(key::shard(shard)).await? else { return Ok(false) };
        let Some(complete) = complete_record(source, shard, &stopped.value).await? else { return Ok(false) };
        let Some(fork) = &stopped.value.fork else { return Ok(false) };
        if !fork.is_importing {
            let marked = Fork { is_importing: true, ..(**fork).clone() }.stop(Some(stopped.value.clone()));
            replace(live, shard, &stopped, &marked).await?;
            continue;
        }
        copy_lineage(source, live, shard).await?;
        copy_closed(source, live, shard).await?;
        // The new epoch makes the broker that holds the stopped shard take it over afresh.
        let epoch = complete.epoch.max(stopped.value.epoch).next();
        let resumed = ShardRecord { epoch, owner: stopped.value.owner.clone(), ..complete };
        if replace(live, shard, &stopped, &resumed).await? {
            return Ok(true);
        }
    }
}

async fn complete_record(
    source: &impl Store,
    shard: ShardId,
    stopped: &ShardRecord,
) -> Result<Option<ShardRecord>, Error> {
    let Some(fork) = &stopped.fork else { return Ok(None) };
    let known: Vec<Key> = stopped.open.iter().map(|open| open.key(shard)).chain([fork.newest]).collect();
    let mut record = None;
    for generation in known {
        let read = source.transact(Txn::of(lineage::reads(generation))).await?;
        let (found, provenance) = lineage::judge(generation, &read)?;
        if provenance != Provenance::Own {
            return Ok(None);
        }
        record = found;
    }
    Ok(record.map(|record| record.value).filter(|record| record.fork.is_none()))
}

async fn replace(
    live: &impl Store,
    shard: ShardId,
    before: &Versioned<ShardRecord>,
    after: &ShardRecord,
) -> Result<bool, Error> {
    let txn = Txn::of(checksum::put(key::shard(shard), after)).guarded(key::shard(shard), before.revision);
    Ok(live.transact(txn).await?.guards_held)
}

async fn copy_lineage(source: &impl Store, live: &impl Store, shard: ShardId) -> Result<(), Error> {
    for items in source.list(key::lineage_of(shard)).await?.chunks(GETS_MAX) {
        let puts = items.iter().map(|item| Op::Put {
            key: item.key.clone(),
            value: item.value.clone(),
            lease: None,
        });
        live.transact(Txn::of(puts)).await?;
    }
    Ok(())
}

/// A record that the source has trimmed away is written with no ledgers, which deletes it.
async fn copy_closed(source: &impl Store, live: &impl Store, shard: ShardId) -> Result<(), Error> {
    let existing = seats::closed_generations(live, shard).await?;
    let emptied = |closed: &ClosedGeneration| {
        (closed.id, ClosedGeneration { ledgers: BTreeMap::new(), ..closed.clone() })
    };
    let mut wanted: BTreeMap<_, _> = existing.iter().map(emptied).collect();
    wanted.extend(
        seats::closed_generations(source, shard).await?.into_iter().map(|closed| (closed.id, closed)),
    );
    // A release is dated by a revision, which means nothing in another store.
    wanted.values_mut().for_each(|closed| closed.released.clear());
    for unchanged in &existing {
        if wanted.get(&unchanged.id) == Some(unchanged) {
            wanted.remove(&unchanged.id);
        }
    }
    for after in wanted.values() {
        let record_key = key::closed(shard, after.id);
        // Repair edits the same record.
        loop {
            let before = live.get::<ClosedGeneration>(record_key.clone()).await?;
            let ops = seats::rewrite(shard, before.as_ref().map(|before| &before.value), after);
            if live
                .transact(Txn::of(ops).guarded(record_key.clone(), revision_of(&before)))
                .await?
                .guards_held
            {
                break;
            }
        }
    }
    Ok(())
}
