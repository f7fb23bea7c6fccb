//! Which table each subscription and each reader reads.
//!
//! A table has no tombstones, so whoever has seen a value must meet its deletion in the log. A view is therefore chosen at an
//! attach, is saved before that is answered, and stays until a seek. If retention overtakes it, it gets the newest
//! table where that costs it no deletion, and is refused otherwise.

use ledger::log::Log;
use ledger::{LedgerId, Now};

use crate::api::{Ack, ConsumerOptions, Events, MessageId, Refusal, RefusalKind};
use crate::entries::Offset;
use crate::quirks::ConsumerQuirks;
use crate::shard::Shard;
use crate::shared::{Context, Policies, SubscriptionKey};
use crate::stored::{CompactionRecord, ReaderKey, Record, View, ViewStart};
use crate::subscription::{Cause, Span, Subscription};
use crate::topic::Topic;

/// The view of a consumer whose subscription is made at `start`.
pub fn of_founder(
    topic: &Topic,
    request: &ConsumerOptions,
    quirks: &ConsumerQuirks,
    start: Offset,
) -> Result<Option<View>, Refusal> {
    if !request.reads_compacted {
        return Ok(None);
    }
    let place = quirks.place().filter(|_| !request.durable).and_then(|reader| topic.places.get(reader));
    let earlier = place.and_then(|place| place.view.as_deref().copied());
    let floor = place.filter(|_| earlier.is_some()).map(|place| place.floor);
    // It is judged by its progress, since its start may have been moved up past entries that are gone.
    let owed_from = progress_of(topic, request, quirks, start, floor)
        .filter(|&offset| topic.owes_deletion(earlier.unwrap_or(View::Log), offset));
    topic
        .choose_view(earlier, owed_from.unwrap_or(start), owed_from.is_some(), quirks.hides_acked_messages())
        .map(Some)
}

/// How far such a consumer has surely read, if it may hold a key that is deleted later. `floor` is that of its place.
fn progress_of(
    topic: &Topic,
    request: &ConsumerOptions,
    quirks: &ConsumerQuirks,
    start: Offset,
    floor: Option<Offset>,
) -> Option<Offset> {
    let (chain, deletions) = (&topic.entries.chain, topic.deletions());
    let last = deletions.last.filter(|_| deletions.first_value <= Some(start))?;
    let Some(id) = request.start.id().filter(|&id| id.entry >= 0 && !chain.names_another_topic(id)) else {
        let is_returning = start > chain.start_for(true) || request.has_random_name || request.mark.is_some();
        return floor.filter(|_| quirks.is_forgetful() && is_returning).map(|floor| floor.min(start));
    };
    // Go's client names no index, although it may be in the middle of a batch.
    if ((id.ledger, id.entry), request.start_index.unwrap_or(0)) >= (last.id, last.index) {
        None
    } else if chain.has_trimmed(id) && chain.find_for(true, id).is_err() {
        Some(floor.unwrap_or(0).min(start))
    } else {
        Some(start)
    }
}

/// The view of a subscription once this consumer has joined it. Those that are there keep theirs.
pub fn of_joiner(
    topic: &Topic,
    request: &ConsumerOptions,
    quirks: &ConsumerQuirks,
    subscription: &Subscription,
    policies: &Policies,
) -> Result<Option<View>, Refusal> {
    if subscription.seek.is_counting_rows() {
        // The consumer could change the view, and the skip would then go on in other entries than it has begun with.
        return Err(RefusalKind::TryAgain.because("an operator's skip of this subscription is under way"));
    }
    let (earlier, floor) = (subscription.view(), subscription.cursor.floor());
    let is_alone = subscription.consumers.is_empty();
    if request.reads_compacted && (is_alone || earlier.is_some()) {
        if subscription.is_view_in_doubt(topic.keeps_keys_under(policies)) {
            return Err(RefusalKind::NotAllowed.because(format!(
                "{} was placed for consumers without read_compacted, and a view from there could lack keys or deletions; \
                 move it with `subscriptions seek`, or use a new subscription",
                subscription.name
            )));
        }
        let start = subscription.prepared_start(&topic.entries.chain);
        // A prepared start may have been moved up past entries that are gone.
        let place = subscription.view_start();
        let progress = place.map_or(floor, ViewStart::offset);
        let is_owed = match earlier {
            Some(_) => topic.owes_deletion_to(subscription),
            None => {
                place.map_or(floor > 0, ViewStart::may_hold_keys)
                    && topic.deletions().first_value <= Some(progress)
                    && topic.owes_deletion(View::Log, progress)
            }
        };
        let start = if is_owed { progress } else { start.unwrap_or(floor) };
        topic.choose_view(earlier, start, is_owed, quirks.hides_acked_messages()).map(Some)
    } else if is_alone && subscription.durable && needs_more_than_log(topic, subscription) {
        let reason = format!(
            "{} has unacked messages that only the compacted table has; set read_compacted, or skip them",
            subscription.name
        );
        Err(RefusalKind::NotAllowed.because(reason))
    } else if is_alone || topic.log_floor_of(subscription) == floor {
        Ok(None)
    } else {
        let reason = format!(
            "another consumer reads {} compacted; set read_compacted alike on all",
            subscription.name
        );
        Err(RefusalKind::ConsumerBusy.because(reason))
    }
}

