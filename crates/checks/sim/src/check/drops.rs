//! A message that a subscription has passed, although nobody has acked it, must be in the count of its drops.

use topics::admin::SubscriptionReport;

use super::ids::position_of;
use super::{Checker, ensure};

impl Checker {
    /// Whether a limit may drop unacked messages, so that each topic's counts are worth asking for.
    pub fn may_drop(&self) -> bool {
        self.retention.is_some_and(|limits| limits.ttl_seconds.or(limits.backlog_bytes).is_some())
    }

    pub(super) fn check_drops(&self, index: usize, report: &SubscriptionReport) {
        let Some(subscription) = self.subscriptions.get(&(index, report.name.to_string())) else { return };
        let (topic, through) = (&self.topics[index], report.acked_through);
        let passed =
            topic.log.partition_point(|it| Some(it.position) <= position_of(through.ledger, through.entry));
        let unacked = (0..passed).map(|ordinal| subscription.never_acked(topic, ordinal).count_ones());
        let dropped: u64 = unacked.map(u64::from).sum();
        let counted: u64 = report.dropped.iter().map(|(_, messages)| messages).sum();
        if dropped > 0 {
            probe::reached("operator: is told of drops");
        }
        ensure!(
            counted >= dropped,
            RightAnswer,
            "{}: {} has dropped {dropped} messages, and counts {counted}",
            topic.name,
            report.name
        );
    }
}
