//! Which of a topic's entries have outlived its time to live.

use ledger::WallTime;

use super::Topic;
use super::throttles::Throttles;
use crate::entries::{Offset, tolerance_millis};
use crate::settings::CLIENT_BACKOFF;
use crate::shared::Policies;

/// Where a time to live has got to. The two ends differ only by entries that a takeover has recovered, which may yet be
/// resent and get a new life by that. Those are kept for as long as no message waits behind them, and briefly if one does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expiry {
    /// No durable subscription is sent an entry before this.
    pub outlived_end: Offset,
    /// The entries before this may be dropped.
    pub expired_end: Offset,
}

impl Topic {
    /// Takes up a new time to live, or new rates. Call it before anything is expired, since a limit that has been lifted must drop nothing more.
    #[inline]
    pub fn review_policies(&mut self, policies: &Policies) {
        if std::mem::replace(&mut self.policies_edition, policies.edition()) != policies.edition() {
            self.ttl_seconds = policies.retention_of(&self.name).and_then(|policy| policy.ttl_seconds);
            let throttles = &mut self.subscriptions.throttles;
            *throttles = Throttles::review(throttles.take(), policies.caps_of(&self.name));
        }
    }

    /// An entry that was appended before this has lost too much of its life to be acknowledged under that time.
    #[inline]
    pub fn stale_before(&self, now: WallTime) -> Option<WallTime> {
        self.ttl_millis().map(|ttl| WallTime(now.0.saturating_sub(tolerance_millis(ttl))))
    }

    /// An entry that was appended before this has outlived the time to live.
    #[inline]
    pub fn outlived_before(&self, now: WallTime) -> Option<WallTime> {
        self.ttl_millis().map(|ttl| WallTime(now.0.saturating_sub(ttl)))
    }

    /// How far its entries have outlived the time to live.
    #[inline]
    pub fn expiry(&self, now: WallTime) -> Expiry {
        let Some((ttl, limit)) = self.ttl_millis().zip(self.outlived_before(now)) else {
            return Expiry::default();
        };
        let entries = &self.entries;
        let end = entries.chain.readable_end();
        let sure = entries.stored_before(limit, now).min(end);
        let outlived_end = sure.max(entries.recovered.appended_before(limit).min(end));
        let is_given_up = outlived_end > sure && outlived_end < end && {
            let takeover = entries.timeline.stored_by(outlived_end - 1).unwrap_or_default();
            let patience = tolerance_millis(ttl).min(CLIENT_BACKOFF.as_millis() as u64);
            now.0 >= takeover.0.saturating_add(patience)
        };
        Expiry { outlived_end, expired_end: if is_given_up { outlived_end } else { sure } }
    }

    #[inline]
    fn ttl_millis(&self) -> Option<u64> {
        self.ttl_seconds.map(|ttl| ttl.saturating_mul(1000))
    }
}
