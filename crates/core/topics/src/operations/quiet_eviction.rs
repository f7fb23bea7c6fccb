//! Evicting consumers only once their clients have come to rest, since [some would lose their order](crate::quirks::QUIET).

use std::collections::BTreeSet;

use ledger::log::Log;
use ledger::{LedgerId, Time};

use super::detach;
use crate::api::{Address, Events};
use crate::quirks::{Departure, QUIET};
use crate::settings::CLIENT_POLL;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};

/// Stops a subscription's deliveries, and has the consumers that `leaves` picks evicted when they have come to rest.
pub fn begin(shard: &mut Shard, key: SubscriptionKey, leaves: impl Fn(Address) -> bool, now: Time) {
    let subscription = shard.table.subscription(key).0;
    if subscription.consumers.iter().all(|consumer| consumer.quirks.departure().is_none()) {
        subscription.quirks.keep_quiet(QUIET, now);
    }
    for consumer in subscription.consumers.iter_mut().filter(|consumer| leaves(consumer.address)) {
        consumer.quirks.depart(Departure::AfterQuiet);
    }
    review_soon(shard, key.ledger, now);
}

/// Call it when a consumer's departure has been set or brought forward.
pub fn review_soon(shard: &mut Shard, ledger: LedgerId, now: Time) {
    shard.table[ledger].evictions_at = Some(now);
    shard.agenda.wake(ledger);
}

/// Evicts the consumers that have had their quiet.
#[inline]
pub fn finish_if_due(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if shard.table[ledger].evictions_at.is_some_and(|at| at <= cx.now.time) {
        let waits =
            shard.table[ledger].subscription_keys().into_iter().filter_map(|key| finish(shard, key, cx));
        shard.table[ledger].evictions_at = waits.min();
    }
    if let Some(at) = shard.table[ledger].evictions_at {
        shard.agenda.set_alarm(ledger, at);
    }
}

/// Returns when to look again, if the subscription's consumers cannot go yet.
fn finish(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) -> Option<Time> {
    let (subscription, now) = (shard.table.subscription(key).0, cx.now.time);
    subscription
        .consumers
        .iter_mut()
        .for_each(|consumer| consumer.quirks.spare_if_acked(&subscription.cursor));
    let leaving = subscription.consumers.iter().filter(|consumer| consumer.quirks.departure().is_some());
    let leaving: BTreeSet<_> = leaving.map(|consumer| consumer.address).collect();
    let (due, seeks_again) = match subscription.consumers.first().and_then(|first| first.quirks.departure()) {
        Some(Departure::AfterSeeks(time)) => (time, subscription.seek.is_under_way()),
        _ => (subscription.quirks.quiet_until(), false),
    };
    if !leaving.is_empty() && now < due {
        return Some(due);
    }
    let may_be_spared = subscription
        .consumers
        .iter()
        .any(|it| matches!(it.quirks.departure(), Some(Departure::UnlessAcked(_))));
    let awaits_acks =
        if may_be_spared { subscription.may_be_sorting(now) } else { subscription.could_lose_unsorted(now) };
    if seeks_again || (!leaving.is_empty() && awaits_acks) {
        return Some(now + CLIENT_POLL);
    }
    detach::evict_some(shard, key, |address| leaving.contains(&address), cx);
    None
}
