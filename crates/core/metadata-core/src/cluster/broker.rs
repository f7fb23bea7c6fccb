//! What each of a broker's requests means in the store.

use ledger::lineage::Provenance;
use ledger::meta::{MetaReply, MetaRequest, ShardLoad, Swap};
use ledger::{ClosedGeneration, Epoch, GenerationId, Key, Level, Revision, ShardId, ShardRecord};

use crate::checksum::{self, Checksum};
use crate::kv::{Item, Lease, Op, Store, Txn, revision_of};
use crate::{Error, impasse, key, limits, lineage, roll_call, seats};

/// Carries out a request of the broker `name`, whose record is held by `lease`.
pub async fn answer(
    store: &impl Store,
    name: &str,
    lease: Option<Lease>,
    request: MetaRequest,
) -> Result<MetaReply, Error> {
    Ok(match request {
        MetaRequest::ReadShard(shard) => read_shard(store, shard).await?,
        MetaRequest::Swap(request) => swap(store, request).await?,
        MetaRequest::ReportFork(evidence) => MetaReply::Shard(lineage::report(store, evidence).await?),
        MetaRequest::ReadClosed(shard) => MetaReply::Closed(seats::closed_generations(store, shard).await?),
        MetaRequest::ReadDraft(draft) => {
            let found = store.get::<ClosedGeneration>(key::closed(draft.shard, draft.generation)).await?;
            MetaReply::Closed(
                found.into_iter().map(|it| it.value).filter(|it| it.tenure == draft.tenure).collect(),
            )
        }
        MetaRequest::Trim(trim) => {
            let remove = |record: &mut ClosedGeneration| record.ledgers.remove(&trim.ledgers);
            edit(store, trim.shard, trim.epoch, trim.open, trim.generation, trim.has_bucket, remove).await?
        }
        MetaRequest::Archive(mark) => {
            edit(store, mark.open.shard, mark.epoch, mark.open, mark.generation, true, |record| {
                mark.apply(record)
            })
            .await?
        }
        MetaRequest::ReadStorage(node) => {
            MetaReply::Storage(store.get(key::storage(&node)).await?.map(|record| record.value))
        }
        MetaRequest::PublishLoad { lane, loads } => {
            let key = format!("{}{lane}", key::loads_of(name));
            store.transact(Txn::of([Op::put_leased(key, &loads, lease)])).await?;
            MetaReply::Done
        }
        MetaRequest::PublishBusyTopics(lane, topics) => {
            let key = format!("{}{name}/{lane}", key::BUSY);
            store.transact(Txn::of([Op::put_leased(key, &topics, lease)])).await?;
            MetaReply::Done
        }
        MetaRequest::ReportImpasse(shard, at) => impasse::report(store, shard, at).await?,
        MetaRequest::CheckLimits(seen) => MetaReply::Limits(limits::check(store, &seen).await?),
        MetaRequest::ReadLoads => {
            let items = store.list(key::LOADS.into()).await?;
            let lanes: Vec<Vec<ShardLoad>> = items.iter().map(Item::decode).collect::<Result<_, _>>()?;
            MetaReply::Loads(lanes.concat())
        }
        MetaRequest::PublishMoves(moves) => {
            store.transact(Txn::of([Op::put(key::MOVES.into(), &moves)])).await?;
            MetaReply::Done
        }
    })
}

async fn read_shard(store: &impl Store, shard: ShardId) -> Result<MetaReply, Error> {
    let reads = roll_call::reads().into_iter().chain([Op::Get(key::shard(shard))]);
    let outcome = store.transact(Txn::of(reads)).await?;
    Ok(if roll_call::latest(&outcome)?.is_over {
        MetaReply::Shard(outcome.record(2)?)
    } else {
        MetaReply::Unknown
    })
}

