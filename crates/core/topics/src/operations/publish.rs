//! A send, from its arrival to its receipt.
//!
//! What a topic stores of a producer is a gap-free prefix of what it sent: a send that is not stored
//! detaches its producer, whose client then attaches again and resends from the gap. Were a later
//! send stored first, the producer's messages would be out of order.

use ledger::log::Log;
use ledger::{LedgerId, Payload, Position};
use message::{Body, Metadata};
use probe::Bug;
use records::TopicName;

use super::{attach_producer, dating, detach, retention, rivals};
use crate::api::{Address, Delivery, Event, Events, MessageId, Refusal, RefusalKind, SendId};
use crate::backlog::Size;
use crate::deduplication::{NameId, Piece, Rule, Verdict};
use crate::entries::{CachedEntry, Offset, Summary, body_of, metadata_of};
use crate::log::{Action, HeldReceipts, Publish, Resend};
use crate::settings::RETURN_AFTER_EVICTION;
use crate::shard::Shard;
use crate::shared::{Context, Policies, Presence, Producer};

/// A send that has waited this long may have timed out in its client.
const LATE_RECEIPT_MILLIS: u64 = 1_000;

/// So many receipts are held for one producer however short memory is. Go's client keeps 1,000 sends by default.
const HELD_RECEIPTS_ASSURED: usize = 1024;

