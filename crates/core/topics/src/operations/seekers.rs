//! Remembering the durable consumers that have sought to an id, if their clients [keep it as a start](crate::api::Habits::keeps_start_after_seek).
//!
//! Such a client discards, and acks, whatever is before its start. Its attach does not name that, so the broker puts it in
//! the mark in the consumer's name. The answer to a seek cannot carry a mark. So until the consumer has heard the answer to
//! its next attach, the id is saved as a reader's place is.

use std::time::Duration;

use ledger::log::Log;
use ledger::{LedgerId, Time};

use super::detach;
use crate::api::{Address, ConsumerOptions, Events, Mark, MessageId, Refusal, RefusalKind, StartAt};
use crate::entries::{Chain, Offset};
use crate::shard::Shard;
use crate::shared::{Context, Demand, Shared, SubscriptionKey};
use crate::stored::{ReaderKey, StartReason};
use crate::subscription::{Consumer, PACED_QUEUE_MAX};
use crate::topic::{PLACE_BYTES, Place, Topic};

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
    let place = Place {
        asked: Some(StartAt::Id(id)),
        request_id: 0,
        origin: offset,
        floor: offset,
        away: Duration::ZERO,
        began_at_id: false,
        index: None,
        sought_index: None,
        is_at_its_seek: false,
        own_seek: None,
        reason: StartReason::Sought,
        subscription: None,
        client: None,
        is_drained: false,
        was_refused: false,
        drained_at: None,
        was_closed: false,
        discards_since: None,
        nacks: Default::default(),
        charge: Some(cx.shared.budgets.charge_place(topic.name.namespace(), PLACE_BYTES)),
    };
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

/// Whether the entry at `offset` is one that a client with this start discards.
fn is_before(offset: Offset, start: MessageId, chain: &Chain) -> bool {
    chain.find(start.ledger, start.entry).is_ok_and(|start| offset < start)
}

/// Refuses a consumer's seek to a time, if that has found an `offset` before its start. The seek would end the consumer.
pub fn check_search(
    shard: &mut Shard,
    key: SubscriptionKey,
    seeker: Address,
    offset: Offset,
) -> Result<(), Refusal> {
    let (subscription, chain) = shard.table.subscription(key);
    let start =
        subscription.consumers.iter().find(|it| it.address == seeker).and_then(|it| it.start.as_deref());
    match start {
        Some(&start) if is_before(offset, start, chain) => Err(RefusalKind::NotAllowed.because(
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
        let asked = consumer.place.filter(|_| consumer.pace.is_some()).and_then(|key| places.get(key)?.asked);
        let named = if let Some(StartAt::Id(id)) = asked { Some(id) } else { None };
        consumer.start.as_deref().copied().or(named)
    };
    let attached = subscription
        .consumers
        .iter()
        .filter_map(|consumer| Some((format!("the Go consumer {:?}", consumer.name), start_of(consumer)?)));
    // A consumer that is away may be asking for this itself.
    let is_awaited = subscription.attendance.is_awaited(now) && subscription.absent_seeker.is_none();
    let absent = subscription.absent_start.get().filter(|_| is_awaited);
    let mut starts = attached.chain(absent.map(|start| ("a Go consumer that is reconnecting".into(), start)));
    match starts.find(|&(_, start)| is_before(offset, start, &entries.chain)) {
        Some((consumer, start)) => Err(format!(
            "{consumer} has sought to {start}, and its client would discard all earlier messages; \
             close that consumer first, or have it seek"
        )),
        None => Ok(()),
    }
}

/// Refuses a consumer's seek to an id, if its queue could not be kept empty afterwards. A reader's need not be.
pub fn check_queue(consumer: &Consumer, is_durable: bool) -> Result<(), Refusal> {
    if consumer.habits.keeps_start_after_seek
        && consumer.has_long_queue
        && (is_durable || consumer.is_forgetful)
    {
        return Err(RefusalKind::NotAllowed.because(format!(
            "after a seek to a message id, this consumer's client would discard messages whenever it reconnects; \
             seek to a time, or give the consumer a queue of {PACED_QUEUE_MAX} at most"
        )));
    }
    Ok(())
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
    if !is_before(floor, start, &shard.table[ledger].entries.chain) {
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

/// Has a consumer that is being admitted marked with its start, and its queue kept empty.
pub fn settle(consumer: &mut Consumer, start: MessageId, request: &ConsumerOptions) {
    let mark = Mark::Sought(start);
    consumer.new_mark = (request.mark != Some(mark)).then(|| mark.into());
    consumer.start = Some(start.into());
    consumer.pace = Some(Box::default());
}

/// Evicts the consumers whose clients do not count their permits as they were taken to.
pub fn review(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let subscriptions = shard.table[ledger].subscriptions.iter_mut();
    let miscounted: Vec<_> =
        subscriptions.flat_map(|subscription| subscription.review_paces(cx.events)).collect();
    for address in miscounted {
        detach::evict(shard, address, cx);
    }
}
