//! Closed generations, and the index by which a storage node finds its own.
//!
//! Every write of a closed generation rewrites, in the same transaction, one empty key for each node
//! that it names or has just ceased to name. So a node that watches only its own keys misses nothing.

use std::collections::BTreeSet;

use ledger::{ClosedGeneration, ShardId};

use crate::key;
use crate::kv::Op;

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
    closed.seats.iter().flatten().chain(&closed.extra_holders).map(|holder| holder.node.as_str()).collect()
}
