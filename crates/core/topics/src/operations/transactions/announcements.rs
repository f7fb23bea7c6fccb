//! Hearing that Go's client uses transactions on a topic, before any batch or ack of it can be mistaken for a plain one.
//!
//! `quirks/hidden_sends.rs` and `quirks/repeated_batch_acks.rs` say what is refused from then on.

use ledger::LedgerId;
use ledger::log::Log;
use message::TransactionId;
use records::TopicName;

use super::summed_acks;
use crate::api::Events;
use crate::api::transactions::{Announcer, Answer, Caller, Letter};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{Record, TransactionRecord};

/// Notes that a transaction is about to send to a topic. Its client is answered once a successor would know that too.
pub fn on_announcement(
    shard: &mut Shard,
    (caller, by): (Caller, Announcer),
    id: TransactionId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    let answer = Letter::ToCaller(caller, Ok(id.number));
    let name = TopicName::parse(name).ok().filter(|name| !cx.shared.policies.has_unmixed_batches(name));
    let Some(ledger) =
        name.and_then(|name| shard.table.find(&name)).filter(|&ledger| shard.table[ledger].is_persistent)
    else {
        return cx.shared.letters.push(answer);
    };
    let topic = &mut shard.table[ledger];
    if let Some(record) = topic.announcers.get_or_insert_default().add(by.subject) {
        topic.charge_transactions(&mut cx.shared.budgets.transactions);
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
    shard.writer.when_durable_soon(Action::Post(Box::new(answer)));
}

/// Notes that a transaction is about to ack on a subscription. That ack may be lost, so it cannot be left to say so itself.
pub fn on_acks_announced(
    shard: &mut Shard,
    (caller, answer): (Caller, Answer),
    topic: &str,
    subscription: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(ledger) = TopicName::parse(topic).ok().and_then(|name| shard.table.find(&name))
        && let Some(id) = shard.table[ledger].subscriptions.named(subscription).map(|it| it.id)
    {
        summed_acks::note(shard, SubscriptionKey { ledger, id }, cx);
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
}
