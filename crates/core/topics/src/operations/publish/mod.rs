//! A send, from its arrival to its receipt.
//!
//! What a topic stores of a producer is a gap-free prefix of what it sent: a send that is not stored
//! detaches its producer, whose client then attaches again and resends from the gap. Were a later
//! send stored first, the producer's messages would be out of order. Only a send that comes after its
//! transaction's end may leave a gap, since nothing can ever fill it.

mod chunks;
mod duplicates;
mod incoming;
mod receipts;
mod refusals;

use ledger::log::Log;
use ledger::{LedgerId, Payload, Position};
use message::{Body, Metadata};
use probe::Bug;
use records::TopicName;

pub use self::incoming::Incoming;
pub use self::receipts::{answer, answer_new};
pub use self::refusals::{fail_send, refuse_resumably, refuse_send, resume};
use super::transactions::sends::{self, Rejection};
use super::{blocked_attach, detach, devices, feed, postponed_receipts};
use crate::api::{ClientId, Delivery, Event, Events, MessageId, RefusalKind, Request};
use crate::backlog::Size;
use crate::deduplication::Verdict;
use crate::entries::{CachedEntry, Offset, Summary, body_of, metadata_of};
use crate::log::{Action, Publish};
use crate::participant::Membership;
use crate::quirks::{Presence, SendDigest};
use crate::settings::RETURN_AFTER_EVICTION;
use crate::shard::Shard;
use crate::shared::{Context, Policies};
use crate::topic::Topic;

/// Appends a send to its topic's ledger, unless it is a duplicate or is refused.
#[inline]
pub fn publish(shard: &mut Shard, incoming: Incoming, body: Body, cx: &mut Context<impl Log, impl Events>) {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    if !producer.is_steady() && !steady(shard, incoming, &body, cx) {
        return;
    }
    let metadata = match inspect(&body, &shard.table[ledger].name, &cx.shared.policies) {
        Ok(metadata) => metadata,
        Err(unfit) => return turn_down(shard, incoming, unfit, cx),
    };
    if let Some(body) = body.with_token_moved(&metadata) {
        return publish(shard, incoming, body, cx);
    }
    if metadata.has_device_stamp && address.client != ClientId::DEVICES {
        // A takeover would credit it to a device.
        return publish(shard, incoming, body.without_device_stamp(), cx);
    }
    let summary = Summary::of(&metadata);
    if summary.has_transaction && !admit_to_transaction(shard, incoming, &metadata, &body, cx) {
        return;
    }
    if summary.is_chunk && metadata.is_replicated {
        return chunks::refuse_replicated(shard, incoming, cx);
    }
    if summary.is_chunk && chunks::lacks_room(shard, incoming, &metadata, cx.shared) {
        return refuse_send(shard, address, cx);
    }
    if shard.table[ledger].producers.is_rule_stale(&cx.shared.policies) {
        super::rule::review(shard, ledger, cx);
    }
    let topic = &mut shard.table[ledger];
    if topic.source.is_some() && !metadata.schema_version.is_empty() && !topic.translation.require() {
        topic.producers.keep_place(address, cx.now.time + RETURN_AFTER_EVICTION);
        return refuse_resumably(shard, address, SendDigest::of(send, &body), cx);
    }
    let stamp = match topic.producers.judge(producer.name, address.client, &metadata, &body, cx.shared) {
        Verdict::New(stamp) => stamp,
        verdict => return duplicates::carry_out(shard, incoming, verdict, (&metadata, &body), cx),
    };
    // Only a new send is refused: the resend of a batch that was stored before the announcement is owed its receipt.
    if topic.announcers.is_some()
        && sends::may_hide_a_member(topic, (address, producer), summary.messages(), cx.shared)
    {
        topic.producers.names.retract(producer.name);
        return refusals::refuse_ambiguous_batch(shard, incoming, cx);
    }
    if summary.is_chunk && !chunks::admit(shard, incoming, &metadata, body.bytes.len(), cx) {
        return;
    }
    if let Some(throttles) = &mut shard.table[ledger].subscriptions.throttles
        && let Some(until) =
            throttles.count_publish(summary.messages().into(), body.bytes.len() as u64, cx.now.time)
    {
        cx.shared.rests.begin(address.client, until, cx.now.time);
    }
    if let Some(member) = Membership::of(&metadata) {
        sends::appended(shard, member.id, cx);
    }
    let publish = Publish { address, send, ledger, name: producer.name, stamp, summary, arrived: cx.now };
    let topic = &shard.table[ledger];
    if topic.source.is_none() {
        let body = topic.producers.names.mark(producer.name, stamp, body);
        return append(shard, publish, body, cx);
    }
    let stored = topic.producers.names.mark(producer.name, stamp, body.clone());
    append(shard, publish, stored.clone(), cx);
    feed::index::append(shard, ledger, &stored, &metadata, cx);
}

fn append(shard: &mut Shard, publish: Publish, body: Body, cx: &mut Context<impl Log, impl Events>) {
    if probe::planted(Bug::DeliverBeforeConfirmed) {
        deliver_early(shard, publish.ledger, &body, cx);
    }
    let ticket = cx.log.append(publish.ledger, Payload::with_crc(body.crc, body.bytes));
    shard.pending.push(ticket, Action::Publish(publish));
}

