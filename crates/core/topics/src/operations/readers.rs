//! Keeping the places of a subscription's readers in step with what they ack, give back and seek.
//!
//! Who is given a place when it attaches is for `quirks/returning_reader.rs` to say.

use std::ops::Range;
use std::time::Duration;

use ledger::LedgerId;
use ledger::log::Log;

use super::latest;
use crate::api::{Ack, ClientId, EntryPart, Events, Handle, MessageId, Refusal, StartAt};
use crate::entries::Offset;
use crate::places::{PLACE_BYTES, Place};
use crate::quirks::{ArrivingReader, ConsumerQuirks, Settlement};
use crate::settings::RECONNECTION;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{ReaderKey, StartReason};
use crate::subscription::Consumer;
use crate::topic::Topic;

/// What a reader that attaches leaves out.
pub fn gaps_of(reader: &ArrivingReader, topic: &Topic) -> Result<Vec<Range<Offset>>, Refusal> {
    if reader.starts_at_end(topic.known()) {
        return if reader.reads_compacted() {
            latest::gaps_of_new_view(topic)
        } else {
            Ok(latest::gaps(topic))
        };
    }
    Ok(reader.continued(topic.known()).map(|place| place.gaps().to_vec()).unwrap_or_default())
}

/// Saves a reader's place, now that it has a subscription. Its attach is answered only once that is durable.
pub fn settle(
    shard: &mut Shard,
    key: SubscriptionKey,
    reader: &ArrivingReader,
    client: ClientId,
    quirks: &mut ConsumerQuirks,
    cx: &mut Context<impl Log, impl Events>,
) {
    // Only a reader that has joined a subscription gets here without knowing, and it starts nothing.
    let mut gaps = gaps_of(reader, &shard.table[key.ledger]).unwrap_or_default();
    let Topic { name, subscriptions, places, entries, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("it has just been given it");
    let settlement = Settlement {
        subscription: key.id,
        floor: subscription.cursor.floor(),
        began_at: subscription.dispatcher.began_at(),
        serial: cx.shared.connections.client(client).serial,
        charge: cx.shared.budgets.charge_place(name.namespace(), PLACE_BYTES),
        now: cx.now.time,
    };
    // It may have joined a subscription that began earlier.
    gaps.retain(|gap| subscription.cursor.next_unacked(gap.start) >= gap.end);
    let are_gaps_news = places.get(reader.key()).map_or(&[][..], Place::gaps) != gaps;
    let is_news = reader.settle(places, &entries.chain, settlement, quirks);
    let place = if are_gaps_news { places.edit(reader.key()) } else { places.get_mut(reader.key()) };
    place.expect("it has just been given one").set_gaps(gaps);
    if is_news || are_gaps_news {
        shard.writer.touch(key.ledger, cx.now);
    }
}

/// Changes the places of those of a subscription's consumers that `picks` chooses.
fn edit_places(
    shard: &mut Shard,
    key: SubscriptionKey,
    picks: impl Fn(&Consumer) -> bool,
    cx: &mut Context<impl Log, impl Events>,
    edit: impl Fn(&mut Place, Offset),
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[key.ledger];
    let Some(subscription) = subscriptions.with_id(key.id).filter(|it| !it.durable) else { return };
    for consumer in subscription.consumers.iter().filter(|consumer| picks(consumer)) {
        if let Some(reader) = consumer.quirks.place()
            && let Some(place) = places.get_mut(reader)
        {
            let before = (place.origin, place.floor);
            edit(place, subscription.cursor.floor());
            if before != (place.origin, place.floor) {
                places.edit(reader);
                shard.writer.touch(key.ledger, cx.now);
            }
        }
    }
}

/// Saves an ack at once, if the reader has no other way to tell the next owner of it.
pub fn note_ack(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    ack: &Ack,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, entries, .. } = &mut shard.table[key.ledger];
    let consumer = subscriptions.with_id(key.id).expect("it has a consumer").consumers.with_handle(handle);
    if let Some(reader) = consumer.quirks.place()
        && places.get(reader).is_some_and(|place| place.nacks.awaited.is_some())
    {
        // Its subscription takes no note of an ack for what it had before its return.
        for EntryPart { id, unacked } in ack.entries.iter().flatten() {
            if let Some(id) = entries.chain.meant_by_ack(*id, ack.is_cumulative)
                && let Ok(offset) = entries.chain.find(id)
                && !entries.chain.is_foreign(id)
                && places
                    .get(reader)
                    .is_some_and(|it| it.floor == offset || (ack.is_cumulative && it.floor < offset))
                && let Some(place) = places.edit(reader)
            {
                place.floor = offset + u64::from(unacked.is_empty());
                shard.writer.touch(key.ledger, cx.now);
            }
        }
    }
    edit_places(shard, key, |it| it.handle == handle && it.quirks.needs_acks_saved(), cx, Place::follow);
}

/// Puts a reader that is away beyond the entries that it has queued, unless it has sought since.
pub fn note_queued(
    shard: &mut Shard,
    ledger: LedgerId,
    reader: ReaderKey,
    last: MessageId,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { entries, places, .. } = &mut shard.table[ledger];
    if let Ok(offset) = entries.chain.find(last)
        && !entries.chain.is_foreign(last)
        && places.get(reader).is_some_and(|it| it.asked.is_some() && it.subscription.is_none())
        && let Some(place) = places.edit(reader)
    {
        place.floor = place.floor.max(offset + 1);
        shard.writer.touch(ledger, cx.now);
    }
}