/// Appends a send to its topic's ledger, unless it is a duplicate or is refused.
#[inline]
pub fn publish(
    shard: &mut Shard,
    address: Address,
    ledger: LedgerId,
    producer: Producer,
    send: SendId,
    body: Body,
    cx: &mut Context<impl Log, impl Events>,
) {
    if !producer.welcomed {
        // Its attach has not been answered, so its topic and its name may not be durable yet.
        detach::evict(shard, address, cx);
        return;
    }
    match producer.presence {
        Presence::Certain => {}
        Presence::Doubtful => rivals::set_presence(shard, address, Presence::Certain, cx),
        // It has been told to attach again, and ignores receipts until it has. It will resend this.
        Presence::AskedAt(_) => {
            detach::detach(shard, address, cx);
            return;
        }
    }
    let (metadata, summary) = match inspect(&body, &shard.table[ledger].name, &cx.shared.policies) {
        Ok(Some(inspected)) => inspected,
        // Its receipt must not overtake those of the sends that were ignored.
        Ok(None) if shard.table[ledger].producers.names.is_paused(producer.name) => return,
        Ok(None) => {
            // Without a receipt the replicator would resend it for ever, and its backlog would never empty.
            shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Stored(send, None)));
            return;
        }
        Err(message) => {
            fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx);
            return;
        }
    };
    if let Some(body) = body.with_token_moved(&metadata) {
        return publish(shard, address, ledger, producer, send, body, cx);
    }
    if metadata.chunk.is_some_and(|chunk| !chunk.is_last())
        && let Some(held) = shard.held_receipts.get(&address).map(|it| it.offsets.len())
        && held >= HELD_RECEIPTS_ASSURED
        && !shard.table[ledger].producers.names.has_room(held as u64, &cx.shared.tuning)
    {
        return refuse_send(shard, address, cx);
    }
    let name = producer.name;
    let topic = &mut shard.table[ledger];
    if topic.producers.rule == Rule::BytesOrNumber {
        // Deduplication by sequence number drops messages, so it must stop as soon as the policy is turned off.
        // When the policy is turned on, the topic can wait for housekeeping to notice.
        topic.producers.rule = cx.shared.policies.rule_of(&topic.name);
    }
    if topic.producers.rule == Rule::BytesOrNumber {
        topic.producers.names.keep_count(name, cx.shared.connections.habits(address.client).counting);
    }
    match topic.producers.names.judge(name, &metadata, &body, topic.producers.rule, &cx.shared.tuning) {
        Verdict::New(stamp) => {
            if let Some(piece) = Piece::of(&metadata) {
                let uploads = topic.producers.uploads.get_or_insert_default();
                // A client begins each uuid with the producer's name. Any other chunk was made by its application.
                let is_dated_alike = cx.shared.connections.habits(address.client).dates_chunks_alike
                    && metadata
                        .chunk
                        .is_some_and(|it| it.uuid.starts_with(metadata.producer_name.as_bytes()));
                let sender = shard.roster.get(address);
                // A replicator may start again in the middle of a message, and would never get past a refusal.
                if !metadata.is_replicated && uploads.would_break(piece, sender, is_dated_alike) {
                    probe::reached("publish: a chunk is refused for want of an earlier one");
                    topic.producers.names.retract(name);
                    let message = "an earlier chunk of this message is missing, perhaps because it timed out; \
                                   send the whole message again";
                    return fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx);
                }
                uploads.track_from(topic.entries.chain.stored_end());
                uploads.append(piece, sender);
            }
            if let Some(uploads) = &mut topic.producers.uploads
                && let Some(origin) = Piece::origin_of(&metadata)
            {
                uploads.hear_from(origin);
            }
            let publish = Publish { address, send, ledger, name, stamp, summary, arrived: cx.now };
            let body = shard.table[ledger].producers.names.mark(name, stamp, body);
            append(shard, publish, body, cx);
        }
        Verdict::Resend(offset) => {
            probe::reached("publish: a duplicate");
            cx.shared.stats.duplicates += 1;
            let is_early_chunk = metadata.chunk.is_some_and(|chunk| !chunk.is_last());
            if is_early_chunk {
                // That tells a detach that receipts may be held.
                topic.producers.uploads.get_or_insert_default();
            }
            topic.producers.names.postpone_receipt(name);
            dating::note_resend(shard, ledger, offset, cx);
            let resend = Resend { address, send, ledger, name, offset, is_early_chunk };
            save_revision(shard, address, ledger, name, cx);
            shard.pending.after_barrier(cx.log, Action::Resent(resend));
        }
        Verdict::UsedNumber => {
            if cx.shared.policies.is_rule_suspended(&topic.name) || !retention::may_drop(shard, ledger, cx) {
                // The policy may have been turned off, and then this is a new message. Its client will bring it again.
                return detach::evict(shard, address, cx);
            }
            probe::reached("publish: a duplicate by its number");
            // It may have changed the name's count.
            shard.writer.touch(ledger, cx.now);
            cx.shared.stats.duplicates += 1;
            save_revision(shard, address, ledger, name, cx);
            // The send that used the number may not be confirmed yet, but it is ahead of this barrier.
            shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Stored(send, None)));
        }
        Verdict::Copy => cx.shared.stats.duplicates += 1,
        Verdict::Twin => {
            probe::reached("publish: a twin follows a repeated attach");
            detach::evict(shard, address, cx);
        }
        // On a new connection the client writes each pending send once.
        Verdict::HangUp => detach::hang_up(shard, address.client, cx),
        Verdict::Ignored => {}
        Verdict::Unclear => {
            topic.producers.names.ping(name, &mut cx.shared.connections, cx.events);
            resume(shard, address, ledger, producer, cx);
        }
        Verdict::Pause => {
            // Its socket cannot be left unread instead, because the answer to a ping comes behind its sends.
            topic.producers.names.ping(name, &mut cx.shared.connections, cx.events);
            if cx.shared.budgets.log_rate.allows(cx.now.time) {
                tracing::warn!(
                    topic = %topic.name,
                    producer = metadata.producer_name,
                    "a producer has too many unread receipts; its sends wait until it has answered a ping"
                );
            }
        }
        Verdict::Impersonation => {
            let message =
                "the message carries the name of another subject's producer; send it under your own";
            fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx);
        }
    }
}

/// A send that is not stored shows a successor nothing, unless it is resent. So if it has changed its name's count, its
/// answer and all that follow wait until that is saved.
fn save_revision(
    shard: &mut Shard,
    address: Address,
    ledger: LedgerId,
    name: NameId,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.table[ledger].producers.names.take_revision(name) {
        shard.writer.touch(ledger, cx.now);
        // The change is complete only once the earlier sends are confirmed.
        shard.pending.after_barrier(cx.log, Action::AwaitCommit(address));
    }
}

/// Has a paused producer resend what was ignored, if it has now read all its receipts.
pub fn resume(
    shard: &mut Shard,
    address: Address,
    ledger: LedgerId,
    producer: Producer,
    cx: &mut Context<impl Log, impl Events>,
) {
    if !shard.undated.contains_key(&address)
        && shard.table[ledger].producers.names.may_resume(producer.name, &cx.shared.connections)
    {
        probe::reached("publish: a paused producer goes on");
        // Java's can be paused for a mere sequence ID, long after any fault. That must not hand its topic to a standby.
        if cx.shared.connections.habits(address.client).sends_before_answer {
            shard.table[ledger].producers.keep_place(address, cx.now.time + RETURN_AFTER_EVICTION);
        }
        detach::evict(shard, address, cx);
    }
}

