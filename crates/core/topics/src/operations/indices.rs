//! Clients that go by [indices](crate::entries::Indices): beginning to count a topic's messages, and finding a place.

use std::ops::Range;

use ledger::log::Log;
use ledger::{LedgerId, Level, Now};
use probe::Bug;

use crate::api::{Address, Event, Events, Handle, Located, Progress, Refusal, RefusalKind, Target};
use crate::entries::{Indices, Offset};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, Party, Shared, SubscriptionKey};
use crate::stored::{EntriesRecord, Leaps, Record};
use crate::subscription::{Locator, Search, Seeker};

/// Has a topic count its messages from now on, unless it does already.
pub fn begin(
    shard: &mut Shard,
    ledger: LedgerId,
    start: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &shard.table[ledger];
    if topic.entries.indices.is_some() {
        return Ok(());
    }
    let unconfirmed = shard.pending.actions().filter(|action| action.appends_to(ledger)).count();
    count(shard, ledger, start..topic.entries.chain.stored_end() + unconfirmed as u64, cx)
}

/// The same for a topic that does not count yet, and has these `entries` so far.
pub fn count(
    shard: &mut Shard,
    ledger: LedgerId,
    entries: Range<Offset>,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    cx.shared
        .level
        .require(Level::TWO)
        .map_err(|error| RefusalKind::NotAllowed.because(error.to_string()))?;
    let (open, now) = (cx.log.open_generation(), cx.now.latest());
    let leaps = shard.table.leaps.unwrap_or_else(|| Leaps::first(cx.log.era(), open, false, now));
    note_leaps(shard, leaps, cx.now);
    let origin = |spaced| leaps.origin(spaced, open, now);
    shard.table[ledger].entries.indices = Some(Indices::begin(entries.start, entries.end, &leaps, origin));
    shard.writer.touch(ledger, cx.now);
    Ok(())
}

/// Has a topic that has just been made count from `end`, where one that it stands for has stopped.
pub fn go_on_from(shard: &mut Shard, ledger: LedgerId, end: u64, now: Now) {
    let leaps = shard.table.leaps.expect("the earlier topic has counted");
    let entries = &mut shard.table[ledger].entries;
    let next = entries.chain.stored_end();
    entries.indices = Some(Indices::begin(next, next, &leaps, |_| end));
    shard.writer.touch(ledger, now);
}

/// Has the topics that have just been loaded leap, if their shard may have lost anything since they were saved.
pub fn take_over(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let (era, table) = (cx.log.era(), &mut shard.table);
    let mut leaps = match table.leaps {
        Some(leaps) => leaps,
        None => {
            let has_indices = table.iter_mut().any(|topic| topic.entries.indices.is_some());
            let salvaged_below = table.formerly_salvaged_below;
            if !has_indices && salvaged_below == 0 {
                return;
            }
            let has_indices = has_indices || salvaged_below > 0;
            Leaps {
                salvaged_below,
                ..Leaps::first(era, cx.log.open_generation(), has_indices, cx.now.latest())
            }
        }
    };
    if leaps.era != era {
        leaps.enter(era, cx.now.latest());
    }
    note_leaps(shard, leaps, cx.now);
    let counts = shard.table.iter_mut().filter_map(|topic| topic.entries.indices.as_mut());
    counts.for_each(|indices| indices.take_over(&leaps));
}

fn note_leaps(shard: &mut Shard, leaps: Leaps, now: Now) {
    if shard.table.leaps.replace(leaps) != Some(leaps) {
        shard.writer.record(LedgerId::FIRST_TOPIC, &Record::Entries(EntriesRecord::Leaps(leaps)), now);
    }
}

/// Takes a producer's or a reader's request to go by indices.
pub fn request(
    shard: &mut Shard,
    (address, handle): (Address, Handle),
    ledger: LedgerId,
    (request_id, target): (u64, Target),
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Err(refusal) = begin(shard, ledger, shard.table[ledger].entries.chain.start(), cx) {
        return cx.events.emit(address, Event::Refused(request_id, refusal));
    }
    let is_saved = shard.table[ledger].entries.indices.as_ref().is_some_and(|indices| indices.is_saved());
    let action = Action::Locate { address, handle, request_id, asked: Box::new((target, is_saved)) };
    if probe::planted(Bug::LocateWithoutBarrier) && is_saved {
        locate(shard, (address, handle), request_id, (target, true), cx);
    } else if is_saved {
        shard.writer.when_durable_soon(action);
    } else {
        // The scale is saved once the entries that are on their way have been confirmed.
        shard.pending.after_barrier(cx.log, action);
    }
}

