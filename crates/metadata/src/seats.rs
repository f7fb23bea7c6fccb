//! Closed generations, and the index by which a storage node finds its own.
//!
//! Every write of a closed generation rewrites, in the same transaction, one empty key for each node
//! that it names or has just ceased to name. So a node that watches only its own keys misses nothing.

use std::collections::BTreeSet;

use ledger::reconcile::{Answer, Census, Question, Standing};
use ledger::{ClosedGeneration, Key, ShardId, ShardRecord};

use crate::kv::{Item, Op, Store, Txn};
use crate::{Error, key};

/// Answers a storage node's question. A failure is for the caller to turn into [`Answer::Unknown`].
pub async fn answer(store: &impl Store, node: &str, question: &Question) -> Result<Answer, Error> {
    Ok(match question {
        Question::Read(key) => Answer::Read(*key, standing(store, *key).await?),
        Question::Rewrite { shard, before, after } => {
            let txn = Txn::of(rewrite(*shard, Some(&before.value), after));
            store.transact(txn.guarded(key::closed(*shard, after.id), before.revision)).await?;
            Answer::Tried(Key { shard: *shard, generation: after.id })
        }
        Question::Census => Answer::Census(census(store, node).await?),
    })
}

pub async fn standing(store: &impl Store, Key { shard, generation }: Key) -> Result<Standing, Error> {
    let read =
        store.transact(Txn::of([key::shard(shard), key::closed(shard, generation)].map(Op::Get))).await?;
    let open = read.record::<ShardRecord>(0)?.and_then(|shard| shard.value.open);
    Ok(Standing { open: open.map(|open| open.id), closed: read.record(1)? })
}

pub async fn census(store: &impl Store, node: &str) -> Result<Census, Error> {
    let read = store.transact(Txn::of([key::SHARDS.into(), key::seats_of(node)].map(Op::List))).await?;
    let shards: Vec<ShardRecord> = read.reads[0].iter().map(Item::decode).collect::<Result<_, _>>()?;
    let open_seats = shards.into_iter().filter_map(|shard| shard.open).flat_map(|open| open.seats).flatten();
    let closed = |item: &Item| Some((key::parse_seat(node, &item.key)?, item.revision));
    Ok(Census {
        open: open_seats.filter(|seat| seat.node == node).collect(),
        closed: read.reads[1].iter().filter_map(closed).collect(),
    })
}

/// The closed generations that name a node, as holder or as repair target.
pub async fn generations_of(store: &impl Store, node: &str) -> Result<Vec<Key>, Error> {
    let items = store.list(key::seats_of(node)).await?;
    Ok(items.iter().filter_map(|item| key::parse_seat(node, &item.key)).collect())
}

/// Oldest first.
pub async fn closed_generations(store: &impl Store, shard: ShardId) -> Result<Vec<ClosedGeneration>, Error> {
    Ok(store.list(key::closed_of(shard)).await?.iter().map(Item::decode).collect::<Result<_, _>>()?)
}

/// Replaces `before` with `after`. A generation with no ledger left loses its record.
pub(crate) fn rewrite(
    shard: ShardId,
    before: Option<&ClosedGeneration>,
    after: &ClosedGeneration,
) -> Vec<Op> {
    let record_key = key::closed(shard, after.id);
    let (record, named) = if after.ledgers.is_empty() {
        (Op::Delete(record_key), BTreeSet::new())
    } else {
        (Op::put(record_key, after), nodes(after))
    };
    let named_before = before.map(nodes).unwrap_or_default();
    let puts = named.iter().map(|node| Op::put(key::seat(node, shard, after.id), &()));
    let deletes = named_before.difference(&named).map(|node| Op::Delete(key::seat(node, shard, after.id)));
    [record].into_iter().chain(puts).chain(deletes).collect()
}

fn nodes(closed: &ClosedGeneration) -> BTreeSet<&str> {
    closed.named().map(|holder| holder.node.as_str()).collect()
}
