//! Closed generations, and the index by which a storage node finds its own.
//!
//! Every write of a closed generation rewrites, in the same transaction, one empty key for each node
//! that it names or has just ceased to name. So a node that watches only its own keys misses nothing.

use std::collections::{BTreeMap, BTreeSet};

use ledger::racks::Racks;
use ledger::reconcile::{Answer, Census, GenerationStatus, Question};
use ledger::{
    ClosedGeneration, Key, NodeName, OpenGeneration, Ranges, Replication, Revision, RollCallId, Seat,
    ShardId, ShardRecord, StorageRecord, StorageState, Versioned,
};

use crate::kv::{GETS_MAX, Item, Op, Outcome, Store, Txn};
use crate::{Error, checksum, key, lineage, roll_call};

/// Answers a storage node's question. A failure is for the caller to turn into [`Answer::Unknown`].
pub async fn answer(store: &impl Store, question: &Question) -> Result<Answer, Error> {
    Ok(match question {
        Question::Read(key) => Answer::Read(*key, status(store, *key).await?),
        Question::Rewrite { shard, before, after, roll_call } => {
            repair(store, *shard, before, after, *roll_call).await?;
            Answer::Tried(after.key(*shard))
        }
        Question::ReadRoll { is_empty } => {
            let mut roll = roll_call::read(store).await?;
            if *is_empty && roll.call.is_over {
                roll.newest = Some(lineage::newest(store).await?);
            }
            Answer::Roll(roll.into())
        }
        Question::Sign(signature, watermarks) => {
            roll_call::sign(store, signature, watermarks).await?;
            Answer::Signed
        }
        Question::Census { me, among } => Answer::Census(census(store, me, among.as_deref()).await?),
    })
}

/// Replaces `before` with `after`, unless a restore or a target's new disk has overtaken what the node knew. A node
/// that has started on a new disk can then be sure that no later plan names its earlier one. Nor does a draining node come
/// to be named by another record, since its drain may have ended.
async fn repair(
    store: &impl Store,
    shard: ShardId,
    before: &Versioned<ClosedGeneration>,
    after: &ClosedGeneration,
    read_under: RollCallId,
) -> Result<(), Error> {
    let new_repairs = after.repairs.iter().filter(|repair| !before.value.repairs.contains(repair));
    let targets: Vec<_> = new_repairs.map(|repair| &repair.target).collect();
    let nodes = targets.iter().map(|target| Op::Get(key::storage(&target.node)));
    let read = store.transact(Txn::of(roll_call::reads().into_iter().chain(nodes))).await?;
    let call = roll_call::latest(&read)?;
    if call.id != read_under {
        return Ok(());
    }
    let mut txn = Txn::of(rewrite(shard, Some(&before.value), after))
        .unchanged(key::closed(shard, after.id), before.revision, &before.value)
        .holding(key::ROLL_CALL.into(), &call);
    for (at, target) in (roll_call::reads().len()..).zip(targets) {
        let is_named = before.value.named().any(|named| named.node == target.node);
        let may_take = |node: &StorageRecord| is_named || node.state != StorageState::Draining;
        match read.record::<StorageRecord>(at)? {
            Some(node) if node.value.disk == target.disk && may_take(&node.value) => {
                txn = txn.holding(key::storage(&target.node), &node.value);
            }
            Some(_) | None => return Ok(()),
        }
    }
    store.transact(txn).await.map(drop)
}

/// Gives up the `lost` entries of a closed generation, unless its record is no longer `before`. The same step leaves a
/// [notice](Versioned::notice) in the shard's record, so whoever opens the shard's next generation knows of them.
/// Returns that notice.
pub async fn give_up(
    store: &impl Store,
    shard: ShardId,
    before: &Versioned<ClosedGeneration>,
    lost: Ranges,
) -> Result<Option<ShardRecord>, Error> {
    let after = ClosedGeneration { lost: before.value.with_unindexed(lost), ..before.value.clone() };
    let mut tried = None;
    // The owner rolls after each notice, so the record may well change under the next one.
    while let Some(record) = store.get::<ShardRecord>(key::shard(shard)).await?
        && tried.replace(record.revision) != Some(record.revision)
    {
        let notice = record.notice();
        let writes = rewrite(shard, Some(&before.value), &after);
        let txn = Txn::of(writes.into_iter().chain(checksum::put(key::shard(shard), &notice)))
            .unchanged(key::closed(shard, after.id), before.revision, &before.value)
            .unchanged(key::shard(shard), record.revision, &record.value);
        if store.transact(txn).await?.guards_held {
            return Ok(Some(notice));
        }
    }
    Ok(None)
}

/// Reads a generation's record together with its shard's lineage.
pub async fn status(store: &impl Store, generation: Key) -> Result<GenerationStatus, Error> {
    status_in(generation, &store.transact(status_reads(generation)).await?)
}

