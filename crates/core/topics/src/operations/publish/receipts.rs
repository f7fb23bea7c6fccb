//! Answering a send that is stored.

use ledger::log::Log;

use super::refusals::resume;
use crate::api::{Address, Event, Events};
use crate::entries::Offset;
use crate::log::{HeldReceipts, Publish, Resend};
use crate::operations::{attach_producer, detach};
use crate::quirks::may_have_timed_out;
use crate::shard::Shard;
use crate::shared::Context;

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
