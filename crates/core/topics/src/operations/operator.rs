//! Carrying out an operator's requests.

use std::collections::BTreeMap;

use ledger::log::Log;
use ledger::{LedgerId, WallTime};
use records::TopicName;

use super::transactions::{announcements, inquiries, queries};
use super::{
    bookmarks, clearance, conditions, create, detach, feed_life, pages, peek, relayed_requests, report,
    retention, seek, skip, unload,
};
use crate::api::admin::{self, Condition, Outcome, RequestId, ResetStep, Verb};
use crate::api::{DropReason, Events, MessageId, NAME_BYTES_MAX, Refusal};
use crate::entries::{Chain, Offset};
use crate::log::Action;
use crate::settings::STORED_BYTE;
use crate::shard::Shard;
use crate::shared::{Context, Demand, RelayedRequests, Shared, SubscriptionKey};
use crate::stored::{ReaderKey, Record};
use crate::subscription::{Asker, Properties, Subscription};
use crate::topic::{Intake, Topic};

/// Carries out a request. Its outcome appears in [`Shared::outcomes`] once it is durable.
pub fn administer(
    shard: &mut Shard,
    id: RequestId,
    request: admin::Request,
    cx: &mut Context<impl Log, impl Events>,
) {
    let asks_for_end = matches!(
        request.verb,
        Verb::Inspect { barrier: true } | Verb::Compact | Verb::Relay { request: admin::Relayed::LastId, .. }
    );
    match shard.table.find(&request.topic).filter(|_| asks_for_end) {
        Some(ledger) if queries::is_end_in_doubt(&shard.table[ledger]) => {
            queries::put_off_question(shard, ledger, crate::participant::Asker::Operator(id, request), cx)
        }
        Some(_) | None => carry_out(shard, id, request, cx),
    }
}

/// The same, for a request that waits for no transaction.
pub fn carry_out(
    shard: &mut Shard,
    id: RequestId,
    request: admin::Request,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some(request) = pages::admit_operator(shard, id, request, cx) else { return };
    let is_hasty = matches!(request.verb, Verb::Inspect { barrier: false } | Verb::Mark);
    let outcome = match apply_verb(shard, id, &request.topic, request.verb, Offset::MAX, cx) {
        Ok(Some(outcome)) | Err(outcome) => outcome,
        Ok(None) => return,
    };
    if is_hasty {
        cx.shared.outcomes.push((id, outcome));
    } else {
        shard.writer.when_durable(Action::Outcome(id, outcome));
    }
}