/// The reads that must come first in a transaction whose outcome goes to [`status_in`].
pub fn status_reads(generation: Key) -> Txn {
    let closed = key::closed(generation.shard, generation.generation);
    let checksums = [checksum::get(&key::shard(generation.shard)), checksum::get(&closed)];
    Txn::of(
        lineage::reads(generation)
            .into_iter()
            .chain([Op::Get(closed)])
            .chain(checksums)
            .chain(roll_call::reads()),
    )
}

pub fn status_in(generation: Key, read: &Outcome) -> Result<GenerationStatus, Error> {
    checksum::verify(&read.reads[0], &read.reads[3])?;
    checksum::verify(&read.reads[2], &read.reads[4])?;
    let (shard, provenance) = lineage::judge(generation, read)?;
    let closed = read.record::<ClosedGeneration>(2)?;
    // A rebuild may have trimmed by a note that is on one disk. Until a takeover has written new contents, a second
    // rebuild could list those ledgers again.
    let is_newly_rebuilt = shard.as_ref().is_some_and(|shard| {
        shard.value.open.as_ref().is_some_and(|open| open.id < shard.value.given_up_below)
    });
    Ok(GenerationStatus {
        open: shard.as_ref().and_then(|shard| Some(shard.value.open.as_ref()?.key(generation.shard))),
        provenance,
        is_stopped: shard.is_some_and(|shard| shard.value.fork.is_some()),
        is_in_doubt: is_newly_rebuilt,
        roll_call: roll_call::vouched_id(read, 5)?,
        closed: closed.filter(|closed| closed.value.tenure == generation.tenure),
    })
}

async fn census(store: &impl Store, me: &Seat, among: Option<&[ShardId]>) -> Result<Census, Error> {
    let mut open = open_seats(store, &me.node, among).await?;
    open.retain(|(_, seat)| seat != me);
    Ok(if open.is_empty() {
        Census::Closed(closed_seats(store, &me.node).await?)
    } else {
        Census::Open(open.into_iter().map(|(shard, _)| shard).collect())
    })
}

/// The closed generations that name a node, as holder or as repair target.
pub async fn generations_of(store: &impl Store, node: &str) -> Result<Vec<Key>, Error> {
    Ok(closed_seats(store, node).await?.into_iter().map(|(key, _)| key).collect())
}

/// How many open generations name a node, and how many closed ones. One that closes meanwhile is not missed.
pub async fn count(store: &impl Store, node: &str) -> Result<(usize, usize), Error> {
    Ok((open_seats(store, node, None).await?.len(), closed_seats(store, node).await?.len()))
}

