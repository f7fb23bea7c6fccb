//! What a coordinator does with calls and queries.
//!
//! A deposed coordinator may only say that a transaction is open, which promises nothing. All else waits until the state
//! ledger has every change so far, and so also passes a barrier.

use ledger::log::Log;
use ledger::{LedgerId, ShardId};
use message::TransactionId;
use probe::Bug;
use records::TopicName;
use smol_str::SmolStr;

use crate::api::Events;
use crate::api::transactions::{Answer, Call, Caller, Ending, Fault, Letter, Note, Query, Status};
use crate::coordinator::Coordinator;
use crate::log::Action;
use crate::operations::create;
use crate::shard::Shard;
use crate::shared::{Context, Shared};
use crate::stored::{Record, TransactionRecord};

/// The topic that stands for a coordinator, if the shard has that.
pub fn find(shard: &Shard, index: u64) -> Option<LedgerId> {
    let known = &shard.participant.as_ref()?.coordinators;
    known.iter().find(|(known, _)| *known == index).map(|&(_, ledger)| ledger)
}

/// The same, if the transaction is this subject's.
fn find_for(shard: &Shard, id: TransactionId, subject: &str) -> Option<LedgerId> {
    let ledger = find(shard, id.coordinator)?;
    shard.table[ledger].coordinator.as_ref()?.belongs_to(id.number, subject).then_some(ledger)
}

