//! Where each storage disk's files lie. That is in none of their bytes, so it tells a copy of them from the original.

use ledger::catalogue_copy::Catalogue;
use ledger::rebuild::Overview;
use ledger::roll_call::RollCall;
use ledger::{DiskId, Versioned, WallTime};

use crate::kv::{Op, Store, Txn};
use crate::{Error, copy, in_force, key, roll_call};

/// A node says this at each start, before it signs a roll call. It is a birth in nanoseconds since 1970, or else an inode.
pub async fn note(store: &impl Store, disk: DiskId, place: u64) -> Result<(), Error> {
    loop {
        let is_copy = store.get::<u64>(key_of(disk)).await?.is_some_and(|before| before.value != place);
        let mut txn = Txn::of([Op::put(key_of(disk), &place)]);
        if is_copy && !roll_call::present(store).await?.is_over {
            txn.then.push(Op::put(key::PUT_BACK.into(), &place));
            // Any node's disk may be as old as this one, and then no roll call would notice.
            if in_force::bars_first_level(store).await?
                && let Some(Versioned { value: call, revision }) =
                    store.get::<RollCall>(key::ROLL_CALL.into()).await?
            {
                let call = RollCall { copies_seen: call.copies_seen.wrapping_add(1), ..call };
                txn.then.push(Op::put(key::ROLL_CALL.into(), &call));
                txn = txn.guarded(key::ROLL_CALL.into(), revision);
            }
        }
        if store.transact(txn).await?.guards_held {
            return Ok(());
        }
    }
}

/// Whether the cluster may have been put back from a backup, and so have forgotten that it has ended.
pub async fn is_put_back(store: &impl Store) -> Result<bool, Error> {
    Ok(store.get::<u64>(key::PUT_BACK.into()).await?.is_some())
}

/// The record that says so in a store which is rebuilt from this catalogue and these nodes, if it is to have one.
pub(crate) fn put_back_in_rebuild(catalogue: &Catalogue, nodes: &[Overview]) -> Result<Option<Op>, Error> {
    let mut copy = copy::record::<u64>(catalogue, key::PUT_BACK)?;
    for node in nodes {
        let before = copy::record::<u64>(catalogue, &key_of(node.disk))?;
        copy = copy.or(node.place.filter(|&now| before.is_some_and(|before| before != now)));
    }
    Ok(copy.map(|place| Op::put(key::PUT_BACK.into(), &place)))
}

/// The bucket has said that it has not ended.
pub async fn clear_put_back(store: &impl Store) -> Result<(), Error> {
    store.transact(Txn::of([Op::Delete(key::PUT_BACK.into())])).await.map(drop)
}

/// Whether the disk is known to lie elsewhere than `at` the time when `earlier`, which names it, was copied from the store.
pub async fn has_changed(
    store: &impl Store,
    earlier: &Catalogue,
    at: WallTime,
    disk: DiskId,
) -> Result<bool, Error> {
    let Some(now) = store.get::<u64>(key_of(disk)).await? else { return Ok(false) };
    Ok(match copy::record::<u64>(earlier, &key_of(disk))? {
        Some(before) => now.value != before,
        None => now.value / 1_000_000 > at.0,
    })
}

fn key_of(disk: DiskId) -> String {
    format!("{}{disk}", key::PLACES)
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, ClusterSettings};

    use super::*;
    use crate::{MemoryStore, at_once};

    #[test]
    fn a_copy_at_a_cold_start_begins_an_era_and_the_start_itself_does_not() {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 1,
            replication: Default::default(),
        });
        store.apply(Txn::of([in_force::record(ledger::Level::TWO)]));
        let mut year = 56;
        let eras = [5, 5, 5, 5, 5, 6].map(|place| {
            year += 1;
            at_once(roll_call::begin(&store, 1, 0, false, WallTime(year * 31_557_600_000)));
            at_once(note(&store, DiskId(1), place));
            let call = at_once(roll_call::present(&store));
            call.era_of(call.first_free_number) == Default::default()
        });
        assert_eq!(eras, [true, true, true, true, true, false]);
    }

    #[test]
    fn a_directory_that_is_younger_than_a_point_without_places_is_a_copy() {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 1,
            replication: Default::default(),
        });
        at_once(note(&store, DiskId(1), 5_000_000_000));
        let is_copy = |millis| at_once(has_changed(&store, &Catalogue::new(), WallTime(millis), DiskId(1)));
        assert_eq!([4000, 6000].map(is_copy), [true, false]);
    }
}
