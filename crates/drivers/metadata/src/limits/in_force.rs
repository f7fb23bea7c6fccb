//! Waiting until a change of the limits holds everywhere.
//!
//! A broker may act by the old limits for a lease after etcd or its seats last said that they were current. So a change is
//! reported as done only once both kinds of lease are over, or known not to be held.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::meta::LimitsVersion;
use ledger::{BrokerRecord, ClusterSettings, Revision, ShardRecord};
use records::{LIMITS_LEASE, LIMITS_LEASE_AT_MOST};

use crate::kv::{Op, Store, Txn};
use crate::{Error, key};

/// When a limit was last written.
pub async fn changed(store: &impl Store) -> Result<Revision, Error> {
    Ok(store.transact(Txn::of([Op::Get(key::LIMITS_CHANGED.into())])).await?.revision_at(0))
}

/// What to tell the caller if [`await_saved`] takes too long.
pub const NOT_SAVED: &str = "the limits are changed, but too few storage nodes have noted that, so the old ones \
                             could still act; repeat this once they run";

/// Returns once so many storage nodes have saved the limits' present version that no restore can undo it unnoticed, and
/// that the others cannot tell any owner that an older one is current.
pub async fn await_saved(store: &impl Store, settings: ClusterSettings) {
    let quorum = settings.replication.ack_quorum();
    await_notes(store, None, quorum, quorum, Voters::Seats).await;
}

/// One look of [`await_saved`], for the change at this revision.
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

/// What to tell the caller if [`await_in_force`] takes too long.
pub const NOT_IN_FORCE: &str = "a change of these policies has not reached enough storage nodes, so the old limits could \
                                still act; ask again once they run";

/// Returns once no broker can act by limits that are older than what a namespace or a topic has now. Call it between
/// reading those and telling anyone, since the request that wrote them may have failed, or may still be waiting.
///
/// The changes up to the revision `aged` are known to be older than any lease. `nearby` is as for [`await_brokers`].
pub async fn await_in_force(
    store: &impl Store,
    scope: &str,
    settings: ClusterSettings,
    aged: u64,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) -> Result<(), Error> {
    let read =
        store.transact(Txn::of([key::retention(scope), key::LIMITS_CHANGED.into()].map(Op::Get))).await?;
    if let Some((record, changed)) = read.reads[0].first().zip(read.reads[1].first()) {
        // An upgrade writes the record alone.
        let wanted = record.revision.min(changed.revision).0;
        let brokers = async {
            if wanted > aged {
                let namespace = Vec::from_iter(scope.split('/').take(2)).join("/");
                await_brokers(store, &namespace, Some(wanted), nearby).await;
            }
        };
        tokio::join!(
            await_notes(store, Some(wanted), 0, settings.replication.ack_quorum(), Voters::Seats),
            brokers
        );
    }
    Ok(())
}

/// What to tell the caller if [`await_heard`] takes too long.
pub const NOT_HEARD: &str = "too few storage nodes have heard of the change, so a broker could go on telling the old number \
                             of partitions; repeat this once they run";

/// Returns once every lane has either heard of the latest change, or knows that it may have missed one.
pub async fn await_heard(
    store: &impl Store,
    namespace: &str,
    settings: ClusterSettings,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    let seats = async {
        let quorum = settings.replication.ack_quorum();
        let wanted = await_notes(store, None, quorum, quorum, Voters::Seats).await;
        // A deposed broker relies on its old seats until a heartbeat has met their fence, and for a lease after that.
        let former_seats = await_notes(store, wanted, 0, quorum, Voters::All);
        let _ = tokio::time::timeout(LIMITS_LEASE_AT_MOST + Duration::from_secs(1), former_seats).await;
    };
    tokio::join!(seats, await_brokers(store, namespace, None, nearby));
}

/// Returns once no broker drops a message, on etcd's word, by limits from before the `wanted` revision or else the latest.
/// Each has either heard of the change, or has gone without a renewal for too long. `nearby` says how far a broker has
/// heard, if it need not be asked.
pub async fn await_brokers(
    store: &impl Store,
    namespace: &str,
    wanted: Option<u64>,
    nearby: impl Fn(&BrokerRecord) -> Option<u64>,
) {
    let heard = async |broker: &BrokerRecord| {
        let BrokerRecord { host, http_port, .. } = broker;
        let url = format!("http://{host}:{http_port}/admin/v2/namespaces/{namespace}/limitsHeard");
        match nearby(broker) {
            Some(heard) => Some(heard),
            None => str::from_utf8(&transport::call::get(&url, LIMITS_LEASE).await.ok()?).ok()?.parse().ok(),
        }
    };
    let all_have_heard = async {
        let (Ok(changed), Ok(brokers)) = (changed(store).await, store.list(key::BROKERS.into()).await) else {
            return std::future::pending().await;
        };
        for broker in brokers {
            let Ok(broker) = broker.decode() else { return std::future::pending().await };
            let mut pause = Duration::from_millis(1);
            while heard(&broker).await < wanted.or(Some(changed.0)) {
                tokio::time::sleep(pause).await;
                pause *= 2;
            }
        }
    };
    let _ = tokio::time::timeout(LIMITS_LEASE_AT_MOST, all_have_heard).await;
}

/// The nodes of which no quorum may be left that has yet to note a change.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Voters {
    /// Those of any open generation.
    Seats,
    All,
}

/// Returns the version that it has waited for.
async fn await_notes(
    store: &impl Store,
    mut wanted: Option<u64>,
    copies: usize,
    quorum: usize,
    voters: Voters,
) -> Option<u64> {
    let mut pause = Duration::from_millis(2);
    while !are_noted(store, &mut wanted, copies, quorum, voters).await.unwrap_or(false) {
        tokio::time::sleep(pause).await;
        pause = (pause * 3 / 2).min(Duration::from_millis(200));
    }
    wanted
}

/// Unless it is given, `wanted` is the version that the first look has found, since later changes need not be waited for.
async fn are_noted(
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
