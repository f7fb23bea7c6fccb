//! The store's part in backups: what a beat reads, and how a new store is filled from a restore point.

pub mod keeper;
mod restore;
pub mod site;

use std::collections::BTreeMap;

use ledger::{BrokerRecord, NodeName, Revision, RollCallId, ShardId, ShardRecord};

pub use self::restore::{Claim, Image, Refusal, Vacancy};
use crate::kv::{Op, Store, Txn};
use crate::{Error, key, roll_call};

/// Who owned what at one revision.
pub struct Owners {
    pub revision: Revision,
    pub roll_call: RollCallId,
    pub shards: BTreeMap<ShardId, ShardRecord>,
    pub brokers: BTreeMap<NodeName, BrokerRecord>,
}

impl Owners {
    pub async fn read(store: &impl Store) -> Result<Self, Error> {
        let lists = [key::SHARDS, key::BROKERS].map(|prefix| Op::List(prefix.into()));
        let read = store.transact(Txn::of(roll_call::reads().into_iter().chain(lists))).await?;
        let (mut shards, mut brokers) = (BTreeMap::new(), BTreeMap::new());
        for item in &read.reads[2] {
            shards.extend(key::parse_shard(&item.key).zip(Some(item.decode()?)));
        }
        for item in &read.reads[3] {
            brokers.insert(item.key[key::BROKERS.len()..].into(), item.decode()?);
        }
        Ok(Self { revision: read.revision, roll_call: roll_call::latest(&read)?.id, shards, brokers })
    }
}

/// Whether a write of this key says how far some shards have got with a change of several steps. During a beat, nobody
/// can tell on which side of their cuts that was.
pub fn spoils_a_beat(key: &str) -> bool {
    [key::DELETIONS, key::GROWTHS, key::FEEDS].iter().any(|prefix| key.starts_with(prefix))
}
