//! Housekeeping for the workarounds that watch consumers: finding those that are deaf, miscounted or left behind.

use ledger::LedgerId;
use ledger::log::Log;

use super::{detach, quiet_eviction};
use crate::api::Events;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};

pub fn review(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let now = cx.now.time;
    let subscriptions = shard.table[ledger].subscriptions.iter_mut();
    let deaf: Vec<_> = subscriptions.filter_map(|each| Some((each.id, each.find_deaf(now)?))).collect();
    for (id, address) in deaf {
        quiet_eviction::begin(shard, SubscriptionKey { ledger, id }, |other| other == address, now);
    }
    let subscriptions = shard.table[ledger].subscriptions.iter_mut();
    let miscounted: Vec<_> = subscriptions.flat_map(|each| each.find_miscounted(cx.events)).collect();
    for address in miscounted {
        detach::evict(shard, address, cx);
    }
    for subscription in shard.table[ledger].subscriptions.iter_mut() {
        if subscription.pass_over_left_behind(now, cx.events) {
            shard.agenda.wake(ledger);
        }
    }
}