/// Answers a send that is stored. Some producers get the receipts of a message's chunks only with that of its last one,
/// since they could otherwise take an earlier receipt for that one.
#[inline]
pub fn answer(shard: &mut Shard, stored: &Resend, cx: &mut Context<impl Log, impl Events>) {
    if stored.is_early_chunk && cx.shared.connections.habits(stored.address.client).miscredits_chunks {
        return hold_receipt(shard, stored, cx);
    }
    release_receipts(shard, stored.address, cx);
    send_receipt(shard, stored, cx);
}

fn hold_receipt(shard: &mut Shard, stored: &Resend, cx: &mut Context<impl Log, impl Events>) {
    let Resend { address, send, ledger, name, offset, .. } = *stored;
    // The earlier message has been abandoned.
    let is_other =
        |it: &HeldReceipts| (it.first.send, it.first.ledger, it.first.name) != (send, ledger, name);
    if shard.held_receipts.get(&address).is_some_and(is_other) {
        release_receipts(shard, address, cx);
    }
    let empty = HeldReceipts { first: *stored, offsets: Vec::new() };
    shard.held_receipts.entry(address).or_insert(empty).offsets.push(offset);
    // A paused producer must not wait for this receipt. It will resend the chunk with those that were ignored.
    if let Some((its_ledger, producer)) = attach_producer::producer_at(shard, address, cx)
        && shard.table[its_ledger].producers.names.is_paused(producer.name)
    {
        shard.table[its_ledger].producers.names.ping(producer.name, &mut cx.shared.connections, cx.events);
        resume(shard, address, its_ledger, producer, cx);
    }
}

/// Sends the receipts that are held for a producer.
#[inline]
fn release_receipts(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    if let Some(HeldReceipts { first, offsets }) = shard.held_receipts.remove(&address) {
        offsets.into_iter().for_each(|offset| send_receipt(shard, &Resend { offset, ..first }, cx));
    }
}

/// A resend's receipt names the original.
#[inline]
fn send_receipt(shard: &mut Shard, resend: &Resend, cx: &mut Context<impl Log, impl Events>) {
    let topic = &shard.table[resend.ledger];
    let id = topic.producers.names.id_of(&topic.entries.chain, resend.offset);
    if !cx.shared.connections.is_muted(resend.address) {
        cx.events.emit(resend.address, Event::Stored(resend.send, id));
    }
    let names = &mut shard.table[resend.ledger].producers.names;
    names.receipt_sent(resend.name, resend.offset, &cx.shared.tuning, &mut cx.shared.connections, cx.events);
}

fn append(shard: &mut Shard, publish: Publish, body: Body, cx: &mut Context<impl Log, impl Events>) {
    let ledger = publish.ledger;
    if probe::planted(Bug::DeliverBeforeConfirmed) {
        deliver_early(shard, ledger, &body, cx);
    }
    let ticket = cx.log.append(ledger, Payload::with_crc(body.crc, body.bytes));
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
    let must_wait = dating::must_wait(shard, publish, payload.time, cx);
    cx.shared.latencies.record(cx.now.time - publish.arrived.time);

    let body = body_of(payload);
    let summary = publish.summary;
    let stats = &mut cx.shared.stats;
    stats.published_messages += u64::from(summary.messages());
    stats.published_bytes += body.bytes.len() as u64;
    shard.load += 1;

    let topic = &mut shard.table[publish.ledger];
    topic.meter.totals.messages_in += u64::from(summary.messages());
    topic.meter.totals.bytes_in += body.bytes.len() as u64;
    topic.producers.names.store(
        publish.name,
        topic.entries.chain.stored_end(),
        publish.stamp,
        &body,
        summary.messages(),
        topic.producers.rule,
    );
    topic.sizes.push(Size::new(summary.messages(), body.bytes.len()));
    let chunk = summary.is_chunk.then(|| body.clone());
    let offset =
        topic.entries.push(position, CachedEntry { body, summary }, cx.now.wall, &mut stats.tail_cache_bytes);
    let chunk = chunk.as_ref().map(metadata_of);
    if let Some(chunk) = &chunk {
        topic.note_chunk(offset, chunk);
        topic.settle_uploads(&mut cx.shared.budgets);
    }
    shard.writer.touch(topic.ledger, cx.now);
    shard.agenda.wake(topic.ledger);
    let is_early_chunk = chunk.and_then(|it| it.chunk).is_some_and(|chunk| !chunk.is_last());
    if must_wait {
        shard.table[publish.ledger].producers.names.postpone_receipt(publish.name);
        dating::postpone(shard, publish.address, Action::Receipt(*publish, offset, is_early_chunk));
    } else {
        answer_new(shard, publish, offset, is_early_chunk, cx);
    }
}

