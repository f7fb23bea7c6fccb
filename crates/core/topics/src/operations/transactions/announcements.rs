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
use crate::operations::former_uses::{self, note_sender, remember};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{FormerUse, Record, TransactionRecord};

/// Notes that a transaction is about to send to a topic. Its client is answered once a successor would know that too.
pub fn on_announcement(
    shard: &mut Shard,
    (caller, by): (Caller, Announcer),
    id: TransactionId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    let answer = Ok(id.number);
    let is_guarded = |name: &TopicName| name.is_persistent() && !cx.shared.policies.has_unmixed_batches(name);
    let Some(name) = TopicName::parse(name).ok().filter(is_guarded) else {
        return cx.shared.letters.push(Letter::ToCaller(caller, answer));
    };
    match shard.table.find(&name) {
        Some(ledger) => note_sender(shard, ledger, by.subject, cx),
        None => remember(shard, &name, FormerUse::Sends(by.subject), cx),
    }
    shard.writer.when_durable_soon(Action::Post(Box::new(Letter::ToCaller(caller, answer))));
}

/// Notes that a transaction is about to ack on a subscription. That ack may be lost, so it cannot be left to say so itself.
pub fn on_acks_announced(
    shard: &mut Shard,
    (caller, answer): (Caller, Answer),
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
            None => remember(shard, &topic, FormerUse::acks(subscription), cx),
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
    former_uses::lift(shard, ledger, cx);
}
