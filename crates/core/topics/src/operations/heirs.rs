//! Partitions whose growth their shard may have lost.
//!
//! A growth makes a partition at its owner, with the topic's subscriptions, before the catalogue lists it. So a listed one
//! that is new to a shard which has given up history may have lost those. It admits no client until the broker has looked
//! into that, or the subscriptions would miss its first messages.

use ledger::log::Log;
use ledger::{LedgerId, Now};
use records::TopicName;

use crate::api::Events;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::Record;

/// Whether a topic of this name would be such a partition, if it were new.
pub fn is_suspect(name: &TopicName, cx: &Context<impl Log, impl Events>) -> bool {
    cx.log.open_generation().skips() > 0
        && name.is_persistent()
        && name.partition_index() > Some(0)
        && !cx.shared.policies.is_stray(name)
        && !cx.shared.sharding.is_feeds(name)
}

/// Notes whether a new topic is such a partition.
pub fn on_created(shard: &mut Shard, ledger: LedgerId, cx: &Context<impl Log, impl Events>) {
    if is_suspect(&shard.table[ledger].name, cx) {
        set_awaiting(shard, ledger, true, cx.now);
    }
}

pub fn set_awaiting(shard: &mut Shard, ledger: LedgerId, awaits: bool, now: Now) {
    shard.table[ledger].awaits_inheritance = awaits;
    shard.writer.record(ledger, &Record::AwaitsInheritance(awaits), now);
}
