//! Taking what other shards say about transactions, and carrying out the requests that have waited for it.

use std::mem;
use std::time::Duration;

use ledger::Time;
use ledger::log::Log;
use message::TransactionId;
use probe::Bug;

use super::transactions::{acks, announcements, coordinate, queries, settle};
use super::{detach, operator, requests};
use crate::api::transactions::{Ending, Note, Query, Status};
use crate::api::{Address, Events};
use crate::log::Action;
use crate::participant::{Asker, Need, Share, TICK, WaitingAck};
use crate::shard::Shard;
use crate::shared::Context;

/// A request waits this long for a coordinator. Then a producer is told to attach again, and any other is refused.
const PATIENCE: Duration = Duration::from_secs(10);
/// However long a transaction has been open, its coordinator is asked this often. The announcement may have been lost.
const POLL_MAX: Duration = Duration::from_secs(1);

pub fn on_note(shard: &mut Shard, note: Note, cx: &mut Context<impl Log, impl Events>) {
    // The sender will ask again.
    if shard.is_swamped() {
        return;
    }
    match note {
        Note::Call { caller, coordinator, subject, call } => {
            coordinate::on_call(shard, (caller, &subject), coordinator, call, cx)
        }
        Note::Announced(caller, id, topic, by) => {
            announcements::on_announcement(shard, (caller, by), id, &topic, cx)
        }
        Note::AcksAnnounced(caller, answer, topic, subscription) => {
            announcements::on_acks_announced(shard, (caller, answer), &topic, &subscription, cx)
        }
        Note::Ask(id, query) => coordinate::on_query(shard, id, query, cx),
        Note::Stranded(id, subject) => coordinate::on_stranded(shard, id, &subject, cx),
        Note::Settled(id, from) => coordinate::on_report(shard, id, from, cx),
        Note::Ended(id, ending) | Note::Status(id, _, Status::Ended(ending)) => {
            on_ending(shard, id, ending, cx)
        }
        Note::Status(id, query, status) => on_status(shard, id, query, status, cx),
    }
}

fn on_ending(shard: &mut Shard, id: TransactionId, ending: Ending, cx: &mut Context<impl Log, impl Events>) {
    let share = shard.participant(cx.log).share(id, cx.now);
    share.status = Some(Status::Ended(ending));
    share.owes_report = ending == Ending::Commit;
    go_on(shard, id, cx);
}

/// Unlike an ending, these say only how things stood when the query arrived.
fn on_status(
    shard: &mut Shard,
    id: TransactionId,
    query: Query,
    status: Status,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(participant) = shard.participant.as_mut().filter(|it| it.owner == query.owner) else { return };
    let Some(share) = participant.shares.get_mut(&id).filter(|share| !share.has_ended()) else { return };
    // "Unknown" may be from before the transaction began, and "open" from before it was settled and forgotten here.
    if query.serial < share.known_from && (status == Status::Unknown || share.status.is_none()) {
        return;
    }
    if share.status.replace(status).is_none() {
        share.known_from = participant.serial;
    }
    if query.wants_proof {
        share.proven_before = share.proven_before.max(query.serial + 1);
    }
    go_on(shard, id, cx);
}

/// Acts on news of a transaction.
fn go_on(shard: &mut Shard, id: TransactionId, cx: &mut Context<impl Log, impl Events>) {
    settle::settle(shard, id, cx);
    let share = shard.participant(cx.log).share(id, cx.now);
    let producers = mem::take(&mut share.producers);
    let (ready, waiting) =
        mem::take(&mut share.acks).into_iter().partition(|ack| share.meets(ack.need.proof));
    share.acks = waiting;
    for WaitingAck { address, handle, ack, need, .. } in ready {
        acks::hold(shard, (address, handle), ack, need.proof.map(|_| need.id), cx);
    }
    for address in producers {
        release_queue(shard, address, cx);
    }
    release_questions(shard, cx);
}

