//! Counting what has been dropped from a subscription's backlog.

use std::time::Duration;

use ledger::{Level, Time};
use records::TopicName;

use super::{Cause, Span, Subscription};
use crate::api::{DropReason, Drops, Loss};
use crate::entries::Offset;
use crate::shared::Shared;
use crate::stored::BacklogRecord;

/// A time to live may drop a subscription's messages several times a second.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

impl Subscription {
    /// Acks the entries before `end` on its consumers' behalf, and reports that `loss`. Its topic must then be saved.
    pub fn drop_before(
        &mut self,
        end: Offset,
        (reason, loss): (DropReason, Loss),
        topic: &TopicName,
        shared: &mut Shared,
        now: Time,
    ) {
        self.settle(Span::Before(end), Cause::Dropped(reason, loss));
        self.report_drops(topic, shared, now);
    }

    /// Reports a loss that its cursor does not pass here: a rewind is about to, or a device's ack. Its topic must then be saved.
    pub fn note_drop(
        &mut self,
        reason: DropReason,
        loss: Loss,
        topic: &TopicName,
        shared: &mut Shared,
        now: Time,
    ) {
        self.cursor.count(reason, loss);
        self.report_drops(topic, shared, now);
    }

    /// Adds what its cursor has dropped to the statistics, the metrics and the log.
    pub(super) fn report_drops(&mut self, topic: &TopicName, shared: &mut Shared, now: Time) {
        let unreported = self.cursor.dropped_mut().as_mut().map(|it| std::mem::take(&mut it.unreported));
        for (reason, loss) in unreported.into_iter().flatten() {
            self.report_drop(reason, loss, topic, shared, now);
        }
    }

    #[cold]
    fn report_drop(
        &mut self,
        reason: DropReason,
        loss: Loss,
        topic: &TopicName,
        shared: &mut Shared,
        now: Time,
    ) {
        let dropped = self.cursor.dropped_mut().get_or_insert_default();
        dropped.messages.count(reason, loss.messages);
        if shared.level >= Level::TWO || dropped.entries.is_some() {
            dropped.entries.get_or_insert_default().count(reason, loss.entries);
        }
        dropped.is_unsaved = true;
        shared.dropped.count(topic.namespace(), self.durable.then_some(&self.name), reason, loss);
        let quiet_until = &mut dropped.quiet_until[reason as usize];
        if now >= *quiet_until && shared.budgets.log_rate.allows(now) {
            *quiet_until = now + LOG_INTERVAL;
            tracing::warn!(
                %topic,
                subscription = ?self.name,
                reason = reason.name(),
                entries = loss.entries,
                messages = loss.messages,
                in_all = dropped.messages[reason],
                "dropping unacked messages"
            );
        }
    }

    /// About how many messages have been dropped since it was made.
    pub fn drops(&self) -> Drops {
        self.cursor.dropped().map_or_else(Drops::default, |dropped| dropped.messages)
    }

    /// Exactly how many entries have been dropped, if a cluster at this `level` counts them.
    pub fn dropped_entries(&self, level: Level) -> Option<Drops> {
        let counted = self.cursor.dropped().and_then(|dropped| dropped.entries);
        counted.or_else(|| (level >= Level::TWO).then(Drops::default))
    }

    /// Writes the counts that are not zero. Unless `all` are wanted, only if they have changed since the last call.
    #[inline]
    pub fn save_drops(&mut self, all: bool, mut write: impl FnMut(BacklogRecord)) {
        let Some(dropped) = self.cursor.dropped_mut() else { return };
        if std::mem::take(&mut dropped.is_unsaved) || all {
            let saved = |drops: Drops| drops.iter().filter(|&(_, count)| count > 0).collect();
            write(BacklogRecord::Dropped(self.id, saved(dropped.messages)));
            if let Some(entries) = dropped.entries {
                write(BacklogRecord::DroppedEntries(self.id, saved(entries)));
            }
        }
    }

    /// Takes [`BacklogRecord::Dropped`].
    pub fn load_drops(&mut self, saved: &[(DropReason, u64)]) {
        let messages = &mut self.cursor.dropped_mut().get_or_insert_default().messages;
        saved.iter().for_each(|&(reason, count)| messages[reason] = count);
    }

    /// Takes [`BacklogRecord::DroppedEntries`].
    pub fn load_dropped_entries(&mut self, saved: &[(DropReason, u64)]) {
        let entries = self.cursor.dropped_mut().get_or_insert_default().entries.get_or_insert_default();
        saved.iter().for_each(|&(reason, count)| entries[reason] = count);
    }
}
