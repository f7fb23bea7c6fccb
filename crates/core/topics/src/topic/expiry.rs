//! Which of a topic's entries have outlived its time to live.

use ledger::WallTime;

use super::Topic;
use super::throttles::Throttles;
use crate::entries::{Offset, tolerance_millis};
use crate::settings::CLIENT_BACKOFF;
use crate::shared::Policies;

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

    /// The entries before this have outlived the time to live, and no durable subscription is sent them.
    #[inline]
    pub fn outlived_end(&self, now: WallTime) -> Offset {
        let Some(ttl) = self.ttl_millis() else { return 0 };
        let (entries, limit) = (&self.entries, WallTime(now.0.saturating_sub(ttl)));
        entries
            .stored_before(limit, now)
            .max(entries.recovered.appended_before(limit).min(entries.chain.readable_end()))
    }

    /// The entries before this have outlived it for good, and may be dropped. Those that a takeover has recovered may yet be
    /// resent, and get a new life by that. They are kept for as long as no message waits behind them, and briefly if one does.
    #[inline]
    pub fn expired_end(&self, now: WallTime) -> Offset {
        let Some(ttl) = self.ttl_millis() else { return 0 };
        let sure = self.entries.stored_before(WallTime(now.0.saturating_sub(ttl)), now);
        let outlived = self.outlived_end(now);
        if outlived == sure || outlived == self.entries.chain.readable_end() {
            return sure;
        }
        let patience = tolerance_millis(ttl).min(CLIENT_BACKOFF.as_millis() as u64);
        let takeover = self.entries.timeline.stored_by(outlived - 1).unwrap_or_default();
        if now.0 < takeover.0.saturating_add(patience) { sure } else { outlived }
    }

    #[inline]
    fn ttl_millis(&self) -> Option<u64> {
        self.ttl_seconds.map(|ttl| ttl.saturating_mul(1000))
    }
}
