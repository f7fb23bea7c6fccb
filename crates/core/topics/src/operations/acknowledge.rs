//! What an attached consumer sends: permits, acks, requests for redelivery, and questions.

use ledger::Position;
use ledger::log::Log;

use super::{detach, readers, seek};
use crate::api::{
    Ack, Address, BatchIndex, ClientId, ConsumerStats, EntryPart, Event, Events, Handle, LastId, MessageId,
    Redeliver, Refusal, RefusalKind, Request, StartAt,
};
use crate::entries::Offset;
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{ReaderKey, StartReason};
use crate::subscription::{ACK_SET_WORDS_MAX, Appetite, Opening, PACED_QUEUE_MAX};
use crate::topic::{Intake, Place, Topic};

/// Gives a consumer more permits. Each lets the topic deliver one message to it.
pub fn flow(
    shard: &mut Shard,
    handle: Handle,
    key: SubscriptionKey,
    permits: u32,
    cx: &mut Context<impl Log, impl Events>,
) {
    seek::watch_grant(shard, key, handle, permits, cx.now.time);
    let (subscription, chain) = shard.table.subscription(key);
    let consumer = subscription.consumer(handle);
    if consumer.leaves_at.is_some() {
        return seek::note_end_of_seeks(shard, key, handle, cx.now.time);
    }
    consumer.has_long_queue |= permits > PACED_QUEUE_MAX;
    consumer.unheeded_answers = consumer.unheeded_answers.saturating_sub(1);
    // They would count twice, or bring messages that the client drops while it keeps the later ones.
    if (!consumer.welcomed && consumer.habits.starts_afresh_when_attached) || consumer.is_sent_back {
        return;
    }
    let is_last = consumer.unheeded_answers == 0;
    // A consumer without a queue grants nothing for an answer, but one permit for each call.
    let is_next_sure = permits > 1 && !consumer.may_have_lost_grants;
    if !is_last {
        consumer.second_attach.get_or_insert_default();
    }
    // A queue that is granted twice would overflow, and that blocks the thread which reads the client's connection.
    let (now, may_repeat) = (cx.now.time, consumer.has_begun && permits > 1);
    if let Some(second_attach) = &mut consumer.second_attach
        && (second_attach.on_grant(is_last, is_next_sure, now) || (may_repeat && second_attach.is_quiet(now)))
    {
        return shard.agenda.wake(key.ledger);
    }
    // If its first permit has crossed the answer, a second comes before the pong. Only a new attach tells how many it means.
    if consumer.is_permit_in_doubt {
        let address = consumer.address;
        return detach::evict(shard, address, cx);
    }
    if !consumer.has_begun && permits == 1 && consumer.habits.doubles_first_permit {
        consumer.is_permit_in_doubt = true;
        consumer.pause(&mut cx.shared.connections, cx.events);
    }
    let is_paced = consumer.pace.is_some();
    let has_heard_its_mark = consumer.start.is_some() && !consumer.has_begun;
    consumer.has_begun = consumer.welcomed;
    consumer.has_queue |= permits > 1;
    let permits = consumer.count_grant(permits, cx.events);
    consumer.permits.grant(permits, &shard.pending);
    if std::mem::replace(&mut consumer.appetite, Appetite::Shown) == Appetite::Lacking {
        subscription.choose_again(cx.events);
    }
    if is_paced {
        subscription.note_ready();
    }
    if subscription.oldest_unsent() < chain.end() {
        shard.agenda.wake(key.ledger);
    }
    if has_heard_its_mark {
        readers::forget(shard, key, handle, cx);
    }
}

pub fn client_drained(shard: &mut Shard, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
    for key in detach::subscriptions_of(shard, client, cx.shared) {
        if shard.table.subscription(key).0.drained(client) {
            shard.agenda.wake(key.ledger);
        }
    }
}

/// Moves the cursor at once. A receipt waits until the state ledger has confirmed that.
pub fn acknowledge(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    key: SubscriptionKey,
    ack: &Ack,
    cx: &mut Context<impl Log, impl Events>,
) {
    let outcome = apply_ack(shard, address, handle, key, ack, cx);
    let Some(request_id) = ack.request_id else { return };
    if outcome.is_err() || probe::planted(probe::Bug::ReceiptBeforeDurable) {
        cx.events.emit(address, Event::Acked(request_id, outcome));
    } else {
        // Even if nothing changed: the ack that this one repeats may not be confirmed yet.
        shard.writer.when_durable(Action::Emit(address, Event::Acked(request_id, outcome)));
    }
}

