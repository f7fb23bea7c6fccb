//! Subscriptions that an operator has placed in a compacted topic, before it is known how their consumers will read.
//!
//! The cursor must stay in the log, or retention would take what a plain consumer needs. So the place for one who reads
//! compacted is kept beside it, until a consumer has made use of either.

use ledger::Now;

use crate::api::MessageId;
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Policies, SubscriptionKey};
use crate::stored::{CompactionRecord, Prepared, Record};
use crate::topic::Topic;

/// An operator has put a subscription at `start`, as one who sees tables counts.
pub fn note(shard: &mut Shard, key: SubscriptionKey, start: Offset, policies: &Policies, now: Now) {
    let keeps_keys = shard.table[key.ledger].keeps_keys_under(policies);
    let subscription = shard.table.subscription(key).0;
    let is_open = keeps_keys && subscription.durable && subscription.view().is_none();
    set(shard, key, is_open.then_some(Prepared { start, plain_floor: None }), now);
}

/// Where an operator's `id` lies for one who sees tables. Zero is the earliest. An ID that is no longer known counts as
/// being among the deletions, unless it follows them.
pub fn start_of(topic: &Topic, id: MessageId) -> Offset {
    let chain = &topic.entries.chain;
    let is_unknown = chain.has_trimmed(id) && chain.find_for(true, id).is_err();
    match topic.deletions().last {
        _ if id.entry < 0 && id.ledger < 0 => 0,
        Some(last) if is_unknown && (id.ledger, id.entry) < last.id => {
            chain.offset_for(true, id).min(last.offset)
        }
        _ => chain.offset_for(true, id),
    }
}

/// A plain consumer has ended a subscription's view. The next view goes on from here, unless that consumer acks anything.
pub fn on_view_ended(shard: &mut Shard, key: SubscriptionKey, now: Now) {
    let start = shard.table.subscription(key).0.cursor.floor();
    set(shard, key, Some(Prepared { start, plain_floor: Some(start) }), now);
}

/// A limit is about to ack all before `end`, which is no consumer's doing.
pub fn on_limit(shard: &mut Shard, key: SubscriptionKey, end: Offset, now: Now) {
    let subscription = shard.table.subscription(key).0;
    if let Some(&prepared) = subscription.prepared.as_deref()
        && prepared.plain_floor.is_some_and(|floor| floor == subscription.cursor.acked_end() && floor < end)
    {
        set(shard, key, Some(Prepared { plain_floor: Some(end), ..prepared }), now);
    }
}

/// An operator has skipped what lies before `end`.
pub fn on_skip(shard: &mut Shard, key: SubscriptionKey, end: Offset, now: Now) {
    if let Some(&prepared) = shard.table.subscription(key).0.prepared.as_deref() {
        set(shard, key, Some(Prepared { start: prepared.start.max(end), ..prepared }), now);
    }
}

/// A consumer has been admitted, and is about to get a view or none.
pub fn on_join(shard: &mut Shard, key: SubscriptionKey, gets_view: bool, now: Now) {
    let (subscription, chain) = shard.table.subscription(key);
    let Some(&prepared) = subscription.prepared.as_deref() else { return };
    let floor = subscription.cursor.floor();
    if !gets_view {
        let plain_floor = prepared.plain_floor.or(Some(floor));
        return set(shard, key, Some(Prepared { plain_floor, ..prepared }), now);
    }
    if let Some(start) = subscription.prepared_start(chain).filter(|&start| start < floor) {
        subscription.reset(start);
        shard.writer.record(key.ledger, &Record::Rewound(key.id), now);
        shard.writer.touch(key.ledger, now);
    }
    set(shard, key, None, now);
}

fn set(shard: &mut Shard, key: SubscriptionKey, prepared: Option<Prepared>, now: Now) {
    let subscription = shard.table.subscription(key).0;
    if subscription.prepared.as_deref() != prepared.as_ref() {
        subscription.prepared = prepared.map(Box::new);
        let record = CompactionRecord::Prepared(key.id, prepared);
        shard.writer.record(key.ledger, &Record::Compaction(record), now);
    }
}
