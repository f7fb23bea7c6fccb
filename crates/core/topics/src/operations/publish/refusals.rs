//! Sends that are not stored, and must not be followed by any that is.

use ledger::LedgerId;
use ledger::log::Log;
use probe::Bug;

use super::Incoming;
use crate::api::{Address, Event, Events, Refusal, RefusalKind, SendId};
use crate::log::Action;
use crate::operations::{attach_producer, detach};
use crate::quirks::{AMBIGUOUS_BATCH, SendDigest};
use crate::settings::RETURN_AFTER_EVICTION;
use crate::shard::Shard;
use crate::shared::{Context, Party, Producer};

/// Drops a send for which there is no room, and makes its producer attach again and resend.
pub fn refuse_send(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    probe::reached("publish: a send is refused for want of room");
    if !probe::planted(Bug::StoreAfterFailedSend) {
        detach::evict(shard, address, cx);
    }
}

/// The same, and notes where the producer must resume, so that it can do so on its present connection.
pub fn refuse_resumably(
    shard: &mut Shard,
    address: Address,
    send: SendDigest,
    cx: &mut Context<impl Log, impl Events>,
) {
    let writes_each_once =
        attach_producer::producer_at(shard, address, cx).is_some_and(|(ledger, producer)| {
            let name = shard.table[ledger].producers.names.get(producer.name);
            producer.welcomed
                && name.is_some_and(|name| !name.has_stragglers())
                && !shard.table[ledger].producers.names.is_paused(producer.name)
                && (!producer.must_resume || cx.shared.connections.resumes(address, send))
        });
    refuse_send(shard, address, cx);
    if writes_each_once {
        cx.shared.connections.on_send_refused(address, send);
    }
}

/// Judges such a producer's first send after its return. Any other than the refused one may follow a gap, and costs the connection.
pub fn check_resumption(
    shard: &mut Shard,
    address: Address,
    send: SendDigest,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    if !cx.shared.connections.resumes(address, send) {
        detach::hang_up(shard, address.client, cx);
        return false;
    }
    probe::reached("publish: a producer resumes at its refused send");
    let attached = shard.roster.get(address).and_then(|handle| cx.shared.attachments.get_mut(handle));
    if let Some(Party::Producer(producer)) = attached.map(|attached| &mut attached.party) {
        producer.must_resume = false;
    }
    true
}

/// Refuses a send, and detaches its producer so that no later send is stored ahead of it.
pub fn fail_send(
    shard: &mut Shard,
    address: Address,
    send: SendId,
    refusal: Refusal,
    cx: &mut Context<impl Log, impl Events>,
) {
    if report(shard, address, send, refusal, cx)
        && !probe::planted(Bug::StoreAfterFailedSend)
        && detach::detach(shard, address, cx)
    {
        shard.pending.after_barrier(cx.log, Action::AnnounceEviction(address));
    }
}

/// Refuses a batch that does not say which of its messages are a transaction's. Go's client would resend it for ever, so
/// it is sent away, and told to fail its sends when it returns.
#[cold]
pub fn refuse_ambiguous_batch(
    shard: &mut Shard,
    incoming: Incoming,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    probe::reached("transactions: an ambiguous batch is refused");
    let names = &mut shard.table[ledger].producers.names;
    if !cx.shared.connections.client(address.client).hides_transactions() {
        return fail_send(shard, address, send, RefusalKind::NotAllowed.because(AMBIGUOUS_BATCH), cx);
    } else if !names.is_paused(producer.name) {
        // A paused producer must first resend what was ignored, which may well be sound.
        names.fail_sends_at_return(producer.name);
    }
    detach::evict(shard, address, cx);
}

/// Tells a producer that its send is refused, and returns whether it will hear that. Clients take an error to be about their
/// oldest unanswered send, so the error waits behind the earlier receipts.
pub fn report(
    shard: &mut Shard,
    address: Address,
    send: SendId,
    refusal: Refusal,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let producer = attach_producer::producer_at(shard, address, cx);
    if producer.is_some_and(|(ledger, producer)| shard.table[ledger].producers.names.is_paused(producer.name))
    {
        // The error would be taken for an earlier send's, which was ignored. This one will be resent too.
        return false;
    }
    if refusal.kind == RefusalKind::Damaged {
        probe::reached("publish: a damaged send");
    }
    let refusal = cx.shared.connections.client(address.client).survivable(refusal);
    let action = match producer {
        Some((ledger, producer)) => Action::Refuse(address, ledger, producer.name, Box::new((send, refusal))),
        None => Action::Emit(address, Event::SendRefused(send, refusal)),
    };
    shard.pending.after_barrier(cx.log, action);
    true
}

/// Has a paused producer resend what was ignored, if it has now read all its receipts.
pub fn resume(
    shard: &mut Shard,
    address: Address,
    ledger: LedgerId,
    producer: Producer,
    cx: &mut Context<impl Log, impl Events>,
) {
    if !shard.receipts.awaits_commit(address)
        && shard.table[ledger].producers.names.may_resume(producer.name, &cx.shared.connections)
    {
        probe::reached("publish: a paused producer goes on");
        // Java's can be paused for a mere sequence ID, long after any fault. That must not hand its topic to a standby.
        if cx.shared.connections.client(address.client).sends_before_answer() {
            shard.table[ledger].producers.keep_place(address, cx.now.time + RETURN_AFTER_EVICTION);
        }
        let writes_each_once =
            shard.table[ledger].producers.names.get(producer.name).is_some_and(|it| !it.has_stragglers());
        let lost = cx.shared.connections.lost_producers(address.client).filter(|_| writes_each_once);
        let first_ignored = lost.and_then(|lost| lost.paused_at(address.attachment));
        detach::evict(shard, address, cx);
        if let Some(send) = first_ignored {
            cx.shared.connections.on_send_refused(address, send);
        }
    }
}