/// Whether it has yet to ack anything that retention has taken from the log, and that its view does not leave out.
fn needs_more_than_log(topic: &Topic, subscription: &Subscription) -> bool {
    let floor = subscription.cursor.floor();
    let first_needed = match subscription.view().map(|view| topic.decide(view)) {
        Some(View::Table { horizon, rows_end }) if floor >= rows_end => floor.max(horizon),
        _ => floor,
    };
    first_needed < topic.entries.chain.start()
}

/// Gives a consumer's subscription, and its place, the view that has been chosen.
pub fn adopt(
    shard: &mut Shard,
    key: SubscriptionKey,
    view: Option<View>,
    quirks: &mut ConsumerQuirks,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(view) = view else { return end(shard, key, cx) };
    let (subscription, chain) = shard.table.subscription(key);
    let may_hold_keys = match subscription.view_start() {
        Some(start) => start.may_hold_keys(),
        None => subscription.cursor.acked_end() > chain.start_for(true),
    };
    super::prepared::on_view(
        shard,
        key,
        shard.table[key.ledger].keeps_keys_under(&cx.shared.policies),
        cx.now,
    );
    super::prepared::set_doubt(shard, key, None, cx);
    let subscription = shard.table.subscription(key).0;
    let is_afresh = subscription.view().is_none_or(|earlier| earlier == View::Undecided);
    let reader = quirks.place().filter(|_| !subscription.durable);
    set(shard, key, view, reader, cx.now);
    let place = reader.and_then(|reader| shard.table[key.ledger].places.get(reader));
    let is_in_order = place.is_some_and(|place| place.began_at_id) && !quirks.is_forgetful();
    let floor = shard.table.subscription(key).0.cursor.floor();
    let is_owed = shard.table[key.ledger].owes_deletion(view, floor);
    let reading = shard.table.subscription(key).0.set_view(view);
    reading.is_in_order = is_in_order;
    reading.is_untouched |= is_afresh && !is_owed && !may_hold_keys;
    if shard.table[key.ledger].needs_hiding(view, floor) {
        quirks.expect_hidden_messages();
    }
}

/// Changes a subscription's view, and that of its attached readers and of these `others`, and has them saved.
pub fn set(
    shard: &mut Shard,
    key: SubscriptionKey,
    view: View,
    others: impl IntoIterator<Item = ReaderKey>,
    now: Now,
) {
    let Topic { subscriptions, places, .. } = &mut shard.table[key.ledger];
    let subscription = subscriptions.with_id(key.id).expect("nothing refers to a removed subscription");
    if subscription.durable && subscription.view() != Some(view) {
        let record = CompactionRecord::SubscriptionView(key.id, Some(view));
        shard.writer.record(key.ledger, &Record::Compaction(record), now);
    }
    subscription.set_view(view);
    let attached = subscription.consumers.iter().filter_map(|consumer| consumer.quirks.place());
    for reader in attached.chain(others).filter(|_| !subscription.durable) {
        if places.get(reader).is_some_and(|place| place.view.as_deref() != Some(&view))
            && let Some(place) = places.edit(reader)
        {
            place.view = Some(view.into());
            shard.writer.touch(key.ledger, now);
        }
    }
}

/// Has a subscription get every message from now on. No durable one has unacked rows before the log.
fn end(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    let (subscription, chain) = shard.table.subscription(key);
    let Some(mut reading) = subscription.dispatcher.reading.take() else { return };
    reading.walk.fetcher.cancel(&mut shard.reads, cx);
    subscription.settle(Span::Before(chain.start()), Cause::Compacted);
    if subscription.durable {
        shard.writer.record(
            key.ledger,
            &Record::Compaction(CompactionRecord::SubscriptionView(key.id, None)),
            cx.now,
        );
        shard.writer.touch(key.ledger, cx.now);
        super::prepared::on_view_ended(shard, key, cx.now);
    }
}

