//! Appending a send that is new and admitted. Nothing can refuse it any more.

use ledger::log::Log;
use ledger::{LedgerId, Payload};
use message::{Body, Metadata};
use probe::Bug;

use super::incoming::Incoming;
use crate::api::{Delivery, Event, Events, MessageId};
use crate::entries::Summary;
use crate::log::{Action, Publish};
use crate::operations::transactions::sends;
use crate::participant::Membership;
use crate::shard::Shard;
use crate::shared::Context;

/// Counts the send against its topic's rate, and in its transaction.
#[inline(always)]
pub fn account(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(throttles) = &mut shard.table[incoming.ledger].subscriptions.throttles
        && let Some(until) = throttles.count_publish(
            Summary::of(metadata).messages().into(),
            body.bytes.len() as u64,
            cx.now.time,
        )
    {
        cx.shared.rests.begin(incoming.address.client, until, cx.now.time);
    }
    if let Some(indices) = &mut shard.table[incoming.ledger].entries.indices
        && let Some(until) = indices.keep_pace(metadata.indices(), cx.now.time)
    {
        cx.shared.rests.extend(incoming.address.client, until, cx.now.time);
    }
    if let Some(member) = Membership::of(metadata) {
        sends::appended(shard, member.id, cx);
    }
}

/// A send with all that the broker adds to it, if that is anything. `Names::replay` takes those off again.
#[inline(always)]
pub fn amended(shard: &Shard, publish: &Publish, index: Option<u64>, body: &Body) -> Option<Body> {
    let marked = shard.table[publish.ledger].producers.names.mark(publish.name, publish.stamp, body);
    index.map(|index| marked.as_ref().unwrap_or(body).with_index(index)).or(marked)
}

/// Appends the send's entry.
#[inline]
pub fn entry(shard: &mut Shard, publish: Publish, body: Body, cx: &mut Context<impl Log, impl Events>) {
    if probe::planted(Bug::DeliverBeforeConfirmed) {
        deliver_early(shard, publish.ledger, &body, cx);
    }
    let ticket = cx.log.append(publish.ledger, Payload::with_crc(body.crc, body.bytes));
    shard.pending.push(ticket, Action::Publish(publish));
}

/// The planted bug: shows an entry under the id that it will probably get.
fn deliver_early(shard: &Shard, ledger: LedgerId, body: &Body, cx: &mut Context<impl Log, impl Events>) {
    let topic = &shard.table[ledger];
    let last = topic.entries.chain.id_before(topic.entries.chain.stored_end());
    let id = MessageId { entry: last.entry + 4, ..last };
    let consumers = topic.subscriptions.iter().flat_map(|subscription| subscription.consumers.first());
    for consumer in consumers.filter(|consumer| consumer.welcomed && last != MessageId::EARLIEST) {
        let delivery = Delivery {
            id,
            offset: topic.entries.chain.stored_end(),
            partition: None,
            redeliveries: 0,
            unacked: &[],
            batch_size: None,
            epoch: None,
            body,
        };
        cx.events.emit(consumer.address, Event::Delivery(delivery));
    }
}
