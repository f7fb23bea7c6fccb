//! Evicting consumers only once their clients have come to rest, since [some would lose their order](crate::quirks::QUIET).

use ledger::log::Log;
use ledger::{LedgerId, Time};

use super::detach;
use crate::api::{Address, Events};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::Departures;

/// Stops a subscription's deliveries, and has the consumers that `leaves` picks evicted when they have come to rest.
pub fn begin(shard: &mut Shard, key: SubscriptionKey, leaves: impl Fn(Address) -> bool, now: Time) {
    shard.table.subscription(key).0.begin_departures(leaves, now);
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
    match shard.table.subscription(key).0.review_departures(cx.now.time) {
        Departures::NotBefore(time) => return Some(time),
        Departures::Due(leaving) => detach::evict_some(shard, key, |address| leaving.contains(&address), cx),
    }
    None
}
