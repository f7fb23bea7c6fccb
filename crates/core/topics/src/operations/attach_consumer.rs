//! Attaching consumers. The first consumer of a subscription creates it.

use std::ops::Range;

use budget::Limit;
use ledger::log::Log;
use ledger::{LedgerId, WallTime};

use super::views;
use super::{bookmarks, create, detach, kept_start, quiet_eviction, readers};
use crate::api::{
    Address, Attach, ClientId, ConsumerOptions, Event, Events, Handle, MessageId, NAME_BYTES_MAX, Refusal,
    RefusalKind, StartAt, SubscriptionKind,
};
use crate::entries::Offset;
use crate::places::PLACE_BYTES;
use crate::quirks::ConsumerQuirks;
use crate::quirks::{ArrivingReader, EarlierAnswers, GATHERED_ACKS, Joining};
use crate::settings::{RECONNECTION, STORED_BYTE};
use crate::shard::Shard;
use crate::shared::{Context, Demand, Shared, SubscriptionKey};
use crate::stored::ReaderKey;
use crate::stored::View;
use crate::subscription::{Consumer, KeyRanges, Properties, Search, Subscription};
use crate::topic::{Obstacle, Topic};

/// Stops delivering to a consumer whose client has repeated its attach, and so has dropped what it was sent before.
pub fn note_repeat(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    if let Some(handle) = shard.roster.get(address)
        && let Some(key) = cx.shared.attachments.subscription_of(handle)
    {
        shard.table.subscription(key).0.consumers.with_handle(handle).welcomed = false;
    }
}

/// Ends the attachment that this attach repeats, and returns what that leaves to it. A client that subscribes again has
/// dropped what it had been sent, and grants its permits anew.
fn replace_attachment(
    shard: &mut Shard,
    attach: &Attach,
    request: &ConsumerOptions,
    cx: &mut Context<impl Log, impl Events>,
) -> Option<EarlierAnswers> {
    if let Some((address, earlier)) = sent_back_from_elsewhere(shard, attach, request, cx.shared) {
        detach::detach(shard, address, cx);
        // The last word on that connection was a success. Go's client no longer listens for this consumer there.
        cx.events.emit(address, Event::Evicted(None));
        return Some(earlier.on_another_connection());
    }
    let earlier = shard.roster.get(attach.address).and_then(|handle| {
        let subscription = shard.table.subscription(cx.shared.attachments.subscription_of(handle)?).0;
        Some(subscription.consumers.with_handle(handle).quirks.earlier_answers())
    });
    detach::remove_attachment(shard, attach.address, cx);
    earlier
}

/// The same consumer's attachment on another connection, if it was told there to attach once more. Go's client takes the
/// doors of its service URL in turn, and has a connection through each.
fn sent_back_from_elsewhere(
    shard: &Shard,
    attach: &Attach,
    request: &ConsumerOptions,
    shared: &Shared,
) -> Option<(Address, EarlierAnswers)> {
    if request.mark.is_none() || shard.roster.get(attach.address).is_some() {
        return None;
    }
    let who = |address: Address| {
        let client = shared.connections.client(address.client);
        (address.attachment, client.host, client.subject.clone())
    };
    let subscription =
        shard.table[shard.table.find(&attach.topic)?].subscriptions.named(&request.subscription)?;
    let namesakes =
        subscription.consumers.iter().filter(|other| other.welcomed && other.name == request.name);
    namesakes
        .map(|other| (other.address, other.quirks.earlier_answers()))
        .find(|&(address, earlier)| earlier.was_sent_back && who(address) == who(attach.address))
}