/// An entry is confirmed: now, and never before, its producer gets the receipt and its topic is woken.
#[inline]
pub fn published(
    shard: &mut Shard,
    publish: &Publish,
    (position, payload): (Position, Payload),
    cx: &mut Context<impl Log, impl Events>,
) {
    let must_wait = shard.postponed_actions.contains_key(&publish.address);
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
    super::latest::on_confirmed(shard, publish.ledger, offset, cx);
    shard.writer.touch(publish.ledger, cx.now);
    shard.agenda.wake(publish.ledger);
    if must_wait {
        shard.table[publish.ledger].producers.names.postpone_receipt(publish.name);
        postponed_receipts::postpone(
            shard,
            publish.address,
            Action::Receipt(*publish, offset, is_early_chunk),
        );
    } else if is_pointer_next(shard, publish.ledger, offset) {
        shard.receipt_before_pointer = Some((*publish, offset, is_early_chunk));
    } else {
        answer_new(shard, publish, offset, is_early_chunk, cx);
    }
}

/// A receipt waits for its entry's pointer, or the feed's end could be taken to lie before an acknowledged message.
#[inline]
fn is_pointer_next(shard: &Shard, ledger: LedgerId, offset: Offset) -> bool {
    shard.table[ledger].source.is_some()
        && matches!(shard.pending.actions().next(), Some(Action::Index(next))
            if (next.pointer.source, next.pointer.offset) == (ledger, offset))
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
        producers.rule,
    );
    topic.sizes.push(Size::of(&entry));
    let chunk = entry.summary.is_chunk.then(|| entry.body.clone());
    let offset = topic.entries.push(
        position,
        entry.body.bytes.len(),
        entry,
        cx.now.wall,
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

/// Returns whether a producer may send although its attach is unanswered, or its application was in doubt.
#[cold]
fn steady(
    shard: &mut Shard,
    incoming: Incoming,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, producer, send, .. } = incoming;
    match producer.presence {
        // Its topic and its name may not be durable yet.
        _ if !producer.welcomed => detach::evict(shard, address, cx),
        // It has been told to attach again, and ignores receipts until it has. It will resend this.
        Presence::AskedAt(_) => _ = detach::detach(shard, address, cx),
        Presence::Certain | Presence::Doubtful => {
            blocked_attach::set_presence(shard, address, Presence::Certain, cx);
            return !producer.must_resume
                || refusals::check_resumption(shard, address, SendDigest::of(send, body), cx);
        }
    }
    false
}

/// Returns whether a send in a transaction may be judged now. If not, it waits or has been refused.
#[inline(never)]
fn admit_to_transaction(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, ledger, producer, send, has_waited } = incoming;
    let Some(member) = Membership::of(metadata) else { return true };
    if !has_waited && sends::must_wait(shard, member) {
        sends::enqueue(shard, address, Request::Send(send, Ok(body.clone())), cx);
    } else if sends::is_mislabelled(shard, member) {
        publish(shard, incoming, body.without_transaction(), cx);
    } else if let Err(rejection) =
        sends::check(shard, (address, ledger, producer), member, metadata, cx.shared)
    {
        match rejection {
            // A detach costs the client a backoff, in which more of its sends would become late.
            Rejection::Late(reason) => {
                _ = refusals::report(shard, address, send, RefusalKind::NotAllowed.because(reason), cx)
            }
            Rejection::Ambiguous => refusals::refuse_ambiguous_batch(shard, incoming, cx),
            Rejection::Other(reason) => turn_down(shard, incoming, Unfit::Refused(reason), cx),
        }
    } else {
        return true;
    }
    false
}

/// Why a send is not stored, whatever else its producer has sent.
enum Unfit {
    /// One of Pulsar's brokers has written it for another, and no consumer may see it.
    Marker,
    Refused(String),
}

/// Parses the message's metadata, and checks that it asks for nothing that the topic refuses.
#[inline]
fn inspect<'a>(body: &'a Body, topic: &TopicName, policies: &Policies) -> Result<Metadata<'a>, Unfit> {
    let metadata = body.metadata().map_err(|error| Unfit::Refused(error.to_string()))?;
    let payload = body.payload().map_err(|error| Unfit::Refused(error.to_string()))?;
    if metadata.in_transaction && metadata.transaction.is_none() {
        return Err(Unfit::Refused(
            "txnid is set in the message, but not in the command that sends it".into(),
        ));
    }
    if metadata.marker_type.is_some() {
        return Err(Unfit::Marker);
    }
    metadata.check_claims(payload).map_err(|claim| Unfit::Refused(claim.to_string()))?;
    policies.check_encryption(topic, metadata.is_encrypted).map_err(Unfit::Refused)?;
    Ok(metadata)
}

#[cold]
fn turn_down(shard: &mut Shard, incoming: Incoming, unfit: Unfit, cx: &mut Context<impl Log, impl Events>) {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    match unfit {
        // Its receipt must not overtake those of the sends that were ignored.
        Unfit::Marker if shard.table[ledger].producers.names.is_paused(producer.name) => {}
        // Without a receipt the replicator would resend it for ever, and its backlog would never empty.
        Unfit::Marker => {
            shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Stored(send, None)))
        }
        Unfit::Refused(message) => {
            fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx)
        }
    }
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
