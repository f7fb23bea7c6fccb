//! Whether a rolling upgrade is still under way.
//!
//! A process stops at a record with a field that it does not know. So what every node reads may gain a field only once no
//! earlier build runs. Beside the record that lists it as running, each process keeps its [`EDITION`] on the same lease.

use crate::kv::{Item, Lease, Op, Store, Txn};
use crate::{Error, key};

/// Rises when a record that every node reads gains a field. The first has storage nodes' pledges.
const EDITION: u32 = 1;

/// The write that goes with each write of a process's `listing`.
pub fn declare(listing: &str, lease: Lease) -> Op {
    Op::put_leased(edition_key(listing), &EDITION, Some(lease))
}

/// Whether a broker or a storage node of an earlier build runs. Brokers are upgraded last, so while none runs in a cluster
/// that has had some, they may still be of one.
pub(crate) async fn may_run(store: &impl Store) -> Result<bool, Error> {
    let lists = [key::BROKERS, key::PRESENCE, key::EDITIONS].map(|prefix| Op::List(prefix.into()));
    let a_shard = Op::Page { prefix: key::SHARDS.into(), from: key::SHARDS.into(), limit: 1 };
    let read = store.transact(Txn::of(lists.into_iter().chain([a_shard]))).await?;
    let [brokers, nodes, editions, shards] = &read.reads[..] else { unreachable!("there were four reads") };
    for listing in brokers.iter().chain(nodes).filter(|listing| listing.lease.is_some()) {
        let key = edition_key(&listing.key);
        let declared = editions.iter().find(|edition| edition.key == key && edition.lease == listing.lease);
        if declared.map(Item::decode::<u32>).transpose()? < Some(EDITION) {
            return Ok(true);
        }
    }
    Ok(brokers.is_empty() && !shards.is_empty())
}

fn edition_key(listing: &str) -> String {
    format!("{}{}", key::EDITIONS, &listing[key::LIVE.len()..])
}
