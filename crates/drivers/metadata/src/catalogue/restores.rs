//! What becomes of the records that a restored store has lost, and of which storage nodes still have [a copy](crate::copy).
//!
//! Partitions and schemas say where a message is and what it means. A returning client would make them afresh, and
//! differently, so they are [reinstated](reinstate) at once. All else waits for a rebuild to [`merge`] it.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Revision;
use ledger::catalogue_copy::{Catalogue, Write};
use records::namespace_of;
use records::quota::Amounts;
use records::versions::SchemaIndex;

use super::Failure;
use super::usage::{self, Change};
use crate::kv::{Op, Store, Txn};
use crate::{Error, copy, key};

/// A catalogue around a restore.
#[derive(Clone, Copy)]
pub struct Restore<'a> {
    /// As it was last copied before.
    pub before: &'a Catalogue,
    /// As a node first found it afterwards, by when it may have been changed.
    pub restored: &'a Catalogue,
    /// The restored store's revision when it started.
    pub at: Revision,
}

impl Restore<'_> {
    fn is_later(self, copy: &Catalogue, key: &str) -> bool {
        copy.get(key).is_some_and(|write| write.revision >= self.at)
    }

    fn has_lost(self, key: &str) -> bool {
        value(self.before, key) != value(self.restored, key)
            && (value(self.before, key).is_some() || !self.is_later(self.restored, key))
    }
}

fn value<'a>(copy: &'a Catalogue, key: &str) -> Option<&'a [u8]> {
    copy.get(key)?.value.as_deref()
}

/// Writes back the partitioned topics, feeds and schemas that the store has lost, unless they have been written since.
/// Returns whether there were any.
pub async fn reinstate(store: &impl Store, restore: Restore<'_>) -> Result<bool, Error> {
    let Restore { before, restored, .. } = restore;
    let mut has_any = false;
    // A version must be there before an index lists it.
    for prefix in [key::SCHEMAS, key::SCHEMA_INDEXES, key::FEEDS, key::TOPICS] {
        for item in copy::items(before, prefix) {
            let (key, path) = (&item.key, &item.key[prefix.len()..]);
            if !restore.has_lost(key) || restore.is_later(restored, key) {
                continue;
            }
            let twin = (prefix == key::TOPICS).then(|| key::partitioned(path));
            if twin.as_ref().is_some_and(|twin| !restore.has_lost(twin)) {
                continue;
            }
            let write = |key: String| match value(before, &key) {
                Some(value) => Op::Put { key, value: value.into(), lease: None },
                None => Op::Delete(key),
            };
            let found = restored.get(key).map_or(Revision::ABSENT, |write| write.revision);
            let txn = Txn::of([key.clone()].into_iter().chain(twin).map(write)).guarded(key.clone(), found);
            let change = [Change { txn, charge: cost(before, key)? - cost(restored, key)? }];
            // Every node that has a copy does the same.
            while store.transact(Txn::of([Op::Get(key.clone())])).await?.revision_at(0) == found {
                let namespace = match prefix {
                    key::FEEDS => path,
                    key::SCHEMAS => namespace_of(namespace_of(path)),
                    _ => namespace_of(path),
                };
                match usage::commit(store, namespace, &change, false, 0).await {
                    Err(Failure::Store(error)) => return Err(error),
                    Ok(verdicts) if verdicts[0].is_ok() => {}
                    // A quota that has no room for it has none for a client's version of it either.
                    Ok(_) | Err(_) => break,
                }
            }
            has_any = true;
        }
    }
    Ok(has_any)
}

/// What a topic's record, or that of its schemas, adds to its namespace's usage.
fn cost(catalogue: &Catalogue, key: &str) -> Result<Amounts, Error> {
    let cost = if let Some(path) = key.strip_prefix(key::TOPICS) {
        copy::record(catalogue, key)?.map(|partitions| Amounts::of_topic(path, partitions))
    } else if let Some(path) = key.strip_prefix(key::SCHEMA_INDEXES) {
        copy::record(catalogue, key)?.map(|index: SchemaIndex| index.cost(path))
    } else {
        None
    };
    Ok(cost.unwrap_or_default())
}

/// Gives the catalogue from `after` a restore each record that the restore has lost. Also names those of them that were
/// changed afterwards too. Such a change was made to an outdated record, and is undone.
///
/// A lost deletion of a topic, a schema or their namespace is not made again, since they may have taken messages since.
pub fn merge(restore: Restore<'_>, after: &Catalogue) -> Result<(Catalogue, Vec<String>), Error> {
    let Restore { before, restored, .. } = restore;
    let has_topics = |owner: &str| copy::items(after, &key::topic(&format!("{owner}/"))).next().is_some();
    let may_have_messages = |key: &str| {
        [key::TOPICS, key::SCHEMAS, key::SCHEMA_INDEXES].iter().any(|kind| key.starts_with(kind))
            || key.strip_prefix(key::NAMESPACES).or(key.strip_prefix(key::TENANTS)).is_some_and(has_topics)
    };
    let is_owed =
        |key: &str| restore.has_lost(key) && (value(before, key).is_some() || !may_have_messages(key));
    let (mut merged, mut undone) = (Catalogue::new(), Vec::new());
    for key in BTreeSet::from_iter(before.keys().chain(after.keys())) {
        let goes_back = match key.strip_prefix(key::PARTITIONED) {
            Some(path) => is_owed(&key::topic(path)),
            None if copy::is_catalogue(key) => is_owed(key),
            None => !restore.is_later(after, key),
        };
        let is_bookkeeping = !copy::is_catalogue(key)
            || [key::USAGE, key::RETENTION_CHECKSUMS].iter().any(|kind| key.starts_with(kind));
        let has_changed = restore.is_later(after, key) || value(after, key) != value(restored, key);
        if goes_back && has_changed && !is_bookkeeping && value(after, key) != value(before, key) {
            undone.push(key[key::ROOT.len()..].to_owned());
        }
        let source = if goes_back { before } else { after };
        merged.extend(source.get(key).map(|write| (key.clone(), write.clone())));
    }
    recount(&mut merged, restore.at)?;
    Ok((merged, undone))
}

/// Neither side's count of a namespace's topics and schemas has those of the other.
fn recount(catalogue: &mut Catalogue, revision: Revision) -> Result<(), Error> {
    let mut uncounted = BTreeMap::<String, Amounts>::new();
    for prefix in [key::TOPICS, key::SCHEMA_INDEXES, key::USAGE] {
        for item in copy::items(catalogue, prefix) {
            let sum = uncounted.entry(namespace_of(&item.key[prefix.len()..]).into()).or_default();
            *sum =
                if prefix == key::USAGE { *sum - item.decode()? } else { *sum + cost(catalogue, &item.key)? };
        }
    }
    for (namespace, amounts) in uncounted {
        let (key, amounts) = (key::usage(&namespace, 0), Amounts { policy_bytes: 0, ..amounts });
        if amounts != Amounts::default() {
            let stripe = copy::record::<Amounts>(catalogue, &key)?.unwrap_or_default() + amounts;
            let value = Some(crate::encoding::encode(&key, &stripe).into());
            catalogue.insert(key, Write { revision, value });
        }
    }
    Ok(())
}
