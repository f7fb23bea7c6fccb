//! The cluster's [`Level`], and the two steps by which `cluster finalize` raises it.
//!
//! The first step raises the *floor*, below which no process runs. The second raises the level itself, by which nodes
//! write. It is taken only once storage nodes have saved the floor, so a rebuilt or restored store never lets an earlier
//! build back in to data that it cannot read. Neither record ever falls. See journal/upgrade-level.md.

use formats::{Level, Unreadable};
use ledger::catalogue_copy::Catalogue;
use ledger::{Revision, StorageState};
use serde::{Deserialize, Serialize};

use crate::kv::{Item, Op, Store, Txn, revision_of};
use crate::{Error, Fatal, cluster, copy, editions, in_force, key};

/// The lowest level that a running process must know. It lies where brokers watch, so one that was frozen or cut off
/// while the floor rose stops when it comes back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Floor {
    /// Release 0.1.0 knows no floor. It reads this zero as an empty list, and stops at the byte that is left over.
    zero: u8,
    level: Level,
}

/// A process that keeps the cluster from being finalized.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("{0} runs an earlier build")]
    EarlierBuild(String),
    #[error("the storage node {0} is not running, so its build is unknown")]
    AbsentStorage(String),
    #[error("the member {0} runs an earlier build, or is not running")]
    Member(String),
}

/// The writes that put a new or rebuilt store at a level.
pub(crate) fn establishing(level: Level) -> Vec<Op> {
    match level {
        Level::ONE => vec![in_force::record(level)],
        _ => barring_below(level).into_iter().chain([Op::put(key::LEVEL.into(), &level)]).collect(),
    }
}

fn barring_below(level: Level) -> [Op; 2] {
    [in_force::record(level), Op::put(key::FLOOR.into(), &Floor { zero: 0, level })]
}

/// Whether the key holds the level or the floor.
pub(crate) fn is_its_key(key: &str) -> bool {
    [key::LEVEL, key::FLOOR].contains(&key)
}

/// The floor in a copy of a store. Every node of that store's cluster knew this level, and may have written by it.
pub fn of_copy(copy: &Catalogue) -> Result<Level, Error> {
    known(copy::record::<Floor>(copy, key::FLOOR)?.map_or(Level::ONE, |floor| floor.level))
}

/// Fails if the floor that a watch has seen is above this build.
pub(crate) fn check_floor(floor: &Item) -> Result<(), Error> {
    known(floor.decode::<Floor>()?.level).map(drop)
}

/// Fails unless this build knows the level.
pub(crate) fn known(level: Level) -> Result<Level, Error> {
    if level > Level::NEWEST {
        return Err(Fatal::OtherFormats(Unreadable::Level(level.number())).into());
    }
    Ok(level)
}

/// What stands in the way of this build's level. `members` are those that etcd has. A broker that is not running is no
/// obstacle, since it keeps nothing, and is refused if it comes back with an earlier build.
pub async fn obstacles(store: &impl Store, members: &[String]) -> Result<Vec<Obstacle>, Error> {
    let running = editions::running(store).await?;
    let is_earlier = |listing: &str| running.get(listing).map(|&highest| highest < Some(Level::NEWEST));
    let mut obstacles = Vec::new();
    for name in members.iter().filter(|name| is_earlier(&key::member(name)) != Some(false)) {
        obstacles.push(Obstacle::Member(name.clone()));
    }
    for (name, node) in cluster::storage_nodes(store).await? {
        match is_earlier(&key::presence(&name)) {
            Some(true) => obstacles.push(Obstacle::EarlierBuild(name.into())),
            None if node.state != StorageState::Lost => obstacles.push(Obstacle::AbsentStorage(name.into())),
            Some(false) | None => {}
        }
    }
    let earlier = running.keys().filter(|listing| is_earlier(listing) == Some(true));
    let brokers = earlier.filter_map(|listing| listing.strip_prefix(key::BROKERS));
    obstacles.extend(brokers.map(|name| Obstacle::EarlierBuild(name.into())));
    Ok(obstacles)
}

/// Removes the members' listings, which those that run this build write again within seconds. A listing outlives its
/// process, and a member of release 0.1.0 that has taken that one's place does not replace it.
pub async fn recall_members(store: &impl Store) -> Result<(), Error> {
    let listings = store.list(key::MEMBERS.into()).await?;
    store.transact(Txn::of(listings.into_iter().map(|listing| Op::Delete(listing.key)))).await.map(drop)
}

/// The first step: from now on no earlier build starts, and its brokers stop. Returns the revision that storage nodes
/// must have saved before the [second](raise).
pub async fn bar_earlier_builds(store: &impl Store) -> Result<Revision, Error> {
    raise_floor(store, Level::NEWEST, barring_below(Level::NEWEST).into()).await
}

/// The second step: nodes may write all that this build knows. A store with only one process needs no first step.
pub async fn raise(store: &impl Store) -> Result<(), Error> {
    catch_up(store, Level::NEWEST).await
}

/// Brings a store up to a level that its cluster is known to have reached.
pub(crate) async fn catch_up(store: &impl Store, level: Level) -> Result<(), Error> {
    if in_force::level(store).await? < level {
        raise_floor(store, level, establishing(level)).await?;
    }
    Ok(())
}

/// Makes these writes, unless a later build has raised the floor further.
async fn raise_floor(store: &impl Store, level: Level, writes: Vec<Op>) -> Result<Revision, Error> {
    loop {
        let floor = store.get::<Floor>(key::FLOOR.into()).await?;
        if let Some(floor) = floor.as_ref().filter(|floor| floor.value.level > level) {
            return known(floor.value.level).map(|_| floor.revision);
        }
        let outcome =
            store.transact(Txn::of(writes.clone()).guarded(key::FLOOR.into(), revision_of(&floor))).await?;
        if outcome.guards_held {
            return Ok(outcome.revision);
        }
    }
}
