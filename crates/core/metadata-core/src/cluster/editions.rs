//! Which builds are running.
//!
//! Beside the record that lists it as running, each process keeps its *edition* on the same lease. That is the number of
//! the highest level that it knows. Builds from before release 0.1.0 declare none.

use std::collections::BTreeMap;

use formats::Level;

use crate::kv::{Item, Lease, Op, Store, Txn};
use crate::{Error, key};

/// The write that goes with each write of a process's `listing`.
pub fn declare(listing: &str, lease: Lease) -> Op {
    Op::put_leased(edition_key(listing), &Level::NEWEST.number(), Some(lease))
}

/// The highest level of each process that is listed, by the key of its listing.
pub(crate) async fn running(store: &impl Store) -> Result<BTreeMap<String, Option<Level>>, Error> {
    let lists =
        [key::EDITIONS, key::BROKERS, key::PRESENCE, key::MEMBERS].map(|prefix| Op::List(prefix.into()));
    let read = store.transact(Txn::of(lists)).await?;
    let (editions, listings) = read.reads.split_first().expect("there were four reads");
    let highest = |listing: &Item| {
        let key = edition_key(&listing.key);
        // An edition on another lease is that of an earlier process with the same name.
        let declared = editions.iter().find(|edition| edition.key == key && edition.lease == listing.lease);
        Ok((listing.key.clone(), declared.map(Item::decode).transpose()?.and_then(Level::numbered)))
    };
    listings.iter().flatten().filter(|listing| listing.lease.is_some()).map(highest).collect()
}

/// Whether a broker or a storage node from before release 0.1.0 may run, which would stop at a storage node's pledge.
/// Brokers are upgraded last, so while none runs in a cluster that has had some, they may still be of such a build.
pub(crate) async fn may_predate_pledges(store: &impl Store) -> Result<bool, Error> {
    if running(store).await?.values().any(Option::is_none) {
        return Ok(true);
    }
    let read = store.transact(Txn::of([key::BROKERS, key::SHARDS].map(Op::first_under))).await?;
    Ok(read.reads[0].is_empty() && !read.reads[1].is_empty())
}

fn edition_key(listing: &str) -> String {
    format!("{}{}", key::EDITIONS, &listing[key::LIVE.len()..])
}
