//! Keeping an operator's change to the topic that it was meant for.
//!
//! A request may arrive long after it was sent, when its caller has repeated it and gone on. So it names a condition,
//! which the owner checks in the same step as it acts. A deletion first *holds* each partition, and later deletes only
//! what it still holds. A hold is durable, so that no client gets in between the two through a takeover.

use ledger::log::Log;
use ledger::{LedgerId, Now};
use records::TopicName;
use records::intents::IntentId;

use crate::api::admin::{Condition, Mark, Outcome, Verb};
use crate::api::{Events, Role};
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::Record;

pub fn mark(shard: &mut Shard, topic: &TopicName, log: &impl Log) -> Mark {
    if let Some(ledger) = shard.table.find(topic) {
        super::latest::on_mark(shard, ledger);
    }
    let end = shard.table.find(topic).map_or(0, |ledger| shard.table[ledger].entries.chain.stored_end());
    Mark { generation: log.open_generation(), changes: shard.changes.count, end }
}

/// Whether the condition holds for this verb. If so the change is counted, so that no twin of the request passes too.
pub fn pass(shard: &mut Shard, topic: &TopicName, condition: Condition, verb: &Verb, log: &impl Log) -> bool {
    let mut topic = shard.table.find(topic).map(|ledger| &mut shard.table[ledger]);
    let mark = match condition {
        Condition::HeldFor(deletion) => return topic.is_some_and(|topic| topic.held_for == Some(deletion)),
        Condition::Unchanged(mark) => mark,
        Condition::Unused => unreachable!("`check_unused` says why that does not hold"),
    };
    let changed_at = match &topic {
        Some(topic) => topic.changed_at,
        None if verb.may_create_topic() => shard.changes.absent_at,
        None => 0,
    };
    if mark.generation != log.open_generation() || changed_at > mark.changes {
        return false;
    }
    if let Some(topic) = &mut topic
        && let Some(id) = subscription_of(verb).and_then(|name| Some(topic.subscriptions.named(name)?.id))
        && let Some(subscription) = topic.subscriptions.with_id(id)
    {
        if subscription.changed_at > mark.changes {
            return false;
        }
        subscription.changed_at = shard.changes.note();
    }
    if let Some(topic) = &mut topic
        && let Verb::ExpireAll { .. } = verb
    {
        if topic.subscriptions.iter().any(|each| each.durable && each.changed_at > mark.changes) {
            return false;
        }
        let change = shard.changes.note();
        topic.subscriptions.iter_mut().for_each(|each| each.changed_at = change);
    }
    if let Some(topic) = topic
        && matches!(
            verb,
            Verb::Hold { .. } | Verb::Unsubscribe { .. } | Verb::LimitUnacked(_) | Verb::AllowBatches
        )
    {
        topic.changed_at = shard.changes.note();
    }
    true
}

/// Whether a topic that the shard lacked at this mark may still be made on the catalogue's word.
pub fn may_create(shard: &Shard, mark: Mark, log: &impl Log) -> bool {
    mark.generation == log.open_generation() && shard.changes.absent_at <= mark.changes
}

/// The subscription that a verb moves, changes or deletes.
pub fn subscription_of(verb: &Verb) -> Option<&str> {
    if let Verb::Unsubscribe { name, .. }
    | Verb::SeekId { name, .. }
    | Verb::SeekTime { name, .. }
    | Verb::Expire { name, .. }
    | Verb::Skip { name, .. }
    | Verb::SkipBefore { name, .. }
    | Verb::SetProperties { name, .. } = verb.bare()
    {
        return Some(name);
    }
    None
}

/// Fails if clients use the topic, or its subscription of this name, or are expected back there.
pub fn check_unused(
    shard: &Shard,
    ledger: LedgerId,
    name: Option<&str>,
    cx: &Context<impl Log, impl Events>,
) -> Result<(), Outcome> {
    let topic = &shard.table[ledger];
    let subscriptions =
        || topic.subscriptions.iter().filter(|each| name.is_none_or(|name| each.name == name));
    let has_standby = cx.waitlist.standbys().iter().any(|standby| {
        let is_of = |name| matches!(&standby.attach.role, Role::Consumer(it) if it.subscription == name);
        standby.attach.topic == topic.name && name.is_none_or(is_of)
    });
    if has_standby
        || subscriptions().any(|each| !each.consumers.is_empty())
        || (name.is_none() && topic.has_producers_or_readers())
    {
        let clients = if name.is_some() { "consumers" } else { "clients" };
        return Err(Outcome::Refused(format!("it has {clients}; close them first, or force it")));
    }
    let mut all_expected_clients = subscriptions()
        .map(|each| &each.expected_clients)
        .chain(name.is_none().then_some(&topic.expected_clients));
    if all_expected_clients.any(|each| each.is_awaited(cx.now.time)) {
        return Err(Outcome::ClientsAwaited);
    }
    Ok(())
}

pub fn hold(shard: &mut Shard, ledger: LedgerId, deletion: IntentId, now: Now) {
    shard.table[ledger].held_for = Some(deletion);
    shard.writer.record(ledger, &Record::Held(Some(deletion.0)), now);
}

pub fn release(shard: &mut Shard, ledger: LedgerId, now: Now) {
    if shard.table[ledger].held_for.take().is_some() {
        shard.writer.record(ledger, &Record::Held(None), now);
    }
}
