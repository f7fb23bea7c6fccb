//! The records that describe a cluster: its settings, its storage nodes and its policies.

use std::collections::{BTreeMap, BTreeSet};

use ledger::catalogue_copy::Catalogue;
use ledger::{
    BrokerRecord, ClusterSettings, DiskId, Level, NodeName, Revision, RollCallId, StorageRecord, StorageState,
};
use records::Retention;

use crate::kv::{Op, Store, Txn, revision_of};
use crate::{Error, checksum, in_force, key, level, limits, roll_call};

/// Writes a new cluster's settings, unless it has some. Returns those in force.
pub async fn create(store: &impl Store, settings: ClusterSettings) -> Result<ClusterSettings, Error> {
    create_at(store, settings, Level::NEWEST).await
}

/// The same, but a new cluster begins at this level.
pub async fn create_at(
    store: &impl Store,
    settings: ClusterSettings,
    level: Level,
) -> Result<ClusterSettings, Error> {
    let never_rebuilt = Op::put(key::REBUILT.into(), &RollCallId::NONE);
    let own = [never_rebuilt, Op::put(key::CLUSTER.into(), &settings), Op::Get(key::CLUSTER.into())];
    let txn = Txn::of(roll_call::first_records().into_iter().chain(level::establishing(level)).chain(own))
        .guarded(key::CLUSTER.into(), Revision::ABSENT)
        .or_else(Op::Get(key::CLUSTER.into()));
    let outcome = store.transact(txn).await?;
    let found = outcome.record(outcome.reads.len() - 1)?;
    in_force::check(store).await?;
    Ok(found.expect("written now or before").value)
}

/// Announces a started storage node, and returns its record, of which [part](StorageRecord::restarted_as) is not the
/// node's to choose.
pub async fn register_storage(
    store: &impl Store,
    name: &str,
    record: StorageRecord,
) -> Result<StorageRecord, Error> {
    let registered = update_storage(store, name, |known| {
        Some(known.map_or_else(|| record.clone(), |known| known.restarted_as(record.clone())))
    });
    Ok(registered.await?.expect("always written"))
}

/// The mark that a storage disk is known to have reached.
pub async fn mark(store: &impl Store, disk: DiskId) -> Result<u64, Error> {
    Ok(store.get(key::mark(disk)).await?.map_or(0, |mark| mark.value))
}

/// The disk must have this mark already. A write that arrives late can only lower it, which accuses no disk.
pub async fn set_mark(store: &impl Store, disk: DiskId, mark: u64) -> Result<(), Error> {
    store.transact(Txn::of([Op::put(key::mark(disk), &mark)])).await.map(drop)
}

/// Returns the record as it now stands, or `None` if no such node ever registered. A lost disk stays
/// lost, because a recovery may already have counted on that.
pub async fn set_storage_state(
    store: &impl Store,
    name: &str,
    state: StorageState,
) -> Result<Option<StorageRecord>, Error> {
    update_storage(store, name, |known| {
        known.map(
            |known| if known.state == StorageState::Lost { known } else { StorageRecord { state, ..known } },
        )
    })
    .await
}

/// Lets one rack confirm alone again, if fewer than three are left. See [`ledger::racks`].
pub async fn lift_rack_rule(store: &impl Store) -> Result<(), Error> {
    for (name, _) in storage_nodes(store).await?.iter().filter(|(_, node)| node.keeps_rack_rule()) {
        update_storage(store, name, |known| known?.lifting_rack_rule()).await?;
    }
    Ok(())
}

/// The right to begin or cancel one drain. It lapses if another is begun or cancelled first, so what was checked
/// since it was taken still holds.
#[derive(Clone, Copy, Debug)]
pub struct DrainTurn(Revision);

impl DrainTurn {
    /// Take it before reading the nodes' records.
    pub async fn take(store: &impl Store) -> Result<Self, Error> {
        Ok(Self(revision_of(&store.get::<()>(key::CATALOGUE_TOUCHED.into()).await?)))
    }

    /// Returns false if the turn has lapsed, or the node's record is no longer `known`. The write counts as a change
    /// of the catalogue, so that a restored store [gets it back](crate::reinstate).
    pub async fn set_state(
        self,
        store: &impl Store,
        name: &str,
        known: &StorageRecord,
        state: StorageState,
    ) -> Result<bool, Error> {
        let changed = Op::put(key::storage(name), &StorageRecord { state, ..known.clone() });
        let txn = Txn::of([changed, Op::put(key::CATALOGUE_TOUCHED.into(), &())])
            .guarded(key::CATALOGUE_TOUCHED.into(), self.0)
            .holding(key::storage(name), known);
        Ok(store.transact(txn).await?.guards_held)
    }
}

