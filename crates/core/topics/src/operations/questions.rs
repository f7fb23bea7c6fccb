//! A consumer's questions: where its topic ends, and how the broker sees it.

use ledger::LedgerId;
use ledger::log::Log;

use crate::api::{Address, ConsumerStats, Event, Events, Handle, LastId, MessageId, Request, StartAt};
use crate::entries::Offset;
use crate::places::Place;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::View;
use crate::stored::{ReaderKey, StartReason};
use crate::topic::Table;
use crate::topic::Topic;

/// Tells a consumer where its topic ends, now that a barrier has passed since it asked.
pub fn last_message_id(
    shard: &mut Shard,
    address: Address,
    request_id: u64,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(key) =
        shard.roster.get(address).and_then(|handle| cx.shared.attachments.subscription_of(handle))
    else {
        return cx.shared.on_stray(address, Request::LastId(request_id), cx.events);
    };
    if shard
        .roster
        .get(address)
        .is_some_and(|handle| super::pages::put_off_last_id(shard, handle, request_id, cx))
    {
        return;
    }
    let subscription = shard.table.subscription(key).0;
    let floor = subscription.cursor.floor();
    let reader = subscription.consumers.at(address).and_then(|it| it.quirks.place());
    let view = subscription.view();
    let mut last = last_id_of(&shard.table, key.ledger, floor, view, reader, cx.log);
    let (subscription, chain) = shard.table.subscription(key);
    if !subscription.durable {
        last.id = subscription.quirks.packed_start.id_of_last(last.id, last.batch_size.is_some(), chain);
    }
    if let Some(reading) = subscription.dispatcher.reading.as_mut().filter(|_| last.id.entry >= 0) {
        reading.promised = Some(last.id);
        reading.is_untouched = false;
    }
    cx.events.emit(address, Event::LastId(request_id, last));
}

/// Where a topic ends, for a subscription with this floor and view.
pub fn last_id_of(
    topics: &Table,
    ledger: LedgerId,
    floor: Offset,
    view: Option<View>,
    reader: Option<ReaderKey>,
    log: &impl Log,
) -> LastId {
    let topic = &topics[ledger];
    let chain = &topic.entries.chain;
    // A reader would wait for ever for entries that an operator has given up.
    let end = chain.end_before_lost(topic.whole_end(), topic.ledger, log);
    let in_table = view.and_then(|view| last_row(topics, topic, view, end, log));
    let place = reader.and_then(|reader| topic.places.get(reader));
    let before_gaps = place.map(|place| super::latest::end_before_gaps(topic, place.gaps(), end));
    let end = before_gaps
        .filter(|&earlier| earlier < end && chain.known_id_before(earlier).is_some())
        .unwrap_or(end);
    // The size of a batch before lost entries, or before a gap, is not known.
    let is_size_known = in_table.is_some() || end == topic.whole_end();
    let (end, id, batch_size) = in_table.unwrap_or_else(|| (end, chain.id_before(end), topic.last_shown().1));
    let batch_size = batch_size.filter(|_| id != MessageId::EARLIEST && is_size_known);
    let partition = topic.name.partition_index();
    // Go's reader that has once sought to a time takes the cursor for its start, although it has sought to an id since.
    // Unless it is inclusive, it then sees no message if the cursor is in the last entry, so there none may follow.
    if let Some(&Place { asked: Some(StartAt::Id(sought)), sought_index: Some(index), .. }) = place
        && let Ok(offset) = chain.find_for(view.is_some(), sought)
        && (offset + 1 < end || (sought == id && is_size_known && index + 1 == batch_size.unwrap_or(1)))
    {
        return LastId { id, batch_size, partition, acked_through: sought, sought_index: Some(index) };
    }
    // A reader that returns begins at the last entry that it has taken, so its floor is still there.
    let has_taken_all = place.is_some_and(|place| {
        (place.reason, place.asked) == (StartReason::Taken, Some(StartAt::Id(id)))
            && place.index.map(|index| index + 1) == batch_size
            && is_size_known
    });
    let acked_through = if has_taken_all || id == MessageId::EARLIEST {
        id
    } else {
        chain.id_before_for(view.is_some(), floor.min(end))
    };
    LastId { id, batch_size, partition, acked_through, sought_index: None }
}

/// The end, the id and the batch size of the last row of a view's table, if the log has no message after it.
fn last_row(
    topics: &Table,
    topic: &Topic,
    view: View,
    log_end: Offset,
    log: &impl Log,
) -> Option<(Offset, MessageId, Option<u32>)> {
    let (compaction, horizon) = (topic.compaction.as_ref()?, topic.decide(view).horizon());
    let is_last = horizon > 0 && log_end <= horizon && !probe::planted(probe::Bug::LastIdIgnoresTable);
    // If that table has been retired, the next has the same rows.
    let table = compaction.tables.iter().find(|table| table.horizon >= horizon).filter(|_| is_last)?;
    let blocks_end = topics[table.shelf].entries.chain.end_before_lost(table.stretch().end, table.shelf, log);
    Some(match table.blocks[..blocks_end.saturating_sub(table.first_block) as usize].last() {
        Some(block) => (block.last + 1, topic.entries.chain.tabled_id(block.last)?, block.last_batch_size),
        None => (0, MessageId::EARLIEST, None),
    })
}

/// Tells a consumer how the broker sees it.
pub fn consumer_stats(
    shard: &mut Shard,
    handle: Handle,
    key: SubscriptionKey,
    request_id: u64,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (subscription, chain) = shard.table.subscription(key);
    let consumer = subscription.consumers.iter().find(|consumer| consumer.handle == handle);
    let consumer = consumer.expect("a handle leads to an attached consumer");
    let stats = ConsumerStats {
        name: &consumer.name,
        kind: subscription.consumers.kind(),
        permits: consumer.permits.total().max(0).cast_unsigned(),
        unacked: subscription.unacked_by(consumer),
        is_blocked: consumer.is_blocked(),
        backlog: subscription.cursor.backlog(chain.stored_end()),
    };
    cx.events.emit(consumer.address, Event::Stats(request_id, Ok(stats)));
}
