//! Creating topics and subscriptions, and removing subscriptions. Each change is recorded in the state ledger.

use ledger::log::Log;
use ledger::{LedgerId, Now};
use records::TopicName;

use super::{bookmarks, earlier_tables, feed_life, former_uses, heirs, indices};
use crate::api::admin::Outcome;
use crate::api::{Event, Events, Refusal, RefusalKind};
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{FormerUse, Record};
use crate::subscription::{Asker, Properties, Subscription};

/// The ledger of a topic, which is created if it is new and there is room for it. Nothing is appended to it before
/// that is confirmed, since no attach is answered before.
pub fn topic_for(
    shard: &mut Shard,
    name: &TopicName,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<LedgerId, Refusal> {
    if let Some(ledger) = shard.table.find(name) {
        return Ok(ledger);
    }
    let Some(ordinal) = shard.table.next_ordinal(shard.id, cx.shared.shards) else {
        let reason = format!(
            "shard {} has as many topics as message IDs can tell apart; delete one, or choose another name",
            shard.id
        );
        return Err(RefusalKind::NotAllowed.because(reason));
    };
    let is_feeds = cx.shared.sharding.is_feeds(name);
    if is_feeds {
        feed_life::check_overlap(shard, name)?;
    }
    shard.topic_budget.check(name, &mut cx.shared.budgets)?;
    let ledger = shard.table.create(name.clone(), ordinal);
    let topic = &mut shard.table[ledger];
    topic.changed_at = shard.changes.note();
    topic.charge = Some(shard.topic_budget.take(name, &mut cx.shared.budgets));
    topic.entries.chain.set_tag(topic.ordinal, shard.id, cx.shared.shards);
    shard.writer.record(ledger, &Record::Created(name.clone()), cx.now);
    if let Some(record) = Record::ordinal_of(topic) {
        shard.writer.record(ledger, &record, cx.now);
    }
    if shard.table.len() == 1 {
        earlier_tables::judge_starts(shard, cx);
    }
    if cx.shared.tuning.indexes_new_topics && name.is_persistent() {
        // Until the upgrade is finalized no client can go by indices, and the first that does will begin the count.
        let end = shard.table[ledger].entries.chain.stored_end();
        _ = indices::count(shard, ledger, end..end, cx);
    }
    feed_life::on_created(shard, ledger, is_feeds, cx.now);
    heirs::on_created(shard, ledger, cx);
    former_uses::on_topic_created(shard, ledger, cx);
    cx.shared.stats.topics += 1;
    Ok(ledger)
}

/// Whether an attach that the catalogue has admitted must wait until its topic, which this may create, has its
/// [inheritance](heirs). A topic for which there is no room refuses the attach by itself.
pub fn awaits_inheritance(
    shard: &mut Shard,
    name: &TopicName,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    heirs::is_suspect(name, cx)
        && topic_for(shard, name, cx).is_ok_and(|ledger| shard.table[ledger].awaits_inheritance)
}

/// Adds a subscription whose name is new to its topic.
pub fn create_subscription(
    shard: &mut Shard,
    ledger: LedgerId,
    name: &str,
    durable: bool,
    start: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> SubscriptionKey {
    let topic = &mut shard.table[ledger];
    let mut id = topic.subscriptions.next_id();
    if probe::planted(probe::Bug::SkipSubscriptionId) {
        id = id.next();
    }
    // On a non-persistent topic, a consumer gets only what is published while it is there.
    let (durable, start) =
        if topic.name.is_persistent() { (durable, start) } else { (false, topic.entries.chain.stored_end()) };
    let mut subscription = Subscription::new(id, name.into(), durable);
    subscription.rewind(start);
    subscription.quirks.on_creation();
    subscription.changed_at = shard.changes.note();
    subscription.charge_to(topic.name.namespace(), &mut cx.shared.budgets);
    topic.subscriptions.add(subscription);
    if durable {
        shard.writer.record(ledger, &Record::Subscribed(id, name.into()), cx.now);
        shard.writer.touch(topic.ledger, cx.now);
        bookmarks::forget(shard, ledger, name, cx.now);
        former_uses::on_subscribed(shard, SubscriptionKey { ledger, id }, name, cx);
    }
    SubscriptionKey { ledger, id }
}

/// As in Pulsar, a subscription takes the properties of the first consumer that brings any.
pub fn adopt_properties(
    shard: &mut Shard,
    key: SubscriptionKey,
    properties: Properties,
    cx: &mut Context<impl Log, impl Events>,
) {
    let subscription = shard.table.subscription(key).0;
    if subscription.properties.is_empty() && !properties.is_empty() {
        set_properties(shard, key, properties, cx);
    }
}

/// Replaces a subscription's properties.
pub fn set_properties(
    shard: &mut Shard,
    key: SubscriptionKey,
    properties: Properties,
    cx: &mut Context<impl Log, impl Events>,
) {
    let subscription = shard.table.subscription(key).0;
    if subscription.durable {
        shard.writer.record(key.ledger, &Record::Properties(key.id, properties.pairs()), cx.now);
    }
    subscription.set_properties(properties);
}

/// Removes a subscription that has no consumers, if it is still there.
pub fn remove_subscription(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    let Some(mut subscription) = shard.table[key.ledger].subscriptions.remove(key.id) else { return };
    subscription.dispatcher.fetchers_mut().for_each(|fetcher| fetcher.cancel(&mut shard.reads, cx));
    match subscription.seek.asker() {
        Some(Asker::Client(address, request_id)) => {
            cx.events.emit(address, Event::Refused(request_id, Refusal::not_attached()))
        }
        Some(Asker::Relay(id) | Asker::Operator(id)) => {
            cx.shared.outcomes.push((id, Outcome::NoSubscription))
        }
        None => {}
    }
    if subscription.durable {
        shard.writer.record(key.ledger, &Record::Unsubscribed(key.id), cx.now);
    }
    if subscription.quirks.may_mix_acks() {
        let topic = shard.table[key.ledger].name.clone();
        former_uses::remember(shard, &topic, FormerUse::acks(&subscription.name), cx);
    }
}

/// A durable subscription has been deleted from a topic that stays. A first partition remembers that for later growths.
pub fn note_former_subscription(shard: &mut Shard, ledger: LedgerId, name: &str, now: Now) {
    let topic = &mut shard.table[ledger];
    if topic.name.partition_index() == Some(0) && !topic.unsubscribed.may_have(name) {
        let added = crate::api::FormerNames::of(name);
        topic.unsubscribed.add(&added);
        shard.writer.record(ledger, &Record::FormerSubscriptions(added), now);
    }
}
