//! Saving the id to which a durable consumer has sought, if its client keeps that as a start, and keeping its subscription
//! from going back before it. See `quirks/kept_start.rs`.

use ledger::log::Log;
use ledger::{LedgerId, Time};

use crate::api::{Address, ConsumerOptions, Events, Mark, MessageId, Refusal, RefusalKind, StartAt};
use crate::entries::Offset;
use crate::places::{PLACE_BYTES, Place};
use crate::quirks::is_before_start;
use crate::shard::Shard;
use crate::shared::{Context, Demand, Shared, SubscriptionKey};
use crate::stored::{ReaderKey, StartReason};
use crate::subscription::Consumer;
use crate::topic::Topic;

/// Refuses a seek that could add a place to those of a namespace that has overdrawn their share.
pub fn check_room(topic: &Topic, seeker: Option<ReaderKey>, shared: &mut Shared) -> Result<(), Refusal> {
    let is_new = seeker.is_some_and(|seeker| topic.places.get(seeker).is_none());
    let demand = if is_new { Demand::Claimed } else { Demand::Owed };
    shared.budgets.admit_place(topic.name.namespace(), PLACE_BYTES, demand)
}

/// Saves the id to which a consumer has sought, which is at `offset`.
pub fn note_seek(
    shard: &mut Shard,
    ledger: LedgerId,
    seeker: ReaderKey,
    id: MessageId,
    offset: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    let charge = cx.shared.budgets.charge_place(topic.name.namespace(), PLACE_BYTES);
    let place =
        Place { asked: Some(StartAt::Id(id)), ..Place::at(offset, StartReason::Sought, Some(charge)) };
    topic.places.insert(seeker, place, true);
    shard.writer.touch(ledger, cx.now);
}

/// The start that a consumer's client has, if any.
pub fn start_of(topic: &Topic, seeker: ReaderKey, request: &ConsumerOptions) -> Option<MessageId> {
    match topic.places.get(seeker).and_then(|place| place.asked) {
        Some(StartAt::Id(id)) => Some(id),
        _ => request.mark.and_then(|mark| if let Mark::Sought(id) = mark { Some(id) } else { None }),
    }
}

/// Refuses a consumer's seek to a time, if that has found an `offset` before its start. The seek would end the consumer.
pub fn check_search(
    shard: &mut Shard,
    key: SubscriptionKey,
    seeker: Address,
    offset: Offset,
) -> Result<(), Refusal> {
    let (subscription, chain) = shard.table.subscription(key);
    match subscription.consumers.at(seeker).and_then(|it| it.quirks.start()) {
        Some(start) if is_before_start(offset, start, chain) => Err(RefusalKind::NotAllowed.because(
            "this consumer has once sought to a message id, and its client would discard the messages before that; \
             seek to a message id, or create the consumer anew",
        )),
        _ => Ok(()),
    }
}

/// Refuses an operator's move of a subscription to `offset`, if that would end a consumer which has sought to a later id.
pub fn check_rewind(
    shard: &mut Shard,
    key: SubscriptionKey,
    offset: Offset,
    now: Time,
) -> Result<(), String> {
    let Topic { subscriptions, places, entries, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("it is being moved");
    let start_of = |consumer: &Consumer| {
        let asked = consumer
            .quirks
            .place()
            .filter(|_| consumer.quirks.has_empty_queue())
            .and_then(|key| places.get(key)?.asked);
        let named = if let Some(StartAt::Id(id)) = asked { Some(id) } else { None };
        consumer.quirks.start().or(named)
    };
    let attached = subscription
        .consumers
        .iter()
        .filter_map(|consumer| Some((format!("the Go consumer {:?}", consumer.name), start_of(consumer)?)));
    // A consumer that is away may be asking for this itself.
    let is_awaited =
        subscription.expected_clients.is_awaited(now) && subscription.seek.absent_seeker().is_none();
    let absent = subscription.quirks.absent_start().filter(|_| is_awaited);
    let mut starts = attached.chain(absent.map(|start| ("a Go consumer that is reconnecting".into(), start)));
    match starts.find(|&(_, start)| is_before_start(offset, start, &entries.chain)) {
        Some((consumer, start)) => Err(format!(
            "{consumer} has sought to {start}, and its client would discard all earlier messages; \
             close that consumer first, or have it seek"
        )),
        None => Ok(()),
    }
}

/// Ends a consumer whose subscription has gone back to `floor`, if that is before its start. An error is all that can tell its application.
pub fn check_start(
    shard: &mut Shard,
    ledger: LedgerId,
    seeker: ReaderKey,
    start: MessageId,
    floor: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    if !is_before_start(floor, start, &shard.table[ledger].entries.chain) {
        return Ok(());
    }
    // The consumer that takes its place may have the same names.
    shard.table[ledger].places.forget(seeker);
    shard.writer.touch(ledger, cx.now);
    Err(RefusalKind::NotAllowed.because(
        "this consumer has once sought to a message id, and its client would discard the earlier messages that its \
         subscription has gone back to; create the consumer anew",
    ))
}