/// Goes on with it, now that a barrier has passed. If the scale `was_saved` before that, it is now durable.
pub fn locate(
    shard: &mut Shard,
    (address, handle): (Address, Handle),
    request_id: u64,
    (target, was_saved): (Target, bool),
    cx: &mut Context<impl Log, impl Events>,
) {
    let Some((ledger, party)) = cx.shared.attachments.get(handle).map(|it| (it.ledger, it.party)) else {
        return cx.events.emit(address, Event::Refused(request_id, Refusal::not_attached()));
    };
    if !was_saved {
        let asked = Box::new((target, true));
        return shard.writer.when_durable_soon(Action::Locate { address, handle, request_id, asked });
    }
    let topic = &mut shard.table[ledger];
    let indices = topic.entries.indices.as_ref().expect("a topic in use never stops counting");
    assert!(indices.is_saved(), "every owner must come to the indices that a client learns");
    let (scale, end, chain) = (indices.scale(), indices.end(), &topic.entries.chain);
    let Party::Consumer(id) = party else {
        return cx.events.emit(address, Event::Located(request_id, Located { scale, index: end, end }));
    };
    // The last owner may have shown a commit without saving it, and the end must not go back before that.
    let is_unheard = |id| {
        shard.participant.as_ref().and_then(|it| it.shares.get(&id)).is_some_and(|it| it.status.is_none())
    };
    if target == Target::End && topic.transactions().any(is_unheard) {
        let refusal = RefusalKind::TryAgain.because("a transaction's coordinator has yet to answer");
        return cx.events.emit(address, Event::Refused(request_id, refusal));
    }
    let (wanted, from) = match target {
        Target::First | Target::Time(_) => (0, chain.start()),
        Target::End | Target::NewFirst(None) => (0, chain.readable_end()),
        Target::Index(index) | Target::NewFirst(Some(index)) => (index, chain.start()),
    };
    // Sarama takes a committed offset below the first for out of range, and skips to the end without ever fetching there.
    let holds = topic.subscriptions.iter().filter(|_| target == Target::First);
    let held = holds.filter_map(|each| each.standing()?.held).min();
    let locator = Locator::new(wanted, scale, from..chain.stored_end(), end).telling_at_most(held);
    let time = if let Target::Time(time) = target { Some(time) } else { None };
    let subscription = topic.subscriptions.with_id(id).expect("it has a consumer");
    assert!(!subscription.durable, "only a reader moves without a record");
    if subscription.seek.is_under_way() {
        let refusal = RefusalKind::TryAgain.because("an operator is moving this reader");
        return cx.events.emit(address, Event::Refused(request_id, refusal));
    }
    subscription.goes_by_index = true;
    let seeker = match target {
        Target::NewFirst(_) if wanted <= end => Seeker::Deleter(address, request_id),
        _ => Seeker::Reader(address, request_id),
    };
    subscription.seek.begin(Search::for_index(locator, time, &topic.entries, seeker));
    shard.agenda.wake(ledger);
}

/// How far the reader with this handle is, once it has been located.
pub fn progress(shard: &Shard, handle: Handle, shared: &Shared) -> Option<Progress> {
    let SubscriptionKey { ledger, id } = shared.attachments.subscription_of(handle)?;
    let topic = &shard.table[ledger];
    let subscription = topic.subscriptions.iter().find(|each| each.id == id)?;
    let has_all = subscription.has_sent_all_before(topic.entries.chain.stored_end());
    let has_all_readable = subscription.has_sent_all_before(topic.entries.chain.readable_end());
    let (end, wanted_from) = (topic.entries.indices.as_ref()?.end(), subscription.cursor.floor());
    Some(Progress { end, has_all, has_all_readable, wanted_from })
}
