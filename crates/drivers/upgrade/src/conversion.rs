//! The writes that replace one record of version 2.
//!
//! Each gives its record a new revision, so whatever a revision meant must be written down beside it. And a record that
//! is known to be damaged must not come out with a checksum that holds.

use formats::METADATA;
use ledger::{ClosedGeneration, Revision, ShardId, ShardRecord};
use metadata::kv::{Item, Op};
use metadata::{checksum, encoding, key, seats};
use records::{LimitKinds, Retention};

use crate::version_2;

/// The kinds of record that have a second checksum under a key of its own.
#[derive(Clone, Copy)]
pub enum Checked {
    Shard,
    Closed,
    /// Those up to this revision are from before a restore, and drop nothing until they are set again.
    Retention {
        restored_at: Revision,
    },
}

impl Checked {
    pub fn prefix(self) -> &'static str {
        match self {
            Self::Shard => key::SHARDS,
            Self::Closed => key::CLOSED,
            Self::Retention { .. } => key::RETENTION,
        }
    }

    pub fn convert(self, record: &Item, checksum: Option<&Item>) -> Vec<Op> {
        let is_damaged = checksum.is_some_and(|checksum| version_2::is_damaged(record, checksum));
        let writes =
            version_2::fields(record).filter(|_| !is_damaged).and_then(|fields| self.intact(record, fields));
        writes.unwrap_or_else(|| vec![damaged(record), seal(key::checksum(&record.key), &[])])
    }

    /// `None` if it does not decode, and so is damaged after all.
    fn intact(self, record: &Item, fields: &[u8]) -> Option<Vec<Op>> {
        Some(match self {
            Self::Shard => {
                let shard = ShardRecord::from(METADATA.decode::<version_2::ShardRecord>(fields).ok()?);
                checksum::put(record.key.clone(), &shard).into()
            }
            Self::Closed => {
                let closed: ClosedGeneration = encoding::decode_fields(fields).ok()?;
                let shard = shard_of_closed(&record.key)?;
                let is_in_place = record.key == key::closed(shard, closed.id) && !closed.ledgers.is_empty();
                // This also indexes its empty seats, which some builds did not.
                is_in_place.then(|| seats::rewrite(shard, None, &closed))?
            }
            Self::Retention { restored_at } => {
                let retention: Retention = encoding::decode_fields(fields).ok()?;
                let mut writes = Vec::from(checksum::put(record.key.clone(), &retention));
                if record.revision <= restored_at {
                    writes.push(Op::put(
                        key::unconfirmed(&record.key[key::RETENTION.len()..]),
                        &LimitKinds::ALL,
                    ));
                }
                writes
            }
        })
    }
}

/// The shard in the key of a closed generation.
fn shard_of_closed(closed_key: &str) -> Option<ShardId> {
    closed_key.strip_prefix(key::CLOSED)?.split_once('/')?.0.parse().ok().map(ShardId)
}

/// Converts a record of any other kind.
pub fn plain(record: &Item) -> Op {
    // A leased record says that a process runs. And each vacancy that there is has been written with its generation.
    if record.lease.is_some() || record.key.starts_with(key::VACANCIES) {
        return Op::Delete(record.key.clone());
    }
    match version_2::fields(record) {
        // It meant "up to this record's own revision".
        Some([0]) if record.key == key::RESTORED => Op::put(record.key.clone(), &Some(record.revision)),
        Some(fields) => seal(record.key.clone(), fields),
        None => damaged(record),
    }
}

fn seal(key: String, fields: &[u8]) -> Op {
    Op::Put { value: encoding::seal(&key, fields), key, lease: None }
}

/// Keeps the bytes under a checksum that fails, so that the nodes treat it as they did before.
fn damaged(record: &Item) -> Op {
    tracing::error!("the record {} is damaged, and stays so", record.key);
    let mut value = encoding::seal(&record.key, record.value.get(1..).unwrap_or_default());
    *value.last_mut().expect("it ends with its checksum") ^= u8::MAX;
    Op::Put { key: record.key.clone(), value, lease: None }
}