fn apply_ack(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    key: SubscriptionKey,
    ack: &Ack,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let entries = ack.entries.as_ref().map_err(Refusal::clone)?;
    let has_chunks = shard.table[key.ledger].producers.uploads.is_some();
    let (subscription, chain) = shard.table.subscription(key);
    let cumulative = ack.is_cumulative;
    // Such a reader gets chunks under their message's own id, and acks those that it drops.
    let may_be_of_chunks = has_chunks
        && !(subscription.durable || cumulative || ack.request_id.is_some())
        && subscription.consumer(handle).habits.drops_chunks_below_its_ack;
    if cumulative && subscription.is_shared() {
        return Err(RefusalKind::NotAllowed.because("a shared subscription takes individual acks only"));
    }
    if ack.is_too_large && subscription.consumer(handle).habits.shares_size_max {
        // The message is sound. A new connection makes this lane's word on sizes the latest.
        detach::hang_up(shard, address.client, cx);
        return Err(RefusalKind::TryAgain.because("that message will come again on a new connection"));
    }
    subscription.skip_watch.on_ack(cumulative);
    let mut outcome = Ok(());
    let (mut is_any_dropped, mut is_whole_dropped) = (false, false);
    let index = ack.index.filter(|_| subscription.consumer(handle).habits.acks_by_index);
    let index = index.filter(|index| index.acked(cumulative) != (0..index.size));
    if index.is_some_and(|index| index.words() > ACK_SET_WORDS_MAX) {
        return Err(RefusalKind::NotAllowed.because("that batch is too large to be acked in parts"));
    }
    for EntryPart { id, unacked } in entries {
        let Some(id) = chain.meant_by_ack(*id, cumulative) else { continue };
        match chain.find(id.ledger, id.entry) {
            _ if chain.is_foreign(id.ledger) => {
                outcome = Err(RefusalKind::NotAllowed.because("that id is another topic's"))
            }
            // Clients gather acks, and may send some from before a seek after it. One that is waited for is meant.
            Ok(offset) | Err(offset)
                if offset >= subscription.unsent_since_seek && ack.request_id.is_none() => {}
            Ok(offset) if may_be_of_chunks && subscription.is_unsent(offset) => {}
            Ok(offset) if unacked.len() <= ACK_SET_WORDS_MAX => {
                if !subscription.is_shared() {
                    subscription.consumer(handle).note_ack(offset);
                }
                if ack.is_unreadable {
                    subscription.consumer(handle).permits.refund(offset, &shard.pending);
                }
                if cumulative {
                    subscription.ack_before(offset);
                }
                if !subscription.has_room_for_ack(offset, index.map_or(unacked.len(), BatchIndex::words)) {
                    is_any_dropped = true;
                    is_whole_dropped |= unacked.is_empty();
                } else if let Some(index) = index {
                    subscription.ack_messages(offset, index.acked(cumulative), index.size);
                } else {
                    subscription.ack(offset, unacked);
                }
            }
            // Entry -1 is how clients name the place before a ledger.
            Err(next) if cumulative && id.entry < 0 && next < chain.end() => subscription.ack_before(next),
            // The entry has been trimmed, so there is nothing left to ack.
            Err(_) if chain.generation_of(id.ledger) < Some(chain.start().generation) => {}
            Ok(_) | Err(_) => {
                outcome = Err(RefusalKind::NotAllowed.because("this topic has no message with that id"))
            }
        }
    }
    cx.shared.stats.acks += entries.len() as u64;
    let durable = subscription.durable;
    let has_work = subscription.oldest_unsent() < chain.end();
    let topic = &mut shard.table[key.ledger];
    if durable {
        shard.writer.touch(topic.ledger, cx.now);
    }
    if has_work || topic.producers.intake == Intake::Closed {
        shard.agenda.wake(topic.ledger);
    }
    if !durable {
        readers::note_ack(shard, key, handle, ack, cx);
        // It then says which message it has had last.
        if shard.table.subscription(key).0.is_overfilled(handle) {
            detach::evict(shard, address, cx);
            return outcome;
        }
    }
    if is_any_dropped {
        probe::reached("ack: refused for want of memory");
        // Without a receipt the client cannot be told. Evicting it has the entries delivered again, which makes it
        // repeat the ack. A part of a batch needs none of that, if the ack of the whole batch follows.
        if is_whole_dropped && ack.request_id.is_none() {
            detach::evict(shard, address, cx);
        }
        let reason =
            "the namespace has far too many gaps between its acks; acknowledge its oldest messages first";
        return Err(cx.shared.budgets.out_of_memory(reason));
    }
    outcome
}

