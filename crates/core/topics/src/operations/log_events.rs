//! Acting on what the log reports: confirmations, and the answers to reads.

use ledger::log::{Log, Ticket};
use ledger::protocol::ReadId;
use ledger::{Entry, Payload, Position};

use super::takeover::Phase;
use super::{
    acknowledge, attach_consumer, attach_producer, compaction, feed, feed_life, held_digests, indices,
    operator, pages, publish, questions, read_entries, seek,
};
use crate::api::{Event, Events};
use crate::entries::Fetched;
use crate::log::{Action, Read, Reader};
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
        let waiter = if let Action::Postponed(address) = action { Some(address) } else { None };
        let Some(action) = publish::in_turn(shard, action) else { continue };
        let mut own_entry =
            || entry.take().filter(|_| ticket == confirmed).expect("every append is reported");
        match action {
            Action::Publish(publish) => publish::published(shard, &publish, own_entry(), cx),
            Action::Index(indexing) => {
                feed::index::join(shard, indexing, own_entry(), cx);
                if let Some((send, offset, is_early_chunk)) = shard.receipts.take_before_pointer() {
                    publish::answer_new(shard, &send, offset, is_early_chunk, cx)
                }
            }
            Action::BeginFeed(ledger, asker) => feed_life::begin(shard, ledger, asker, cx.now),
            Action::TranslationSaved(ledger) => shard.table[ledger].translation.on_saved(),
            Action::Resent(resend) => {
                shard.table[resend.ledger].producers.names.release_receipt(resend.name);
                publish::answer(shard, &resend, cx)
            }
            Action::ShelfAdded(ledger) => compaction::on_shelf_added(shard, ledger),
            Action::Shelved { shelf, topic } => {
                compaction::on_shelved(shard, shelf, topic, own_entry(), cx.now)
            }
            Action::AwaitCommit(_) => {}
            Action::DropHeldReceipts(address) => drop(shard.receipts.take_chunks(address)),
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
            Action::Locate { address, handle, request_id, asked } => {
                indices::locate(shard, (address, handle), request_id, *asked, cx)
            }
            Action::Redeliver(handle, request) => acknowledge::redeliver(shard, handle, &request, cx),
            Action::Trim { ledger, keep_from } => keep_from.delete_before(ledger, cx.log),
            Action::Outcome(id, outcome) => cx.shared.outcomes.push((id, outcome)),
            Action::Deleted(ledger) => shard.table[ledger].life = Life::Deleted,
            Action::Terminated(ledger) => operator::terminated(shard, ledger),
            Action::DropSpanSaved(ledger) => shard.table[ledger].producers.names.drop_span.on_saved(),
            Action::Wake(ledger) => shard.agenda.wake(ledger),
            Action::Post(letter) => cx.shared.letters.push(*letter),
            Action::SeekDigests(ledger, greeting) => held_digests::seek(shard, ledger, Some(*greeting), cx),
            Action::Reserved(ledger, number) => {
                if let Some(coordinator) = &mut shard.table[ledger].coordinator {
                    coordinator.confirm(number);
                }
            }
        }
        // A paused producer's pong may have come while this waited, and no other need follow.
        if let Some(address) = waiter.filter(|&address| !shard.receipts.awaits_commit(address))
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
    if let Some((read, fetched)) = feed::resolve::on_read(shard, id, payloads, cx) {
        end_read(shard, phase, (id, read, fetched), cx);
    }
}

/// The same for the entries that a feed's pointers name.
pub fn on_gathered(
    shard: &mut Shard,
    phase: &mut Phase,
    id: ReadId,
    entries: Vec<Entry>,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(ended) = feed::resolve::on_gathered(shard, id, entries, cx.log) {
        end_read(shard, phase, ended, cx);
    }
}

fn end_read(
    shard: &mut Shard,
    phase: &mut Phase,
    (id, read, fetched): (ReadId, Read, Fetched),
    cx: &mut Context<impl Log, impl Events>,
) {
    match read.reader {
        Reader::StateLoader => phase.on_state_read(shard, &read, fetched, cx),
        Reader::Replay(ledger) => phase.on_tail_read(shard, ledger, fetched, cx),
        Reader::FeedEnd => feed::end::on_read(shard, read.span.ledger, fetched, cx),
        Reader::FeedEdge(end) => feed::end::on_last_read(shard, read.span.ledger, fetched, end, cx),
        Reader::Page(ledger) => {
            let page = fetched.payloads().next().expect("a read brings its first entry");
            pages::on_read(shard, ledger, read.span.generation, page, cx.log);
        }
        Reader::Indexer => {
            feed::recovery::on_read(shard, read.span.ledger, fetched, cx);
            phase.advance(shard, cx);
        }
        Reader::Operator(_) | Reader::Subscription(_) | Reader::DigestSearch => {
            read_entries::hand_over(shard, id, &read, fetched, cx)
        }
    }
}

/// Raises an alert for an entry that no storage node has. The read goes on.
pub fn on_unreadable(shard: &mut Shard, id: ReadId, reason: &str) {
    let id = shard.reads.read_behind(id).unwrap_or(id);
    let Some(read) = shard.reads.get_mut(id).filter(|read| read.alert.is_none()) else { return };
    let what = match read.reader {
        Reader::StateLoader => format!("the state ledger of shard {}", shard.id),
        Reader::Page(ledger) => format!("the ids of {}", shard.table[ledger].name),
        Reader::Replay(_)
        | Reader::Indexer
        | Reader::DigestSearch
        | Reader::FeedEnd
        | Reader::FeedEdge(_)
        | Reader::Subscription(_)
        | Reader::Operator(_) => shard.table[read.span.ledger].name.to_string(),
    };
    let generation = read.span.generation;
    let entry = read.span.entries.start;
    let alert =
        format!("entry {generation}:{entry} of {what} cannot be read, and will not be skipped: {reason}");
    tracing::error!(shard = %shard.id, "{alert}");
    read.alert = Some(alert);
}
