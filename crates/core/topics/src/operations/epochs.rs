//! Finding the consumers that discard all that they are sent, because their clients have moved on to a later epoch.
//!
//! Such a consumer says nothing, and looks just like a slow one. It names its epoch only when it attaches, so the cure is
//! an eviction. That costs a slow consumer a redelivery, so only one that may have just reconnected is doubted, and once.

use std::time::Duration;

use ledger::LedgerId;
use ledger::log::Log;

use super::unload;
use crate::api::Events;
use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::{Consumer, EpochDoubt, Subscription};

/// How long a doubted consumer may hold entries without acking any. A sound one may ack only at its application's checkpoints.
const PATIENCE: Duration = Duration::from_secs(120);

/// The doubt with which a consumer joins a subscription whose topic ends at `end`.
pub fn doubt(subscription: &Subscription, consumer: &Consumer, end: Offset) -> Option<Box<EpochDoubt>> {
    let epoch = consumer.epoch.filter(|_| consumer.habits.hides_its_epoch)?;
    let is_cleared =
        subscription.last_doubted.as_deref().is_some_and(|it| it.0 == consumer.name && it.1 == epoch);
    (subscription.awaits_return() && !is_cleared)
        .then(|| Box::new(EpochDoubt { new_from: end, silent_since: None }))
}

/// Evicts the doubted consumers that have been silent for too long.
pub fn review(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let mut silent = Vec::new();
    for subscription in shard.table[ledger].subscriptions.iter_mut() {
        let (id, Some(handle)) = (subscription.id, subscription.active()) else { continue };
        let holds_any = subscription.cursor.floor() < subscription.oldest_unsent();
        let consumer = subscription.consumer(handle);
        let (Some(doubt), Some(epoch)) = (&mut consumer.epoch_doubt, consumer.epoch) else { continue };
        if !holds_any {
            doubt.silent_since = None;
        } else if cx.now.time - *doubt.silent_since.get_or_insert(cx.now.time) >= PATIENCE
            // A client gives back the permits of what it discards, so one that has none left is busy.
            && consumer.permits.total() > 0
        {
            silent.push((SubscriptionKey { ledger, id }, consumer.address));
            subscription.last_doubted = Some(Box::new((consumer.name.clone(), epoch)));
        }
    }
    for (key, address) in silent {
        unload::evict_after_quiet(shard, key, |other| other == address, cx.now.time);
    }
}
