//! A subscription's count of dropped entries is exactly those that it has passed although nobody had acked them.
//!
//! Nothing on the wire shows whether an ack without a receipt has applied, or whether one that came after a limit was
//! reached has won the race. The checker leaves only such entries open. Where there are none, it demands equality.

use topics::admin::SubscriptionReport;

use super::ids::position_of;
use super::subscription::Messages;
use super::topic::Ordinal;
use super::{Checker, ensure};

impl Checker {
    /// Whether a limit may drop unacked messages, so that each topic's counts are worth asking for.
    pub fn may_drop(&self) -> bool {
        self.retention.is_some_and(|limits| limits.ttl_seconds.or(limits.backlog_bytes).is_some())
    }

    /// An ack of these messages has had its receipt. Those that no limit can have dropped yet will never count as dropped.
    pub(super) fn note_timely_acks(&mut self, key: &(usize, String), covered: &[(Ordinal, Messages)]) {
        let (topic, subscription) = (&self.topics[key.0], &self.subscriptions[key]);
        let is_timely = |&&(ordinal, messages): &&(Ordinal, Messages)| {
            let stored = &topic.log[ordinal];
            subscription.may_gain_timely_ack(ordinal, stored, messages)
                && !(stored.expired || stored.trimmed || self.is_beyond_backlog_limit(topic, None, ordinal))
        };
        let timely: Vec<_> = covered.iter().filter(is_timely).copied().collect();
        let subscription = self.subscriptions.get_mut(key).expect("it has just been found");
        timely.into_iter().for_each(|(ordinal, messages)| subscription.note_timely_ack(ordinal, messages));
    }

    pub(super) fn check_drops(&self, index: usize, report: &SubscriptionReport) {
        let Some(subscription) = self.subscriptions.get(&(index, report.name.to_string())) else { return };
        let (topic, through) = (&self.topics[index], report.acked_through);
        let through = position_of(through.ledger, through.entry);
        let passed = topic.log.partition_point(|it| Some(it.position) <= through);
        let least = (0..passed).filter(|&ordinal| subscription.never_acked(topic, ordinal) != 0).count();
        let sum = |drops: topics::Drops| drops.iter().map(|(_, count)| count as usize).sum::<usize>();
        let (name, own) = (&topic.name, &report.name);
        if least > 0 {
            probe::reached("operator: is told of drops");
            ensure!(sum(report.dropped) > 0, RightAnswer, "{name}: {own} estimates no dropped message");
        }
        let Some(counted) = report.dropped_entries.map(sum) else { return };
        ensure!(
            // Entries are counted only from when the owner hears of level 2.
            counted >= least || self.began_at_level_1,
            RightAnswer,
            "{name}: {own} has dropped {least} entries, and counts {counted}"
        );

        // After a seek, an entry can be dropped twice. And the report's ID may be of an entry that no client has seen.
        let is_known = through.is_some_and(|position| topic.find(position).is_some());
        if subscription.sought_at == 0 && is_known {
            let is_open = |&ordinal: &Ordinal| !subscription.was_acked_in_time(ordinal, &topic.log[ordinal]);
            let most = (0..passed).filter(is_open).count();
            if least > 0 && least == most {
                probe::reached("operator: is told of drops that the checker knows exactly");
            }
            ensure!(
                counted <= most,
                RightAnswer,
                "{name}: {own} has dropped {most} entries at most, and counts {counted}"
            );
        }
    }
}