/// Answers a send that has been stored at `offset`, once nothing else must be saved first.
#[inline]
pub fn answer_new(
    shard: &mut Shard,
    publish: &Publish,
    offset: Offset,
    is_early_chunk: bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Publish { address, send, ledger, name, .. } = *publish;
    // The lane's own clock stands still in a pause.
    let is_late = cx.now.wall.0.saturating_sub(publish.arrived.wall.0) >= LATE_RECEIPT_MILLIS
        && !cx.shared.connections.habits(address.client).knows_late_receipts;
    let seems_old = cx.now.wall.0.saturating_sub(publish.summary.published.0) >= LATE_RECEIPT_MILLIS;
    if !shard.table[ledger].producers.names.withholds_receipt(name, is_late, seems_old) {
        answer(shard, &Resend { address, send, ledger, name, offset, is_early_chunk }, cx);
    } else if attach_producer::producer_at(shard, address, cx)
        .is_some_and(|(its_ledger, it)| (its_ledger, it.name) == (ledger, name) && it.welcomed)
    {
        probe::reached("publish: a late receipt is withheld");
        detach::evict(shard, address, cx);
    }
}

/// Drops a send for which there is no room, and makes its producer attach again and resend.
pub fn refuse_send(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    probe::reached("publish: a send is refused for want of room");
    if !probe::planted(Bug::StoreAfterFailedSend) {
        detach::evict(shard, address, cx);
    }
}

/// Refuses a send, and detaches its producer so that no later send is stored ahead of it. Clients take an error to
/// be about their oldest unanswered send, so the error waits behind the earlier receipts.
pub fn fail_send(
    shard: &mut Shard,
    address: Address,
    send: SendId,
    mut refusal: Refusal,
    cx: &mut Context<impl Log, impl Events>,
) {
    let producer = attach_producer::producer_at(shard, address, cx);
    if producer.is_some_and(|(ledger, producer)| shard.table[ledger].producers.names.is_paused(producer.name))
    {
        // The error would be taken for an earlier send's, which was ignored. This one will be resent too.
        return;
    }
    if refusal.kind == RefusalKind::Damaged {
        probe::reached("publish: a damaged send");
    } else if cx.shared.connections.habits(address.client).dies_of_a_refused_send {
        refusal.kind = RefusalKind::TryAgain;
    }
    shard.pending.after_barrier(cx.log, Action::Emit(address, Event::SendRefused(send, refusal)));
    if !probe::planted(Bug::StoreAfterFailedSend) && detach::detach(shard, address, cx) {
        shard.pending.after_barrier(cx.log, Action::AnnounceEviction(address));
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

/// Parses the message's metadata, and checks that it asks for nothing that the topic refuses. Returns `None` for a
/// marker, which one of Pulsar's brokers writes for another and no consumer may see.
fn inspect<'a>(
    body: &'a Body,
    topic: &TopicName,
    policies: &Policies,
) -> Result<Option<(Metadata<'a>, Summary)>, String> {
    let metadata = body.metadata().map_err(|error| error.to_string())?;
    let payload = body.payload().map_err(|error| error.to_string())?;
    if metadata.in_transaction {
        return Err("txnid is set, but transactions are not supported; do without them".into());
    }
    if metadata.marker_type.is_some() {
        return Ok(None);
    }
    metadata.check_claims(payload).map_err(|claim| claim.to_string())?;
    policies.check_encryption(topic, metadata.is_encrypted)?;
    Ok(Some((metadata, Summary::of(&metadata))))
}