fn find_or_create(
    shard: &mut Shard,
    index: u64,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<LedgerId, Fault> {
    if let Some(ledger) = find(shard, index) {
        return Ok(ledger);
    }
    let name = TopicName::of_coordinator(index).ok_or(Fault::Unknown)?;
    let ledger = create::topic_for(shard, &name, cx).map_err(|_| Fault::TooMany)?;
    shard.table[ledger].coordinator.insert(Box::default()).abort_below(cx.shared.aborted_below, cx.now.wall);
    shard.participant(cx.log).coordinators.push((index, ledger));
    Ok(ledger)
}

/// Goes on with a coordinator that has been loaded.
pub fn take_over(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let Some(index) = shard.table[ledger].name.partition_index() else { return };
    shard.participant(cx.log).coordinators.push((index.into(), ledger));
    let now = cx.now.wall;
    edit(shard, ledger, cx, |coordinator, shared| {
        coordinator.abort_below(shared.aborted_below, now);
        coordinator.take_over(&mut shared.budgets.transactions, now)
    });
}

/// Acts on a coordinator, and records what that changes.
fn edit<T>(
    shard: &mut Shard,
    ledger: LedgerId,
    cx: &mut Context<impl Log, impl Events>,
    act: impl FnOnce(&mut Coordinator, &mut Shared) -> T,
) -> T {
    let coordinator =
        shard.table[ledger].coordinator.as_mut().expect("a coordinator's topic is never deleted");
    let outcome = act(coordinator, cx.shared);
    for record in coordinator.take_changes() {
        shard.writer.record(ledger, &Record::Transaction(TransactionRecord::Coordinator(record)), cx.now);
    }
    let deadline = coordinator.deadline();
    let participant = shard.participant(cx.log);
    participant.tick_at = participant.tick_at.min(deadline);
    outcome
}

pub fn status(shard: &Shard, id: TransactionId) -> Status {
    let coordinator = find(shard, id.coordinator).and_then(|ledger| shard.table[ledger].coordinator.as_ref());
    coordinator.map_or(Status::Unknown, |coordinator| coordinator.status(id.number))
}

fn post_when_durable(shard: &mut Shard, letter: Letter) {
    shard.writer.when_durable_soon(Action::Post(Box::new(letter)));
}

/// Carries out a client's call.
pub fn on_call(
    shard: &mut Shard,
    (caller, subject): (Caller, &SmolStr),
    index: u64,
    call: Call,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (number, places) = match call {
        Call::Begin { timeout_millis } => return begin(shard, (caller, subject), index, timeout_millis, cx),
        Call::AddTopics(number, ref topics) => {
            (number, topics.iter().map(|topic| (topic.clone(), None)).collect())
        }
        Call::AddSubscriptions(number, ref pairs) => {
            (number, pairs.iter().cloned().map(|(topic, name)| (topic, Some(name))).collect())
        }
        Call::End(number, _) => (number, Vec::new()),
        Call::Announce(number, ref topic, _) => (number, vec![(topic.clone(), None)]),
        Call::AnnounceAcks(number, ref topic, ref name) => {
            (number, vec![(topic.clone(), Some(name.clone()))])
        }
    };
    let (id, now) = (TransactionId { coordinator: index, number }, cx.now);
    let answer = match (find_for(shard, id, subject), status(shard, id), &call) {
        (None, ..) | (_, Status::Unknown, _) if probe::planted(Bug::RefuseWithoutBarrier) => {
            return cx.shared.letters.push(Letter::ToCaller(caller, Err(Fault::Unknown)));
        }
        (None, ..) | (_, Status::Unknown, _) => Err(Fault::Unknown),
        (Some(_), Status::Ended(ending), Call::End(_, wanted)) if ending == *wanted => Ok(number),
        (Some(_), Status::Ended(ending), _) => Err(ending.into()),
        (Some(ledger), Status::Open(_), &Call::End(_, ending)) => {
            end(shard, ledger, id, ending, cx);
            Ok(number)
        }
        (Some(ledger), Status::Open(_), _) => {
            edit(shard, ledger, cx, |coordinator, shared| {
                coordinator.add_places(number, places.into_iter(), &mut shared.budgets.transactions, now)
            });
            let letter = letter_with(Ok(number), (caller, id), call, cx.shared);
            return cx.shared.letters.push(letter);
        }
    };
    post_when_durable(shard, letter_with(answer, (caller, id), call, cx.shared));
}

/// The answer to an announcement goes by way of its topic's owner. That of acks does so even if it is a refusal, because
/// the client has by then marked the message as acked.
fn letter_with(answer: Answer, (caller, id): (Caller, TransactionId), call: Call, shared: &Shared) -> Letter {
    let owner_of = |topic: &str| TopicName::parse(topic).ok().map(|name| shared.sharding.shard_of(&name));
    let detour = match call {
        Call::Announce(_, topic, by) if answer.is_ok() => {
            owner_of(&topic).map(|owner| Letter::ToShard(owner, Note::Announced(caller, id, topic, by)))
        }
        Call::AnnounceAcks(_, topic, name) => owner_of(&topic)
            .map(|owner| Letter::ToShard(owner, Note::AcksAnnounced(caller, answer, topic, name))),
        _ => None,
    };
    detour.unwrap_or(Letter::ToCaller(caller, answer))
}

fn begin(
    shard: &mut Shard,
    (caller, subject): (Caller, &SmolStr),
    index: u64,
    timeout_millis: u64,
    cx: &mut Context<impl Log, impl Events>,
) {
    let now = cx.now;
    let begun = find_or_create(shard, index, cx).and_then(|ledger| {
        edit(shard, ledger, cx, |coordinator, shared| {
            let account = shared.budgets.transactions.account(subject.as_str());
            let number =
                coordinator.begin((caller, subject), timeout_millis, &account, &shared.tuning, now)?;
            Ok((ledger, number, coordinator.is_confirmed(number)))
        })
    });
    let letter = Letter::ToCaller(caller, begun.map(|(_, number, _)| number));
    if let Ok((ledger, number, false)) = begun {
        shard.writer.when_durable(Action::Reserved(ledger, number));
        post_when_durable(shard, letter);
    } else {
        cx.shared.letters.push(letter);
    }
}

/// Ends an open transaction, and tells its participants once that is durable.
pub fn end(
    shard: &mut Shard,
    ledger: LedgerId,
    id: TransactionId,
    ending: Ending,
    cx: &mut Context<impl Log, impl Events>,
) {
    match ending {
        Ending::Commit => cx.shared.stats.transactions_committed += 1,
        Ending::Abort => cx.shared.stats.transactions_aborted += 1,
    }
    let now = cx.now.time;
    for participant in edit(shard, ledger, cx, |coordinator, _| coordinator.end(id.number, ending, now)) {
        let letter = Letter::ToShard(participant, Note::Ended(id, ending));
        if probe::planted(Bug::AnnounceBeforeConfirmed) {
            cx.shared.letters.push(letter);
        } else {
            post_when_durable(shard, letter);
        }
    }
}

/// Aborts a transaction that its client has given up.
pub fn on_stranded(
    shard: &mut Shard,
    id: TransactionId,
    subject: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let (Some(ledger), Status::Open(_)) = (find_for(shard, id, subject), status(shard, id)) {
        probe::reached("transactions: one is aborted for its client");
        end(shard, ledger, id, Ending::Abort, cx);
    }
}

/// Tells a participant how a transaction stands.
pub fn on_query(shard: &mut Shard, id: TransactionId, query: Query, cx: &mut Context<impl Log, impl Events>) {
    let now = cx.now;
    if let Some(ledger) = find(shard, id.coordinator) {
        edit(shard, ledger, cx, |coordinator, shared| {
            coordinator.enlist(id.number, query.shard, &mut shared.budgets.transactions, now)
        });
    }
    let status = status(shard, id);
    let promises_nothing = matches!(status, Status::Open(_)) && !query.wants_proof;
    let letter = Letter::ToShard(query.shard, Note::Status(id, query, status));
    if promises_nothing {
        cx.shared.letters.push(letter);
    } else {
        post_when_durable(shard, letter);
    }
}

/// A participant has saved a commit.
pub fn on_report(
    shard: &mut Shard,
    id: TransactionId,
    from: ShardId,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(ledger) = find(shard, id.coordinator) {
        edit(shard, ledger, cx, |coordinator, _| coordinator.note_settled(id.number, from));
    }
}

/// Aborts what is overdue, and reminds the participants that have not reported.
pub fn tick(shard: &mut Shard, (index, ledger): (u64, LedgerId), cx: &mut Context<impl Log, impl Events>) {
    let now = cx.now;
    while let Some(number) = shard.table[ledger].coordinator.as_ref().and_then(|it| it.overdue(now.time)) {
        probe::reached("transactions: one times out");
        cx.shared.stats.transactions_timed_out += 1;
        end(shard, ledger, TransactionId { coordinator: index, number }, Ending::Abort, cx);
    }
    for (number, participant) in
        edit(shard, ledger, cx, |coordinator, shared| coordinator.review(&shared.tuning, now))
    {
        let note = Note::Ended(TransactionId { coordinator: index, number }, Ending::Commit);
        if !shard.is_swamped() {
            post_when_durable(shard, Letter::ToShard(participant, note));
        }
    }
}
