//! Where a view would begin in a subscription that has none, because an operator has placed it or its view has ended.
//!
//! The cursor must stay in the log, or retention would take what a plain consumer needs, and limits may move it on. So the
//! place for one who reads compacted is kept beside it, until a consumer gets a view, acks or seeks.

use std::ops::Range;

use ledger::log::Log;
use ledger::{Level, Now};
use message::TransactionId;

use super::latest;
use crate::api::{Events, MessageId};
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::state::Writer;
use crate::stored::{
    Acks, CompactionRecord, Record, SubscriptionId, TransactionRecord, ViewDoubt, ViewStart,
};
use crate::subscription::left_by;
use crate::topic::Topic;

/// Keeps that place, or forgets it.
pub fn set(shard: &mut Shard, key: SubscriptionKey, start: Option<ViewStart>, now: Now) {
    let subscription = shard.table.subscription(key).0;
    let start = start.filter(|_| subscription.durable && subscription.view().is_none());
    if subscription.view_start() != start {
        subscription.prepare(start);
        shard.writer.record(key.ledger, &Record::Compaction(CompactionRecord::ViewStart(key.id, start)), now);
    }
}

/// Its cursor has just been put at `start`, with these [gaps](latest). A view may have fewer, and limits may blur them.
pub fn set_gaps(
    shard: &mut Shard,
    key: SubscriptionKey,
    start: Offset,
    gaps: Vec<Range<Offset>>,
    cx: &Context<impl Log, impl Events>,
) {
    let of_view = latest::gaps_of_view(&shard.table[key.ledger], start, gaps.clone());
    let doubt = gaps.last().and_then(|last| match &of_view {
        None => Some(ViewDoubt::UnknownKeys(last.end)),
        Some(own) => (*own != gaps).then_some(ViewDoubt::Overwrites(last.end)),
    });
    set_doubt(shard, key, doubt, cx);
    let acks = (!gaps.is_empty()).then(|| Acks { ranges: of_view.unwrap_or_default(), ..Acks::default() });
    set_acks(shard, key, acks, cx.now);
}

/// Keeps a subscription from getting a view that might not be exact, or ends that.
pub fn set_doubt(
    shard: &mut Shard,
    key: SubscriptionKey,
    doubt: Option<ViewDoubt>,
    cx: &Context<impl Log, impl Events>,
) {
    let subscription = shard.table.subscription(key).0;
    let doubt = doubt.filter(|_| subscription.durable && subscription.view().is_none());
    if subscription.view_doubt() != doubt {
        let is_saved = cx.shared.level >= Level::TWO || subscription.saved_view_doubt().is_some();
        subscription.set_view_doubt(doubt, is_saved);
        if is_saved {
            shard.writer.record(
                key.ledger,
                &Record::Compaction(CompactionRecord::ViewDoubt(key.id, doubt)),
                cx.now,
            );
        }
    }
}

/// A consumer without a view has acked, so a view would go on from the cursor.
#[cold]
pub fn on_plain_ack(shard: &mut Shard, key: SubscriptionKey, cx: &Context<impl Log, impl Events>) {
    set(shard, key, None, cx.now);
    let subscription = shard.table.subscription(key).0;
    if subscription.view_doubt() == Some(ViewDoubt::Start) || !subscription.is_view_in_doubt(true) {
        set_doubt(shard, key, None, cx);
    }
}

/// A consumer without a view has just put it at the latest. A view may follow, and must not have all its gaps.
pub fn on_plain_start(
    shard: &mut Shard,
    key: SubscriptionKey,
    start: Offset,
    gaps: Vec<Range<Offset>>,
    cx: &Context<impl Log, impl Events>,
) {
    if !gaps.is_empty() {
        set(shard, key, Some(ViewStart::At(start)), cx.now);
        set_gaps(shard, key, start, gaps, cx);
        pass_aborted(&mut shard.table[key.ledger], key.id, &mut shard.writer, cx.now);
    }
}

/// Its view has ended. A later one goes on with the acks as they are now, and those that are held and then committed.
pub fn on_view_ended(shard: &mut Shard, key: SubscriptionKey, now: Now) {
    let cursor = &shard.table.subscription(key).0.cursor;
    let (start, acks) = (ViewStart::At(cursor.floor()), acks_above_floor(cursor));
    set(shard, key, Some(start), now);
    set_acks(shard, key, acks, now);
}

fn acks_above_floor(cursor: &Cursor) -> Option<Acks> {
    (cursor.acked_end() > cursor.floor()).then(|| cursor.acks())
}

/// A transaction is about to commit. What it holds of a view that has ended must not come back.
pub fn on_commit(topic: &mut Topic, id: TransactionId, writer: &mut Writer, now: Now) {
    for subscription in topic.subscriptions.iter_mut() {
        let Some(start) = subscription.view_start() else { continue };
        let holds = subscription.dispatcher.holds();
        if !holds.transactions().any(|holder| holder == id) {
            continue;
        }
        let mut cursor = Cursor::default();
        cursor.ack_before(start.offset());
        cursor.apply(subscription.view_acks().cloned().unwrap_or_default());
        for (_, hold) in holds.iter().filter(|(holder, _)| *holder == id) {
            if hold.is_cumulative {
                cursor.ack_before(hold.offset);
            }
            cursor.ack(hold.offset, &left_by(hold));
        }
        let (start, acks) = (Some(ViewStart::At(cursor.floor())), acks_above_floor(&cursor));
        subscription.prepare(start);
        subscription.set_view_acks(acks.clone());
        for record in [
            CompactionRecord::ViewStart(subscription.id, start),
            CompactionRecord::ViewAcks(subscription.id, acks),
        ] {
            writer.record(topic.ledger, &Record::Compaction(record), now);
        }
    }
}

