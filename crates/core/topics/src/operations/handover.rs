//! Sending clients to the next owner when the shard is lost.

use ledger::{Time, WallTime};

use crate::api::admin::Outcome;
use crate::api::{Address, Event, Events, Refusal, RefusalKind, Request, SeekTarget};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Identity, Party, Shared};
use crate::subscription::{Asker, Repose};

/// Stops the deliveries that must not come just before an eviction, or lets them go on if the move is off.
pub fn set_moving(shard: &mut Shard, is_moving: bool) {
    if std::mem::replace(&mut shard.is_moving, is_moving) && !is_moving {
        shard.table.ledgers().for_each(|ledger| shard.agenda.wake(ledger));
    }
}

/// How ready for a move the least ready consumer is.
pub fn repose(shard: &Shard, now: Time) -> Repose {
    let subscriptions = shard.table.ledgers().flat_map(|ledger| shard.table[ledger].subscriptions.iter());
    subscriptions.map(|subscription| subscription.repose(now)).min().unwrap_or(Repose::Proven)
}

/// Drops the shard. Whatever waited for its log may or may not have happened, so requests get
/// an error that clients retry, and sends get no answer: their producers resend them.
pub fn abandon(mut shard: Shard, next_address: Option<&str>, events: &mut impl Events, shared: &mut Shared) {
    shared.top_ten.withdraw(shard.id);
    shared.censuses.withdraw(shard.id);
    for topic in shard.table.iter_mut() {
        for subscription in topic.subscriptions.iter() {
            let queued = subscription.queued(&topic.entries.chain, true);
            for consumer in subscription.consumers.iter() {
                let mut identity = Identity::new(
                    &topic.name,
                    subscription.name.clone(),
                    &consumer.quirks,
                    Some(shard.epoch),
                );
                identity.queued = queued
                    .filter(|&(holder, _)| holder == consumer.address)
                    .map(|(holder, last)| (last, shared.connections.ping(holder.client, events)));
                shared.relayed_requests.remember(consumer.address, identity, &mut shared.budgets);
            }
        }
    }
    for action in shard.pending.into_actions().chain(shard.writer.into_actions()) {
        let action = match action {
            Action::Postponed(producer) => shard.receipts.take_postponed(producer),
            action => action,
        };
        give_up(action, next_address, events, shared);
    }
    if let Some(participant) = shard.participant.take() {
        participant.abandon(events, shared);
    }
    for (address, backlog) in shard.page_waiters.consumers {
        for (request, _) in backlog.requests {
            shared.on_stray(address, request, events);
        }
    }
    shared.outcomes.extend(shard.page_waiters.operators.iter().map(|waiter| (waiter.id, Outcome::NotNow)));
    shared.outcomes.extend(shard.reads.peeks().map(|(_, request, _)| (request, Outcome::NotNow)));
    for (address, _) in shard.roster.all() {
        let attached = shared.attachments.remove(address, &mut shard.roster).expect("it is listed");
        shared.attachments.vacate(address);
        match attached.party {
            Party::Producer(producer) => {
                shared.stats.producers -= 1;
                if producer.welcomed {
                    let names = &shard.table[attached.ledger].producers.names;
                    let sent_at = names.has_sent(producer.name).then_some(producer.reconnections);
                    shared.connections.on_detached(address, sent_at, names.is_paused(producer.name));
                    shared.announce_eviction(address, next_address, events);
                }
            }
            Party::Consumer(_) => shared.stats.consumers -= 1,
        }
    }
    for topic in shard.table.iter_mut() {
        topic.entries.tail.clear(&mut shared.stats.tail_cache_bytes);
        if let Some(compaction) = &mut topic.compaction {
            compaction.work.abandon(shared);
        }
        for subscription in topic.subscriptions.iter_mut() {
            for fetcher in subscription.dispatcher.fetchers_mut() {
                _ = fetcher.release(shared);
            }
            subscription.dispatcher.drop_delays(&mut shared.stats);
            let search = subscription.seek.end();
            let read_at = search.as_ref().map(|search| search.read_at).unwrap_or_default();
            match search.and_then(|search| search.into_request()) {
                Some((Asker::Client(address, request_id), target)) => {
                    pass_on(address, request_id, (target, read_at), events, shared)
                }
                Some((asker, _)) => give_up(asker.success(), None, events, shared),
                None => {}
            }
            // Without the next owner's address a client backs off first, which adds to the quiet.
            let is_at_rest =
                !subscription.consumers.need_quiet() || (shard.is_moving && subscription.has_all_sorted());
            let hint = next_address.filter(|_| subscription.durable && is_at_rest);
            for consumer in subscription.consumers.iter().filter(|consumer| consumer.welcomed) {
                if !shared.relayed_requests.withhold_eviction(consumer.address) {
                    let hint = hint.filter(|_| !consumer.quirks.must_look_up());
                    shared.announce_eviction(consumer.address, hint, events);
                }
            }
        }
    }
    shared.stats.topics -= shard.table.live();
    shard.table.leave_names_to(&mut shared.leftovers);
}

