//! Carrying the refusals of Go's batches and acks over a deletion, as `quirks/former_uses.rs` describes.

use ledger::log::Log;
use ledger::{LedgerId, Level};
use records::TopicName;
use smol_str::SmolStr;

use crate::api::Events;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{FormerUse, Record};

/// The place in a shard's table that keeps what belongs to no topic.
const FIRST: LedgerId = LedgerId(1);

/// Has a topic refuse this subject's ambiguous batches.
pub fn note_sender(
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

/// Gives a new topic the refusals of its name.
pub fn on_topic_created(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let senders = shard.table[FIRST].former_uses.as_ref().map(|uses| uses.senders(&shard.table[ledger].name));
    senders.into_iter().flatten().for_each(|subject| note_sender(shard, ledger, subject, cx));
}

/// Gives a new subscription the refusal of its name.
pub fn on_subscribed(
    shard: &mut Shard,
    key: SubscriptionKey,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.table[FIRST]
        .former_uses
        .as_ref()
        .is_some_and(|uses| uses.has_acks(&shard.table[key.ledger].name, name))
    {
        shard.table.subscription(key).0.quirks.set_mixing(true);
        shard.writer.touch(key.ledger, cx.now);
    }
}

/// Forgets the former uses of a topic's name.
pub fn lift(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let name = shard.table[ledger].name.clone();
    if let Some(record) = shard.table[FIRST].former_uses.as_mut().and_then(|uses| uses.lift(&name)) {
        shard.writer.record(FIRST, &Record::Quirk(record), cx.now);
    }
}