/// Carries out a producer's requests, up to the first that must still wait.
fn release_queue(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    loop {
        let participant = shard.participant(cx.log);
        let Some(need) = participant.queues.get(&address).map(|queue| queue[0].need) else { return };
        if let Some(need) = need.filter(|&need| !participant.is_met(need)) {
            // Its transaction may have ended, and been forgotten, while it was behind another's.
            if participant.shares.get(&need.id).is_none_or(|share| share.proof_wanted < need.proof) {
                queries::find_out(shard, need.id, need.proof.is_some(), cx);
            }
            return shard.participant(cx.log).share(need.id, cx.now).await_by(address);
        }
        let queued = shard.participant(cx.log).pop_queued(address);
        requests::carry_out(shard, address, queued.handle, queued.request, true, cx);
    }
}

fn release_questions(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    for mut question in mem::take(&mut shard.participant(cx.log).questions) {
        let participant = shard.participant(cx.log);
        // A transaction is forgotten only once it is settled.
        let is_met =
            |need: &mut Need| participant.is_met(*need) || !participant.shares.contains_key(&need.id);
        while question.needs.pop_if(is_met).is_some() {}
        match question.asker {
            Asker::Consumer(address, request_id) if question.needs.is_empty() => {
                shard.pending.after_barrier(cx.log, Action::LastMessageId { address, request_id })
            }
            Asker::Operator(id, request) if question.needs.is_empty() => {
                operator::carry_out(shard, id, request, cx)
            }
            asker if cx.now.time - question.since > PATIENCE => asker.turn_away(cx.events, cx.shared),
            _ => participant.questions.push(question),
        }
    }
}

/// Runs the timers of the shard's coordinators and of its part in transactions.
pub fn tick(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let now = cx.now.time;
    let participant = shard.participant(cx.log);
    participant.shares.retain(|_, share| !is_spent(share, now));
    let is_idle = participant.shares.is_empty() && participant.questions.is_empty();
    participant.tick_at = if is_idle { Time::NEVER } else { now + TICK };

    let (mut due, mut stalled) = (Vec::new(), Vec::new());
    for (&id, share) in &mut participant.shares {
        share.producers.retain(|address| {
            participant
                .queues
                .get(address)
                .is_some_and(|queue| queue[0].need.is_some_and(|need| need.id == id))
        });
        for waiting in share.acks.extract_if(.., |ack| now - ack.since > PATIENCE) {
            waiting.turn_away(cx.events, cx.shared);
        }
        due.extend(is_query_due(share, now).then_some((id, now - share.since.time)));
    }
    for (&address, queue) in &participant.queues {
        stalled.extend((now - queue[0].since > PATIENCE).then_some(address));
    }
    for coordinator in participant.coordinators.clone() {
        coordinate::tick(shard, coordinator, cx);
    }
    for address in stalled {
        probe::reached("transactions: a send has waited too long for a coordinator");
        detach::evict(shard, address, cx);
    }
    for (id, age) in due {
        if probe::planted(Bug::ParticipantTimesOut) && age > POLL_MAX {
            on_ending(shard, id, Ending::Abort, cx);
        } else {
            queries::ask(shard, id, cx);
        }
    }
    release_questions(shard, cx);
}

fn is_awaited(share: &Share) -> bool {
    !(share.producers.is_empty() && share.acks.is_empty())
}

/// Whether the shard has nothing of a transaction, and nothing waits for it.
fn is_spent(share: &Share, now: Time) -> bool {
    share.ledgers.is_empty() && share.unconfirmed == 0 && !is_awaited(share) && now - share.asked_at >= TICK
}

fn is_query_due(share: &Share, now: Time) -> bool {
    let is_urgent =
        !share.meets(share.proof_wanted) && (is_awaited(share) || now - share.since.time < PATIENCE);
    let interval = if is_urgent { TICK } else { ((now - share.since.time) / 4).clamp(TICK, POLL_MAX) };
    !share.has_ended() && now - share.asked_at >= interval
}
