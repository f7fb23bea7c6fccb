//! Which broker writes the restore points.
//!
//! It is the first by name, until that one cannot reach the bucket and another can. Otherwise one broker's broken uplink would
//! stop all points, however well the others served. No promise rests on there being only one keeper at every moment.

use ledger::{Level, NodeName, Revision};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Store, Txn};
use crate::{Error, in_force, key};

/// It counts only while its holder runs.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Keeping {
    holder: NodeName,
    /// Its holder goes on trying until another takes over, since the bucket may be down for all.
    is_offered: bool,
}

/// What a broker knows of itself.
pub struct Candidate<'a> {
    /// Its name.
    pub name: &'a NodeName,
    /// Whether it is the keeper unless a record says otherwise.
    pub is_first: bool,
    /// A beat that is led from far away would hold the lanes for longer.
    pub is_at_home: bool,
    /// Whether the bucket has lately answered it.
    pub reaches_bucket: bool,
}

/// Whether this broker is the keeper. On the way it offers that role to the others, takes the offer back, or takes one up.
pub async fn take_turn(store: &impl Store, me: Candidate<'_>) -> Result<bool, Error> {
    let found = store.get::<Keeping>(key::KEEPER.into()).await?;
    let revision = found.as_ref().map_or(Revision::ABSENT, |found| found.revision);
    let mut keeping = found.map(|found| found.value);
    if let Some(Keeping { holder, .. }) = &keeping
        && store.transact(Txn::of([Op::Get(key::broker(holder))])).await?.reads[0].is_empty()
    {
        keeping = None;
    }
    let is_keeper = keeping.as_ref().map_or(me.is_first, |keeping| keeping.holder == *me.name);
    let is_offered = keeping.is_some_and(|keeping| keeping.is_offered);
    let has_news = match is_keeper {
        true => is_offered == me.reaches_bucket,
        false => is_offered && me.reaches_bucket && (me.is_at_home || me.is_first),
    };
    // Release 0.1.0 goes by the names alone.
    if !has_news || in_force::level(store).await? < Level::TWO {
        return Ok(is_keeper);
    }
    let put =
        Op::put(key::KEEPER.into(), &Keeping { holder: me.name.clone(), is_offered: !me.reaches_bucket });
    Ok(store.transact(Txn::of([put]).guarded(key::KEEPER.into(), revision)).await?.guards_held)
}

#[cfg(test)]
mod tests {
    use ledger::{BrokerRecord, ClusterId, ClusterSettings};

    use super::*;
    use crate::{MemoryStore, at_once};

    #[test]
    fn a_keeper_without_the_bucket_is_relieved_by_one_that_has_it() {
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        let store = MemoryStore::new(settings);
        let write = |op| at_once(store.transact(Txn::of([op])));
        write(Op::put(key::LEVEL.into(), &Level::TWO));
        for name in ["a", "b", "c"] {
            write(Op::put(key::broker(name), &BrokerRecord::default()));
        }
        // Each broker takes a turn, in the order of their names.
        let keepers = |reach: [bool; 3]| {
            let turn = |(name, reaches_bucket): (&str, bool)| {
                let me =
                    Candidate { name: &name.into(), is_first: name == "a", is_at_home: true, reaches_bucket };
                at_once(take_turn(&store, me))
            };
            Vec::from_iter(["a", "b", "c"].into_iter().zip(reach).map(turn))
        };
        assert_eq!(keepers([true; 3]), [true, false, false]);
        assert_eq!(keepers([false; 3]), [true, false, false]);
        assert_eq!(keepers([true; 3]), [true, false, false]);
        keepers([false, true, true]);
        assert_eq!(keepers([false, true, true]), [false, true, false]);
        assert_eq!(keepers([true; 3]), [false, true, false]);
        write(Op::Delete(key::broker("b")));
        assert_eq!(keepers([true; 3]), [true, false, false]);
    }
}
