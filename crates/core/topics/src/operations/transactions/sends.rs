//! A send in a transaction, from its arrival until its entry is withheld.
//!
//! A send that must wait for the coordinator takes its producer's later requests with it, so that they keep their order.

use ledger::LedgerId;
use ledger::log::Log;
use message::{Metadata, TransactionId};

use super::queries::{self, WAITING_BYTES};
use super::settle;
use crate::api::transactions::{Ending, Fault, Status};
use crate::api::{Address, Events, Request};
use crate::entries::Offset;
use crate::operations::detach;
use crate::participant::{Membership, Queued};
use crate::shard::Shard;
use crate::shared::{Context, Producer, Shared};
use crate::stored::Record;
use crate::topic::{Life, Topic};

const MAY_BE_MIXED: &str = "a transaction's batch of several messages may have plain ones too, which an abort would \
     lose; create the producer with enableBatching(false), or, if it sends only in transactions, with the property \
     unmixed-batches=true; `ledgerline namespaces set --unmixed-batches true` says that of all a namespace's producers";

/// Why a send of a transaction is not stored.
pub enum Rejection {
    /// Its transaction has ended. No resend of it will be stored either, so later sends need not wait for one.
    Late(String),
    /// It is a batch that may have other messages than its label says, or none of that transaction.
    Ambiguous,
    /// A resend may fare better.
    Other(String),
}

/// Whether a send must wait for word from its coordinator. One that may be a plain message needs fresh word: after an
/// abort it would be lost without an error.
pub fn must_wait(shard: &Shard, Membership { id, is_doubtful }: Membership) -> bool {
    let share = shard.participant.as_ref().and_then(|participant| participant.shares.get(&id));
    share.is_none_or(|share| {
        share.status.is_none()
            || (is_doubtful && !share.has_ended() && !probe::planted(probe::Bug::AcceptWithoutAsking))
    })
}

/// Whether it is a plain message after all. A client commits only when all of the transaction's sends have receipts.
pub fn is_mislabelled(shard: &Shard, Membership { id, is_doubtful }: Membership) -> bool {
    is_doubtful
        && shard.participant.as_ref().and_then(|participant| participant.status(id))
            == Some(&Status::Ended(Ending::Commit))
}

/// Puts a request at the end of its producer's queue.
pub fn enqueue(
    shard: &mut Shard,
    address: Address,
    request: Request,
    cx: &mut Context<impl Log, impl Events>,
) {
    let handle = shard.roster.get(address).expect("a detach ends the queue");
    let ledger = cx.shared.attachments[handle].ledger;
    let body = if let Request::Send(_, Ok(body)) = &request { Some(body) } else { None };
    let membership = body.and_then(|body| Membership::of(&body.metadata().ok()?));
    let account = cx.shared.budgets.waiting.account(shard.table[ledger].name.namespace());
    let is_too_much = account.is_overdrawn();
    let _charge = account.charge(WAITING_BYTES + body.map_or(0, |body| body.bytes.len()));
    let need = membership.map(|member| queries::find_out(shard, member.id, member.is_doubtful, cx));
    let queued = Queued { handle, request, need, since: cx.now.time, _charge };
    let participant = shard.participant(cx.log);
    if let Some(need) = need.filter(|_| !participant.queues.contains_key(&address)) {
        participant.share(need.id, cx.now).await_by(address);
    }
    participant.queues.entry(address).or_default().push_back(queued);
    if is_too_much {
        detach::evict(shard, address, cx);
    }
}

