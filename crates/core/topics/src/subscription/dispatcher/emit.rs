//! Writing one entry to one consumer.

use ledger::WallTime;
use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{Delivery, Event, Events, MessageId, SubscriptionKind};
use crate::entries::{CachedEntry, Offset};
use crate::subscription::round::Round;

impl Dispatcher {
    /// Writes an entry to a consumer, at the cost of its permits. For a chunk, `offset` is that of its message's last.
    pub(super) fn emit(
        &mut self,
        parts: &mut Parts,
        taker: usize,
        offset: Offset,
        id: MessageId,
        entry: &CachedEntry,
        round: &mut Round<impl Log, impl Events>,
    ) {
        let (kind, now) = (parts.consumers.kind(), round.cx.now.time);
        let redeliveries = parts.consumers.are_shared().then(|| self.sharing.redeliveries(offset));
        let consumer = &mut parts.consumers[taker];
        parts.quirks.on_send(offset, now);
        if let Some(retries) = &mut self.retries {
            retries.on_resend(offset);
        }
        if consumer.quirks.is_watched()
            && let Some(padding) =
                consumer.quirks.on_send(offset, entry, redeliveries.map(|it| it > 0), parts.cursor, now)
        {
            round.cx.events.emit(consumer.address, Event::Padding(padding));
        }
        let unacked = parts.cursor.ack_set(offset).map_or(&[][..], Vec::as_slice);
        let messages = unacked_messages(entry, unacked);
        let (cost, batch_size) = consumer.quirks.batch_terms(entry.summary.messages(), messages);
        consumer.permits.spend(offset, cost, parts.cursor.floor(), self.loans_account());
        let is_in_doubt = !unacked.is_empty() && parts.quirks.may_mix_acks();
        let named =
            is_in_doubt.then(|| consumer.quirks.ack_set_to_name(unacked, entry.summary.messages())).flatten();
        let delivery = Delivery {
            id: parts.quirks.packed_start.id_of_entry(id, entry.summary.batch_size.is_some()),
            offset,
            partition: consumer.partition,
            redeliveries: redeliveries.unwrap_or(0),
            unacked: named.as_deref().unwrap_or(unacked),
            batch_size,
            epoch: consumer.epoch.filter(|_| redeliveries.is_none()),
            body: &entry.body,
        };
        round.cx.events.emit(consumer.address, Event::Delivery(delivery));
        // A later entry could be acked over one that the client discards.
        if consumer.quirks.may_discard_for_size(entry) && kind != SubscriptionKind::Shared {
            consumer
                .quirks
                .pause(round.cx.shared.connections.pause(consumer.address, round.cx.events), false);
        }
        count_delivery(offset, messages, entry, round);
    }
}

/// How many of an entry's messages are wanted, given the bits of those that are `unacked` if any is acked.
#[inline]
fn unacked_messages(entry: &CachedEntry, unacked: &[i64]) -> u32 {
    match unacked.iter().map(|word| word.count_ones()).sum() {
        0 => entry.summary.messages(),
        unacked => entry.summary.messages().min(unacked),
    }
}

#[inline]
fn count_delivery(
    offset: Offset,
    messages: u32,
    entry: &CachedEntry,
    round: &mut Round<impl Log, impl Events>,
) {
    round.deliveries += 1;
    let stats = &mut round.cx.shared.stats;
    stats.delivered_messages += u64::from(messages);
    stats.delivered_bytes += entry.body.bytes.len() as u64;
    if round.tail.get(offset).is_some() {
        stats.cache_hits += 1;
    } else {
        let is_fresh = |stored: WallTime| round.cx.now.wall.0.saturating_sub(stored.0) < 1000;
        stats.cache_misses += 1;
        stats.fresh_misses += u64::from(round.timeline.stored_at(offset).is_some_and(is_fresh));
    }
}
