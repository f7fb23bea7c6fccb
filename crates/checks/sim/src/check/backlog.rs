//! When a backlog limit may have made a subscription skip. Nothing on the wire shows when it does.
//!
//! A backlog is the unacked entries alone. So at some one moment, those of later generations must have reached the limit.

use ledger::{GenerationId, Position};

use super::subscription::Subscription;
use super::topic::{Ordinal, Topic};
use super::{Checker, Step};

impl Checker {
    /// Whether the limit may have dropped this entry. Without a subscription, nothing counts as acked.
    pub(super) fn is_beyond_backlog_limit(
        &self,
        topic: &Topic,
        subscription: Option<&Subscription>,
        ordinal: Ordinal,
    ) -> bool {
        self.may_have_skipped(topic, subscription, topic.log[ordinal].position.generation)
    }

    pub(super) fn may_have_skipped(
        &self,
        topic: &Topic,
        subscription: Option<&Subscription>,
        generation: GenerationId,
    ) -> bool {
        let Some(limit) = self.retention.and_then(|retention| retention.backlog_bytes) else { return false };
        generation < self.ledgers.open_generation(topic.shard)
            && self.bytes_after(topic, generation) >= limit
            && subscription
                .is_none_or(|subscription| self.peak_after(topic, subscription, generation) >= limit)
    }

    /// The most bytes of later generations that can have been unacked at once.
    fn peak_after(&self, topic: &Topic, subscription: &Subscription, generation: GenerationId) -> u64 {
        let mut changes: Vec<(Step, i64)> = Vec::new();
        for (ordinal, stored) in topic.log.iter().enumerate() {
            if stored.position.generation > generation {
                let bytes = stored.payload.bytes.len() as i64;
                changes.push((stored.written_at, bytes));
                changes.extend(subscription.acked_for_good_at(ordinal, stored).map(|at| (at + 1, -bytes)));
            }
        }
        let open = self.ledgers.open_generation(topic.shard);
        for position in (0..).map(|entry| Position { generation: open, entry }) {
            let Some(written) = topic.chain().and_then(|chain| self.ledgers.written(chain, position)) else {
                break;
            };
            if topic.find(position).is_none() {
                changes.push((written.at, written.payload.bytes.len() as i64));
            }
        }
        changes.sort_unstable();
        let (mut unacked, mut peak) = (0, 0);
        for (_, bytes) in changes {
            unacked += bytes;
            peak = peak.max(unacked);
        }
        peak as u64
    }
}
