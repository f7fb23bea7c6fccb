//! Only a limit that holds now may drop a message.
//!
//! A restore brings back limits that have been lifted since. So once there is any sign of one, each limit that drops
//! messages is *unconfirmed*, and drops nothing until an operator sets it again. The signs are a shard that is stopped,
//! a process that sees the store go backwards, and a shard or a storage node that remembers newer limits than the store
//! has had.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::meta::LimitsVersion;
use ledger::{BrokerRecord, ClusterSettings, Revision, ShardRecord, Versioned};
use records::{LIMITS_LEASE, LimitKinds, Policies, Retention};

use crate::kv::{Op, Store, Txn, revision_of};
use crate::starts::{self, Starts};
use crate::{Error, checksum, key, roll_call};

/// The writes and guards that replace a retention. The `untouched` limits stay unconfirmed, if they are.
pub(crate) async fn replace(
    store: &impl Store,
    scope: &str,
    before: Option<&Versioned<Retention>>,
    after: &Retention,
    untouched: LimitKinds,
) -> Result<Txn, Error> {
    let own = key::retention(scope);
    let gets = [
        key::RESTORED.into(),
        key::unconfirmed(scope),
        key::checksum(&own),
        own.clone(),
        key::namespace(scope),
    ]
    .map(Op::Get);
    let read = store.transact(Txn::of(roll_call::reads().into_iter().chain(gets))).await?;
    // After a cold start, the roll call must first note how recent the limits were.
    roll_call::latest(&read)?;
    let (restored, noted) = (read.record(2)?, read.record::<LimitKinds>(3)?);
    let restored_revision = revision_of(&restored);
    // What is taken over from a damaged record must not hold by its new checksum.
    let is_damaged = read.reads[5].iter().zip(&read.reads[4]).any(|(it, sum)| checksum::is_damaged(it, sum));
    let noted = if is_damaged { Some(LimitKinds::ALL) } else { noted.map(|noted| noted.value) };
    let is_by_number = read.record::<Policies>(6)?.is_some_and(|it| it.value.deduplication == Some(true));
    let before = before.cloned().unwrap_or_else(absent);
    let left = unconfirmed_of(&before, is_by_number, noted, starts::restored_at(restored)).and(untouched);
    let note = match left {
        LimitKinds::NONE => Op::Delete(key::unconfirmed(scope)),
        _ => Op::put(key::unconfirmed(scope), &left),
    };
    Ok(Txn::of([note].into_iter().chain(checksum::put(own, after)).chain([starts::limits_changed()]))
        .guarded(key::retention(scope), before.revision)
        .guarded(key::RESTORED.into(), restored_revision))
}

/// The writes that must go with the deletion of a retention.
pub(crate) async fn forget(store: &impl Store, scope: &str) -> Result<[Op; 3], Error> {
    Ok(forgetting(scope, announcement(store).await?))
}

/// The same, for a caller that brings its own `announcement`.
pub(crate) fn forgetting(scope: &str, announcement: Op) -> [Op; 3] {
    let checksum = key::checksum(&key::retention(scope));
    [Op::Delete(key::unconfirmed(scope)), Op::Delete(checksum), announcement]
}

/// The write that must go with a change after which no lane may rely on what it remembers.
pub(crate) async fn announcement(store: &impl Store) -> Result<Op, Error> {
    // After a cold start, the roll call must first note how recent the limits were.
    roll_call::latest(&store.transact(Txn::of(roll_call::reads())).await?)?;
    Ok(starts::limits_changed())
}

fn absent() -> Versioned<Retention> {
    Versioned { revision: Revision::ABSENT, value: Retention::default() }
}

/// `is_by_number` says whether the record is that of a namespace with Pulsar's deduplication.
fn unconfirmed_of(
    record: &Versioned<Retention>,
    is_by_number: bool,
    noted: Option<LimitKinds>,
    restored_at: Revision,
) -> LimitKinds {
    let mut dropping = record.value.dropping();
    dropping.deduplication |= is_by_number;
    LimitKinds::suspended(record.revision, noted, restored_at).and(dropping)
}