/// A swap can apply in a restored store before its roll call has begun. The broker is then never told that it has.
///
/// The nodes' records are usually as the broker expects. If they differ in a way that does not matter, it tries again.
async fn swap(store: &impl Store, swap: Swap) -> Result<MetaReply, Error> {
    if !swap.roll_call.is_over {
        return Ok(MetaReply::Restarted);
    }
    let key = key::shard(swap.shard);
    let records = swap.closed.iter().chain(swap.volume.as_deref());
    let close = records.flat_map(|closed| seats::rewrite(swap.shard, None, closed));
    let writes = close.chain(lineage::end_tenure(&swap)).chain(checksum::put(key.clone(), &swap.record));
    let mut txn = Txn::of(roll_call::reads().into_iter().chain(writes));
    txn.otherwise.extend(roll_call::reads().into_iter().chain([Op::Get(key.clone()), checksum::get(&key)]));
    // The broker may have heard of the record from a damaged member, and must not replace a later one in its belief.
    let txn = match &swap.replaces {
        Some(record) => txn.holding(key::checksum(&key), &Checksum::of(&**record)).unchanged(
            key,
            swap.expected,
            &**record,
        ),
        None => txn.guarded(key, swap.expected),
    };
    let txn = txn.holding(key::ROLL_CALL.into(), &swap.roll_call);
    let txn = match swap.level {
        _ if !swap.changes_hands() || probe::planted(probe::Bug::SwapIgnoresLevel) => txn,
        Level::NEWEST => txn,
        Level::ONE => txn.guarded(key::LEVEL.into(), Revision::ABSENT),
        level => txn.holding(key::LEVEL.into(), &level),
    };
    let mut records: Vec<_> = swap.nodes.iter().map(|(_, expected)| expected.clone()).collect();
    loop {
        let mut txn = txn.clone();
        for ((node, _), record) in swap.nodes.iter().zip(&records) {
            txn = txn.holding(key::storage(node), record).or_else(Op::Get(key::storage(node)));
        }
        let outcome = store.transact(txn).await?;
        if roll_call::latest(&outcome)? != swap.roll_call {
            return Ok(MetaReply::Restarted);
        }
        if outcome.guards_held {
            return Ok(MetaReply::Swapped(outcome.revision));
        }
        checksum::verify(&outcome.reads[2], &outcome.reads[3])?;
        let found = outcome.reads[4..].iter().flatten().map(Item::decode).collect::<Result<Vec<_>, _>>()?;
        // If the nodes' records are the same, it was the shard's or the level that differed.
        if found == records || !swap.can_count_on(&found) {
            return Ok(MetaReply::Shard(outcome.record(2)?));
        }
        records = found;
    }
}

/// Changes a closed generation for the owner that has `open`. Repair edits the same record, so it is read afresh until
/// this write wins.
async fn edit(
    store: &impl Store,
    id: ShardId,
    epoch: Epoch,
    open: Key,
    generation: GenerationId,
    has_bucket: bool,
    change: impl Fn(&mut ClosedGeneration),
) -> Result<MetaReply, Error> {
    let (shard_key, closed_key) = (key::shard(id), key::closed(id, generation));
    loop {
        let reads = [Op::Get(shard_key.clone()), Op::Get(closed_key.clone()), checksum::get(&closed_key)];
        let bucket = (!has_bucket).then(|| Op::Get(key::BUCKET.into()));
        let read = store.transact(Txn::of(reads.into_iter().chain(bucket))).await?;
        checksum::verify(&read.reads[1], &read.reads[2])?;
        let shard = read.record::<ShardRecord>(0)?;
        let may_edit = |shard: &ShardRecord| {
            shard.epoch == epoch
                && shard.fork.is_none()
                && Provenance::of(open, Some(shard), None) == Provenance::Own
        };
        if !shard.as_ref().is_some_and(|shard| may_edit(&shard.value)) {
            return Ok(MetaReply::Shard(shard));
        }
        let Some(before) = read.record::<ClosedGeneration>(1)? else { return Ok(MetaReply::Done) };
        let mut after = before.value.clone();
        change(&mut after);
        let mut txn = Txn::of(seats::rewrite(id, Some(&before.value), &after))
            .guarded(shard_key.clone(), revision_of(&shard));
        if !has_bucket && before.value.awaits_upload() {
            if read.revision_at(3) != Revision::ABSENT {
                return Ok(MetaReply::Shard(shard));
            }
            txn = txn.guarded(key::BUCKET.into(), Revision::ABSENT);
        }
        if !probe::planted(probe::Bug::TrimUnguarded) {
            // By its contents too, or one member's damaged copy would be written to all the others.
            txn = txn.unchanged(closed_key.clone(), before.revision, &before.value);
        }
        if after == before.value || store.transact(txn).await?.guards_held {
            return Ok(MetaReply::Done);
        }
    }
}