/// Begins and cancels drains, so that they are as in these `later` records. What the store says of a lost disk, or of another, stands.
pub(crate) async fn reinstate_drains(
    store: &impl Store,
    later: &BTreeMap<NodeName, StorageRecord>,
) -> Result<(), Error> {
    for (name, found) in storage_nodes(store).await? {
        let Some(wanted) = later.get(&name) else { continue };
        // A forgotten disk may be wiped at any time, so it gets nothing new. The restored records may still need to read it.
        let state = if wanted.state == StorageState::Lost { StorageState::Draining } else { wanted.state };
        let differs = |known: &StorageRecord| !known.has_lost(wanted.disk) && known.state != state;
        if differs(&found) {
            let update = |known: Option<_>| Some(StorageRecord { state, ..known.filter(differs)? });
            update_storage(store, &name, update).await?;
        }
    }
    Ok(())
}

/// Takes out of service each disk that a copy knows to have been forgotten. No forgetting is ever undone, so this holds
/// whichever of the copy and the store is the later. The disk only drains, since the store's records may still need it.
pub(crate) async fn reinstate_forgettings(store: &impl Store, copy: &Catalogue) -> Result<(), Error> {
    let mut forgotten = crate::copy::storage_nodes(copy)?;
    forgotten.retain(|_, node| node.state == StorageState::Lost);
    reinstate_drains(store, &forgotten).await
}

async fn update_storage(
    store: &impl Store,
    name: &str,
    update: impl Fn(Option<StorageRecord>) -> Option<StorageRecord>,
) -> Result<Option<StorageRecord>, Error> {
    loop {
        let known = store.get(key::storage(name)).await?;
        let revision = revision_of(&known);
        let Some(record) = update(known.map(|known| known.value)) else { return Ok(None) };
        let txn = Txn::of([Op::put(key::storage(name), &record)]).guarded(key::storage(name), revision);
        if store.transact(txn).await?.guards_held {
            return Ok(Some(record));
        }
    }
}

pub async fn storage_nodes(store: &impl Store) -> Result<BTreeMap<NodeName, StorageRecord>, Error> {
    let items = store.list(key::STORAGE.into()).await?;
    items.iter().map(|item| Ok((item.key[key::STORAGE.len()..].into(), item.decode()?))).collect()
}

/// The brokers that are running.
pub async fn brokers(store: &impl Store) -> Result<BTreeMap<NodeName, BrokerRecord>, Error> {
    let items = store.list(key::BROKERS.into()).await?;
    items.iter().map(|item| Ok((item.key[key::BROKERS.len()..].into(), item.decode()?))).collect()
}

/// The name of the first of those. Every broker asks this now and then, so it reads no other's record.
pub async fn first_broker(store: &impl Store) -> Result<Option<NodeName>, Error> {
    let read = store.transact(Txn::of([Op::first_under(key::BROKERS)])).await?;
    Ok(read.reads[0].first().map(|item| item.key[key::BROKERS.len()..].into()))
}

/// The storage nodes that are running.
pub async fn present_nodes(store: &impl Store) -> Result<BTreeSet<NodeName>, Error> {
    let items = store.list(key::PRESENCE.into()).await?;
    Ok(items.iter().map(|item| item.key[key::PRESENCE.len()..].into()).collect())
}

pub async fn retention(store: &impl Store, namespace: &str) -> Result<Option<Retention>, Error> {
    Ok(store.get(key::retention(namespace)).await?.map(|record| record.value))
}

pub async fn set_retention(
    store: &impl Store,
    namespace: &str,
    retention: Option<Retention>,
) -> Result<(), Error> {
    let (key, announcement) = (key::retention(namespace), crate::starts::limits_changed());
    let txn = match retention {
        Some(retention) => {
            let rest = [Op::Delete(key::unconfirmed(namespace)), announcement];
            Txn::of(checksum::put(key, &retention).into_iter().chain(rest))
        }
        None => Txn::of([Op::Delete(key)].into_iter().chain(limits::forgetting(namespace, announcement))),
    };
    store.transact(txn).await.map(drop)
}
