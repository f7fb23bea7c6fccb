//! Making all of a topic's producers and consumers attach again, at an operator's request.

use ledger::LedgerId;
use ledger::log::Log;

use super::{detach, quiet_eviction};
use crate::api::{Address, Events};
use crate::shard::Shard;
use crate::shared::Context;

/// Evicts all but those whose clients would not get over it. Consumers that need quiet, and may have messages on
/// their way, are first left in that.
pub fn begin(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    // Such a producer can return only on a new connection, and all others on its present one would have to follow it.
    let would_drag_others = |producer: &Address| {
        cx.shared.connections.client(producer.client).overtakes_sends()
            && cx.shared.attachments.count_of(producer.client) > 1
    };
    let producers = shard.table[ledger].producers.names.attached().map(|(producer, _)| producer);
    for producer in producers.filter(|producer| !would_drag_others(producer)).collect::<Vec<_>>() {
        detach::evict(shard, producer, cx);
    }
    for key in shard.table[ledger].subscription_keys() {
        let unloading = shard.table.subscription(key).0.on_unload();
        let leaves = |address| !unloading.spared.contains(&address);
        if unloading.needs_quiet {
            quiet_eviction::begin(shard, key, leaves, cx.now.time);
        } else {
            detach::evict_some(shard, key, leaves, cx);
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
