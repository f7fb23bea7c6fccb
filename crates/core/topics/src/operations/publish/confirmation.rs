//! What follows from an entry's confirmation. Until then it is in nothing that a consumer or a producer can see.

use ledger::log::Log;
use ledger::{Payload, Position};

use super::receipts::answer_in_turn;
use crate::api::{ClientId, Events};
use crate::backlog::Size;
use crate::entries::{CachedEntry, Offset, body_of, metadata_of};
use crate::log::Publish;
use crate::operations::transactions::sends;
use crate::operations::{devices, latest};
use crate::participant::Membership;
use crate::shard::Shard;
use crate::shared::Context;
use crate::topic::Topic;

/// An entry is confirmed: now, and never before, its producer gets the receipt and its topic is woken.
#[inline]
pub fn published(
    shard: &mut Shard,
    publish: &Publish,
    (position, payload): (Position, Payload),
    cx: &mut Context<impl Log, impl Events>,
) {
    let entry = CachedEntry { body: body_of(payload), summary: publish.summary };
    let is_early_chunk = entry.is_early_chunk();
    count(shard, publish, &entry, cx);
    let member = publish.summary.has_transaction.then(|| {
        devices::note_open_key(&mut shard.table[publish.ledger], &entry.body);
        (Membership::of(&metadata_of(&entry.body)), shard.table[publish.ledger].entries.last_batch_size)
    });
    let from_device = (publish.address.client == ClientId::DEVICES).then(|| entry.body.clone());
    let offset = store(&mut shard.table[publish.ledger], publish, position, entry, cx);
    if let Some(body) = from_device {
        devices::note_entry(shard, (publish.ledger, offset), &body, false, cx);
    }
    if let Some((Some(member), batch_size_before)) = member {
        sends::confirmed(shard, member.id, (publish.ledger, offset), batch_size_before, cx);
    }
    latest::on_confirmed(shard, publish.ledger, offset, cx);
    shard.writer.touch(publish.ledger, cx.now);
    shard.agenda.wake(publish.ledger);
    answer_in_turn(shard, publish, offset, is_early_chunk, cx);
}

/// Adds a confirmed entry to its topic, and returns its offset.
#[inline]
fn store(
    topic: &mut Topic,
    publish: &Publish,
    position: Position,
    entry: CachedEntry,
    cx: &mut Context<impl Log, impl Events>,
) -> Offset {
    let (producers, messages) = (&mut topic.producers, entry.summary.messages());
    producers.names.store(
        publish.name,
        topic.entries.chain.stored_end(),
        publish.stamp,
        &entry.body,
        messages,
        producers.rule(),
    );
    topic.sizes.push(Size::of(&entry));
    let chunk = entry.summary.is_chunk.then(|| entry.body.clone());
    let offset = topic.entries.push(
        position,
        entry.body.bytes.len(),
        entry,
        cx.now.latest(),
        &mut cx.shared.stats.tail_cache_bytes,
    );
    if let Some(chunk) = chunk {
        topic.note_chunk(offset, &chunk, cx.shared.level);
        topic.settle_uploads(&mut cx.shared.budgets);
    }
    offset
}

/// Counts it for the metrics and the balancer.
#[inline]
fn count(shard: &mut Shard, publish: &Publish, entry: &CachedEntry, cx: &mut Context<impl Log, impl Events>) {
    let (messages, bytes) = (u64::from(entry.summary.messages()), entry.body.bytes.len() as u64);
    cx.shared.latencies.record(cx.now.time - publish.arrived.time);
    cx.shared.stats.published_messages += messages;
    cx.shared.stats.published_bytes += bytes;
    let totals = &mut shard.table[publish.ledger].meter.totals;
    totals.messages_in += messages;
    totals.bytes_in += bytes;
    shard.load.publishes += 1;
    shard.load.deliveries_owed += shard.table[publish.ledger].subscriptions.with_consumers();
}