/// Takes entries back from a consumer, now that a barrier has passed since it asked.
pub fn redeliver(
    shard: &mut Shard,
    handle: Handle,
    request: &Redeliver,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(key) = cx.shared.attachments.subscription_of(handle) else { return };
    let (subscription, chain) = shard.table.subscription(key);
    let offsets = request.ids.iter().filter_map(|id| chain.find(id.ledger, id.entry).ok());
    let offsets: Vec<_> = offsets.collect();
    let oldest = offsets.iter().min().copied();
    // Its client gives back the permits of all that it had queued.
    subscription.consumer(handle).first_grant = None;
    let offsets = (!request.ids.is_empty()).then_some(offsets);
    let pace = subscription.consumer(handle).pace.as_mut();
    let is_put_off = pace.is_some_and(|pace| pace.on_redeliver(offsets.as_deref()));
    // A reader gives back only what it cannot decrypt, and will never ack that.
    subscription.consumer(handle).opening.take_if(|it| matches!(it, Opening::OneAtATime { .. }));
    if !is_put_off {
        subscription.redeliver(handle, offsets, request.epoch);
    }
    if let Some(offset) = oldest {
        readers::note_given_back(shard, key, handle, offset, cx);
    } else if request.ids.is_empty() {
        readers::note_all_given_back(shard, key, handle, cx);
    }
    shard.agenda.wake(key.ledger);
}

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
    let subscription = shard.table.subscription(key).0;
    let floor = subscription.cursor.floor();
    let reader = subscription.consumers.iter().find(|it| it.address == address).and_then(|it| it.place);
    let last = last_id_of(&shard.table[key.ledger], floor, reader, cx.log);
    cx.events.emit(address, Event::LastId(request_id, last));
}

/// Where a topic ends, for a subscription with this floor.
pub fn last_id_of(topic: &Topic, floor: Offset, reader: Option<ReaderKey>, log: &impl Log) -> LastId {
    let chain = &topic.entries.chain;
    let end = end_before_lost(topic, log);
    let id = chain.id_before(end);
    let batch_size =
        topic.entries.last_batch_size.filter(|_| id != MessageId::EARLIEST && end == topic.whole_end());
    let partition = topic.name.partition_index();
    let place = reader.and_then(|reader| topic.places.get(reader));
    // Go's reader that has once sought to a time takes the cursor for its start, although it has sought to an id since.
    // Unless it is inclusive, it then sees no message if the cursor is in the last entry, so there none may follow.
    if let Some(&Place { asked: Some(StartAt::Id(sought)), sought_index: Some(index), .. }) = place
        && let Ok(offset) = chain.find(sought.ledger, sought.entry)
        && (offset + 1 < end
            || (sought == id && end == topic.whole_end() && index + 1 == batch_size.unwrap_or(1)))
    {
        return LastId { id, batch_size, partition, acked_through: sought, sought_index: Some(index) };
    }
    // A reader that returns begins at the last entry that it has taken, so its floor is still there.
    let has_taken_all = place.is_some_and(|place| {
        (place.reason, place.asked) == (StartReason::Taken, Some(StartAt::Id(id)))
            && place.index.map(|index| index + 1) == batch_size
            // The size of a batch before lost entries is not known.
            && end == topic.whole_end()
    });
    let acked_through = if has_taken_all { id } else { chain.id_before(floor.min(end)) };
    LastId { id, batch_size, partition, acked_through, sought_index: None }
}

/// Leaves out the last entries if an operator has given them up, since a reader would wait for them for ever.
fn end_before_lost(topic: &Topic, log: &impl Log) -> Offset {
    let (chain, closed) = (&topic.entries.chain, log.closed());
    let mut end = topic.whole_end();
    while end > chain.start().offset {
        let Position { generation, entry } = chain.position(end - 1);
        let record = closed.binary_search_by_key(&generation, |it| it.id).ok().map(|index| &closed[index]);
        let ranges = record.and_then(|record| record.lost.get(&topic.ledger));
        let Some(lost) = ranges.into_iter().flatten().find(|lost| lost.contains(&entry)) else { break };
        end -= entry + 1 - lost.start;
    }
    end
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
        kind: subscription.kind,
        permits: consumer.permits.total().max(0).cast_unsigned(),
        unacked: subscription.unacked_by(consumer),
        is_blocked: consumer.unacked >= consumer.unacked_max,
        backlog: subscription.cursor.backlog(chain.end()),
    };
    cx.events.emit(consumer.address, Event::Stats(request_id, Ok(stats)));
}
