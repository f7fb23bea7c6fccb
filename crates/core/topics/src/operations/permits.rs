//! A consumer's grants of permits. Each permit lets the topic deliver one message to it.

use ledger::log::Log;

use super::{detach, quiet_eviction, readers};
use crate::api::{ClientId, Events, Handle};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::AfterGrant;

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
    let (sequel, must_review) = shard.table.subscription(key).0.on_grant(handle, permits, &shard.pending, cx);
    if must_review {
        quiet_eviction::review_soon(shard, key.ledger, cx.now.time);
    }
    match sequel {
        AfterGrant::Nothing => {}
        AfterGrant::Wake => shard.agenda.wake(key.ledger),
        AfterGrant::Evict(address) => detach::evict(shard, address, cx),
        AfterGrant::Counted { has_heard_its_mark, is_unsaved } => {
            if is_unsaved {
                shard.writer.touch(key.ledger, cx.now);
            }
            wake_if_behind(shard, key);
            if has_heard_its_mark {
                readers::forget(shard, key, handle, cx);
            }
        }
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
