//! Acting on what the log reports: confirmations, and the answers to reads.

use ledger::log::{Log, Ticket};
use ledger::protocol::ReadId;
use ledger::{Payload, Position};

use super::takeover::Phase;
use super::{
    acknowledge, attach_consumer, attach_producer, operator, peek, postponed_receipts, publish, questions,
    seek,
};
use crate::api::{Event, Events};
use crate::log::{Action, Reader};
use crate::shard::Shard;
use crate::shared::Context;
use crate::topic::Life;

/// Runs the actions that waited for `confirmed`, which is `entry` or a barrier.
pub fn on_confirmed(
    shard: &mut Shard,
    confirmed: Ticket,
    mut entry: Option<(Position, Payload)>,
    cx: &mut Context<impl Log, impl Events>,
) {
    while let Some((ticket, action)) = shard.pending.pop(confirmed) {
        let waiter = if let Action::Postponed(address, _) = action { Some(address) } else { None };
        let Some(action) = postponed_receipts::admit(shard, action, &cx.shared.policies) else { continue };
        let mut own_entry =
            || entry.take().filter(|_| ticket == confirmed).expect("every append is reported");
        match action {
            Action::Publish(publish) => publish::published(shard, &publish, own_entry(), cx),
            Action::Resent(resend) => {
                shard.table[resend.ledger].producers.names.release_receipt(resend.name);
                publish::answer(shard, &resend, cx)
            }
            Action::AwaitCommit(_) => {}
            Action::DropHeldReceipts(address) => drop(shard.held_receipts.remove(&address)),
            Action::Receipt(send, offset, is_early_chunk) => {
                shard.table[send.ledger].producers.names.release_receipt(send.name);
                publish::answer_new(shard, &send, offset, is_early_chunk, cx)
            }
            Action::Postponed(..) => unreachable!("an action is postponed only once"),
            Action::State => {
                let (position, payload) = own_entry();
                shard.writer.entry_confirmed(position, payload.bytes.len(), cx.now);
            }
            Action::Committed { snapshot_at } => shard.writer.committed(snapshot_at, cx.now.time, cx.log),
            Action::Emit(address, event) => cx.events.emit(address, event),
            Action::Refuse(address, ledger, name, refused) => {
                if !shard.table[ledger].producers.names.is_unanswered(name) {
                    cx.events.emit(address, Event::SendRefused(refused.0, refused.1));
                }
            }
            Action::Unsubscribed(address, request_id) => cx.events.emit(address, Event::Done(request_id)),
            Action::AnnounceEviction(address) => cx.shared.announce_eviction(address, None, cx.events),
            Action::ProducerAttached { address, handle, request_id, schema_version } => {
                attach_producer::welcome_producer(shard, address, handle, request_id, schema_version, cx)
            }
            Action::ConsumerAttached { address, handle, request_id } => {
                attach_consumer::welcome_consumer(shard, address, handle, request_id, cx)
            }
            Action::LastMessageId { address, request_id } => {
                questions::last_message_id(shard, address, request_id, cx)
            }
            Action::Seek(address, handle, request_id, asked) => {
                seek::seek(shard, address, handle, request_id, asked.0, cx)
            }
            Action::Redeliver(handle, request) => acknowledge::redeliver(shard, handle, &request, cx),
            Action::Trim { ledger, keep_from } => keep_from.delete_before(ledger, cx.log),
            Action::Outcome(id, outcome) => cx.shared.outcomes.push((id, outcome)),
            Action::Deleted(ledger) => shard.table[ledger].life = Life::Deleted,
            Action::Terminated(ledger) => operator::terminated(shard, ledger),
            Action::Wake(ledger) => shard.agenda.wake(ledger),
            Action::Post(letter) => cx.shared.letters.push(*letter),
            Action::Reserved(ledger, number) => {
                if let Some(coordinator) = &mut shard.table[ledger].coordinator {
                    coordinator.confirm(number);
                }
            }
        }
        // A paused producer's pong may have come while this waited, and no other need follow.
        if let Some(address) = waiter.filter(|address| !shard.postponed_actions.contains_key(address))
            && let Some((ledger, producer)) = attach_producer::producer_at(shard, address, cx)
            && shard.table[ledger].producers.names.is_paused(producer.name)
        {
            publish::resume(shard, address, ledger, producer, cx);
        }
    }
}

/// Takes what a read has brought to whoever waits for it.
pub fn on_read(
    shard: &mut Shard,
    phase: &mut Phase,
    id: ReadId,
    payloads: Vec<Payload>,
    cx: &mut Context<impl Log, impl Events>,
) {
    // The answer may have been on its way when the read was cancelled.
    let Some((read, fetched)) = shard.reads.finish(id, payloads) else { return };
    match read.reader {
        Reader::StateLoader => phase.on_state_read(shard, &read, fetched, cx),
        Reader::Replay(ledger) => phase.on_tail_read(shard, ledger, fetched, cx),
        Reader::Operator(id) => cx.shared.outcomes.push((id, peek::peeked(shard, read.span.ledger, fetched))),
        Reader::Subscription(key) => {
            let topic = &mut shard.table[key.ledger];
            let subscription = topic.subscriptions.with_id(key.id).expect("a removal cancels the reads");
            let will_ack = subscription.durable && !subscription.seek.is_under_way();
            let offsets = fetched.offsets();
            let fetcher = subscription.dispatcher.fetchers_mut().find(|fetcher| fetcher.awaits(id));
            let fetcher = fetcher.expect("a read that is given up is cancelled");
            fetcher.on_read(fetched, cx.shared);
            if will_ack {
                topic.sizes.learn(&offsets, &fetcher.window);
            }
            shard.agenda.wake(key.ledger);
        }
    }
}

/// Raises an alert for an entry that no storage node has. The read goes on.
pub fn on_unreadable(shard: &mut Shard, id: ReadId, reason: &str) {
    let Some(read) = shard.reads.get_mut(id).filter(|read| read.alert.is_none()) else { return };
    let what = match read.reader {
        Reader::StateLoader => format!("the state ledger of shard {}", shard.id),
        Reader::Replay(_) | Reader::Subscription(_) | Reader::Operator(_) => {
            shard.table[read.span.ledger].name.to_string()
        }
    };
    let generation = read.span.generation;
    let entry = read.span.entries.start;
    let alert =
        format!("entry {generation}:{entry} of {what} cannot be read, and will not be skipped: {reason}");
    tracing::error!(shard = %shard.id, "{alert}");
    read.alert = Some(alert);
}
