//! The order in which a store's records are converted.
//!
//! A record's first byte says whether it has been, so there is no other progress to keep. Each write is guarded by the
//! record that it replaces, so every member may run this at once, and a write that arrives late does nothing.

use std::ops::RangeInclusive;
use std::time::Duration;

use formats::{METADATA, UPGRADED_FROM};
use futures_util::future::try_join_all;
use ledger::Revision;
use metadata::kv::{Item, Op, Outcome, Store, Txn};
use metadata::{Error, Fatal, encoding, in_force, key};

use crate::conversion::{self, Checked};
use crate::version_2;

const EVERYTHING: &str = "/ledgerline/";
/// etcd's limit on a transaction's guards, and on its operations.
const OPS_MAX: usize = 128;
const BYTES_MAX: usize = 1 << 20;
/// etcd counts all the keys that follow a page, so small pages would take quadratic time. Each is twice as long as the one
/// before, unless that had many bytes.
const PAGE: RangeInclusive<usize> = 32..=16_384;
const PAGE_BYTES: usize = 4 << 20;
/// etcd syncs the writes that it has at the same time together.
const WRITES_AT_ONCE: usize = 8;
/// A member whose write has lost waits this long too, so that the members do not keep spoiling each other's.
const RETRY: Duration = Duration::from_millis(300);

/// Converts all the records of a store, and then lets this build serve it. It does nothing to one that is empty or has
/// been converted, and waits for one that does not answer. `progress` hears how many records it has read.
pub async fn records(store: &impl Store, progress: impl Fn(u64)) -> Result<(), Fatal> {
    let mut pass = Pass { store, progress, read: 0 };
    let Some(cluster) = pass.get(key::CLUSTER).await? else { return Ok(()) };
    if let Some(&version) = cluster.value.first()
        && version != UPGRADED_FROM
        && version_2::is_left(&cluster)
    {
        METADATA.check(version).map_err(Fatal::OtherFormats)?;
    }
    // Every request of a node is guarded by this record. So a node of version 2 that still runs stops now.
    pass.convert(key::CLUSTER, None).await?;
    pass.convert(key::RESTORED, None).await?;
    let restored = pass.get(key::RESTORED).await?;
    // If the record is damaged, any limit may be from before a restore.
    let restored_at = restored.map_or(Revision::ABSENT, |record| match record.decode::<Option<Revision>>() {
        Ok(up_to) => up_to.unwrap_or(record.revision),
        Err(_) => Revision(u64::MAX),
    });
    for kind in [Checked::Retention { restored_at }, Checked::Shard, Checked::Closed] {
        pass.convert(kind.prefix(), Some(kind)).await?;
    }
    let mut from = String::new();
    while let Some(next) = pass.page(EVERYTHING, &from, 1).await?.pop() {
        // The records of one folder are of a kind, and so of a size.
        let folder: String = next.key.split_inclusive('/').take(3).collect();
        pass.convert(&folder, None).await?;
        from = if folder.ends_with('/') { format!("{folder}{}", char::MAX) } else { format!("{folder}\0") };
    }
    while let Some(formats) = pass.get(key::FORMATS).await?.filter(version_2::is_left) {
        pass.write(Txn::of([in_force::record(formats::Level::ONE)]).guarded(formats.key, formats.revision))
            .await?;
    }
    Ok(())
}

/// How far a store has been converted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Untouched,
    Begun,
    /// Or it is not of version 2 at all.
    Done,
}

pub async fn stage(store: &impl Store) -> Result<Stage, Fatal> {
    let pass = Pass { store, progress: drop, read: 0 };
    let is_old = |record: Option<Item>| {
        record.is_some_and(|it| version_2::is_left(&it) && version_2::fields(&it).is_some())
    };
    Ok(match (is_old(pass.get(key::CLUSTER).await?), is_old(pass.get(key::FORMATS).await?)) {
        (true, _) => Stage::Untouched,
        (false, true) => Stage::Begun,
        (false, false) => Stage::Done,
    })
}

struct Pass<'a, S, P> {
    store: &'a S,
    progress: P,
    read: u64,
}

