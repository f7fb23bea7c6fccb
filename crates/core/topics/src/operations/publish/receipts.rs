//! Answering a send that is stored. Every receipt that names an entry leaves through this file.
//!
//! It may first wait in its producer's [queue](crate::log::Receipts). It is never sent if its client could take it for
//! another send's: if it is late and its producer repeats IDs, or if its connection is about to be closed for a twin.

use ledger::LedgerId;
use ledger::log::Log;

use super::refusals::resume;
use crate::api::{Address, Event, Events};
use crate::entries::Offset;
use crate::log::{Action, Publish, Resend};
use crate::operations::{attach_producer, detach};
use crate::quirks::may_have_timed_out;
use crate::shard::Shard;
use crate::shared::Context;

/// Answers a send whose entry has just been confirmed at `offset`, or queues its receipt.
#[inline]
pub fn answer_in_turn(
    shard: &mut Shard,
    publish: &Publish,
    offset: Offset,
    is_early_chunk: bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.receipts.awaits_commit(publish.address) {
        shard.table[publish.ledger].producers.names.postpone_receipt(publish.name);
        postpone(shard, publish.address, Action::Receipt(*publish, offset, is_early_chunk));
    } else if is_pointer_next(shard, publish.ledger, offset) {
        shard.receipts.await_pointer(publish, offset, is_early_chunk);
    } else {
        answer_new(shard, publish, offset, is_early_chunk, cx);
    }
}

#[inline]
fn is_pointer_next(shard: &Shard, ledger: LedgerId, offset: Offset) -> bool {
    shard.table[ledger].source.is_some()
        && matches!(shard.pending.actions().next(), Some(Action::Index(next))
            if (next.pointer.source, next.pointer.offset) == (ledger, offset))
}

/// Takes any action whose confirmation has arrived. Returns what is to be done now, or queues it behind a commit.
#[inline]
pub fn in_turn(shard: &mut Shard, action: Action) -> Option<Action> {
    if let Action::Postponed(producer) = action {
        return Some(shard.receipts.take_postponed(producer));
    }
    let waiter = action.addressee().filter(|&address| match action {
        Action::AwaitCommit(_) => true,
        // A receipt for the name's earlier producer must not be taken for one that this producer has been sent.
        Action::ProducerAttached { .. } => shard.receipts.any_awaits_commit(),
        _ => shard.receipts.awaits_commit(address),
    });
    let Some(address) = waiter else { return Some(action) };
    postpone(shard, address, action);
    None
}

#[cold]
fn postpone(shard: &mut Shard, address: Address, action: Action) {
    shard.writer.when_durable(shard.receipts.await_commit(address, action));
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
    let is_late = may_have_timed_out(publish.arrived.wall, cx.now.wall)
        && cx.shared.connections.client(address.client).mistakes_late_receipts();
    let seems_old = may_have_timed_out(publish.summary.published, cx.now.wall);
    if !shard.table[ledger].producers.names.withholds_receipt(name, is_late, seems_old) {
        answer(shard, &Resend { address, send, ledger, name, offset, is_early_chunk }, cx);
    } else if attach_producer::producer_at(shard, address, cx)
        .is_some_and(|(its_ledger, it)| (its_ledger, it.name) == (ledger, name) && it.welcomed)
    {
        probe::reached("publish: a late receipt is withheld");
        detach::evict(shard, address, cx);
    }
}

/// Answers a send that is stored. Some producers get the receipts of a message's chunks only with that of its last one,
/// since they could otherwise take an earlier receipt for that one.
#[inline]
pub fn answer(shard: &mut Shard, stored: &Resend, cx: &mut Context<impl Log, impl Events>) {
    if stored.is_early_chunk
        && cx.shared.connections.client(stored.address.client).needs_chunk_receipts_held()
    {
        return hold_receipt(shard, stored, cx);
    }
    release_receipts(shard, stored.address, cx);
    send_receipt(shard, stored, cx);
}

fn hold_receipt(shard: &mut Shard, stored: &Resend, cx: &mut Context<impl Log, impl Events>) {
    let address = stored.address;
    // The earlier message has been abandoned.
    if shard.receipts.held_chunks(address).is_some_and(|held| !held.is_continued_by(stored)) {
        release_receipts(shard, address, cx);
    }
    shard.receipts.hold_chunk(stored);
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
    if let Some(held) = shard.receipts.take_chunks(address) {
        held.offsets()
            .iter()
            .for_each(|&offset| send_receipt(shard, &Resend { offset, ..*held.first() }, cx));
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