/// A durable subscription's last consumer has left. If it was sent nothing, the next may take a newer table.
pub fn on_deserted(shard: &mut Shard, key: SubscriptionKey, now: Now) {
    let subscription = shard.table.subscription(key).0;
    if subscription.durable
        && subscription.dispatcher.reading.as_ref().is_some_and(|reading| reading.is_untouched)
    {
        set(shard, key, View::Undecided, None, now);
    }
}

/// A seek frees a subscription and its `readers` of their view, unless it is to the message that was named as the last,
/// and the view still has that.
pub fn on_seek(
    shard: &mut Shard,
    key: SubscriptionKey,
    target: Option<MessageId>,
    offset: Offset,
    readers: impl Iterator<Item = ReaderKey>,
    now: Now,
) {
    let Some(reading) = shard.table.subscription(key).0.dispatcher.reading.as_ref() else { return };
    let (view, is_promised) = (reading.view, target.is_some() && reading.promised == target);
    if !(is_promised && shard.table[key.ledger].can_serve(view, offset)) {
        set(shard, key, View::Undecided, readers, now);
    }
}

/// A consumer that is away is being told of the last message. So its view must not change any more.
pub fn on_absent_question(
    shard: &mut Shard,
    ledger: LedgerId,
    subscription: &str,
    reader: Option<ReaderKey>,
    now: Now,
) {
    let topic = &mut shard.table[ledger];
    let newest = topic.newest_view();
    if let Some((id, Some(view))) = topic.subscriptions.named(subscription).map(|own| (own.id, own.view())) {
        let (key, view) = (SubscriptionKey { ledger, id }, topic.decide(view));
        set(shard, key, view, reader, now);
        shard.table.subscription(key).0.set_view(view).is_untouched = false;
    } else if let Some(reader) = reader
        && topic.places.get(reader).is_some_and(|place| place.view.as_deref() == Some(&View::Undecided))
        && let Some(place) = topic.places.edit(reader)
    {
        place.view = Some(newest.into());
        shard.writer.touch(ledger, now);
    }
}

/// Lets a reader's ack stand for the rows before it.
pub fn on_readers_ack(shard: &mut Shard, key: SubscriptionKey, ack: &Ack) {
    let (subscription, chain) = shard.table.subscription(key);
    if subscription.view().is_some_and(|view| subscription.cursor.floor() < view.horizon()) {
        let ids = ack.entries.iter().flatten().map(|part| part.id).filter(|&id| !chain.is_foreign(id));
        for offset in ids.filter_map(|id| chain.find_for(true, id).ok()) {
            subscription.ack_rows_before(offset);
        }
    }
}

/// Retention is about to take the log before `start`. Whoever still needs that gets the newest table instead, if that costs it
/// no deletion. Returns the others that have consumers. Those must be sent away, and hear why when they return.
pub fn on_log_trimmed(shard: &mut Shard, ledger: LedgerId, start: Offset, now: Now) -> Vec<SubscriptionKey> {
    if shard.table[ledger].compaction.is_none() {
        return Vec::new();
    }
    let is_overtaken =
        |topic: &Topic, each: &Subscription| each.view().is_some() && topic.log_floor_of(each) < start;
    renew(shard, ledger, |topic, each| is_overtaken(topic, each) && !topic.owes_deletion_to(each), now);
    let topic = &shard.table[ledger];
    let overtaken =
        topic.subscriptions.iter().filter(|each| is_overtaken(topic, each) && !each.consumers.is_empty());
    overtaken.map(|each| SubscriptionKey { ledger, id: each.id }).collect()
}

/// Gives the newest table to whoever has left rows of an older one unacked, but has acked all that lies between the two. Some
/// clients never ack a batch of which a part is hidden, and would keep their table and the log after it for good.
pub fn review(shard: &mut Shard, ledger: LedgerId, now: Now) {
    let newest = shard.table[ledger].newest_view().horizon();
    let has_caught_up = |topic: &Topic, each: &Subscription| {
        let horizon = topic.log_floor_of(each);
        each.cursor.floor() < horizon && horizon < newest && each.cursor.next_unacked(horizon) >= newest
    };
    renew(shard, ledger, has_caught_up, now);
}

fn renew(shard: &mut Shard, ledger: LedgerId, picks: impl Fn(&Topic, &Subscription) -> bool, now: Now) {
    let topic = &shard.table[ledger];
    let view = topic.newest_view();
    let can_read = |each: &Subscription| {
        let can_hide = || each.consumers.iter().all(|consumer| consumer.quirks.hides_acked_messages());
        each.view().is_some() && (can_hide() || !topic.needs_hiding(view, 0))
    };
    let picked =
        topic.subscriptions.iter().filter(|each| can_read(each) && picks(topic, each)).map(|each| each.id);
    for id in picked.collect::<Vec<_>>() {
        set(shard, SubscriptionKey { ledger, id }, view, None, now);
    }
}
