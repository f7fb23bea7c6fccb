//! Hearing that Go's client uses transactions on a topic, before any batch or ack of it can be mistaken for a plain one.
//!
//! `quirks/hidden_sends.rs` and `quirks/repeated_batch_acks.rs` say what is refused from then on.

use ledger::log::Log;
use ledger::{LedgerId, Level};
use message::TransactionId;
use records::TopicName;
use smol_str::SmolStr;

use super::summed_acks;
use crate::api::Events;
use crate::api::transactions::{Announcer, Answer, Caller, Fault, Letter};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{FormerUse, Record, TransactionRecord};

/// The place in a shard's table that keeps what belongs to no topic.
const FIRST: LedgerId = LedgerId(1);

/// Notes that a transaction is about to send to a topic. Its client is answered once a successor would know that too.
pub fn on_announcement(
    shard: &mut Shard,
    (caller, by): (Caller, Announcer),
    id: TransactionId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    let mut answer = Ok(id.number);
    let is_guarded = |name: &TopicName| name.is_persistent() && !cx.shared.policies.has_unmixed_batches(name);
    let Some(name) = TopicName::parse(name).ok().filter(is_guarded) else {
        return cx.shared.letters.push(Letter::ToCaller(caller, answer));
    };
    match shard.table.find(&name) {
        Some(ledger) => note_sender(shard, ledger, by.subject, cx),
        None => answer = remember_absent(shard, &name, FormerUse::Sends(by.subject), cx).and(answer),
    }
    shard.writer.when_durable_soon(Action::Post(Box::new(Letter::ToCaller(caller, answer))));
}

fn note_sender(
    shard: &mut Shard,
    ledger: LedgerId,
    subject: SmolStr,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    if let Some(record) = topic.announcers.get_or_insert_default().add(subject) {
        topic.charge_transactions(&mut cx.shared.budgets.transactions);
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
}

/// Notes that a transaction is about to ack on a subscription. That ack may be lost, so it cannot be left to say so itself.
pub fn on_acks_announced(
    shard: &mut Shard,
    (caller, mut answer): (Caller, Answer),
    topic: &str,
    subscription: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Ok(topic) = TopicName::parse(topic) {
        let key = shard.table.find(&topic).and_then(|ledger| {
            Some(SubscriptionKey { ledger, id: shard.table[ledger].subscriptions.named(subscription)?.id })
        });
        match key {
            Some(key) => summed_acks::note(shard, key, cx),
            None => answer = remember_absent(shard, &topic, FormerUse::acks(subscription), cx).and(answer),
        }
    }
    shard.writer.when_durable_soon(Action::Post(Box::new(Letter::ToCaller(caller, answer))));
}

/// Lifts both refusals, at an operator's word that no such client still has a message of a transaction in hand.
pub fn forget(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let topic = &mut shard.table[ledger];
    topic.subscriptions.iter_mut().for_each(|subscription| subscription.quirks.set_mixing(false));
    if topic.announcers.take().is_some() {
        shard.writer.record(ledger, &Record::Transaction(TransactionRecord::AnnouncersForgotten), cx.now);
    }
    shard.writer.touch(ledger, cx.now);
    let name = shard.table[ledger].name.clone();
    if let Some(record) = shard.table[FIRST].former_uses.as_mut().and_then(|uses| uses.lift(&name)) {
        shard.writer.record(FIRST, &Record::Quirk(record), cx.now);
    }
}

/// Keeps the refusals of a topic that is being deleted for the next one of its name.
pub fn on_topic_deleted(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let topic = &shard.table[ledger];
    let subjects: Vec<_> = topic.announcers.iter().flat_map(|all| all.subjects()).cloned().collect();
    let name = topic.name.clone();
    subjects.into_iter().for_each(|subject| remember(shard, &name, FormerUse::Sends(subject), cx));
}

/// Keeps a use for the topic or the subscription that will next have its name. Level 1 cannot store that.
pub fn remember(
    shard: &mut Shard,
    topic: &TopicName,
    former: FormerUse,
    cx: &mut Context<impl Log, impl Events>,
) {
    if cx.shared.level >= Level::TWO
        && let Some(first) = shard.table.get_mut(FIRST)
        && let Some(record) = first.former_uses.get_or_insert_default().add(topic, former)
    {
        shard.writer.record(FIRST, &Record::Quirk(record), cx.now);
    }
}

/// The same for a name that is announced after its deletion, by a client that is about to make it anew.
fn remember_absent(
    shard: &mut Shard,
    topic: &TopicName,
    former: FormerUse,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Fault> {
    let uses = shard.table.get(FIRST).and_then(|first| first.former_uses.as_ref());
    if uses.is_some_and(|uses| !uses.has_room() && !uses.of(topic).any(|known| *known == former)) {
        return Err(Fault::TooMany);
    }
    remember(shard, topic, former, cx);
    Ok(())
}

/// Gives a new topic the refusals of its name.
pub fn on_topic_created(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    for former in former_uses(shard, ledger).cloned().collect::<Vec<_>>() {
        if let FormerUse::Sends(subject) = former {
            note_sender(shard, ledger, subject, cx);
        }
    }
}

/// Gives a new subscription the refusal of its name.
pub fn on_subscribed(
    shard: &mut Shard,
    key: SubscriptionKey,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    if former_uses(shard, key.ledger).any(|former| *former == FormerUse::acks(name)) {
        summed_acks::note(shard, key, cx);
    }
}

fn former_uses(shard: &Shard, ledger: LedgerId) -> impl Iterator<Item = &FormerUse> {
    shard.table[FIRST].former_uses.iter().flat_map(move |uses| uses.of(&shard.table[ledger].name))
}
