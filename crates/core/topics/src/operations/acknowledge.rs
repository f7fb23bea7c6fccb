//! A consumer's acks, and its requests for redelivery.

use ledger::log::Log;

use super::transactions::summed_acks;
use super::{detach, prepared, readers};
use crate::api::{Ack, Address, Event, Events, Handle, Redeliver, Refusal, RefusalKind};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::{AckFault, AckOutcome};
use crate::topic::Intake;

/// Moves the cursor at once. A receipt waits until the state ledger has confirmed that. Returns whether it has
/// at most touched and woken the topic besides.
pub fn acknowledge(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    key: SubscriptionKey,
    ack: &mut Ack,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let (subscription, chain) = shard.table.subscription(key);
    let is_durable = subscription.durable;
    let may_mix_acks = subscription.quirks.may_mix_acks();
    let outcome = if subscription.quirks.may_be_old_ack(handle, cx.now.time)
        && ack.request_id.is_some()
        && subscription.names_unsent(ack, chain)
    {
        shard.agenda.wake(key.ledger);
        Err(RefusalKind::TryAgain.because("a seek has voided that ack, and the message will come again"))
    } else {
        let verdict = if may_mix_acks { summed_acks::sift(shard, address, key, ack, cx) } else { Ok(()) };
        apply_ack(shard, address, handle, key, ack, cx).and(verdict)
    };
    let Some(request_id) = ack.request_id else { return is_durable && outcome.is_ok() };
    if outcome.is_err() || probe::planted(probe::Bug::ReceiptBeforeDurable) {
        cx.events.emit(address, Event::Acked(request_id, outcome));
    } else {
        // Even if nothing changed: the ack that this one repeats may not be confirmed yet.
        shard.writer.when_durable(Action::Emit(address, Event::Acked(request_id, outcome)));
    }
    false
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
    let outcome = match subscription.acknowledge(handle, ack, entries, has_chunks, chain, &shard.pending) {
        Ok(outcome) => outcome,
        Err(fault) => return Err(refuse(shard, address, fault, cx)),
    };
    cx.shared.stats.acks += entries.len() as u64;
    cx.shared.stats.flat_acks += outcome.flat_entries;
    let (durable, has_work) = (subscription.durable, subscription.oldest_unsent() < chain.readable_end());
    if subscription.awaits_view() {
        prepared::on_plain_ack(shard, key, cx);
    }
    if durable && !probe::planted(probe::Bug::AckLeavesTopicUnmarked) {
        shard.writer.touch(key.ledger, cx.now);
    }
    if has_work || shard.table[key.ledger].producers.intake == Intake::Closed {
        shard.agenda.wake(key.ledger);
    }
    if durable && outcome.is_complete() {
        return Ok(());
    }
    follow_up(shard, address, handle, key, ack, outcome, cx)
}

#[cold]
fn refuse(
    shard: &mut Shard,
    address: Address,
    fault: AckFault,
    cx: &mut Context<impl Log, impl Events>,
) -> Refusal {
    match fault {
        AckFault::CumulativeButShared => {
            RefusalKind::NotAllowed.because("a shared subscription takes individual acks only")
        }
        AckFault::BatchTooLarge => {
            RefusalKind::NotAllowed.because("that batch is too large to be acked in parts")
        }
        AckFault::WronglyDiscarded => {
            // A new connection makes this lane's word on sizes the latest.
            detach::hang_up(shard, address.client, cx);
            RefusalKind::TryAgain.because("that message will come again on a new connection")
        }
    }
}

/// What is left to do for a reader's ack, or for one that has not been applied in full.
fn follow_up(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    key: SubscriptionKey,
    ack: &Ack,
    outcome: AckOutcome,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let verdict = outcome.bad_id.map_or(Ok(()), |reason| Err(RefusalKind::NotAllowed.because(reason)));
    if !shard.table.subscription(key).0.durable {
        super::views::on_readers_ack(shard, key, ack);
        readers::note_ack(shard, key, handle, ack, cx);
        let subscription = shard.table.subscription(key).0;
        if subscription.consumers.with_handle(handle).quirks.is_overfilled(&subscription.cursor) {
            detach::evict(shard, address, cx);
            return verdict;
        }
    }
    if !outcome.is_any_dropped {
        return verdict;
    }
    probe::reached("ack: refused for want of memory");
    // Without a receipt the client cannot be told. Evicting it has the entries delivered again, which makes it
    // repeat the ack. A part of a batch needs none of that, if the ack of the whole batch follows.
    if outcome.is_whole_dropped && ack.request_id.is_none() {
        detach::evict(shard, address, cx);
    }
    let reason =
        "the namespace has far too many gaps between its acks; acknowledge its oldest messages first";
    Err(cx.shared.budgets.out_of_memory(reason))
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
    let sees_tables = subscription.durable && subscription.view().is_some();
    let offsets = request.ids.iter().filter_map(|id| chain.find_for(sees_tables, *id).ok());
    let offsets: Vec<_> = offsets.collect();
    let oldest = offsets.iter().min().copied();
    let offsets = (!request.ids.is_empty()).then_some(offsets);
    if !subscription.consumers.with_handle(handle).quirks.puts_off_redelivery(offsets.as_deref()) {
        subscription.redeliver(handle, offsets, request.epoch);
    }
    if let Some(offset) = oldest {
        readers::note_given_back(shard, key, handle, offset, cx);
    } else if request.ids.is_empty() {
        readers::note_all_given_back(shard, key, handle, cx);
    }
    shard.agenda.wake(key.ledger);
}
