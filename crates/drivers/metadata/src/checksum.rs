//! Checksums for the records that say where a shard's entries are and when they may go, since the store keeps none.
//!
//! Each lies under a key of its own, and is written in its record's transaction. An earlier build writes the record
//! alone, so a checksum says nothing about a record with a later revision. Such a record is given a *late* checksum,
//! which names its revision. To write the record again would upset all who rely on that revision.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Revision, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::encoding::encode;
use crate::kv::{Item, Op, Store, Txn};
use crate::{Error, Record, key};

/// How many late checksums are written together.
const LATE_AT_ONCE: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum(u32);

impl Checksum {
    pub fn of(record: &impl Record) -> Self {
        Self(crc32c::crc32c(&encode(record)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LateChecksum(Revision, Checksum);

impl LateChecksum {
    fn of(record: &Item) -> Self {
        Self(record.revision, Checksum(crc32c::crc32c(&record.value)))
    }
}

pub(crate) fn put(record_key: String, record: &impl Record) -> [Op; 2] {
    let checksum = Op::put(key::checksum(&record_key), &Checksum::of(record));
    [Op::put(record_key, record), checksum]
}

pub(crate) fn delete(record_key: String) -> [Op; 2] {
    let checksum = Op::Delete(key::checksum(&record_key));
    [Op::Delete(record_key), checksum]
}

pub(crate) fn get(record_key: &str) -> Op {
    Op::Get(key::checksum(record_key))
}

/// Fails if one of the records is not what was written. Otherwise it returns the checksums that have no record.
pub(crate) fn verify<'a>(records: &[Item], checksums: &'a [Item]) -> Result<Vec<&'a Item>, Error> {
    let mut checksums: BTreeMap<_, _> = checksums.iter().map(|item| (&item.key, item)).collect();
    for record in records {
        let Some(checksum) = checksums.remove(&key::checksum(&record.key)) else { continue };
        if is_damaged(record, checksum) {
            return Err(damaged(&record.key));
        }
    }
    Ok(checksums.into_values().collect())
}

pub(crate) fn is_damaged(record: &Item, checksum: &Item) -> bool {
    let late = LateChecksum::of(record);
    match record.revision.cmp(&checksum.revision) {
        // This also finds a flipped bit in a key that has uncovered an earlier revision.
        Ordering::Less => checksum.value != encode(&late),
        Ordering::Equal => checksum.value != encode(&late.1),
        Ordering::Greater => false,
    }
}

/// It counts as no answer, so that only this shard waits, and goes on once the member has been replaced.
pub(crate) fn damaged(record_key: &str) -> Error {
    let reason = format!("its record {record_key} is damaged");
    tracing::error!("a shard waits for the metadata store: {reason}");
    Error::Unknown(reason)
}

/// Gives a checksum to every record that an earlier build has written without one. Each broker does this once after its
/// start, so the last one to be upgraded finds all that there will ever be.
pub async fn add_missing(store: impl Store, shards: u32) {
    /// The takeovers of a broker's start come first, and so does a store that is in trouble.
    const PAUSE: Duration = Duration::from_secs(3);
    sleep(PAUSE).await;
    let of_shards = (0..shards).map(ShardId).flat_map(|it| [key::shard(it), key::closed_of(it)]);
    for prefix in [key::RETENTION.into()].into_iter().chain(of_shards) {
        let mut began = Instant::now();
        while !add_missing_under(&store, &prefix).await.unwrap_or(false) {
            sleep(PAUSE + 8 * began.elapsed()).await;
            began = Instant::now();
        }
        sleep(8 * began.elapsed()).await;
    }
}

/// The same for the records under one prefix. Returns false if some have changed meanwhile, and may still lack one.
pub async fn add_missing_under(store: &impl Store, prefix: &str) -> Result<bool, Error> {
    let read = store.transact(Txn::of([key::checksum(prefix), prefix.into()].map(Op::List))).await?;
    let written: BTreeMap<_, _> = read.reads[0].iter().map(|item| (&item.key, item.revision)).collect();
    let lacks_one =
        |record: &&Item| written.get(&key::checksum(&record.key)).is_none_or(|&at| at < record.revision);
    let mut is_whole = true;
    for records in read.reads[1].iter().filter(lacks_one).collect::<Vec<_>>().chunks(LATE_AT_ONCE) {
        let mut txn = Txn::default();
        for record in records {
            txn.then.push(Op::put(key::checksum(&record.key), &LateChecksum::of(record)));
            txn.guards.push((record.key.clone(), record.revision));
            // Or the checksum of one member's damaged copy would be written to all the others.
            txn.contents.push((record.key.clone(), record.value.clone()));
        }
        is_whole &= store.transact(txn).await?.guards_held;
    }
    Ok(is_whole)
}