/// The namespaces and topics that have unconfirmed limits, each with its record and those limits.
pub async fn unconfirmed(
    store: &impl Store,
) -> Result<BTreeMap<String, (Versioned<Retention>, LimitKinds)>, Error> {
    let lists = [key::RETENTION, key::UNCONFIRMED, key::NAMESPACES].map(|prefix| Op::List(prefix.into()));
    let read = store.transact(Txn::of([Op::Get(key::RESTORED.into())].into_iter().chain(lists))).await?;
    let restored_at = starts::restored_at(read.record(0)?);
    let notes: BTreeMap<_, _> =
        read.reads[2].iter().map(|item| (&item.key[key::UNCONFIRMED.len()..], item)).collect();
    let mut scopes = BTreeMap::new();
    for item in &read.reads[1] {
        scopes.insert(&item.key[key::RETENTION.len()..], (item.versioned()?, false));
    }
    for item in &read.reads[3] {
        if item.decode::<Policies>()?.deduplication == Some(true) {
            scopes.entry(&item.key[key::NAMESPACES.len()..]).or_insert((absent(), true)).1 = true;
        }
    }
    let mut found = BTreeMap::new();
    for (scope, (record, is_by_number)) in scopes {
        let noted = notes.get(scope).map(|note| note.decode()).transpose()?;
        let kinds = unconfirmed_of(&record, is_by_number, noted, restored_at);
        if kinds != LimitKinds::NONE {
            found.insert(scope.to_owned(), (record, kinds));
        }
    }
    Ok(found)
}

/// Lets all the limits of a record hold again. Returns false if it has changed since it was read.
pub async fn confirm(store: &impl Store, scope: &str, record: &Versioned<Retention>) -> Result<bool, Error> {
    let txn = replace(store, scope, Some(record), &record.value, LimitKinds::NONE).await?;
    Ok(store.transact(txn).await?.guards_held)
}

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
        let wanted = await_notes(store, None, 0, quorum, Voters::Seats).await;
        // A deposed broker relies on its old seats until a heartbeat has met their fence, and for a lease after that.
        let former_seats = await_notes(store, wanted, 0, quorum, Voters::All);
        let _ = tokio::time::timeout(LEASE_AT_MOST + Duration::from_secs(1), former_seats).await;
    };
    tokio::join!(seats, await_brokers(store, namespace, None, nearby));
}

/// The tenth allows for clocks that run at different rates.
pub const LEASE_AT_MOST: Duration = LIMITS_LEASE.saturating_add(LIMITS_LEASE.checked_div(10).unwrap());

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
    let _ = tokio::time::timeout(LEASE_AT_MOST, all_have_heard).await;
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
    while !is_saved(store, &mut wanted, copies, quorum, voters).await.unwrap_or(false) {
        tokio::time::sleep(pause).await;
        pause = (pause * 3 / 2).min(Duration::from_millis(200));
    }
    wanted
}

/// Unless it is given, `wanted` is the version that the first look has found, since later changes need not be waited for.
async fn is_saved(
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

/// Carries out [`CheckLimits`](ledger::meta::MetaRequest::CheckLimits).
pub(crate) async fn check(store: &impl Store, seen: &[LimitsVersion]) -> Result<LimitsVersion, Error> {
    let keys = [key::LIMITS_CHANGED, key::STARTS, key::RESTORED];
    let gets = keys[..if seen.is_empty() { 1 } else { keys.len() }].iter().map(|&key| Op::Get(key.into()));
    let reads = Txn::of(roll_call::reads().into_iter().chain(gets));
    loop {
        let read = store.transact(reads.clone()).await?;
        let now = LimitsVersion { roll_call: roll_call::latest(&read)?.id, changed: read.revision_at(2) };
        if seen.is_empty() {
            return Ok(now);
        }
        let (starts, restored) = (read.record::<Starts>(3)?, read.record(4)?);
        // What was set after the latest start was set in the restored store, however late the shard has come.
        let started_at = starts.as_ref().map(|starts| starts.revision);
        let starts = starts.map(|starts| starts.value).unwrap_or_default();
        let expected = revision_of(&restored);
        let is_known = starts::restored_at(restored) >= started_at.unwrap_or(Revision(1));
        if is_known || seen.iter().all(|&seen| starts.has_had(seen, now)) {
            return Ok(now);
        }
        let txn = Txn::of(starts::restored(started_at)).guarded(key::RESTORED.into(), expected);
        if store.transact(txn).await?.guards_held {
            tracing::error!(
                "a shard or a storage node has seen newer limits than etcd has, so etcd has been restored"
            );
        }
    }
}