/// Goes back to an entry that a consumer gives back, if that was [passed over](note_queued) as it attached. Such a
/// consumer is not durable, and so looks just like a reader until then.
pub fn note_given_back(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    offset: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("it has a consumer");
    let is_served = subscription.consumers.active() == Some(handle);
    let consumer = subscription.consumers.with_handle(handle);
    let place = consumer.quirks.place().filter(|_| is_served && consumer.quirks.keeps_its_queue());
    if place.and_then(|reader| places.get(reader)).is_some_and(|place| offset < place.origin) {
        subscription.rewind(offset);
        note_start(shard, key, cx);
    }
}

/// Has what a consumer had left unacked before its return sent again, since it gives back all that it holds.
pub fn note_all_given_back(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, entries, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("it has a consumer");
    let consumer = subscription.consumers.with_handle(handle);
    let (place, epoch) = (consumer.quirks.place(), consumer.epoch);
    let Some(place) = place.and_then(|reader| places.get_mut(reader)) else { return };
    place.nacks.epoch = epoch;
    if subscription.consumers.active() == Some(handle) && place.nacks.awaited.is_some() {
        subscription.begin_earlier(place.floor.max(entries.chain.start()));
        edit_places(shard, key, |it| it.handle == handle, cx, Place::start_at);
    }
}

/// Call it before the consumers that `leaves` picks are removed.
pub fn note_departure(
    shard: &mut Shard,
    key: SubscriptionKey,
    leaves: impl Fn(&Consumer) -> bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    edit_places(shard, key, leaves, cx, |place, floor| {
        place.follow(floor);
        place.subscription = None;
    });
}

/// Moves the places of a subscription's readers, which must still be attached, to where its cursor is.
pub fn note_start(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    edit_places(shard, key, |_| true, cx, Place::start_at);
}

/// The places that a subscription's seek moves, each with whether its client names the ids that it knows.
pub fn places_of(shard: &mut Shard, key: SubscriptionKey) -> Vec<(ReaderKey, bool)> {
    let subscription = shard.table.subscription(key).0;
    let names_ids = |it: &Consumer| !it.quirks.is_forgetful() || it.quirks.keeps_start();
    let attached = subscription.consumers.iter().filter_map(|it| Some((it.quirks.place()?, names_ids(it))));
    let absent =
        subscription.seek.replace_absent_seeker(None).map(|seeker| (seeker.place, seeker.will_name_it));
    attached.chain(absent).collect()
}

/// Moves a place after a seek. `known` is the id that the reader will name, if it has sought to one.
pub fn note_seek(
    shard: &mut Shard,
    ledger: LedgerId,
    reader: ReaderKey,
    offset: Offset,
    gaps: &[Range<Offset>],
    known: Option<(MessageId, Option<u32>)>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let (start, now) = (shard.table[ledger].entries.chain.start(), cx.now.time);
    let Some(place) = shard.table[ledger].places.edit(reader) else { return };
    let own = known.filter(|&(id, _)| place.may_seek_by_itself(id, start, now));
    // Only the first of a run is noted, so that a reader which keeps seeking onwards is not taken for its client for ever.
    let first = place.own_seek.take().filter(|_| place.asked != Some(StartAt::Id(MessageId::LATEST)));
    place.own_seek = own.map(|(id, _)| first.unwrap_or_else(|| Box::new((id, Some(now)))));
    place.asked = known.map(|(id, _)| StartAt::Id(id));
    place.sought_index = known.and_then(|(_, index)| index);
    place.reason = StartReason::Sought;
    place.start_at(offset);
    place.set_gaps(gaps.to_vec());
    (place.is_drained, place.drained_at) = (true, None);
    place.discards_since = None;
    shard.writer.touch(ledger, cx.now);
}

/// Forgets the place of a reader that closes itself, unless its client also does that in order to attach again.
pub fn note_close(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.table.subscription(key).0.consumers.with_handle(handle).quirks.closes_to_reconnect() {
        edit_places(shard, key, |it| it.handle == handle, cx, |place, _| place.was_closed = true);
    } else {
        forget(shard, key, handle, cx);
    }
}

/// Forgets the place of a consumer that has no more need of it.
pub fn forget(
    shard: &mut Shard,
    key: SubscriptionKey,
    handle: Handle,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(reader) = shard.table.subscription(key).0.consumers.with_handle(handle).quirks.place()
        && shard.table[key.ledger].places.get(reader).is_some()
    {
        shard.table[key.ledger].places.forget(reader);
        shard.writer.touch(key.ledger, cx.now);
    }
}

/// Saves how far the attached readers have come, and ages the others.
pub fn review(
    shard: &mut Shard,
    ledger: LedgerId,
    elapsed: Duration,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[ledger];
    if places.len() == 0 {
        return;
    }
    let memory = cx.shared.tuning.assured_memory();
    places.review(elapsed, memory.max(RECONNECTION), cx.now.time, |id| {
        subscriptions.with_id(id).expect("an attached reader has a subscription").cursor.floor()
    });
    if places.has_changes() {
        shard.writer.touch(ledger, cx.now);
    }
}
