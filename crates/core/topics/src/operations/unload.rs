//! Making all of a topic's producers and consumers attach again, at an operator's request.

use ledger::LedgerId;
use ledger::log::Log;

use super::detach;
use crate::api::Events;
use crate::settings::QUIET;
use crate::shard::Shard;
use crate::shared::Context;

/// Evicts them all, but first leaves in quiet the consumers that need that and may have messages on their way.
pub fn begin(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    detach::evict_producers(shard, ledger, cx);
    let at = shard.table[ledger].unload_at.unwrap_or(cx.now.time + QUIET);
    for key in shard.table[ledger].subscription_keys() {
        let subscription = shard.table.subscription(key).0;
        if subscription.needs_quiet()
            && subscription.consumers.iter().any(|it| subscription.unacked_by(it) > 0)
        {
            subscription.is_unloading = true;
            subscription.quiet_until = subscription.quiet_until.max(at);
            shard.table[ledger].unload_at = Some(at);
            shard.agenda.wake(ledger);
        } else {
            detach::evict_consumers(shard, key, cx);
        }
    }
}

/// Evicts the consumers that [`begin`] has left, once they have had their quiet.
#[inline]
pub fn finish_if_due(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let Some(at) = shard.table[ledger].unload_at else { return };
    if cx.now.time < at {
        return shard.agenda.set_alarm(ledger, at);
    }
    shard.table[ledger].unload_at = None;
    for key in shard.table[ledger].subscription_keys() {
        if std::mem::take(&mut shard.table.subscription(key).0.is_unloading) {
            detach::evict_consumers(shard, key, cx);
        }
    }
}

/// Evicts them all now.
pub fn at_once(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    detach::evict_producers(shard, ledger, cx);
    for key in shard.table[ledger].subscription_keys() {
        detach::evict_consumers(shard, key, cx);
    }
}