/// Whether a send of a transaction whose status is known may be stored.
pub fn check(
    shard: &Shard,
    (address, ledger, producer): (Address, LedgerId, Producer),
    Membership { id, is_doubtful }: Membership,
    metadata: &Metadata,
    shared: &mut Shared,
) -> Result<(), Rejection> {
    let topic = &shard.table[ledger];
    if !topic.is_persistent {
        return Err(Rejection::Other("a non-persistent topic takes no part in transactions".into()));
    }
    // Nothing in a batch says which of its messages are the transaction's.
    let is_several = metadata.message_count() > 1;
    let may_be_mixed = !is_unmixed(producer, topic, shared) && !probe::planted(probe::Bug::LabelIsBelieved);
    // Go's client also puts the messages of two transactions into one batch, which no declaration rules out.
    if is_doubtful && (is_several || may_be_mixed) {
        return Err(Rejection::Ambiguous);
    } else if is_several && may_be_mixed {
        return Err(Rejection::Other(MAY_BE_MIXED.into()));
    }
    let status = shard.participant.as_ref().and_then(|participant| participant.status(id));
    // An outage can outlast any transaction, and clients do not reliably get over the refusal of a chunk or a batch.
    let may_be_refused = metadata.chunk.is_none()
        && metadata.batch_size.is_none()
        && !shared.connections.client(address.client).repeats_refused_sends();
    let fault = match status.expect("the send has waited for it") {
        Status::Open(subject) if *subject != shared.connections.subject(address.client) => Fault::Unknown,
        Status::Open(_) => {
            let admitted = shared.budgets.admit_to_transaction(topic.name.namespace());
            return admitted.map_err(|refusal| Rejection::Other(refusal.to_string()));
        }
        // It is void from the start, just as if it had come before the abort.
        Status::Ended(Ending::Abort) | Status::Unknown if !is_doubtful && !may_be_refused => return Ok(()),
        &Status::Ended(ending) => ending.into(),
        Status::Unknown => Fault::Unknown,
    };
    probe::reached("transactions: a late send is refused");
    let reason = format!("{fault}; send the message in a new one");
    Err(match is_doubtful {
        true => Rejection::Ambiguous,
        false if may_be_refused => Rejection::Late(reason),
        false => Rejection::Other(reason),
    })
}

/// Whether a send without a label may have a transaction's message all the same.
#[inline(never)]
pub fn may_hide_a_member(
    topic: &Topic,
    (address, producer): (Address, Producer),
    messages: u32,
    shared: &Shared,
) -> bool {
    let client = shared.connections.client(address.client);
    topic.announcers.as_ref().is_some_and(|announcers| announcers.may_hide_in(client, messages))
        && !is_unmixed(producer, topic, shared)
        && !probe::planted(probe::Bug::BatchHidesNothing)
}

fn is_unmixed(producer: Producer, topic: &Topic, shared: &Shared) -> bool {
    producer.has_unmixed_batches || shared.policies.has_unmixed_batches(&topic.name)
}

/// An entry of the transaction has been appended. The transaction is not settled before that is confirmed.
pub fn appended(shard: &mut Shard, id: TransactionId, cx: &mut Context<impl Log, impl Events>) {
    shard.participant(cx.log).share(id, cx.now).unconfirmed += 1;
}

/// Withholds an entry that has just been confirmed.
#[inline(never)]
pub fn confirmed(
    shard: &mut Shard,
    id: TransactionId,
    (ledger, offset): (LedgerId, Offset),
    batch_size_before: Option<u32>,
    cx: &mut Context<impl Log, impl Events>,
) {
    withhold(shard, id, (ledger, offset), batch_size_before, cx);
    shard.participant(cx.log).share(id, cx.now).unconfirmed -= 1;
    settle::settle(shard, id, cx);
}

/// Withholds an entry that has been confirmed, or that a takeover has found beyond the checkpoint.
pub fn withhold(
    shard: &mut Shard,
    id: TransactionId,
    (ledger, offset): (LedgerId, Offset),
    batch_size_before: Option<u32>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    if topic.life != Life::Live {
        return;
    }
    for record in topic.withhold(id, offset, batch_size_before) {
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
    topic.charge_transactions(&mut cx.shared.budgets.transactions);
    shard.participant(cx.log).share(id, cx.now).add_ledger(ledger);
}
