//! Making a request wait until its topic has the [pages](crate::entries::Spot) for every id that it may translate.
//!
//! A missing page is never taken for a missing message. A consumer's later requests wait behind the first, so to the
//! topic they have merely come late. Dispatch waits in its own way: an entry is read only once its page is there, and
//! that stays for as long as the entry is in memory.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::log::Log;
use ledger::volume::page;
use ledger::{GenerationId, LedgerId, Payload, Time};

use super::{detach, page_needs};
use crate::api::admin::{self, Outcome, RequestId, Verb};
use crate::api::{Address, EntryPart, Events, Handle, Request, Role, SeekTarget};

use crate::log::{Action, ConsumerBacklog, OperatorRequest};
use crate::settings::CLIENT_POLL;
use crate::shard::Shard;
use crate::shared::{Context, Wait, WaitingAttach};

/// An operator's caller has soon given up, and its request must not take effect long after that.
const OPERATOR_PATIENCE: Duration = Duration::from_secs(5);
/// After a takeover thousands of producers stand by at once. Their pages wake them, so they are seldom looked at.
const PRODUCER_POLL: Duration = Duration::from_millis(250);
/// What a request that waits is charged, besides its ids.
const REQUEST_BYTES: usize = 2 * size_of::<Request>();

/// Whether the topic lacks a page for any of these spots. Those are then read.
fn fetch(shard: &mut Shard, ledger: LedgerId, spots: page_needs::Spots, log: &mut impl Log) -> bool {
    let chain = &shard.table[ledger].entries.chain;
    spots.into_iter().filter(|&spot| !shard.reads.has_page(chain, ledger, spot, log)).count() > 0
}

fn lacks_page(shard: &mut Shard, ledger: LedgerId, request: &Request, log: &mut impl Log) -> bool {
    let spots = page_needs::of_request(&shard.table[ledger], request, log);
    fetch(shard, ledger, spots, log)
        && (matches!(request, Request::LastId(_)) || !probe::planted(probe::Bug::RequestWithoutPage))
}

/// Whether a consumer's request must [wait](put_off).
pub fn must_wait(
    shard: &mut Shard,
    address: Address,
    ledger: LedgerId,
    request: &Request,
    log: &mut impl Log,
) -> bool {
    lacks_page(shard, ledger, request, log) || shard.page_waiters.consumers.contains_key(&address)
}

/// Queues a consumer's request. If its namespace has too many that wait, the consumer loses its connection.
pub fn put_off(shard: &mut Shard, handle: Handle, request: Request, cx: &mut Context<impl Log, impl Events>) {
    probe::reached("pages: a consumer's request waits");
    let (address, ledger) = (cx.shared.attachments[handle].address, cx.shared.attachments[handle].ledger);
    let part_bytes = |part: &EntryPart| size_of::<EntryPart>() + size_of_val(&part.unacked[..]);
    let list_bytes = match &request {
        Request::Ack(ack) => ack.entries.iter().flatten().map(part_bytes).sum(),
        Request::Redeliver(redeliver) => size_of_val(&redeliver.ids[..]),
        Request::Seek(_, SeekTarget::Entry(part, _)) => part_bytes(part),
        _ => 0,
    };
    let account = cx.shared.budgets.waiting.account(shard.table[ledger].name.namespace());
    let empty = || ConsumerBacklog { ledger, handle, requests: Default::default() };
    let requests = &mut shard.page_waiters.consumers.entry(address).or_insert_with(empty).requests;
    let is_too_many = account.is_overdrawn() && !requests.is_empty();
    requests.push_back((request, account.charge(REQUEST_BYTES + list_bytes)));
    if is_too_many {
        cx.shared.budgets.limits_hit.count(budget::Limit::Memory);
        detach::hang_up(shard, address.client, cx);
    }
}

/// Whether a question for the last id has been put off, because a cursor has moved while its barrier was under way.
pub fn put_off_last_id(
    shard: &mut Shard,
    handle: Handle,
    request_id: u64,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let request = Request::LastId(request_id);
    let must_wait = shard.page_waiters.has_volumes
        && lacks_page(shard, cx.shared.attachments[handle].ledger, &request, cx.log);
    if must_wait {
        put_off(shard, handle, request, cx);
    }
    must_wait
}

/// Gives back an operator's request, unless it must wait.
pub fn admit_operator(
    shard: &mut Shard,
    id: RequestId,
    request: admin::Request,
    cx: &mut Context<impl Log, impl Events>,
) -> Option<admin::Request> {
    let Some(ledger) = shard.table.find(&request.topic).filter(|_| shard.page_waiters.has_volumes) else {
        return Some(request);
    };
    if !fetch(shard, ledger, page_needs::of_verb(&shard.table[ledger], &request.verb, cx.log), cx.log) {
        return Some(request);
    }
    probe::reached("pages: an operator's request waits");
    shard.page_waiters.operators.push(OperatorRequest {
        ledger,
        id,
        request,
        until: cx.now.time + OPERATOR_PATIENCE,
    });
    None
}

