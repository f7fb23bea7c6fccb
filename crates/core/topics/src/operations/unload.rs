//! Making all of a topic's producers and consumers attach again, at an operator's request, and the quiet before a planned eviction.

use std::collections::BTreeSet;

use ledger::log::Log;
use ledger::{LedgerId, Time};

use super::detach;
use crate::api::{Address, Events};
use crate::settings::{QUIET, RIVAL_POLL};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::{Consumer, Subscription};

/// Evicts all but the consumers whose clients would not get over it. Those that need quiet, and may have messages on
/// their way, are first left in that.
pub fn begin(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    detach::evict_producers(shard, ledger, cx);
    for key in shard.table[ledger].subscription_keys() {
        let subscription = shard.table.subscription(key).0;
        let fragile = subscription.consumers.iter().filter(|it| is_fragile(subscription, it));
        let spared: BTreeSet<_> = fragile.map(|it| it.address).collect();
        let leaves = |address| !spared.contains(&address);
        if subscription.needs_quiet()
            && subscription.consumers.iter().any(|it| subscription.unacked_by(it) > 0)
        {
            evict_after_quiet(shard, key, leaves, cx.now.time);
        } else {
            detach::evict_some(shard, key, leaves, cx);
        }
    }
}

/// Whether its client would discard an entry, or wait for ever, if it had to attach again now.
fn is_fragile(subscription: &Subscription, consumer: &Consumer) -> bool {
    let is_unpaced = consumer.start.is_some() && consumer.pace.is_none();
    let waits =
        consumer.habits.forgets_its_only_permit && !consumer.has_queue && consumer.permits.total() > 0;
    waits || consumer.leaves_at.is_some() || (is_unpaced && subscription.unacked_by(consumer) > 1)
}

/// Stops a subscription's deliveries, and has the consumers that `leaves` picks evicted when they have come to rest.
pub fn evict_after_quiet(
    shard: &mut Shard,
    key: SubscriptionKey,
    leaves: impl Fn(Address) -> bool,
    now: Time,
) {
    let subscription = shard.table.subscription(key).0;
    if !subscription.consumers.iter().any(|consumer| consumer.is_leaving) {
        subscription.quiet_until = subscription.quiet_until.max(now + QUIET);
    }
    for consumer in subscription.consumers.iter_mut().filter(|consumer| leaves(consumer.address)) {
        (consumer.is_leaving, consumer.may_be_spared) = (true, false);
    }
    shard.table[key.ledger].evictions_at = Some(now);
    shard.agenda.wake(key.ledger);
}

/// Evicts the consumers that have had their quiet.
#[inline]
pub fn finish_if_due(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if shard.table[ledger].evictions_at.is_some_and(|at| at <= cx.now.time) {
        let waits = shard.table[ledger].subscription_keys().into_iter().filter_map(|key| {
            let subscription = shard.table.subscription(key).0;
            // Clients gather acks, so one can arrive after a grant that the application caused later.
            for consumer in subscription.consumers.iter_mut().filter(|consumer| consumer.may_be_spared) {
                if consumer.first_sent.is_some_and(|offset| subscription.cursor.is_acked(offset)) {
                    (consumer.is_leaving, consumer.may_be_spared) = (false, false);
                }
            }
            let leaving = subscription.consumers.iter().filter(|consumer| consumer.is_leaving);
            let leaving: BTreeSet<_> = leaving.map(|consumer| consumer.address).collect();
            let leaves_at = subscription.consumers.first().and_then(|consumer| consumer.leaves_at);
            let due = leaves_at.unwrap_or(subscription.quiet_until);
            if !leaving.is_empty() && cx.now.time < due {
                return Some(due);
            }
            let seeks_again = leaves_at.is_some() && subscription.search.is_some();
            if seeks_again || (!leaving.is_empty() && subscription.may_be_sorting(cx.now.time)) {
                return Some(cx.now.time + RIVAL_POLL);
            }
            detach::evict_some(shard, key, |address| leaving.contains(&address), cx);
            None
        });
        shard.table[ledger].evictions_at = waits.min();
    }
    if let Some(at) = shard.table[ledger].evictions_at {
        shard.agenda.set_alarm(ledger, at);
    }
}

/// Evicts them all now.
pub fn at_once(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    detach::evict_producers(shard, ledger, cx);
    for key in shard.table[ledger].subscription_keys() {
        detach::evict_consumers(shard, key, cx);
    }
}
