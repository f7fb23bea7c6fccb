//! Attaching consumers. The first consumer of a subscription creates it.

use std::time::Duration;

use budget::Limit;
use ledger::WallTime;
use ledger::log::Log;

use super::readers::Arrival;
use super::{bookmarks, create, detach, epochs, seek, seekers, unload};
use crate::api::{
    Address, Attach, ClientId, ConsumerOptions, Event, Events, Handle, Mark, NAME_BYTES_MAX, Refusal,
    RefusalKind, StartAt, SubscriptionKind,
};
use crate::entries::Offset;
use crate::settings::RECONNECTION;
use crate::shard::Shard;
use crate::shared::{Context, Demand, Identity, SubscriptionKey};
use crate::subscription::{
    Consumer, KeyRanges, Opening, Properties, STORED_BYTE, Search, SecondAttach, Subscription,
};
use crate::topic::{Obstacle, Topic};

/// Stops delivering to a consumer whose client has repeated its attach, and so has dropped what it was sent before.
pub fn note_repeat(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    if let Some(handle) = shard.roster.get(address)
        && let Some(key) = cx.shared.attachments.subscription_of(handle)
    {
        shard.table.subscription(key).0.consumer(handle).welcomed = false;
    }
}

/// For so many earlier answers at most a grant is awaited. A consumer without a queue heeds none, so its count would only grow.
const EARLIER_ANSWERS_MAX: u8 = 3;

/// Go's client holds an ack back for 100 ms, and meanwhile drops that message if it comes again.
const GATHERED_ACKS: Duration = Duration::from_millis(150);