/// The ledger for whose pages an attach must stand by. A producer does so only for a while, since it may have nothing to resend.
pub fn must_stand_by(
    shard: &mut Shard,
    waiting: &WaitingAttach,
    cx: &mut Context<impl Log, impl Events>,
) -> Option<LedgerId> {
    let ledger = shard.page_waiters.has_volumes.then(|| shard.table.find(&waiting.attach.topic))??;
    let lacks =
        fetch(shard, ledger, page_needs::of_attach(&shard.table[ledger], &waiting.attach, cx.shared), cx.log);
    let is_relayed =
        |it: &OperatorRequest| it.ledger == ledger && matches!(it.request.verb, Verb::Relay { .. });
    let (must, poll) = match waiting.attach.role {
        Role::Producer(_) => (lacks && cx.now.time < waiting.until, PRODUCER_POLL),
        Role::Consumer(_) => (lacks || shard.page_waiters.operators.iter().any(is_relayed), CLIENT_POLL),
    };
    if must {
        probe::reached("pages: an attach waits");
        shard.agenda.retry_standbys_by(cx.now.time + poll);
    }
    must.then_some(ledger)
}

/// Whether a producer that stands by need not be tried again yet, since a page of its topic is still to come.
pub fn stands_by_still(shard: &mut Shard, waiting: &WaitingAttach, now: Time) -> bool {
    let does = matches!(waiting.attach.role, Role::Producer(_))
        && now < waiting.until
        && matches!(waiting.wait, Wait::Page(ledger) if shard.reads.awaits_page(ledger));
    if does {
        shard.agenda.retry_standbys_by(now + PRODUCER_POLL);
    }
    does
}

/// Answers what waits at this address as if it had crossed an eviction. None of it may reach a later attachment.
pub fn turn_away(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    for (request, _) in shard.page_waiters.consumers.remove(&address).into_iter().flat_map(|it| it.requests) {
        cx.shared.on_stray(address, request, cx.events);
    }
}

/// Takes a topic's page in a volume.
pub fn on_read(
    shard: &mut Shard,
    ledger: LedgerId,
    volume: GenerationId,
    payload: &Payload,
    log: &mut impl Log,
) {
    let topic = &mut shard.table[ledger];
    let wanted = shard.reads.spots_wanted(volume, ledger);
    let parts = (!payload.is_lost()).then(|| page::decode(&payload.bytes)).transpose();
    if parts.is_ok_and(|parts| topic.entries.chain.add_page(volume, parts.as_deref(), wanted)) {
        shard.reads.end_page_read(volume, ledger, log);
        shard.page_waiters.due.insert(ledger);
    } else {
        tracing::error!(topic = %topic.name, "this build cannot read the ids of generation {volume}, so its messages wait");
    }
}

/// Call it when a topic's links have changed. Whoever still needs a page asks again.
pub fn start_over(shard: &mut Shard, ledger: LedgerId, log: &mut impl Log) {
    for volume in shard.reads.volumes_awaited_by(ledger) {
        shard.reads.end_page_read(volume, ledger, log);
        shard.page_waiters.due.insert(ledger);
    }
}

/// Gives up the operators' requests that have waited too long, and has these topics forget the pages that nothing needs.
pub fn tidy(shard: &mut Shard, ledgers: Vec<LedgerId>, cx: &mut Context<impl Log, impl Events>) {
    let overdue = shard.page_waiters.operators.extract_if(.., |it| it.until <= cx.now.time);
    cx.shared.outcomes.extend(overdue.map(|it| (it.id, Outcome::NotNow)));
    if ledgers.is_empty() {
        return;
    }
    let behind_barrier = shard.pending.actions().filter_map(|action| match action {
        Action::Seek(_, handle, ..) | Action::Redeliver(handle, _) => {
            cx.shared.attachments.subscription_of(*handle)
        }
        _ => None,
    });
    let shares = shard.participant.iter().flat_map(|participant| participant.shares.values());
    let acks_in_doubt = shares
        .flat_map(|share| &share.acks)
        .filter_map(|ack| cx.shared.attachments.subscription_of(ack.handle));
    let peeked = shard.reads.peeks().map(|(.., ledger)| ledger);
    let busy: BTreeSet<_> = behind_barrier.chain(acks_in_doubt).map(|key| key.ledger).chain(peeked).collect();
    for ledger in ledgers {
        let topic = &mut shard.table[ledger];
        let is_awaited = shard.page_waiters.due.contains(&ledger) || shard.reads.awaits_page(ledger);
        if !(is_awaited
            || busy.contains(&ledger)
            || topic.subscriptions.iter().any(|it| it.seek.is_under_way()))
        {
            let (spots, offsets) = page_needs::to_keep(topic);
            topic.entries.chain.forget_pages(&spots, &offsets);
        }
    }
}
