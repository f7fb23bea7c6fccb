//! Checksums for the records that say where a shard's entries are and when they may go, since the store keeps none.
//!
//! Each lies under a key of its own, and is written in its record's transaction. An earlier build writes the record
//! alone, so a checksum says nothing about a record with a later revision.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::kv::{Item, Op};
use crate::{Error, Record, key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum(u32);

impl Checksum {
    pub fn of(record: &impl Record) -> Self {
        Self(crc32c::crc32c(&encode(record)))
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
    let differs = || checksum.value != encode(&Checksum(crc32c::crc32c(&record.value)));
    // A flipped bit in a key can uncover an earlier revision.
    record.revision < checksum.revision || (record.revision == checksum.revision && differs())
}

/// It counts as no answer, so that only this shard waits, and goes on once the member has been replaced.
pub(crate) fn damaged(record_key: &str) -> Error {
    let reason = format!("its record {record_key} is damaged");
    tracing::error!("a shard waits for the metadata store: {reason}");
    Error::Unknown(reason)
}
