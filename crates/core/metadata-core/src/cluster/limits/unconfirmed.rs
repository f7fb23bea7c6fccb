//! Only a limit that holds now may drop a message.
//!
//! A restore brings back limits that have been lifted since. So once there is any sign of one, each limit that drops
//! messages is *unconfirmed*, and drops nothing until an operator sets it again. The signs are a shard that is stopped,
//! a process that sees the store go backwards, and a shard or a storage node that remembers newer limits than the store
//! has had.

use std::collections::BTreeMap;

use ledger::meta::LimitsVersion;
use ledger::{Revision, Versioned};
use records::{LimitKinds, Policies, Retention};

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

/// Carries out [`CheckLimits`](ledger::meta::MetaRequest::CheckLimits).
pub async fn check(store: &impl Store, seen: &[LimitsVersion]) -> Result<LimitsVersion, Error> {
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
