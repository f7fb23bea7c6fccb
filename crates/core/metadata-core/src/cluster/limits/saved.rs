//! Which storage nodes have saved a change of the limits, and so no longer vouch for the limits before it.

use std::collections::BTreeSet;

use ledger::meta::LimitsVersion;
use ledger::{ClusterSettings, Revision, ShardRecord};

use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// When a limit was last written.
pub async fn changed(store: &impl Store) -> Result<Revision, Error> {
    Ok(store.transact(Txn::of([Op::Get(key::LIMITS_CHANGED.into())])).await?.revision_at(0))
}

/// Whether so many storage nodes have saved the change at this revision that no restore can undo it unnoticed.
pub async fn is_saved(
    store: &impl Store,
    changed: Revision,
    settings: ClusterSettings,
) -> Result<bool, Error> {
    let quorum = settings.replication.ack_quorum();
    are_noted(store, &mut Some(changed.0), quorum, quorum, Voters::Seats).await
}

/// A storage node says that it has saved this version, and that its word for any earlier one has run out.
pub async fn note_saved(store: &impl Store, node: &str, version: LimitsVersion) -> Result<(), Error> {
    store.transact(Txn::of([Op::put(key::limits_saved(node), &version.changed.0)])).await.map(drop)
}

/// The nodes of which no quorum may be left that has yet to note a change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Voters {
    /// Those of any open generation.
    Seats,
    All,
}

/// Whether `copies` nodes have noted a change, and no `quorum` of the `voters` has yet to.
///
/// Unless it is given, `wanted` is the version that the first look has found, since later changes need not be waited for.
pub async fn are_noted(
    store: &impl Store,
    wanted: &mut Option<u64>,
    copies: usize,
    quorum: usize,
    voters: Voters,
) -> Result<bool, Error> {
    let read = store
        .transact(Txn::of([Op::Get(key::LIMITS_CHANGED.into()), Op::List(key::LIMITS_SAVED.into())]))
        .await?;
    let Some(changed) = read.reads[0].first() else { return Ok(true) };
    let wanted = *wanted.get_or_insert(changed.revision.0);
    let saved = read.reads[1].iter().filter(|item| item.decode().is_ok_and(|saved: u64| saved >= wanted));
    let saved: BTreeSet<_> = saved.map(|item| &item.key[key::LIMITS_SAVED.len()..]).collect();
    if saved.len() < copies {
        return Ok(false);
    }
    let nodes = store.list(key::STORAGE.into()).await?;
    let are_few =
        |nodes: &mut dyn Iterator<Item = &str>| nodes.filter(|it| !saved.contains(it)).count() < quorum;
    if are_few(&mut nodes.iter().map(|item| &item.key[key::STORAGE.len()..])) {
        return Ok(true);
    }
    if voters == Voters::All {
        return Ok(false);
    }
    // A node that has long been down has no seats, and holds nothing up.
    for item in store.list(key::SHARDS.into()).await? {
        let seats = item.decode::<ShardRecord>()?.open.map(|open| open.seats).unwrap_or_default();
        if !are_few(&mut seats.iter().flatten().map(|seat| seat.node.as_str())) {
            return Ok(false);
        }
    }
    Ok(true)
}
