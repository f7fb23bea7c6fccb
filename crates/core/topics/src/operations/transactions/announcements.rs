//! Keeping a transaction's message from being stored as a plain one. `quirks/hidden_sends.rs` has the rule.

use ledger::log::Log;
use ledger::{LedgerId, Time};
use message::{Metadata, TransactionId};
use records::TopicName;

use super::{queries, sends};
use crate::api::transactions::{Announcer, Caller, Fault, Letter};
use crate::api::{Address, Events, Request};
use crate::log::Action;
use crate::participant::Membership;
use crate::quirks::{BatchFate, SuspectBatch};
use crate::shard::Shard;
use crate::shared::{Context, Party, Producer, Shared};
use crate::stored::{Record, Sighting, TransactionRecord};
use crate::topic::Topic;

pub const MAY_HIDE: &str = "these sends have failed, because a batch of them may have a transaction's message, \
     which this client does not mark; create producers that send in transactions with DisableBatching, and give one \
     that never does the property unmixed-batches=true";

/// Notes that a transaction is about to send to a topic. Its client is answered once a successor would know that too.
pub fn on_announcement(
    shard: &mut Shard,
    (caller, by): (Caller, Announcer),
    id: TransactionId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    let name = TopicName::parse(name).ok().filter(|name| !cx.shared.policies.has_unmixed_batches(name));
    let Some(ledger) =
        name.and_then(|name| shard.table.find(&name)).filter(|&ledger| shard.table[ledger].is_persistent)
    else {
        return cx.shared.letters.push(Letter::ToCaller(caller, Ok(id.number)));
    };
    queries::find_out(shard, id, false, cx);
    let share = shard.participant(cx.log).share(id, cx.now);
    if share.has_ended() {
        return cx.shared.letters.push(Letter::ToCaller(caller, Err(Fault::Aborted)));
    }
    share.add_ledger(ledger);
    let announcements = shard.table[ledger].announcements.get_or_insert_default();
    if let Some(record) = announcements.add(id, by, cx.now.time, &mut cx.shared.budgets.transactions) {
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
    shard.writer.when_durable_soon(Action::Post(Box::new(Letter::ToCaller(caller, Ok(id.number)))));
}

/// Looks at a send to a topic with announcements. Returns whether it must join its producer's queue.
#[inline(never)]
pub fn on_send(
    shard: &mut Shard,
    (address, ledger, producer): (Address, LedgerId, Producer),
    metadata: &Metadata,
    has_waited: bool,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let (topic, now) = (&mut shard.table[ledger], cx.now.time);
    let must_wait =
        !has_waited && judge(topic, (address, producer), metadata, (now, now), cx.shared) != BatchFate::Pass;
    let news = Membership::of(metadata).and_then(|Membership { id, is_doubtful }| {
        let sighting = if is_doubtful { Sighting::InBatch } else { Sighting::Alone };
        let name = &topic.producers.names.get(producer.name)?.text;
        topic.announcements.as_mut()?.sight(id, name, cx.shared.connections.client(address.client), sighting)
    });
    let participant = shard.participant(cx.log);
    if must_wait {
        participant.suspects.insert(address);
    }
    if (must_wait || news.is_some()) && !participant.suspects.is_empty() {
        participant.tick_at = now;
    }
    if let Some(record) = news {
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
    must_wait
}

/// What becomes of the first request in a producer's queue.
pub fn judge_queued(shard: &mut Shard, address: Address, now: Time, shared: &Shared) -> BatchFate {
    let Some(participant) = &shard.participant else { return BatchFate::Pass };
    let queued = &participant.queues[&address][0];
    if let Request::Send(_, Ok(body)) = &queued.request
        && let Some(attached) = shard.roster.get(address).map(|handle| &shared.attachments[handle])
        && let Party::Producer(producer) = attached.party
        && shard.table[attached.ledger].announcements.is_some()
        && let Ok(metadata) = body.metadata()
    {
        let topic = &mut shard.table[attached.ledger];
        return judge(topic, (address, producer), &metadata, (queued.since, now), shared);
    }
    BatchFate::Pass
}

fn judge(
    topic: &mut Topic,
    (address, producer): (Address, Producer),
    metadata: &Metadata,
    (arrived, now): (Time, Time),
    shared: &Shared,
) -> BatchFate {
    let client = shared.connections.client(address.client);
    if metadata.message_count() > 1
        && client.hides_transactions()
        && !sends::is_unmixed(producer, topic, shared)
        && let Some(announcements) = &mut topic.announcements
        && let Some(name) = topic.producers.names.get(producer.name)
    {
        let label = Membership::of(metadata).map(|member| member.id);
        let has_absentees = topic.expected_clients.is_awaited(now);
        return announcements.judge(
            &SuspectBatch {
                client,
                producer: &name.text,
                first_request: producer.first_request.into(),
                label,
                has_absentees,
                arrived,
            },
            now,
        );
    }
    BatchFate::Pass
}

/// Forgets the announcements of transactions that were aborted long ago.
pub fn expire(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    while let Some(&(until, ledger, id)) = shard.participant(cx.log).lingering.front()
        && until <= cx.now.time
    {
        shard.participant(cx.log).lingering.pop_front();
        if shard.table[ledger].forget_announcement(id) {
            shard.writer.record(ledger, &Record::Transaction(TransactionRecord::Announced(id, None)), cx.now);
        }
    }
}
