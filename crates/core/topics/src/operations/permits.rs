//! A consumer's grants of permits. Each permit lets the topic deliver one message to it.

use ledger::log::Log;

use super::{detach, quiet_eviction, readers};
use crate::api::{ClientId, Event, Events, Handle};
use crate::quirks::{Departure, Grant};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};

/// Gives a consumer more permits. Returns whether it has at most woken the topic besides.
pub fn flow(
    shard: &mut Shard,
    handle: Handle,
    key: SubscriptionKey,
    permits: u32,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let consumer = shard.table.subscription(key).0.consumers.with_handle(handle);
    let is_routine = consumer.welcomed && consumer.quirks.is_routine_grant(permits);
    if is_routine {
        consumer.permits.grant(permits, &shard.pending);
        wake_if_behind(shard, key);
    } else {
        flow_with_quirks(shard, handle, key, permits, cx);
    }
    is_routine
}

fn wake_if_behind(shard: &mut Shard, key: SubscriptionKey) {
    let (subscription, chain) = shard.table.subscription(key);
    if subscription.oldest_unsent() < chain.readable_end() {
        shard.agenda.wake(key.ledger);
    }
}

/// A consumer's first grant, and any that a workaround watches.
#[inline(never)]
fn flow_with_quirks(
    shard: &mut Shard,
    handle: Handle,
    key: SubscriptionKey,
    permits: u32,
    cx: &mut Context<impl Log, impl Events>,
) {
    evict_after_late_seek(shard, handle, key, permits, cx);
    let subscription = shard.table.subscription(key).0;
    let consumer = subscription.consumers.with_handle(handle);
    let address = consumer.address;
    match consumer.quirks.judge_grant(permits, consumer.welcomed, cx.now.time) {
        Grant::Count => {}
        Grant::CountAndPause => consumer.quirks.pause(cx.shared.connections.pause(address, cx.events), true),
        Grant::Ignore => return,
        Grant::Repeat => return shard.agenda.wake(key.ledger),
        Grant::EndOfSeeks => return quiet_eviction::review_soon(shard, key.ledger, cx.now.time),
        Grant::Evict => return detach::evict(shard, address, cx),
    }
    let counted = consumer.quirks.count_grant(permits, consumer.welcomed);
    if let Some(padding) = counted.padding {
        cx.events.emit(address, Event::LatePadding(padding));
    }
    consumer.permits.grant(counted.permits, &shard.pending);
    if counted.was_passed_over {
        subscription.choose_again(cx.events);
        if subscription.quirks.is_unsaved() {
            shard.writer.touch(key.ledger, cx.now);
        }
    }
    if counted.may_be_ready {
        subscription.dispatcher.note_ready();
    }
    wake_if_behind(shard, key);
    if counted.has_heard_its_mark {
        readers::forget(shard, key, handle, cx);
    }
}

/// Has a durable consumer attach again if this grant shows that its seek of several topics has only now ended. It has dropped
/// the first that it was sent meanwhile, which then comes again. One that resumes after a pause may grant as much, and is
/// spared if it acks that entry before its quiet ends.
fn evict_after_late_seek(
    shard: &mut Shard,
    handle: Handle,
    key: SubscriptionKey,
    permits: u32,
    cx: &Context<impl Log, impl Events>,
) {
    let subscription = shard.table.subscription(key).0;
    // One that returns from this eviction with entries unacked is not watched again.
    let is_at_its_seek = subscription.quirks.stale_acks_from() <= subscription.cursor.floor();
    let consumer = subscription.consumers.with_handle(handle);
    let address = consumer.address;
    if let Some(dropped) = consumer.quirks.shows_late_seek(permits, is_at_its_seek)
        && !subscription.cursor.is_acked(dropped)
        && subscription.unsorted_since(handle).is_some()
    {
        quiet_eviction::begin(shard, key, |other| other == address, cx.now.time);
        shard
            .table
            .subscription(key)
            .0
            .consumers
            .with_handle(handle)
            .quirks
            .depart(Departure::UnlessAcked(dropped));
    }
}

/// Ends a consumer's pause, if its client has answered the ping.
pub fn resume(shard: &mut Shard, handle: Handle, key: SubscriptionKey, cx: &Context<impl Log, impl Events>) {
    let subscription = shard.table.subscription(key).0;
    let consumer = subscription.consumers.with_handle(handle);
    consumer.quirks.on_pong(|ping| cx.shared.connections.is_answered(consumer.address.client, ping));
    subscription.dispatcher.note_ready();
    shard.agenda.wake(key.ledger);
}

/// Goes on delivering to a connection that was congested.
pub fn client_drained(shard: &mut Shard, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
    for key in detach::subscriptions_of(shard, client, cx.shared) {
        if shard.table.subscription(key).0.drained(client) {
            shard.agenda.wake(key.ledger);
        }
    }
}
