//! Which of a topic's entries have outlived its time to live.

use ledger::WallTime;

use super::Topic;
use super::throttles::Throttles;
use crate::entries::Offset;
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

    /// The entries before this offset have outlived the time to live.
    #[inline]
    pub fn expired_end(&self, now: WallTime) -> Offset {
        let Some(ttl) = self.ttl_seconds else { return 0 };
        let limit = WallTime(now.0.saturating_sub(ttl.saturating_mul(1000)));
        self.entries.stored_before(limit, now).min(self.entries.chain.readable_end())
    }
}
