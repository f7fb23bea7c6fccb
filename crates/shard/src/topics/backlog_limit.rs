//! What happens when a subscription lags by more than its namespace allows: either it skips its oldest
//! messages, or the topic takes no new ones. Neither deletes anything; that is for the retention.

use ledger::LedgerId;
use ledger::log::Log;
use ledger::meta::{BacklogPolicy, Retention};
use pulsar_wire::ServerError;

use super::rivals::Obstacle;
use super::topic::Topic;
use super::{Context, Topics};
use crate::port::Clients;

impl Topics {
    pub(super) fn limit_backlog(
        &mut self,
        ledger: LedgerId,
        retention: Retention,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        match retention.backlog_bytes {
            Some(limit) if retention.backlog_policy == BacklogPolicy::Skip => {
                self.skip_backlog(ledger, limit, cx)
            }
            Some(_) if self.table[ledger].check_backlog(retention).is_err() => {
                self.evict_producers(ledger, cx)
            }
            _ => {}
        }
    }

    /// Acks whole closed ledgers, and never leaves less than the limit.
    fn skip_backlog(&mut self, ledger: LedgerId, limit: u64, cx: &mut Context<impl Log, impl Clients>) {
        let topic = &mut self.table[ledger];
        let last_closed = cx.log.closed().last().map(|generation| generation.id);
        let mut left = topic.chain.bytes_from(0);
        let beyond = topic.chain.links().iter().take_while(|link| {
            left -= link.bytes;
            left >= limit && Some(link.generation) <= last_closed
        });
        let Some(end) = beyond.last().map(|link| link.end) else { return };
        let mut has_skipped = false;
        for subscription in topic.subscriptions.iter_mut().filter(|each| each.cursor.floor() < end) {
            probe::reached("retention: the backlog limit drops unacked entries");
            tracing::warn!(topic = %topic.name, subscription = %subscription.name, "dropping unacked messages beyond the backlog limit");
            subscription.ack_before(end);
            has_skipped = true;
        }
        if has_skipped {
            self.writer.touch(topic, cx.now);
            self.agenda.wake(topic);
        }
    }
}

impl Topic {
    /// Whether producers may attach. Readers hold up nobody.
    pub(super) fn check_backlog(&self, retention: Retention) -> Result<(), Obstacle> {
        let (error, limit) = match (retention.backlog_policy, retention.backlog_bytes) {
            (BacklogPolicy::Hold, Some(limit)) => (ServerError::ProducerBlockedByQuota, limit),
            (BacklogPolicy::Fail, Some(limit)) => (ServerError::ProducerFailedByQuota, limit),
            _ => return Ok(()),
        };
        let durable = self.subscriptions.iter().filter(|subscription| subscription.durable);
        match durable.min_by_key(|subscription| subscription.cursor.floor()) {
            Some(slowest) if self.chain.bytes_from(slowest.cursor.floor()) > limit => {
                let message =
                    format!("{} has a backlog of over {limit} bytes; let it catch up", slowest.name);
                Err(Obstacle::refused(error, message))
            }
            _ => Ok(()),
        }
    }
}
