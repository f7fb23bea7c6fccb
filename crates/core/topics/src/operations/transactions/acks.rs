//! An ack in a transaction. It is held, and answered once the state ledger has that.

use ledger::log::Log;
use message::TransactionId;

use super::queries::{self, WAITING_BYTES};
use super::summed_acks;
use crate::api::transactions::{Fault, Status};
use crate::api::{Ack, Address, EntryPart, Event, Events, Handle, InTransaction, Refusal, RefusalKind};
use crate::cursor::{ACK_SET_WORDS_MAX, all_but};
use crate::log::Action;
use crate::participant::WaitingAck;
use crate::quirks::Client;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{Record, SavedHold as Hold, TransactionRecord};
use crate::subscription::{Conflict, Subscription};
use crate::topic::Topic;

/// Why an ack is not held now.
enum Obstacle {
    /// The shard has yet to hear of the ack's transaction.
    Unheard,
    /// This other transaction holds one of its messages, unless it has ended meanwhile.
    Rival(TransactionId),
    /// Its own transaction holds one of its messages.
    Repeated,
    /// One of its messages is acked.
    Acked,
    Refused(Refusal),
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// Holds an ack, refuses it, or has it wait. The `proven` transaction has been shown to be open since the ack came.
#[inline(never)]
pub fn hold(
    shard: &mut Shard,
    (address, handle): (Address, Handle),
    ack: Ack,
    proven: Option<TransactionId>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let id = ack.transaction.as_ref().expect("only such acks come here").id;
    let key = cx.shared.attachments.subscription_of(handle);
    if let Some(key) = key.filter(|_| cx.shared.connections.client(address.client).repeats_acks_of_a_batch())
    {
        summed_acks::note(shard, key, cx);
    }
    let outcome = match key.map(|key| (key, try_hold(shard, (address, handle), key, id, &ack, cx))) {
        None => Err(Refusal::not_attached()),
        Some((_, Ok(()))) => Ok(()),
        Some((_, Err(Obstacle::Refused(refusal)))) => Err(refusal),
        Some((key, Err(obstacle @ (Obstacle::Repeated | Obstacle::Acked)))) => {
            let subscription = shard.table.subscription(key).0;
            if !subscription.consumers.are_shared() {
                subscription.dispatcher.note_second_copy();
            }
            if let Obstacle::Repeated = obstacle {
                subscription.dispatcher.note_conflict();
                Err(conflict("this transaction has already acknowledged that message".into()))
            } else {
                Err(conflict("that message has been acknowledged already".into()))
            }
        }
        Some((_, Err(Obstacle::Rival(rival)))) if proven == Some(rival) => {
            Err(conflict(format!("the open transaction {rival} has acknowledged that message")))
        }
        Some((key, Err(obstacle))) => {
            let parts = ack.entries.iter().flatten();
            let bytes: usize = parts.map(|part| size_of_val(part) + size_of_val(&part.unacked[..])).sum();
            let awaited = if let Obstacle::Rival(rival) = obstacle { rival } else { id };
            // The first pays for the question to the coordinator. A worker sends all of a transaction's acks at once, and
            // if one is refused it must abort, and then sends as many again.
            let is_asked =
                shard.participant(cx.log).shares.get(&awaited).is_some_and(|it| !it.acks.is_empty());
            let own_bytes =
                if is_asked { size_of::<WaitingAck>() + size_of::<InTransaction>() } else { WAITING_BYTES };
            match cx
                .shared
                .budgets
                .charge_waiting(shard.table[key.ledger].name.namespace(), own_bytes + bytes)
            {
                Ok(_charge) => {
                    let need = queries::find_out(shard, awaited, awaited != id, cx);
                    let waiting = WaitingAck { address, handle, ack, need, since: cx.now.time, _charge };
                    return shard.participant(cx.log).share(awaited, cx.now).acks.push(waiting);
                }
                Err(refusal) => Err(refusal),
            }
        }
    };
    let Some(request_id) = ack.request_id else { return };
    match outcome {
        Ok(()) => shard.writer.when_durable_soon(Action::Emit(address, Event::AckHeld(request_id, id))),
        Err(refusal) => {
            cx.shared.note_failed_ack(address, id);
            cx.shared.stats.transaction_conflicts += u64::from(refusal.kind == RefusalKind::Conflict);
            cx.events.emit(address, Event::Acked(request_id, Err(refusal)))
        }
    }
}

/// Holds all of an ack or none of it.
fn try_hold(
    shard: &mut Shard,
    (address, handle): (Address, Handle),
    key: SubscriptionKey,
    id: TransactionId,
    ack: &Ack,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Obstacle> {
    let fault = match shard.participant(cx.log).status(id).ok_or(Obstacle::Unheard)? {
        Status::Open(subject) if *subject == cx.shared.connections.subject(address.client) => None,
        Status::Open(_) | Status::Unknown => Some((RefusalKind::UnknownTransaction, Fault::Unknown)),
        &Status::Ended(ending) => Some((RefusalKind::EndedTransaction, ending.into())),
    };
    if let Some((kind, fault)) = fault {
        return Err(kind.because(fault.to_string()).into());
    }
    // Its commit would pass over messages that the replay has yet to bring, and a cumulative one over any number of them.
    let (subscription, chain) = shard.table.subscription(key);
    if subscription.quirks.has_bystanders() && subscription.names_unsent(ack, chain) {
        return Err(
            conflict("a seek has voided that delivery, and the message will come again".into()).into()
        );
    }
    let topic = &shard.table[key.ledger];
    let subscription =
        topic.subscriptions.iter().find(|each| each.id == key.id).expect("its consumer is attached");
    if !subscription.durable {
        return Err(not_allowed("only a durable subscription takes acks in a transaction"));
    } else if ack.is_cumulative && subscription.consumers.are_shared() {
        return Err(not_allowed("a shared subscription takes individual acks only"));
    } else if subscription.consumers.active().is_some_and(|active| active != handle) {
        // It is working through its queue, while the active one has been sent the same messages.
        return Err(conflict("another consumer is the active one now".into()).into());
    }
    cx.shared.budgets.admit_to_transaction(topic.name.namespace())?;
    let holds = holds_of(ack, topic, subscription, cx.shared.connections.client(address.client))?;
    for hold in holds.iter().filter(|_| !probe::planted(probe::Bug::HoldsNeverConflict)) {
        match subscription.dispatcher.holds().check(id, hold, &subscription.cursor) {
            Ok(()) => {}
            Err(Conflict::HeldBy(rival)) if rival != id => return Err(Obstacle::Rival(rival)),
            Err(Conflict::HeldBy(_)) => {
                return Err(Obstacle::Repeated);
            }
            Err(Conflict::Acked) => return Err(Obstacle::Acked),
        }
        if !(hold.is_cumulative
            || subscription.dispatcher.has_room_for_ack(&subscription.cursor, hold.offset, hold.taken.len()))
        {
            let reason =
                "the namespace has far too many gaps between its acks; acknowledge its oldest messages first";
            return Err(cx.shared.budgets.out_of_memory(reason).into());
        }
    }
    cx.shared.stats.acks += holds.len() as u64;
    let subscription = shard.table.subscription(key).0;
    subscription.quirks.on_ack(ack.is_cumulative);
    if subscription.quirks.is_unsaved() {
        shard.writer.touch(key.ledger, cx.now);
    }
    for hold in holds {
        subscription.dispatcher.holds_mut().add(id, hold.clone());
        shard.writer.record(
            key.ledger,
            &Record::Transaction(TransactionRecord::Holds(id, key.id, hold)),
            cx.now,
        );
    }
    crate::operations::prepared::on_plain_ack(shard, key, cx);
    shard.table[key.ledger].charge_transactions(&mut cx.shared.budgets.transactions);
    shard.participant(cx.log).share(id, cx.now).add_ledger(key.ledger);
    Ok(())
}

/// What an ack asks for, with one hold for each entry.
fn holds_of(
    ack: &Ack,
    topic: &Topic,
    subscription: &Subscription,
    client: &Client,
) -> Result<Vec<Hold>, Obstacle> {
    let sizes = &ack.transaction.as_ref().expect("only such acks come here").batch_sizes;
    let (mut holds, mut words) = (Vec::<Hold>::new(), 0);
    for (part, &size) in ack.entries.as_ref().map_err(Refusal::clone)?.iter().zip(sizes) {
        let Some(mut hold) = hold_of(part, size, ack, (topic, subscription), client)? else {
            continue;
        };
        let is_summed = client.repeats_acks_of_a_batch() && hold.messages > 1;
        words += if is_summed { hold.messages.div_ceil(64) as usize } else { hold.taken.len() };
        if words > 16 * ACK_SET_WORDS_MAX {
            return Err(not_allowed("that ack names too many parts of large batches; send several"));
        }
        if is_summed {
            let free = subscription.dispatcher.holds().free(hold.offset, hold.messages, &subscription.cursor);
            let named = if hold.taken.is_empty() { all_but(&[], hold.messages) } else { hold.taken };
            let is_open = !subscription.cursor.is_acked(hold.offset);
            hold.taken = crate::quirks::newest_of(&named, if is_open { &free } else { &[] })?;
        }
        holds.push(hold);
    }
    holds.sort_by_key(|hold| hold.offset);
    let mut is_repeated = false;
    holds.dedup_by(|later, earlier| {
        if later.offset == earlier.offset {
            is_repeated |= later.taken.is_empty() || later.taken.len() != earlier.taken.len();
            for (word, more) in earlier.taken.iter_mut().zip(&later.taken) {
                is_repeated |= *word & more != 0;
                *word |= more;
            }
        }
        later.offset == earlier.offset
    });
    if is_repeated { Err(conflict("that ack names a message twice".into()).into()) } else { Ok(holds) }
}

/// `None` for a chunk that others follow, which counts as a part of the last one.
fn hold_of(
    part: &EntryPart,
    size: Option<u32>,
    ack: &Ack,
    (topic, subscription): (&Topic, &Subscription),
    client: &Client,
) -> Result<Option<Hold>, Obstacle> {
    let chain = &topic.entries.chain;
    let Some(id) = chain.meant_by_ack(part.id, ack.is_cumulative) else { return Ok(None) };
    if subscription.dispatcher.reading.as_ref().is_some_and(|reading| reading.is_early_chunk(id)) {
        return Ok(None);
    }
    let offset = match chain.find_for(true, id) {
        _ if chain.is_foreign(id) => return Err(not_allowed("that id is another topic's")),
        Ok(offset) => offset,
        Err(_) if chain.has_trimmed(id) => {
            return Err(conflict("that message has been deleted".into()).into());
        }
        Err(_) => return Err(not_allowed("this topic has no message with that id")),
    };
    let messages = size.or_else(|| summed_acks::messages_at(topic, subscription, offset));
    let taken = match (messages, ack.index) {
        (Some(0), _) => return Ok(None),
        (Some(messages), _) if messages.div_ceil(64) as usize > ACK_SET_WORDS_MAX => {
            return Err(not_allowed("that batch is too large to be acked in parts"));
        }
        // The sizes of acked entries are soon summed, and a consumer's queue may still hold a second copy of one.
        (None, _) if subscription.cursor.is_acked(offset) && !ack.is_cumulative => {
            return Err(Obstacle::Acked);
        }
        (None, _) if !part.unacked.is_empty() || client.repeats_acks_of_a_batch() => {
            return Err(
                conflict("that message was delivered too long ago, and will come again".into()).into()
            );
        }
        (Some(messages), _) if !part.unacked.is_empty() => all_but(&part.unacked, messages),
        (Some(2..), Some(index)) => {
            let acked = index.acked(ack.is_cumulative);
            let mut taken = all_but(&all_but(&[], acked.start), acked.end);
            taken.resize(index.words(), 0);
            taken
        }
        _ => Vec::new(),
    };
    Ok(Some(Hold { offset, messages: messages.unwrap_or(1), taken, is_cumulative: ack.is_cumulative }))
}

fn not_allowed(reason: &'static str) -> Obstacle {
    RefusalKind::NotAllowed.because(reason).into()
}

fn conflict(reason: String) -> Refusal {
    probe::reached("transactions: an ack conflicts");
    RefusalKind::Conflict.because(reason + "; abort this transaction")
}