fn set_acks(shard: &mut Shard, key: SubscriptionKey, acks: Option<Acks>, now: Now) {
    let subscription = shard.table.subscription(key).0;
    if subscription.view_start().is_some() && subscription.view_acks() != acks.as_ref() {
        subscription.set_view_acks(acks.clone());
        shard.writer.record(key.ledger, &Record::Compaction(CompactionRecord::ViewAcks(key.id, acks)), now);
    }
}

/// A transaction has aborted, and the stable end was at `first` until then.
pub fn on_abort(topic: &mut Topic, first: Offset, writer: &mut Writer, now: Now) {
    let waiting =
        topic.subscriptions.iter().filter(|each| each.prepared_start(&topic.entries.chain) == Some(first));
    for id in waiting.map(|each| each.id).collect::<Vec<_>>() {
        pass_aborted(topic, id, writer, now);
    }
}

/// Moves a start at the latest past the aborted entries and the gaps that it begins with. Its cursor will pass those, and
/// retention may follow. No limit may have moved that cursor since.
pub fn pass_aborted(topic: &mut Topic, id: SubscriptionId, writer: &mut Writer, now: Now) {
    let subscription = topic.subscriptions.with_id(id).expect("nothing refers to a removed subscription");
    let Some(void) = topic.withheld.as_ref().map(|withheld| withheld.void()) else { return };
    let start = subscription.prepared_start(&topic.entries.chain);
    let Some(mut offset) = start.filter(|&start| subscription.view_acks().is_some() && void.contains(start))
    else {
        return;
    };
    while void.contains(offset) {
        offset = subscription.cursor.next_unacked(void.next_absent(offset));
    }
    let may_hold_keys = subscription.view_start().is_some_and(ViewStart::may_hold_keys);
    let start = Some(if may_hold_keys { ViewStart::At(offset) } else { ViewStart::Sought(offset) });
    subscription.prepare(start);
    writer.record(topic.ledger, &Record::Compaction(CompactionRecord::ViewStart(id, start)), now);
}

/// Where an operator's `id` lies for one who sees tables, if it is at `offset` for others. An ID that is no longer known
/// counts as being among the deletions, unless it follows them.
pub fn start_of(topic: &Topic, id: MessageId, offset: Offset) -> ViewStart {
    // Nobody can hold a key of a topic that has never had a message.
    if (id.entry < 0 && id.ledger < 0) || topic.entries.chain.readable_end() == 0 {
        return ViewStart::Earliest;
    }
    let chain = &topic.entries.chain;
    let is_unknown = chain.has_trimmed(id) && chain.find_for(true, id).is_err();
    let deletion = topic.deletions().last.filter(|last| is_unknown && (id.ledger, id.entry) < last.id);
    ViewStart::At(chain.offset_for(true, id).min(offset).min(deletion.map_or(offset, |last| last.offset)))
}

/// An operator has skipped what lies before `end`.
pub fn on_skip(shard: &mut Shard, key: SubscriptionKey, end: Offset, now: Now) {
    if shard.table.subscription(key).0.view_start().is_some_and(|start| start.offset() < end) {
        set(shard, key, Some(ViewStart::At(end)), now);
    }
}

/// A consumer is about to get a view. What limits have dropped comes back only if the topic `keeps_keys`.
pub fn on_view(shard: &mut Shard, key: SubscriptionKey, keeps_keys: bool, now: Now) {
    let (subscription, chain) = shard.table.subscription(key);
    // A cursor that no limit has moved has passed only what it was never to get.
    let has_drops = subscription.drops().iter().any(|(_, messages)| messages > 0);
    let floor = if has_drops { subscription.cursor.floor() } else { chain.start() };
    let acks = subscription.view_acks().cloned();
    let lowest = if keeps_keys { 0 } else { subscription.cursor.floor() };
    let start = subscription.prepared_start(chain).map(|start| start.max(lowest));
    if let Some(start) = start.filter(|&start| (keeps_keys && start < floor) || acks.is_some()) {
        rewind(shard, key, start, acks.unwrap_or_default(), now);
    }
    set(shard, key, None, now);
}

/// Unlike a seek, this leaves these acks, and those that transactions hold.
fn rewind(shard: &mut Shard, key: SubscriptionKey, start: Offset, acks: Acks, now: Now) {
    let subscription = shard.table.subscription(key).0;
    let has_holds = !subscription.dispatcher.holds().is_empty();
    let holds = has_holds.then(|| std::mem::take(subscription.dispatcher.holds_mut()));
    subscription.rewind_keeping(start, acks);
    shard.writer.record(key.ledger, &Record::Rewound(key.id), now);
    shard.writer.record(key.ledger, &Record::Acked(key.id, subscription.cursor.acks()), now);
    if let Some(holds) = holds {
        for (id, hold) in holds.iter() {
            let record = TransactionRecord::Holds(*id, key.id, hold.clone());
            shard.writer.record(key.ledger, &Record::Transaction(record), now);
        }
        *subscription.dispatcher.holds_mut() = holds;
    }
    subscription.dispatcher.update_charges(&subscription.cursor);
    shard.writer.touch(key.ledger, now);
}