/// `None` if a seek or a read will answer later. The error is the outcome of a request that was not carried out.
/// What lies at `asked_end` or beyond was published after the request was made, and is not passed over.
fn apply_verb(
    shard: &mut Shard,
    id: RequestId,
    topic: &TopicName,
    verb: Verb,
    asked_end: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<Option<Outcome>, Outcome> {
    let ledger = shard.table.find(topic).ok_or(Outcome::UnusedTopic);
    match verb {
        Verb::Inspect { .. } | Verb::Locate | Verb::HoldsLookup(_) => {
            return Ok(Some(Outcome::Report(report::report(shard, ledger?, cx.shared).into())));
        }
        Verb::Mark => return Ok(Some(Outcome::Mark(conditions::mark(shard, topic, cx.log)))),
        Verb::If(Condition::Unused, verb) => {
            conditions::check_unused(shard, ledger?, conditions::subscription_of(&verb), cx)?;
            return apply_verb(shard, id, topic, *verb, asked_end, cx);
        }
        Verb::If(condition, verb) => {
            if !conditions::pass(shard, topic, condition, &verb, cx.log) {
                return Err(Outcome::Changed);
            }
            if matches!((condition, &*verb), (Condition::HeldFor(_), Verb::Delete)) {
                // The whole topic goes, so nothing is left to a successor.
                shard.table[ledger?].unsubscribed = Default::default();
            }
            let end = if let Condition::Unchanged(mark) = condition { mark.end } else { asked_end };
            return apply_verb(shard, id, topic, *verb, end, cx);
        }
        Verb::CheckUnused(subscription) => {
            conditions::check_unused(shard, ledger?, subscription.as_deref(), cx)?
        }
        Verb::Hold { deletion, force, subscription } => {
            let ledger = ledger.inspect_err(|_| shard.changes.absent_at = shard.changes.note())?;
            if !force {
                conditions::check_unused(shard, ledger, subscription.as_deref(), cx)?;
            }
            conditions::hold(shard, ledger, deletion, cx.now);
        }
        Verb::HoldAll { deletion, mark } => {
            if !clearance::hold_all(shard, topic.namespace(), (deletion, mark), cx) {
                return Err(Outcome::Changed);
            }
        }
        Verb::DeleteHeld(deletion) => {
            let (held, is_all) = clearance::held(shard, topic.namespace(), deletion, cx);
            held.into_iter().for_each(|ledger| delete(shard, ledger, cx));
            if !is_all {
                return Err(Outcome::Changed);
            }
        }
        // The lane has done that.
        Verb::ForgetSchemas => {}
        Verb::Release => conditions::release(shard, ledger?, cx.now),
        Verb::AllowBatches => announcements::forget(shard, ledger?, cx),
        Verb::Unload => unload::begin(shard, ledger?, cx),
        Verb::Transactions(inquiry) => return Ok(Some(inquiries::answer(shard, ledger?, inquiry, cx))),
        Verb::Delete if ledger.as_ref().is_ok_and(|&ledger| shard.table[ledger].coordinator.is_some()) => {
            return Err(Outcome::UnusedTopic);
        }
        Verb::Delete => empty(shard, topic, ledger?, cx)?,
        Verb::Terminate if cx.shared.sharding.is_feeds(topic) => {
            return Err(Outcome::Refused(
                "a feed goes on for as long as it exists; terminate its topics".into(),
            ));
        }
        Verb::Terminate => {
            let ledger = create::topic_for(shard, topic, cx)?;
            terminate(shard, ledger, cx);
        }
        Verb::LimitUnacked(limit) => {
            let ledger = create::topic_for(shard, topic, cx)?;
            limit_unacked(shard, ledger, limit, cx);
        }
        Verb::NoteGrowth(added) => {
            let ledger = create::topic_for(shard, topic, cx)?;
            bookmarks::note_growth(shard, ledger, added, cx.now);
        }
        Verb::BeginFeed if !cx.shared.sharding.is_feeds(topic) => {
            return Err(Outcome::Refused("it is not named as a feed's partition".into()));
        }
        Verb::BeginFeed => {
            let ledger = create::topic_for(shard, topic, cx)?;
            shard.writer.when_durable(Action::BeginFeed(ledger, Some(id)));
            return Ok(None);
        }
        Verb::TranslateSchemas(versions) => {
            let ledger = create::topic_for(shard, topic, cx)?;
            feed_life::translate(shard, ledger, versions, cx.now);
        }
        Verb::Compact => {
            let ledger = create::topic_for(shard, topic, cx)?;
            super::compaction::request(shard, ledger, cx)?;
        }
        Verb::Inherit => super::heirs::set_awaiting(shard, ledger?, false, cx.now),
        Verb::Bookmark(bookmark) => bookmarks::set(shard, ledger?, &bookmark, cx)?,
        Verb::Subscribe { name, start, properties } => {
            subscribe(shard, topic, &name, start, &properties, cx)?
        }
        Verb::Relay { attached_under: Some(epoch), .. } if !RelayedRequests::may_seek(epoch, shard.epoch) => {
            return Err(Outcome::Refused("the topic has moved twice since this seek was sent".into()));
        }
        Verb::Relay { subscription, reader, request, .. } => {
            return relayed_requests::carry_out(
                shard,
                id,
                ledger?,
                &subscription,
                reader.map(ReaderKey),
                request,
                cx,
            );
        }
        Verb::PeekId(at) => {
            let ledger = ledger?;
            let chain = &shard.table[ledger].entries.chain;
            let offset = chain.find(at).ok().filter(|_| !chain.is_foreign(at));
            return Ok(peek::peek(shard, id, ledger, offset, cx));
        }
        Verb::PeekFrom { place, steps } => {
            let ledger = ledger?;
            let topic = &shard.table[ledger];
            let offset = peek::step_from(topic, place_of(place, &topic.entries.chain)?, steps);
            return Ok(peek::peek(shard, id, ledger, offset, cx));
        }
        Verb::PeekUnacked { name, nth } => {
            let key = key_of(shard, ledger?, &name)?;
            let offset = peek::nth_unacked(&shard.table[key.ledger], &name, nth);
            return Ok(peek::peek(shard, id, key.ledger, offset, cx));
        }
        Verb::SetProperties { name, properties } => {
            let key = key_of(shard, ledger?, &name)?;
            let properties = admit_properties(&shard.table[key.ledger], &properties, cx.shared)
                .map_err(Outcome::Refused)?;
            create::set_properties(shard, key, properties, cx);
        }
        Verb::SeekId { .. } | Verb::SeekTime { .. } => {
            return reset(shard, id, ledger?, verb, ResetStep::Both, asked_end, cx).and(Ok(None));
        }
        Verb::Reset(step, verb) => {
            return reset(shard, id, ledger?, *verb, step, asked_end, cx).and(Ok(None));
        }
        Verb::Expire { name, before } => {
            let key = idle_key_of(shard, ledger?, &name)?;
            let end = shard.table[key.ledger].entries.stored_before(before, cx.now.wall);
            skip::to(shard, key, end.min(asked_end), cx);
        }
        Verb::SkipBefore { name, place } => {
            let key = idle_key_of(shard, ledger?, &name)?;
            let (subscription, chain) = shard.table.subscription(key);
            // A view's IDs may be those of its table, which lie before the log.
            let end = place_of(place, chain)?.min(chain.offset_for(subscription.view().is_some(), place));
            let end = end.min(chain.readable_end()).min(asked_end);
            skip::to(shard, key, end, cx);
        }
        Verb::Bracket(time) => {
            let topic = &shard.table[ledger?];
            let (ends, disorder) = peek::bracket(topic, time).ok_or(Outcome::NoEntry)?;
            let [first, last] = ends.map(|offset| topic.entries.chain.id(offset));
            return Ok(Some(Outcome::Bracket { first, last, disorder }));
        }
        Verb::WeighFrom(place) => {
            let Topic { entries, sizes, .. } = &shard.table[ledger?];
            let offsets = place_of(place, &entries.chain)?.max(entries.chain.start())..sizes.end();
            return Ok(Some(Outcome::Bytes(sizes.unacked_in(&Default::default(), &offsets).bytes)));
        }
        Verb::ExpireAll { before } => expire_all(shard, ledger?, before, asked_end, cx)?,
        Verb::Skip { name, entries } => {
            let key = idle_key_of(shard, ledger?, &name)?;
            let (subscription, chain) = shard.table.subscription(key);
            if subscription.consumers.is_empty()
                && subscription.prepared_start(chain).is_some_and(|start| start < chain.start())
            {
                let reason = "no consumer has shown whether this subscription begins with the compacted table; seek instead";
                return Err(Outcome::Refused(reason.into()));
            }
            return Ok(skip::by_count(shard, id, key, entries, asked_end, cx).then_some(Outcome::Done));
        }
        Verb::Unsubscribe { name, force } => {
            let ledger = ledger?;
            bookmarks::forget(shard, ledger, &name, cx.now);
            let key = idle_key_of(shard, ledger, &name)?;
            if !force {
                conditions::check_unused(shard, key.ledger, Some(&name), cx)?;
            }
            let is_durable = shard.table.subscription(key).0.durable;
            detach::evict_consumers(shard, key, cx);
            create::remove_subscription(shard, key, cx);
            if is_durable {
                create::note_former_subscription(shard, ledger, &name, cx.now);
                super::devices::note_cut(shard, ledger, &name, cx);
            }
        }
    }
    Ok(Some(Outcome::Done))
}

/// Begins a seek, which answers by itself.
fn reset(
    shard: &mut Shard,
    id: RequestId,
    ledger: LedgerId,
    verb: Verb,
    step: ResetStep,
    asked_end: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Outcome> {
    match verb {
        Verb::SeekId { name, id: to, unacked } => {
            let key = idle_key_of(shard, ledger, &name)?;
            let (subscription, chain) = shard.table.subscription(key);
            let sees_tables = subscription.view().is_some();
            let offset =
                place_of(to, chain)?.min(chain.offset_for(sees_tables, to)).min(asked_end.max(chain.start()));
            // The topic has grown since the mark, so its end is no longer the latest that was meant.
            let is_overtaken = to == MessageId::LATEST && asked_end < chain.stored_end();
            // That may lie before some acks, and is still no rewind for the limits to check.
            let step = if is_overtaken && step == ResetStep::Both { ResetStep::Move } else { step };
            let (offset, gaps) = if is_overtaken {
                super::latest::as_of_mark(shard, ledger, asked_end).ok_or(Outcome::Changed)?
            } else {
                (offset, Vec::new())
            };
            let chain = &shard.table[ledger].entries.chain;
            let is_there = chain.find_for(sees_tables, to) == Ok(offset);
            // The end lies before the messages of open transactions.
            let floor = if offset >= chain.stored_end() { chain.readable_end() } else { offset };
            let with_tables = super::prepared::start_of(&shard.table[key.ledger], to, floor);
            let unacked = if is_there { &unacked[..] } else { &[] };
            let landing = seek::Landing { offset, unacked, gaps };
            if seek::move_cursor(shard, key, landing, Asker::Operator(id), step, cx) {
                super::prepared::set(shard, key, Some(with_tables), cx.now);
                super::prepared::pass_aborted(&mut shard.table[ledger], key.id, &mut shard.writer, cx.now);
            }
        }
        Verb::SeekTime { name, time } => {
            let key = idle_key_of(shard, ledger, &name)?;
            seek::search_for(shard, key, time, Asker::Operator(id), step);
        }
        _ => return Err(Outcome::Refused("only a seek has steps".into())),
    }
    Ok(())
}

/// An id that this topic never gave out says nothing of its messages, and taking it at its word would skip some, if it has any.
fn place_of(id: MessageId, chain: &Chain) -> Result<Offset, Outcome> {
    if chain.names_another_topic(id) && !chain.links().is_empty() {
        return Err(Outcome::Refused(format!("{id} is the id of a message in another topic or partition")));
    }
    if (chain.is_stray(id) || chain.is_to_come(id)) && !chain.links().is_empty() {
        return Err(Outcome::Refused(format!(
            "no message of this topic has the id {id}; give one that it has, the earliest, the latest or a time"
        )));
    }
    Ok(chain.offset_from(id))
}

fn key_of(shard: &Shard, ledger: LedgerId, name: &str) -> Result<SubscriptionKey, Outcome> {
    let subscription = shard.table[ledger].subscriptions.named(name).ok_or(Outcome::NoSubscription)?;
    Ok(SubscriptionKey { ledger, id: subscription.id })
}

/// The same, for a request that would move the cursor under a seek.
fn idle_key_of(shard: &mut Shard, ledger: LedgerId, name: &str) -> Result<SubscriptionKey, Outcome> {
    let key = key_of(shard, ledger, name)?;
    if shard.table.subscription(key).0.seek.is_under_way() {
        return Err(Outcome::Refused("a seek is under way".into()));
    }
    Ok(key)
}

fn expire_all(
    shard: &mut Shard,
    ledger: LedgerId,
    before: Option<WallTime>,
    asked_end: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Outcome> {
    let Topic { entries, subscriptions, .. } = &shard.table[ledger];
    if subscriptions.iter().any(|each| each.durable && each.seek.is_under_way()) {
        return Err(Outcome::Refused("a seek is under way".into()));
    }
    let end = before.map_or(entries.chain.readable_end(), |time| entries.stored_before(time, cx.now.wall));
    let end_of = |_: &Topic, each: &Subscription| if each.durable { end.min(asked_end) } else { 0 };
    retention::drop_unacked(shard, ledger, DropReason::Skipped, end_of, cx);
    Ok(())
}

fn subscribe(
    shard: &mut Shard,
    topic: &TopicName,
    name: &str,
    start: MessageId,
    properties: &BTreeMap<String, String>,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Outcome> {
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) {
        return Err(Outcome::Refused(format!("a subscription's name has from 1 to {NAME_BYTES_MAX} bytes")));
    }
    let ledger = create::topic_for(shard, topic, cx)?;
    let topic = &shard.table[ledger];
    if topic.subscriptions.named(name).is_some() {
        return Err(Outcome::SubscriptionExists);
    }
    topic.check_room_for_subscription(name, Demand::New, cx.shared)?;
    let properties = admit_properties(topic, properties, cx.shared).map_err(Outcome::Refused)?;
    let offset = if start == MessageId::LATEST {
        bookmarks::latest(topic, name)
    } else {
        place_of(start, &topic.entries.chain)?
    };
    let with_tables = super::prepared::start_of(topic, start, offset);
    let gaps = if start == MessageId::LATEST { bookmarks::gaps(topic, name) } else { Vec::new() };
    let key = create::create_subscription(shard, ledger, name, true, offset, cx);
    super::latest::pass(shard, key, &gaps, cx.now);
    super::prepared::set(shard, key, Some(with_tables), cx.now);
    super::prepared::set_gaps(shard, key, offset, gaps, cx);
    super::prepared::pass_aborted(&mut shard.table[ledger], key.id, &mut shard.writer, cx.now);
    create::adopt_properties(shard, key, properties, cx);
    Ok(())
}

/// Ends a topic for good: it takes no more messages, and its consumers learn when they have acked them all.
fn terminate(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if shard.table[ledger].producers.intake == Intake::Open {
        shard.table[ledger].producers.intake = Intake::Closing;
        detach::evict_producers(shard, ledger, cx);
        shard.writer.record(ledger, &Record::Terminated, cx.now);
        shard.writer.when_durable(Action::Terminated(ledger));
    }
}

/// The termination is confirmed, and so is every entry that the topic will ever have.
pub fn terminated(shard: &mut Shard, ledger: LedgerId) {
    let topic = &mut shard.table[ledger];
    // Unless it has been deleted meanwhile.
    if topic.producers.intake == Intake::Closing {
        topic.producers.intake = Intake::Closed;
        shard.agenda.wake(topic.ledger);
    }
}

fn limit_unacked(
    shard: &mut Shard,
    ledger: LedgerId,
    limit: Option<u32>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    topic.subscriptions.own_unacked_max = limit;
    let unacked_max = topic.subscriptions.unacked_max(&cx.shared.tuning);
    topic.subscriptions.iter_mut().for_each(|subscription| subscription.limit_unacked(unacked_max));
    shard.agenda.wake(topic.ledger);
    shard.writer.record(ledger, &Record::UnackedMax(limit), cx.now);
}

/// Deletes a topic. A partition that is only emptied is made anew in the same step, if it has given out indices, which must
/// not name other messages of its topic, or if a growth needs what it remembers.
fn empty(
    shard: &mut Shard,
    name: &TopicName,
    ledger: LedgerId,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &mut shard.table[ledger];
    let (unsubscribed, held_for) = (std::mem::take(&mut topic.unsubscribed), topic.held_for);
    let end = topic.entries.indices.as_ref().map(|indices| indices.end());
    let end = end.filter(|&end| end > 0 && held_for.is_none() && name.whole().is_some());
    delete(shard, ledger, cx);
    if unsubscribed.is_empty() && end.is_none() {
        return Ok(());
    }
    let heir = create::topic_for(shard, name, cx)?;
    if let Some(end) = end {
        super::indices::go_on_from(shard, heir, end, cx.now);
    }
    if !unsubscribed.is_empty() {
        shard.writer.record(heir, &Record::FormerSubscriptions(unsubscribed.clone()), cx.now);
        shard.table[heir].unsubscribed = unsubscribed;
    }
    if let Some(deletion) = held_for {
        conditions::hold(shard, heir, deletion, cx.now);
    }
    Ok(())
}

/// The topic is gone at once. Housekeeping trims its chain, and then frees its ledger id.
pub fn delete(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    // Let in later, these would create the topic again without the catalogue's knowing.
    let name = &shard.table[ledger].name;
    for standby in cx.waitlist.take_standbys(|it| it.attach.topic == *name) {
        cx.shared.attachments.vacate(standby.attach.address);
        standby.refuse(Refusal::overtaken(), cx.events);
    }
    unload::at_once(shard, ledger, cx);
    for key in shard.table[ledger].subscription_keys() {
        create::remove_subscription(shard, key, cx);
    }
    feed_life::on_deleted(shard, ledger, cx.now);
    super::former_uses::on_topic_deleted(shard, ledger, cx);
    super::compaction::on_deleted(shard, ledger, cx);
    cx.shared.leftovers.take(&mut shard.table.delete(ledger).names);
    shard.changes.absent_at = shard.changes.note();
    shard.writer.record(ledger, &Record::Deleted, cx.now);
    shard.writer.when_durable(Action::Deleted(ledger));
    cx.shared.stats.topics -= 1;
}

/// Takes an operator's properties, unless they are too large for a subscription or for the namespace's memory.
fn admit_properties(
    topic: &Topic,
    properties: &BTreeMap<String, String>,
    shared: &mut Shared,
) -> Result<Properties, String> {
    let properties = Properties::of(properties).map_err(|error| error.to_string())?;
    if !properties.is_empty() {
        let admitted =
            shared.budgets.admit(topic.name.namespace(), properties.bytes() * STORED_BYTE, Demand::New);
        admitted.map_err(|refusal| refusal.to_string())?;
    }
    Ok(properties)
}