/// Checks a consumer, and finds or creates its subscription.
pub fn admit_consumer(
    shard: &mut Shard,
    attach: &Attach,
    request: &ConsumerOptions,
    demand: Demand,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(SubscriptionKey, Consumer), Obstacle> {
    let replaced = replace_attachment(shard, attach, request, cx);
    let (ranges, properties) = validate(attach, request)?;
    let ledger = create::topic_for(shard, &attach.topic, cx)?;
    shard.table[ledger].check_consumer_caps(&request.subscription, &cx.shared.policies)?;
    let mut quirks = cx.shared.connections.quirks_of(attach, request);
    let reader = ArrivingReader::of(attach, request, &quirks);
    if let Some(reader) = &reader {
        admit_reader(shard, ledger, reader, request, cx)?;
    }
    let seeker = quirks.place().filter(|_| request.durable);
    let sought = seeker.map(|seeker| admit_seeker(shard, ledger, seeker, request, cx)).transpose()?.flatten();
    let topic = &shard.table[ledger];
    let existing = topic.subscriptions.named(&request.subscription);
    if !properties.is_empty() && existing.is_none_or(|subscription| subscription.properties.is_empty()) {
        let bytes = properties.bytes() * STORED_BYTE;
        cx.shared.budgets.admit(topic.name.namespace(), bytes, demand.min(Demand::Claimed))?;
    }
    // A durable consumer's place is kept from its seek until it has heard the answer to an attach.
    let has_place_of_seek = seeker.is_some_and(|seeker| topic.places.get(seeker).is_some());
    let unacked_max = topic.subscriptions.unacked_max(&cx.shared.tuning);
    let joined_view =
        existing.map(|existing| views::of_joiner(topic, request, &quirks, existing, &cx.shared.policies));
    let (key, is_at_readers_seek, view) =
        match existing.map(|existing| SubscriptionKey { ledger, id: existing.id }) {
            Some(key) => (
                key,
                join(shard, key, request, &ranges, reader.as_ref(), cx)?,
                joined_view.transpose()?.flatten(),
            ),
            // It may have outlived a deleted topic. Only a guest's filters say where its subscription begins.
            None if attach.address.client == crate::api::ClientId::DEVICES => {
                return Err(RefusalKind::TryAgain.because("the device's subscription is gone").into());
            }
            None => create_for(shard, ledger, request, reader.as_ref(), &quirks, demand, cx)?,
        };
    if has_place_of_seek || is_at_readers_seek {
        shard.table.subscription(key).0.quirks.keep_quiet(GATHERED_ACKS, cx.now.time);
    }
    create::adopt_properties(shard, key, properties, cx);

    // The attachment that this one replaces knows best. What is noted may be from a connection that broke long ago.
    let who = (attach.address.attachment, request.subscription.as_str(), request.name.as_str());
    let noted = (replaced.is_some() || request.mark.is_some()).then(|| cx.shared.unheeded.take(who));
    quirks.on_admission(request, replaced.or(noted.map(EarlierAnswers::noted)));
    if let Some(reader) = &reader {
        readers::settle(shard, key, reader, attach.address.client, &mut quirks, cx);
    }
    views::adopt(shard, key, view, &mut quirks, cx);
    if let Some(start) = sought {
        quirks.keep_start(start, request);
    }
    Ok((key, Consumer::new(attach, request, ranges, unacked_max, quirks)))
}

/// Refuses a reader that must ask again, or for whose place there is no room. Ends a subscription of its name that was kept
/// for another.
fn admit_reader(
    shard: &mut Shard,
    ledger: LedgerId,
    reader: &ArrivingReader,
    request: &ConsumerOptions,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &mut shard.table[ledger];
    let demand = if topic.places.get(reader.key()).is_some() { Demand::Owed } else { Demand::New };
    cx.shared.budgets.admit_place(topic.name.namespace(), PLACE_BYTES, demand)?;
    reader.check_start(topic.known(), cx.now.time)?;
    reader
        .check_drained(&mut topic.places, &topic.entries.chain)
        .inspect_err(|_| shard.writer.touch(ledger, cx.now))?;
    let is_kept = |it: &&Subscription| !it.durable && it.consumers.is_empty() && !it.consumers.are_shared();
    if let Some(id) = topic.subscriptions.named(&request.subscription).filter(is_kept).map(|kept| kept.id)
        && !reader.may_be_awaited(topic.known())
    {
        create::remove_subscription(shard, SubscriptionKey { ledger, id }, cx);
    }
    Ok(())
}

/// The start that a durable consumer's client keeps from a seek. It is refused if its subscription is before that.
fn admit_seeker(
    shard: &mut Shard,
    ledger: LedgerId,
    seeker: ReaderKey,
    request: &ConsumerOptions,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<Option<MessageId>, Refusal> {
    let topic = &shard.table[ledger];
    let Some(start) = kept_start::start_of(topic, seeker, request) else { return Ok(None) };
    let existing = topic.subscriptions.named(&request.subscription);
    let floor = existing.map_or_else(|| start_of(request, topic), |it| it.cursor.floor());
    kept_start::check_start(shard, ledger, seeker, start, floor, cx)?;
    Ok(Some(start))
}

/// Checks that a consumer can join a subscription. Returns whether it is a reader that has just sought to its cursor.
fn join(
    shard: &mut Shard,
    key: SubscriptionKey,
    request: &ConsumerOptions,
    ranges: &KeyRanges,
    reader: Option<&ArrivingReader>,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<bool, Obstacle> {
    let topic = &shard.table[key.ledger];
    let subscription = topic.subscriptions.named(&request.subscription).expect("it has just been found");
    admit(subscription, request, ranges, request.durable && topic.name.is_persistent())?;
    if subscription.consumers.len() >= cx.shared.tuning.budgets.consumers_per_subscription {
        let reason = format!("{} has too many consumers; close some", subscription.name);
        let message = cx.shared.budgets.refusal(Limit::ConsumersPerSubscription, &reason);
        return Err(RefusalKind::ConsumerBusy.because(message).into());
    }
    let Some(reader) = reader else { return Ok(false) };
    let floor = subscription.cursor.floor();
    let has_just_sought = reader.doubts_acks_from(topic.known(), floor) == Some(floor);
    let wanted = reader.unfinished_from(topic.known(), start_of(request, topic));
    if let Some(wanted) =
        wanted.filter(|&it| subscription.consumers.are_shared() && it < subscription.dispatcher.began_at())
    {
        go_back(shard, key, wanted, cx);
    }
    Ok(has_just_sought)
}

/// Creates a consumer's subscription. Also returns whether it is a reader that has just sought to where that begins, and
/// its view.
fn create_for(
    shard: &mut Shard,
    ledger: LedgerId,
    request: &ConsumerOptions,
    reader: Option<&ArrivingReader>,
    quirks: &ConsumerQuirks,
    demand: Demand,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(SubscriptionKey, bool, Option<View>), Refusal> {
    let topic = &shard.table[ledger];
    topic.check_room_for_subscription(&request.subscription, demand, cx.shared)?;
    let search = (request.rollback_seconds > 0 && !request.durable).then(|| {
        let time = cx.now.wall.0.saturating_sub(request.rollback_seconds.saturating_mul(1000));
        Search::for_rollback(WallTime(time), &topic.entries)
    });
    let chain = &topic.entries.chain;
    let asked = match search.as_ref().map(|search| search.earliest(chain)) {
        Some(earliest) if earliest == chain.start() => chain.start_for(request.reads_compacted),
        Some(earliest) => earliest,
        None => start_of(request, topic),
    };
    let resumed = reader.and_then(|reader| reader.resumption(topic.known(), asked));
    let start = resumed.unwrap_or(asked);
    let start = reader.map_or(start, |reader| reader.past_deleted(topic.known(), start));
    let view = views::of_founder(topic, request, quirks, start)?;
    let may_have_sought = reader.is_some_and(|reader| reader.may_have_just_sought(topic.known()));
    let doubted = reader.and_then(|reader| reader.doubts_acks_from(topic.known(), start));
    let gaps = gaps_of(request, reader, topic)?;
    let key = create::create_subscription(shard, ledger, &request.subscription, request.durable, start, cx);
    super::latest::pass(shard, key, &gaps, cx.now);
    if view.is_none() {
        super::prepared::on_plain_start(shard, key, start, gaps, cx);
    }
    let subscription = shard.table.subscription(key).0;
    if let Some(search) = search.filter(|_| resumed.is_none()) {
        subscription.seek.begin(search);
    }
    subscription.dispatcher.set_began_at(start);
    subscription.quirks.on_reader_s_return(may_have_sought, doubted);
    Ok((key, doubted == Some(start), view))
}

/// Takes a shared subscription back to what a returning consumer had not finished. It ended while all its consumers were
/// away, and the first to return has begun it anew where that one had got to.
fn go_back(shard: &mut Shard, key: SubscriptionKey, wanted: Offset, cx: &mut Context<impl Log, impl Events>) {
    shard.table.subscription(key).0.kept_until = cx.now.time + RECONNECTION;
    detach::evict_consumers(shard, key, cx);
    let subscription = shard.table.subscription(key).0;
    subscription.rewind(wanted);
    subscription.dispatcher.set_began_at(wanted);
}

/// Adds a consumer that has been admitted to its subscription.
pub fn add_consumer(
    shard: &mut Shard,
    key: SubscriptionKey,
    mut consumer: Consumer,
    kind: SubscriptionKind,
    cx: &mut Context<impl Log, impl Events>,
) {
    cx.shared.relayed_requests.forget(consumer.address);
    let (subscription, chain) = shard.table.subscription(key);
    let was_active = subscription.consumers.active();
    subscription.kept_until = Default::default();
    subscription.seek.set_lone_seeker(None);
    let joining = Joining {
        name: &consumer.name,
        epoch: consumer.epoch,
        is_durable: subscription.durable,
        is_alone: subscription.consumers.is_empty() && !subscription.expected_clients.is_awaited(cx.now.time),
        end: chain.stored_end(),
        floor: subscription.cursor.floor(),
    };
    subscription.quirks.on_join(&mut consumer.quirks, joining, cx.now.time);
    subscription.attach(consumer, kind);
    subscription.consumers.announce_change(was_active, cx.events);
    if subscription.quirks.is_unsaved() {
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
    let (kind, welcome) = (subscription.consumers.kind(), subscription.on_welcome(handle, cx.now.time));
    let consumer = subscription.consumers.with_handle(handle);
    if welcome.is_sent_back {
        cx.events.emit(address, Event::Evicted(None));
    }
    let answer =
        welcome.mark.map_or(Event::Done(request_id), |mark| Event::Marked(request_id, &consumer.name, mark));
    cx.events.emit(address, answer);
    if kind == SubscriptionKind::Failover {
        cx.events.emit(address, Event::Active(subscription.consumers.active() == Some(handle)));
    }
    if welcome.must_ask_again {
        quiet_eviction::begin(shard, key, |other| other == address, cx.now.time);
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
    let Subscription { name, consumers, .. } = subscription;
    let kind = consumers.kind();
    if subscription.standing().is_some() {
        let message =
            format!("{name} follows a group of Kafka's consumers, and delivers nothing; choose another name");
        return Err(RefusalKind::NotAllowed.because(message).into());
    }
    if subscription.durable != durable {
        let message =
            format!("{name} cannot be both a durable subscription and a reader; choose another name");
        return Err(RefusalKind::NotAllowed.because(message).into());
    }
    let clashes = kind == SubscriptionKind::Exclusive || kind != request.kind;
    let rivals = consumers.iter().filter(|consumer| clashes || !consumer.keys.tolerates(request, ranges));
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

/// What a new subscription leaves out.
fn gaps_of(
    request: &ConsumerOptions,
    reader: Option<&ArrivingReader>,
    topic: &Topic,
) -> Result<Vec<Range<Offset>>, Refusal> {
    match reader {
        Some(reader) => readers::gaps_of(reader, topic),
        None if !(request.durable && request.start == StartAt::Latest) => Ok(Vec::new()),
        None if request.reads_compacted => bookmarks::gaps_of_view(topic, &request.subscription),
        None => Ok(bookmarks::gaps(topic, &request.subscription)),
    }
}

/// Where a new subscription starts.
fn start_of(request: &ConsumerOptions, topic: &Topic) -> Offset {
    let chain = &topic.entries.chain;
    match request.start {
        StartAt::Id(MessageId::LATEST) => chain.readable_end(),
        StartAt::Id(id) => chain.offset_for(request.reads_compacted, id),
        StartAt::Earliest => chain.start_for(request.reads_compacted),
        StartAt::Latest if request.durable => bookmarks::latest(topic, &request.subscription),
        StartAt::Latest => chain.readable_end(),
    }
}