/// Whether some generation has a seat that is empty, or a forgotten node's, and that this node could fill. Such a
/// generation may name the node nowhere, and yet lacks a copy because the node was away. A seat that waits for another
/// rack does not count.
pub async fn has_vacancy_for(
    store: &impl Store,
    node: &str,
    replication: Replication,
) -> Result<bool, Error> {
    let reads = [key::STORAGE, key::SHARDS, key::VACANCIES].map(|prefix| Op::List(prefix.into()));
    let read = store.transact(Txn::of(reads)).await?;
    let Some(candidate) = Candidate::among(node, &read.reads[0], replication)? else { return Ok(false) };
    for item in &read.reads[1] {
        let seats = item.decode::<ShardRecord>()?.open.map(|open| open.seats).unwrap_or_default();
        if candidate.could_join(seats.iter().map(|seat| Some(&seat.as_ref()?.node))) {
            return Ok(true);
        }
    }
    for item in &read.reads[2] {
        let seated = item.decode::<Vec<NodeName>>()?;
        // Only a generation of one write set has empty seats, so their order does not matter.
        if candidate.could_join((0..replication.write_quorum()).map(|seat| seated.get(seat))) {
            return Ok(true);
        }
    }
    let mut suspects = Vec::new();
    for lost in candidate.records.keys().filter(|node| !candidate.is_kept(node)) {
        let generations = generations_of(store, lost).await?;
        suspects.extend(generations.into_iter().map(|it| key::closed(it.shard, it.generation)));
    }
    for keys in suspects.chunks(GETS_MAX) {
        let read = store.transact(Txn::of(keys.iter().cloned().map(Op::Get))).await?;
        if candidate.could_join_any(read.reads.iter().flatten())? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A node that may be given seats.
struct Candidate<'a> {
    node: &'a str,
    records: BTreeMap<&'a str, StorageRecord>,
    racks: Racks,
    replication: Replication,
}

impl<'a> Candidate<'a> {
    fn among(node: &'a str, items: &'a [Item], replication: Replication) -> Result<Option<Self>, Error> {
        let named = items.iter().map(|item| Ok((&item.key[key::STORAGE.len()..], item.decode()?)));
        let records: BTreeMap<_, StorageRecord> = named.collect::<Result<_, Error>>()?;
        let is_active = records.get(node).is_none_or(|own| own.state == StorageState::Active);
        Ok(is_active.then(|| Self { node, racks: Racks::of(records.values()), records, replication }))
    }

    /// A forgotten node's seat is as good as empty.
    fn is_kept(&self, node: &str) -> bool {
        self.records.get(node).is_none_or(|record| record.state != StorageState::Lost)
    }

    fn could_join<'b>(&self, seats: impl Iterator<Item = Option<&'b NodeName>> + Clone) -> bool {
        let rack_of = |node: &str| self.records.get(node)?.rack.as_ref();
        let racks: Vec<_> =
            seats.clone().map(|seat| Some(rack_of(seat.filter(|node| self.is_kept(node))?))).collect();
        let could_take = |seat: usize| {
            racks[seat].is_none() && self.racks.admits_at(self.replication, rack_of(self.node), seat, &racks)
        };
        // If every seat is forgotten, there is nothing to copy, and nobody to plan it.
        racks.iter().any(Option::is_some)
            && seats.flatten().all(|seated| seated != self.node)
            && (0..racks.len()).any(could_take)
    }

    fn could_join_any<'b>(&self, closed: impl Iterator<Item = &'b Item>) -> Result<bool, Error> {
        for item in closed {
            let seats = item.decode::<ClosedGeneration>()?.seats;
            if self.could_join(seats.iter().map(|seat| Some(&seat.as_ref()?.node))) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A node's seats in open generations: of every shard, or at least of those `among`.
async fn open_seats(
    store: &impl Store,
    node: &str,
    among: Option<&[ShardId]>,
) -> Result<Vec<(ShardId, Seat)>, Error> {
    let txn = match among.filter(|among| among.len() <= GETS_MAX) {
        Some(among) => Txn::of(among.iter().map(|&shard| Op::Get(key::shard(shard)))),
        None => Txn::of([Op::List(key::SHARDS.into())]),
    };
    let mut found = Vec::new();
    for item in store.transact(txn).await?.reads.iter().flatten() {
        let mut seats = item.decode::<ShardRecord>()?.open.into_iter().flat_map(|open| open.seats).flatten();
        found.extend(key::parse_shard(&item.key).zip(seats.find(|seat| seat.node == node)));
    }
    Ok(found)
}

async fn closed_seats(store: &impl Store, node: &str) -> Result<Vec<(Key, Revision)>, Error> {
    let items = store.list(key::seats_of(node)).await?;
    Ok(items.iter().filter_map(|item| Some((key::parse_seat(node, &item.key)?, item.revision))).collect())
}

pub async fn open_generation(store: &impl Store, shard: ShardId) -> Result<Option<OpenGeneration>, Error> {
    Ok(store.get::<ShardRecord>(key::shard(shard)).await?.and_then(|record| record.value.open))
}

/// The closed generations that a shard is read from, oldest first.
pub async fn history(store: &impl Store, shard: ShardId) -> Result<Vec<ClosedGeneration>, Error> {
    Ok(ledger::volume::sort_out(closed_generations(store, shard).await?).0)
}

/// All their records by number, with those of drafts and of what volumes have replaced.
pub async fn closed_generations(store: &impl Store, shard: ShardId) -> Result<Vec<ClosedGeneration>, Error> {
    let prefix = key::closed_of(shard);
    let read = store.transact(Txn::of([key::checksum(&prefix), prefix].map(Op::List))).await?;
    checksum::verify(&read.reads[1], &read.reads[0])?;
    read.reads[1].iter().map(Item::decode).collect()
}

/// Reads a shard's record and those of its closed generations, and fails if any is damaged.
pub async fn audit(store: &impl Store, shard: ShardId) -> Result<(), Error> {
    let shard_key = key::shard(shard);
    let read = store.transact(Txn::of([checksum::get(&shard_key), Op::Get(shard_key.clone())])).await?;
    checksum::verify(&read.reads[1], &read.reads[0])?;
    read.record::<ShardRecord>(1)?;
    closed_generations(store, shard).await.map(drop)
}

/// Replaces `before` with `after`. A generation with no ledger left loses its record.
pub fn rewrite(shard: ShardId, before: Option<&ClosedGeneration>, after: &ClosedGeneration) -> Vec<Op> {
    let record_key = key::closed(shard, after.id);
    let (record, named) = if after.ledgers.is_empty() {
        (checksum::delete(record_key), BTreeSet::new())
    } else {
        (checksum::put(record_key, after), nodes(after))
    };
    let named_before = before.map(nodes).unwrap_or_default();
    let puts = named.iter().map(|node| Op::put(key::seat(node, after.key(shard)), &()));
    let deletes = named_before.difference(&named).map(|node| Op::Delete(key::seat(node, after.key(shard))));
    let vacancy_key = key::vacancy(shard, after.id);
    let vacancy = if has_vacancy(after) {
        let seated: Vec<_> = after.seats.iter().flatten().map(|holder| holder.node.clone()).collect();
        Some(Op::put(vacancy_key, &seated))
    } else {
        before.is_some_and(has_vacancy).then_some(Op::Delete(vacancy_key))
    };
    record.into_iter().chain(puts).chain(deletes).chain(vacancy).collect()
}

fn has_vacancy(closed: &ClosedGeneration) -> bool {
    !closed.ledgers.is_empty() && closed.seats.contains(&None)
}

fn nodes(closed: &ClosedGeneration) -> BTreeSet<&str> {
    closed.named().map(|holder| holder.node.as_str()).collect()
}
