//! An operator's skip of a subscription's oldest entries. For a view, those are first the rows of its table.

use ledger::log::Log;

use super::retention;
use crate::api::admin::RequestId;
use crate::api::{DropReason, Events, Loss};
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::{Asker, RowCount, Search, Subscription};
use crate::topic::Topic;

/// Skips so many `entries` before `limit`, or all if that is the highest number. Returns false if rows must be counted
/// first. It then answers by itself.
pub fn by_count(
    shard: &mut Shard,
    id: RequestId,
    key: SubscriptionKey,
    entries: u64,
    limit: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let topic = &shard.table[key.ledger];
    let subscription =
        topic.subscriptions.iter().find(|each| each.id == key.id).expect("it has just been found");
    if entries < u64::MAX && subscription.cursor.floor() < topic.log_floor_of(subscription) {
        shard.table.subscription(key).0.seek.begin(Search::for_skip(RowCount::new(entries, limit), id));
        shard.agenda.wake(key.ledger);
        return false;
    }
    in_log(shard, key, entries, limit, cx);
    true
}

/// Skips the rows that have been counted, and then the log's entries.
pub fn on_counted(
    shard: &mut Shard,
    key: SubscriptionKey,
    rows: RowCount,
    asker: Asker,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[key.ledger];
    let subscription =
        topic.subscriptions.iter().find(|each| each.id == key.id).expect("its search has just ended");
    let loss = Loss { messages: rows.messages, ..topic.loss_in(subscription, &(0..rows.end)) };
    let subscription = topic.subscriptions.with_id(key.id).expect("its search has just ended");
    subscription.drop_before(rows.end, (DropReason::Skipped, loss), &topic.name, cx.shared, cx.now.time);
    shard.writer.touch(key.ledger, cx.now);
    shard.agenda.wake(key.ledger);
    in_log(shard, key, rows.left, rows.limit, cx);
    shard.writer.when_durable(asker.success());
}

fn in_log(
    shard: &mut Shard,
    key: SubscriptionKey,
    entries: u64,
    limit: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (subscription, chain) = shard.table.subscription(key);
    let end = subscription.cursor.after_unacked(entries).min(chain.readable_end()).min(limit);
    to(shard, key, end, cx);
}

/// Skips all that lies before `end`.
pub fn to(shard: &mut Shard, key: SubscriptionKey, end: Offset, cx: &mut Context<impl Log, impl Events>) {
    let end_of = |_: &Topic, each: &Subscription| if each.id == key.id { end } else { 0 };
    retention::drop_unacked(shard, key.ledger, DropReason::Skipped, end_of, cx);
}
