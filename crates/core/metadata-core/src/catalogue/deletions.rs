//! The record of a [deletion](Deletion) that is under way.
//!
//! A topic has one at most. It is written only for the topic that existed when the deletion was asked for, and goes in
//! one transaction with that topic. So for as long as it stands, the name is no other topic's.

use ledger::{Revision, Versioned};
use probe::Bug;
pub use records::intents::Start;
use records::intents::{ANY_PARTITIONS, Deletion, Growth, IntentId};
use records::partitions::partition_of;
use records::{TopicPath, namespace_of};

use super::listing::Pages;
use super::{CatalogueStore, Failure};
use crate::kv::{Op, Store, Txn, revision_of};
use crate::{key, limits};

/// The store's revision, for a request that must leave alone whatever is made from now on.
pub async fn now(store: &impl Store) -> Result<Revision, Failure> {
    Ok(store.transact(Txn::of([Op::Get(key::CLUSTER.into())])).await?.revision)
}

/// Records a deletion of the topic that had this name at the revision `asked`. One that `was_listed` is not looked for
/// once it no longer is. An owner can have a topic that is not listed, as after a restore.
pub async fn begin(
    store: &impl Store,
    topic: &str,
    asked: Revision,
    was_listed: bool,
    id: IntentId,
) -> Result<Start, Failure> {
    loop {
        let clearance = key::clearance(namespace_of(topic));
        let keys = [key::topic(topic), key::growth(topic), key::deletion(topic), clearance.clone()];
        let read = store.transact(Txn::of(keys.map(Op::Get))).await?;
        let (record, growth) = (read.record::<u32>(0)?, read.record::<Growth>(1)?);
        let partitions = record.as_ref().map_or(0, |record| record.value);
        if revision_of(&record) > asked {
            return Ok(Start::Newer);
        }
        if let Some(other) = read.record::<Deletion>(2)? {
            return Ok(Start::Preceded(other.value));
        }
        if let Some(other) = read.record::<Deletion>(3)? {
            // It is waited for even once it is decided, since only its own steps finish it.
            return Ok(Start::Preceded(Deletion { is_decided: false, ..other.value }));
        }
        if was_listed && record.is_none() {
            return Ok(Start::Gone);
        }
        let partitions = partitions.max(growth.as_ref().map_or(0, |growth| growth.value.to));
        let deletion = Deletion { id, partitions, is_decided: false, done: Vec::new() };
        let txn = Txn::of([Op::put(key::deletion(topic), &deletion)])
            .guarded(key::deletion(topic), Revision::ABSENT)
            .guarded(clearance, Revision::ABSENT)
            .guarded(key::growth(topic), revision_of(&growth))
            .guarded(key::topic(topic), revision_of(&record));
        if store.transact(txn).await?.guards_held {
            return Ok(Start::Begun(deletion));
        }
    }
}

/// Tells the brokers that the topic of a decided deletion may come back with any number of partitions, as a growth tells
/// them of one. Returns whether it is partitioned. If so, it must not be forgotten before they have heard.
pub async fn announce(store: &impl Store, topic: &str, id: IntentId) -> Result<bool, Failure> {
    while let Some(intent) = find(store, topic, id).await?.filter(|it| it.value.partitions > 0) {
        if store.get::<u32>(key::growing(topic)).await?.is_some_and(|it| it.value == ANY_PARTITIONS) {
            return Ok(true);
        }
        let txn = Txn::of(announcement(store, topic).await?);
        if store.transact(txn.guarded(key::deletion(topic), intent.revision)).await?.guards_held {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn announcement(store: &impl Store, topic: &str) -> Result<[Op; 3], Failure> {
    // A growth that finished now would take the announcement back.
    let growth = Op::Delete(key::growth(topic));
    Ok([growth, Op::put(key::growing(topic), &ANY_PARTITIONS), limits::announcement(store).await?])
}

/// Decides it, if it is still recorded, and returns what was written. A feed's is [announced](announce) in the same step,
/// since an owner that has lost some of its history makes the partitions of every other listed feed again.
pub async fn decide(store: &impl Store, topic: &str, id: IntentId) -> Result<Option<Deletion>, Failure> {
    while let Some(Versioned { revision, value }) = find(store, topic, id).await? {
        let deletion = Deletion { is_decided: true, ..value };
        let mut writes = vec![Op::put(key::deletion(topic), &deletion)];
        if records::feed::is_feed(topic) && deletion.partitions > 0 {
            writes.extend(announcement(store, topic).await?);
        }
        if store.transact(Txn::of(writes).guarded(key::deletion(topic), revision)).await?.guards_held {
            return Ok(Some(deletion));
        }
    }
    Ok(None)
}

/// Whether a deletion is recorded for this topic, for the one that it is a partition of, or for its namespace.
pub async fn is_under_way(store: &impl Store, topic: &str) -> Result<bool, Failure> {
    let names = partition_of(topic).map(|(parent, _)| parent).into_iter().chain([topic]);
    let clearance =
        (!probe::planted(Bug::ClearanceLetsChangesIn)).then(|| key::clearance(namespace_of(topic)));
    let read = store.transact(Txn::of(names.map(key::deletion).chain(clearance).map(Op::Get))).await?;
    Ok(read.reads.iter().any(|found| !found.is_empty()))
}

/// This very deletion, if it is still recorded.
pub async fn find(
    store: &impl Store,
    topic: &str,
    id: IntentId,
) -> Result<Option<Versioned<Deletion>>, Failure> {
    Ok(store.get::<Deletion>(key::deletion(topic)).await?.filter(|record| record.value.id == id))
}

/// Rewrites it, if it is still recorded, and returns what was written. Any rewriting shows that somebody is at work on it.
pub async fn update(
    store: &impl Store,
    topic: &str,
    id: IntentId,
    change: impl Fn(&mut Deletion),
) -> Result<Option<Deletion>, Failure> {
    while let Some(Versioned { revision, value: mut deletion }) = find(store, topic, id).await? {
        change(&mut deletion);
        let txn = Txn::of([Op::put(key::deletion(topic), &deletion)]).guarded(key::deletion(topic), revision);
        if store.transact(txn).await?.guards_held {
            return Ok(Some(deletion));
        }
    }
    Ok(None)
}

/// Lets attaches in again, unless the deletion has been decided.
pub async fn call_off(store: &impl Store, topic: &str, id: IntentId) -> Result<(), Failure> {
    while let Some(record) = find(store, topic, id).await?.filter(|record| !record.value.is_decided) {
        let txn = Txn::of([Op::Delete(key::deletion(topic))]).guarded(key::deletion(topic), record.revision);
        if store.transact(txn).await?.guards_held {
            break;
        }
    }
    Ok(())
}

/// Every deletion that is under way. They are as few as the requests that brokers serve at a time.
pub async fn all(store: &impl CatalogueStore) -> Result<Vec<(TopicPath, Versioned<Deletion>)>, Failure> {
    let (mut pages, mut all) = (Pages::under(key::DELETIONS.into()), Vec::new());
    while let Some(page) = pages.next(store).await? {
        for item in page {
            all.push((item.key[key::DELETIONS.len()..].into(), item.versioned()?));
        }
    }
    Ok(all)
}
