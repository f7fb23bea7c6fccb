//! Second checksums, for the records that say where a shard's entries are and when they may go.
//!
//! The checksum inside a record cannot show that the record is missing, or that a flipped bit in a key has uncovered an
//! earlier revision of it. So these records have another under a key of its own, which is written in their transaction.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::kv::{Item, Op};
use crate::{Error, Record, encoding, key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum(u32);

impl Checksum {
    pub fn of(record: &impl Record) -> Self {
        Self(crc32c::crc32c(&encoding::fields(record)))
    }
}

/// Writes a shard's record, a closed generation's or a retention.
pub fn put(record_key: String, record: &impl Record) -> [Op; 2] {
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

/// Fails unless the records are what was last written, and none is missing.
pub(crate) fn verify(records: &[Item], checksums: &[Item]) -> Result<(), Error> {
    let mut checksums: BTreeMap<_, _> = checksums.iter().map(|item| (&item.key, item)).collect();
    for record in records {
        let checksum = checksums.remove(&key::checksum(&record.key));
        if checksum.is_none_or(|checksum| is_damaged(record, checksum)) {
            // Another build's record has no checksum of ours either.
            record.fields()?;
            return Err(Error::damaged(&record.key));
        }
    }
    checksums.into_keys().next().map_or(Ok(()), |orphan| Err(Error::damaged(orphan)))
}

pub(crate) fn is_damaged(record: &Item, checksum: &Item) -> bool {
    let found = encoding::unseal(&record.key, &record.value).map(|fields| Checksum(crc32c::crc32c(fields)));
    record.revision != checksum.revision
        || found.is_err()
        || found != encoding::decode(&checksum.key, &checksum.value)
}