impl<S: Store, P: Fn(u64)> Pass<'_, S, P> {
    async fn convert(&mut self, prefix: &str, kind: Option<Checked>) -> Result<(), Fatal> {
        let (mut from, mut limit) = (String::new(), *PAGE.start());
        loop {
            let page = self.page(prefix, &from, limit).await?;
            let Some(last) = page.last() else { return Ok(()) };
            // Storage nodes remember the revision of the second, by which they notice a restore.
            let is_spared =
                |record: &Item| [key::FORMATS, key::LIMITS_CHANGED].contains(&record.key.as_str());
            let left: Vec<_> =
                page.iter().filter(|record| version_2::is_left(record) && !is_spared(record)).collect();
            let writes = match kind {
                _ if left.is_empty() => Vec::new(),
                Some(kind) => self.checked(kind, &left).await?,
                None => self.plain(&left).await?,
            };
            if !self.replace(&left, writes).await? {
                tokio::time::sleep(RETRY).await;
                continue;
            }
            self.read += page.len() as u64;
            (self.progress)(self.read);
            if page.len() < limit {
                return Ok(());
            }
            from = format!("{}\0", last.key);
            let is_large = page.iter().map(|record| record.value.len()).sum::<usize>() > PAGE_BYTES;
            limit = if is_large { limit / 2 } else { 2 * limit }.clamp(*PAGE.start(), *PAGE.end());
        }
    }

    async fn page(&self, prefix: &str, from: &str, limit: usize) -> Result<Vec<Item>, Fatal> {
        Ok(self
            .read([Op::Page { prefix: prefix.into(), from: from.into(), limit }])
            .await?
            .reads
            .swap_remove(0))
    }

    async fn checked(&self, kind: Checked, records: &[&Item]) -> Result<Vec<Vec<Op>>, Fatal> {
        let mut checksums = Vec::new();
        for records in records.chunks(OPS_MAX) {
            checksums.extend(
                self.read(records.iter().map(|record| Op::Get(key::checksum(&record.key)))).await?.reads,
            );
        }
        // Another member may have converted both meanwhile. The guard will show that.
        let checksums = checksums
            .iter()
            .map(|found| found.first().filter(|item| encoding::unseal(&item.key, &item.value).is_err()));
        Ok(records.iter().zip(checksums).map(|(record, checksum)| kind.convert(record, checksum)).collect())
    }

    async fn plain(&self, records: &[&Item]) -> Result<Vec<Vec<Op>>, Fatal> {
        let mut writes = Vec::new();
        for record in records {
            let is_stale = self.is_checksum_of_trimmed(&record.key).await?;
            writes.push(vec![if is_stale {
                Op::Delete(record.key.clone())
            } else {
                conversion::plain(record)
            }]);
        }
        Ok(writes)
    }

    /// A checksum that is left by now has no record. Some builds trimmed a generation and left its checksum. But if a node
    /// still has a seat in it, the record has gone missing, and the checksum must go on saying so.
    async fn is_checksum_of_trimmed(&self, checksum_key: &str) -> Result<bool, Fatal> {
        let Some(generation) = checksum_key.strip_prefix(&key::checksum(key::CLOSED)) else {
            return Ok(false);
        };
        for node in self.read([Op::List(key::STORAGE.into())]).await?.reads.concat() {
            let seats = format!("{}{generation}/", key::seats_of(&node.key[key::STORAGE.len()..]));
            if !self.read([Op::List(seats)]).await?.reads[0].is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false if some of the records may be left, because a write has lost or was not answered.
    async fn replace(&self, records: &[&Item], writes: Vec<Vec<Op>>) -> Result<bool, Fatal> {
        let mut txns = vec![Txn::default()];
        let mut bytes = 0;
        for (record, writes) in records.iter().zip(writes) {
            let last = txns.last().expect("there is one from the start");
            bytes += 2 * record.value.len();
            if (last.then.len() + writes.len()).max(2 * last.guards.len() + 2) > OPS_MAX || bytes > BYTES_MAX
            {
                txns.push(Txn::default());
                bytes = 2 * record.value.len();
            }
            let txn = txns.last_mut().expect("there is one from the start");
            txn.guards.push((record.key.clone(), record.revision));
            // Or one member's damaged copy would be written to all the others.
            txn.contents.push((record.key.clone(), record.value.clone()));
            txn.then.extend(writes);
        }
        for txns in txns.chunks(WRITES_AT_ONCE) {
            if try_join_all(txns.iter().map(|txn| self.write(txn.clone()))).await?.contains(&false) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn write(&self, txn: Txn) -> Result<bool, Fatal> {
        Ok(txn.then.is_empty() || self.attempt(txn).await?.is_some_and(|outcome| outcome.guards_held))
    }

    async fn get(&self, key: &str) -> Result<Option<Item>, Fatal> {
        Ok(self.read([Op::Get(key.into())]).await?.reads.swap_remove(0).pop())
    }

    async fn read(&self, reads: impl IntoIterator<Item = Op>) -> Result<Outcome, Fatal> {
        let txn = Txn::of(reads);
        loop {
            if let Some(outcome) = self.attempt(txn.clone()).await? {
                return Ok(outcome);
            }
        }
    }

    async fn attempt(&self, txn: Txn) -> Result<Option<Outcome>, Fatal> {
        match self.store.transact(txn).await {
            Ok(outcome) => Ok(Some(outcome)),
            Err(Error::Fatal(fatal)) => Err(fatal),
            Err(Error::Unknown(reason)) => {
                tracing::warn!(reason, "the upgrade waits for etcd");
                tokio::time::sleep(RETRY).await;
                Ok(None)
            }
        }
    }
}
