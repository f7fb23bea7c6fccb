//! What a subscription can say of its backlog, and the count of what has been dropped from it.

use std::time::Duration;

use ledger::{Time, WallTime};
use records::TopicName;

use super::Subscription;
use crate::api::{DropReason, Drops};
use crate::entries::{Offset, Timeline};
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

    /// The end of the entries that it has offered to its consumers, or has read for them.
    pub fn read_end(&self) -> Offset {
        if self.fetcher.window.is_empty() { self.next } else { self.next.max(self.fetcher.window.end()) }
    }

    /// The entries that are with a Shared or Key_Shared consumer, or wait for one.
    pub fn held(&self) -> impl Iterator<Item = Offset> {
        self.sharing.pending_offsets()
    }

    /// Since when its oldest unacked message has waited. A delayed one waits only from its time until it is sent,
    /// so this may be still to come.
    pub fn waiting_since(&self, timeline: &Timeline) -> Option<WallTime> {
        if self.delays.is_none() && self.postponed.stretches().is_empty() {
            return timeline.stored_at(self.cursor.floor());
        }
        let mut times = Vec::new();
        let mut unsent = self.cursor.next_unacked(self.next);
        while let Some(stretch) = self.postponed.rest_from(unsent) {
            times.push(timeline.stored_at(unsent).max(Some(stretch.due)));
            unsent = self.cursor.next_unacked(stretch.offsets.end);
        }
        let was_delayed =
            |offset: &Offset| self.delays.as_ref().is_some_and(|it| it.released.contains(offset));
        times.push(timeline.stored_at(self.held().filter(|it| !was_delayed(it)).min().unwrap_or(unsent)));
        if let Some(delays) = &self.delays {
            let oldest = timeline.stored_at(self.cursor.floor());
            times.push(delays.index.next_due().zip(oldest).map(|(due, oldest)| due.max(oldest)));
            times.push(delays.oldest_due().map(|_| delays.gathered_at));
        }
        times.into_iter().flatten().min()
    }
}
