//! Shards that have stopped because data is gone, and an operator's consent that they go on without it.
//!
//! Each shard has one record, which stays afterwards as a trace of what was given up.

use ledger::meta::{Cause, Impasse, MetaReply};
use ledger::{Revision, ShardId, ShardRecord};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Store, Txn, revision_of};
use crate::{Error, key};

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    shard: ShardId,
    impasse: Impasse,
    pub is_accepted: bool,
}

/// A loss that waits for an operator to accept it.
pub struct Pending {
    pub shard: ShardId,
    pub impasse: Impasse,
    /// What accepting it would give up.
    pub gives_up: String,
    revision: Revision,
}

pub(crate) async fn report(store: &impl Store, shard: ShardId, impasse: Impasse) -> Result<MetaReply, Error> {
    let posted = store.get::<Record>(key::impasse(shard)).await?;
    match posted.as_ref().map(|posted| &posted.value) {
        Some(posted) if posted.impasse == impasse && posted.is_accepted => return Ok(MetaReply::Accepted),
        Some(posted) if posted.impasse == impasse => {}
        Some(posted) if posted.impasse.epoch > impasse.epoch && has_reached(store, posted).await? => {}
        _ => drop(write(store, Record { shard, impasse, is_accepted: false }, revision_of(&posted)).await?),
    }
    Ok(MetaReply::Done)
}

/// Whether the shard has got as far as the epoch of this report. If not, the report comes from a history that the
/// store has lost, and must not keep later ones out.
async fn has_reached(store: &impl Store, posted: &Record) -> Result<bool, Error> {
    let shard = store.get::<ShardRecord>(key::shard(posted.shard)).await?;
    Ok(shard.is_some_and(|shard| shard.value.epoch >= posted.impasse.epoch))
}

/// The losses that shards are waiting to have accepted.
pub async fn pending(store: &impl Store) -> Result<Vec<Pending>, Error> {
    let pending = current(store).await?.into_iter().filter_map(
        |(Record { shard, impasse, .. }, revision)| match impasse.cause.clone() {
            Cause::Loss(gives_up) => Some(Pending { shard, impasse, gives_up, revision }),
            Cause::Unreadable(_) => None,
        },
    );
    Ok(pending.collect())
}

/// Why each shard that its last owner could not read has stopped. These can never be accepted.
pub async fn unreadable(store: &impl Store) -> Result<Vec<String>, Error> {
    let reasons = current(store).await?.into_iter().filter_map(|(record, _)| match record.impasse.cause {
        Cause::Unreadable(reason) => Some(reason),
        Cause::Loss(_) => None,
    });
    Ok(reasons.collect())
}

/// Those that were posted under their shard's present claim, and are not accepted yet. A loss also lapses with
/// its generation, because consent is to exactly what was posted.
async fn current(store: &impl Store) -> Result<Vec<(Record, Revision)>, Error> {
    let mut current = Vec::new();
    for item in store.list(key::IMPASSES.into()).await? {
        let record: Record = item.decode()?;
        let Some(now) = store.get::<ShardRecord>(key::shard(record.shard)).await? else { continue };
        let still_applies = match record.impasse.cause {
            Cause::Loss(_) => now.value.open_number() == record.impasse.generation,
            Cause::Unreadable(_) => true,
        };
        if !record.is_accepted && now.value.epoch == record.impasse.epoch && still_applies {
            current.push((record, item.revision));
        }
    }
    Ok(current)
}

/// Returns false, and accepts nothing, if the shard has posted something else since.
pub async fn accept(
    store: &impl Store,
    Pending { shard, impasse, revision, .. }: Pending,
) -> Result<bool, Error> {
    let fork = store.get::<ShardRecord>(key::shard(shard)).await?.and_then(|record| record.value.fork);
    if !impasse.generation.max(fork.map(|fork| fork.newest.generation).unwrap_or_default()).may_skip() {
        return Err(Error::Unknown(crate::roll_call::NO_ROOM_TO_SKIP.into()));
    }
    write(store, Record { shard, impasse, is_accepted: true }, revision).await
}

async fn write(store: &impl Store, record: Record, expected: Revision) -> Result<bool, Error> {
    let key = key::impasse(record.shard);
    Ok(store.transact(Txn::of([Op::put(key.clone(), &record)]).guarded(key, expected)).await?.guards_held)
}
