//! Counting what has been dropped from a subscription's backlog.

use std::time::Duration;

use ledger::Time;
use records::TopicName;

use super::Subscription;
use crate::api::{DropReason, Drops};
use crate::shared::Shared;

/// A time to live may drop a subscription's messages several times a second.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

impl Subscription {
    /// Counts messages that are acked on its behalf. Its topic must then be saved.
    #[cold]
    pub fn note_drop(
        &mut self,
        reason: DropReason,
        messages: u64,
        topic: &TopicName,
        shared: &mut Shared,
        now: Time,
    ) {
        let dropped = self.dropped.get_or_insert_default();
        dropped.counts[reason] = dropped.counts[reason].saturating_add(messages);
        dropped.is_unsaved = true;
        shared.dropped.count(topic.namespace(), self.durable.then_some(&self.name), reason, messages);
        let quiet_until = &mut dropped.quiet_until[reason as usize];
        if now >= *quiet_until && shared.budgets.log_rate.allows(now) {
            *quiet_until = now + LOG_INTERVAL;
            tracing::warn!(
                %topic,
                subscription = ?self.name,
                reason = reason.name(),
                messages,
                in_all = dropped.counts[reason],
                "dropping unacked messages"
            );
        }
    }

    /// Since it was made.
    pub fn drops(&self) -> Drops {
        self.dropped.as_ref().map_or_else(Drops::default, |dropped| dropped.counts)
    }

    /// The counts that are not zero. Unless `all` are wanted, only if they have changed since the last call.
    pub fn save_drops(&mut self, all: bool) -> Option<Vec<(DropReason, u64)>> {
        let dropped = self.dropped.as_mut()?;
        let counts = dropped.counts.iter().filter(|&(_, messages)| messages > 0);
        (std::mem::take(&mut dropped.is_unsaved) || all).then(|| counts.collect())
    }

    /// Takes what an earlier owner saved.
    pub fn load_drops(&mut self, saved: &[(DropReason, u64)]) {
        for &(reason, messages) in saved {
            self.dropped.get_or_insert_default().counts[reason] = messages;
        }
    }
}