/// Answers whoever waits for an action that will now never run.
fn give_up(action: Action, next_address: Option<&str>, events: &mut impl Events, shared: &mut Shared) {
    match action {
        Action::Emit(address, Event::Done(request_id)) => {
            events.emit(address, Event::Refused(request_id, interrupted()))
        }
        Action::Emit(address, Event::Refused(request_id, _))
        | Action::ProducerAttached { address, request_id, .. }
        | Action::Locate { address, request_id, .. }
        | Action::ConsumerAttached { address, request_id, .. } => {
            events.emit(address, Event::Refused(request_id, moved()))
        }
        Action::LastMessageId { address, request_id } => {
            shared.on_stray(address, Request::LastId(request_id), events)
        }
        Action::Seek(address, _, request_id, asked) => pass_on(address, request_id, *asked, events, shared),
        Action::Emit(address, Event::AckHeld(request_id, id)) => {
            shared.note_failed_ack(address, id);
            events.emit(address, Event::Acked(request_id, Err(moved())))
        }
        Action::Emit(address, Event::Acked(request_id, _)) => {
            events.emit(address, Event::Acked(request_id, Err(moved())))
        }
        // After the error, its client takes it for attached.
        Action::Unsubscribed(address, request_id) => {
            events.emit(address, Event::Refused(request_id, interrupted()));
            shared.announce_eviction(address, None, events);
        }
        // A close has taken effect even if the shard is lost.
        Action::Emit(address, closed @ Event::Closed(_)) => events.emit(address, closed),
        Action::Outcome(id, Outcome::Done) => shared.outcomes.push((id, Outcome::Interrupted)),
        Action::Outcome(id, _) | Action::BeginFeed(_, Some(id)) => {
            shared.outcomes.push((id, Outcome::NotNow))
        }
        Action::AnnounceEviction(address) => shared.announce_eviction(address, next_address, events),
        Action::Postponed(_) => unreachable!("what was postponed is given up in its place"),
        // A producer resends what it has no answer to.
        Action::Emit(_, Event::Stored(..) | Event::Placed(..) | Event::SendRefused(..))
        | Action::Refuse(..)
        | Action::Publish(_)
        | Action::Index(_)
        | Action::Receipt(..)
        | Action::Resent(_) => {}
        // These events are emitted at once, and never wait for the log.
        Action::Emit(_, Event::Delivery(_) | Event::Active(_) | Event::EndOfTopic | Event::Evicted(_))
        | Action::Emit(_, Event::ProducerAttached(..) | Event::ProducerQueued(_))
        | Action::Emit(_, Event::LastId(..) | Event::Located(..) | Event::Stats(..) | Event::Marked(..))
        | Action::Emit(_, Event::Padding(_) | Event::LatePadding(_) | Event::Withheld(..)) => {}
        Action::State
        | Action::AwaitCommit(_)
        | Action::DropHeldReceipts(_)
        | Action::Committed { .. }
        | Action::Redeliver(..)
        | Action::Trim { .. }
        | Action::Wake(_)
        | Action::DropSpanSaved(_)
        | Action::Post(_)
        | Action::SeekDigests(..)
        | Action::Reserved(..)
        | Action::BeginFeed(_, None)
        | Action::TranslationSaved(_)
        | Action::ShelfAdded(_)
        | Action::Shelved { .. }
        | Action::Deleted(_)
        | Action::Terminated(_) => {}
    }
}

/// Has the next owner asked for a seek that has done nothing yet, unless a late success would hide a loss.
fn pass_on(
    address: Address,
    request_id: u64,
    (target, read_at): (SeekTarget, WallTime),
    events: &mut impl Events,
    shared: &mut Shared,
) {
    if shared.relayed_requests.identity(address).is_some_and(|it| it.seeks_with_siblings) {
        return events.emit(address, Event::Refused(request_id, interrupted()));
    }
    shared.on_stray(address, Request::Seek(request_id, target), events);
    shared.relayed_requests.date_seek(address, read_at);
}

fn moved() -> Refusal {
    RefusalKind::TryAgain.because("the topic has moved to another broker; try again")
}

/// For a seek or an unsubscribe, which must never be told to [try again](RefusalKind::TryAgain).
fn interrupted() -> Refusal {
    RefusalKind::NotAttached.because("the topic has moved, and this may not have been done; repeat it")
}