/// Checks a consumer, and finds or creates its subscription.
pub fn admit_consumer(
    shard: &mut Shard,
    attach: &Attach,
    request: &ConsumerOptions,
    demand: Demand,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(SubscriptionKey, Consumer), Obstacle> {
    let earlier = shard.roster.get(attach.address).and_then(|handle| {
        let consumer =
            shard.table.subscription(cx.shared.attachments.subscription_of(handle)?).0.consumer(handle);
        Some((consumer.is_sent_back, consumer.unheeded_answers, consumer.may_have_lost_grants))
    });
    let was_sent_back = earlier.is_some_and(|(is_sent_back, ..)| is_sent_back);
    // A client that subscribes again has dropped what it had been sent, and grants its permits anew.
    detach::remove_attachment(shard, attach.address, cx);
    let (ranges, properties) = validate(attach, request)?;
    let ledger = create::topic_for(shard, &attach.topic, cx)?;
    let reader = Arrival::of(attach, request, cx.shared);
    if let Some(reader) = &reader {
        reader.check_room(&shard.table[ledger], cx.shared)?;
        reader.check_start(&shard.table[ledger], cx.now.time)?;
        reader.check_drained(shard, ledger, cx.now)?;
        let topic = &shard.table[ledger];
        let is_kept = |it: &&Subscription| !it.durable && it.consumers.is_empty() && !it.is_shared();
        if let Some(kept) = topic.subscriptions.named(&request.subscription).filter(is_kept)
            && !reader.may_be_awaited(topic)
        {
            let key = SubscriptionKey { ledger, id: kept.id };
            create::remove_subscription(shard, key, cx);
        }
    }
    let topic = &shard.table[ledger];
    let seeker = Identity::of(attach, request, &cx.shared.connections).place.filter(|_| request.durable);
    let sought = seeker.and_then(|seeker| seekers::start_of(topic, seeker, request));
    if let Some((seeker, start)) = seeker.zip(sought) {
        let existing = topic.subscriptions.named(&request.subscription);
        let floor = existing.map_or_else(|| start_of(request, topic), |it| it.cursor.floor());
        seekers::check_start(shard, ledger, seeker, start, floor, cx)?;
    }
    let topic = &shard.table[ledger];
    let existing = topic.subscriptions.named(&request.subscription);
    if !properties.is_empty() && existing.is_none_or(|subscription| subscription.properties.is_empty()) {
        cx.shared.budgets.admit(
            topic.name.namespace(),
            properties.bytes() * STORED_BYTE,
            demand.min(Demand::Claimed),
        )?;
    }
    // A durable consumer's place is kept from its seek until it has heard the answer to an attach.
    let mut has_just_sought = seeker.is_some_and(|seeker| topic.places.get(seeker).is_some());
    let partition = topic.name.partition_index();
    let unacked_max = topic.subscriptions.unacked_max(&cx.shared.tuning);
    let key = match existing {
        Some(subscription) => {
            admit(subscription, request, &ranges, request.durable && topic.name.is_persistent())?;
            if subscription.consumers.len() >= cx.shared.tuning.budgets.consumers_per_subscription {
                let reason = format!("{} has too many consumers; close some", subscription.name);
                let message = cx.shared.budgets.refusal(Limit::ConsumersPerSubscription, &reason);
                return Err(RefusalKind::ConsumerBusy.because(message).into());
            }
            let key = SubscriptionKey { ledger, id: subscription.id };
            let floor = subscription.cursor.floor();
            has_just_sought |=
                reader.as_ref().and_then(|it| it.doubts_acks_from(topic, floor)) == Some(floor);
            let wanted = reader.as_ref().and_then(|it| it.unfinished_from(topic, start_of(request, topic)));
            if let Some(wanted) = wanted.filter(|&it| subscription.is_shared() && it < subscription.began_at)
            {
                go_back(shard, key, wanted, cx);
            }
            key
        }
        None => {
            topic.check_room_for_subscription(&request.subscription, demand, cx.shared)?;
            let search = (request.rollback_seconds > 0 && !request.durable).then(|| {
                let time = cx.now.wall.0.saturating_sub(request.rollback_seconds.saturating_mul(1000));
                Search::for_rollback(WallTime(time), &topic.entries)
            });
            let chain = &topic.entries.chain;
            let asked = search.as_ref().map_or(start_of(request, topic), |search| search.earliest(chain));
            let resumed = reader.as_ref().and_then(|reader| reader.resumption(topic, asked));
            let start = resumed.unwrap_or(asked);
            let may_have_sought = reader.as_ref().is_some_and(|reader| reader.may_have_just_sought(topic));
            let doubted = reader.as_ref().and_then(|reader| reader.doubts_acks_from(topic, start));
            let key =
                create::create_subscription(shard, ledger, &request.subscription, request.durable, start, cx);
            let subscription = shard.table.subscription(key).0;
            subscription.search = search.filter(|_| resumed.is_none());
            subscription.began_at = start;
            subscription.may_lack_its_quiet = may_have_sought;
            subscription.unsent_since_seek = doubted.unwrap_or(Offset::MAX);
            has_just_sought |= doubted == Some(start);
            key
        }
    };

    if has_just_sought {
        let subscription = shard.table.subscription(key).0;
        subscription.quiet_until = subscription.quiet_until.max(cx.now.time + GATHERED_ACKS);
    }
    create::adopt_properties(shard, key, properties, cx);
    let mut consumer = Consumer::new(attach.address, request, ranges, partition, unacked_max);
    consumer.place = seeker;
    if earlier.is_some() || request.mark.is_some() {
        let who = (attach.address.attachment, request.subscription.as_str(), request.name.as_str());
        // The attachment that this one replaces knows best. What is noted may be from a connection that broke long ago.
        let noted = cx.shared.unheeded.take(who);
        let (_, answers, may_be_lost) = earlier.unwrap_or((false, noted, true));
        consumer.unheeded_answers = answers.min(EARLIER_ANSWERS_MAX);
        consumer.may_have_lost_grants = answers > 0 && may_be_lost;
    }
    if request.kind != SubscriptionKind::Shared
        && (request.durable || reader.is_some())
        && cx.shared.connections.habits(attach.address.client).heeds_early_eviction
    {
        // A new consumer could hang if it were evicted so early, and only a mark tells it from one that returns.
        consumer.new_mark = request.mark.is_none().then(|| Mark::Plain.into());
        consumer.is_sent_back = request.mark.is_some() && !was_sent_back;
    }
    if let Some(reader) = reader {
        reader.settle(shard, key, &mut consumer, cx);
    }
    if let Some(start) = sought {
        seekers::settle(&mut consumer, start, request);
    }
    Ok((key, consumer))
}

/// Takes a shared subscription back to what a returning consumer had not finished. It ended while all its consumers were
/// away, and the first to return has begun it anew where that one had got to.
fn go_back(shard: &mut Shard, key: SubscriptionKey, wanted: Offset, cx: &mut Context<impl Log, impl Events>) {
    shard.table.subscription(key).0.kept_until = cx.now.time + RECONNECTION;
    detach::evict_consumers(shard, key, cx);
    let subscription = shard.table.subscription(key).0;
    subscription.reset(wanted);
    subscription.began_at = wanted;
}

/// Adds a consumer that has been admitted to its subscription.
pub fn add_consumer(
    shard: &mut Shard,
    key: SubscriptionKey,
    mut consumer: Consumer,
    kind: SubscriptionKind,
    cx: &mut Context<impl Log, impl Events>,
) {
    cx.shared.errands.forget(consumer.address);
    let (subscription, chain) = shard.table.subscription(key);
    let was_active = subscription.active();
    subscription.kept_until = Default::default();
    subscription.lone_seeker = None;
    let is_alone = subscription.consumers.is_empty() && !subscription.attendance.is_awaited(cx.now.time);
    if consumer.start.is_some() || is_alone {
        subscription.absent_start.set(consumer.start.as_deref().copied());
    }
    consumer.habits = cx.shared.connections.habits(consumer.address.client);
    consumer.host_that_sorts = cx.shared.connections.host_that_sorts(consumer.address.client);
    consumer.epoch_doubt = epochs::doubt(subscription, &consumer, chain.end());
    if subscription.may_lack_its_quiet && consumer.seeks_with_siblings() {
        seek::await_other_seeks(subscription, cx.now.time);
    }
    subscription.attach(consumer, kind);
    subscription.announce_change(was_active, cx.events);
    if subscription.skip_watch.is_unsaved() {
        shard.writer.touch(key.ledger, cx.now);
    }
    cx.shared.stats.consumers += 1;
    shard.agenda.wake(key.ledger);
}

/// Answers its attach, now that its subscription is durable.
pub fn welcome_consumer(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    request_id: u64,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(key) = cx.shared.attachments.subscription_of(handle) else {
        cx.events.emit(address, Event::Refused(request_id, Refusal::overtaken()));
        return;
    };
    let subscription = shard.table.subscription(key).0;
    subscription.welcome(handle);
    if subscription.kind != SubscriptionKind::Shared && subscription.consumer(handle).habits.attaches_twice {
        let second_attach = SecondAttach::new(cx.now.time, subscription.awaits_return());
        subscription.consumer(handle).second_attach = Some(second_attach.into());
    }
    let consumer = subscription.consumer(handle);
    consumer.unheeded_answers =
        consumer.unheeded_answers.saturating_add(consumer.habits.attaches_twice.into());
    if consumer.is_sent_back {
        cx.events.emit(address, Event::Evicted(None));
    }
    let answer = match subscription.consumer(handle) {
        Consumer { new_mark: Some(mark), name, .. } => Event::Marked(request_id, name, **mark),
        _ => Event::Done(request_id),
    };
    cx.events.emit(address, answer);
    if subscription.kind == SubscriptionKind::Failover {
        cx.events.emit(address, Event::Active(subscription.active() == Some(handle)));
    }
    if let Some(Opening::AskAgain) = subscription.consumer(handle).opening {
        unload::evict_after_quiet(shard, key, |other| other == address, cx.now.time);
    }
    shard.agenda.wake(key.ledger);
}

/// Checks all that does not depend on the topic's state.
pub fn validate(attach: &Attach, request: &ConsumerOptions) -> Result<(KeyRanges, Properties), Refusal> {
    if request.subscription.is_empty() || request.subscription.len().max(request.name.len()) > NAME_BYTES_MAX
    {
        let message =
            format!("a subscription needs a name, and names may have {NAME_BYTES_MAX} bytes at most");
        return Err(RefusalKind::NotAllowed.because(message));
    }
    let ranges = request
        .key_ranges
        .as_deref()
        .map_or(Ok(KeyRanges::default()), KeyRanges::new)
        .map_err(|error| RefusalKind::KeysUnavailable.because(error.to_string()))?;
    let pairs = request.subscription_properties.iter().map(|(name, value)| (name.as_str(), value.as_str()));
    let properties =
        Properties::new(pairs).map_err(|error| RefusalKind::NotAllowed.because(error.to_string()))?;
    if request.reads_compacted && !attach.topic.is_persistent() {
        let message = "read_compacted is set, but a non-persistent topic has no past to read";
        return Err(RefusalKind::NotAllowed.because(message));
    }
    Ok((ranges, properties))
}

/// Checks that a consumer can join those that a subscription has.
fn admit(
    subscription: &Subscription,
    request: &ConsumerOptions,
    ranges: &KeyRanges,
    durable: bool,
) -> Result<(), Obstacle> {
    let Subscription { name, kind, consumers, .. } = subscription;
    if subscription.durable != durable {
        let message =
            format!("{name} cannot be both a durable subscription and a reader; choose another name");
        return Err(RefusalKind::NotAllowed.because(message).into());
    }
    let clashes = *kind == SubscriptionKind::Exclusive || *kind != request.kind;
    let rivals = consumers.iter().filter(|consumer| clashes || !consumer.tolerates(request, ranges));
    let rivals: Vec<ClientId> = rivals.map(|consumer| consumer.address.client).collect();
    let (error, message) = match (rivals.is_empty(), clashes) {
        (true, _) => return Ok(()),
        (false, true) => {
            (RefusalKind::ConsumerBusy, format!("{name} already has a consumer of type {kind:?}"))
        }
        (false, false) => (
            RefusalKind::KeysUnavailable,
            format!("another consumer of {name} has some of these keys, or another Key_Shared policy"),
        ),
    };
    Err(Obstacle::Rivals(rivals, error.because(message)))
}

/// Where a new subscription starts.
fn start_of(request: &ConsumerOptions, topic: &Topic) -> Offset {
    let chain = &topic.entries.chain;
    match request.start {
        StartAt::Id(id) => chain.offset_from(id.ledger, id.entry),
        StartAt::Earliest => chain.start().offset,
        StartAt::Latest if request.durable => bookmarks::latest(topic, &request.subscription),
        StartAt::Latest => chain.end(),
    }
}
