//! The clients whose publishes are left unread, because one of their topics has had what its rate allows.
//!
//! So nothing is refused or dropped. As on Pulsar, all that shares the connection waits too.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Time;

use super::policies::Policies;
use crate::api::ClientId;

/// A topic saves up a second's worth or more, so to be this late costs it nothing.
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);

/// Until when each of them waits.
#[derive(Debug, Default)]
pub struct Rests {
    until: BTreeMap<ClientId, Time>,
    review_at: Time,
    /// Of the policies, at the last review.
    edition: u64,
}

impl Rests {
    pub(crate) fn begin(&mut self, client: ClientId, until: Time, now: Time) {
        if self.until.is_empty() {
            self.review_at = now + REVIEW_INTERVAL;
        }
        self.until.insert(client, until);
    }

    /// The same, unless it must wait for longer already.
    pub(crate) fn extend(&mut self, client: ClientId, until: Time, now: Time) {
        self.begin(client, self.until.get(&client).map_or(until, |&earlier| earlier.max(until)), now);
    }

    /// Whether its next publish must wait.
    #[inline]
    pub fn holds(&self, client: ClientId) -> bool {
        !self.until.is_empty() && self.until.contains_key(&client)
    }

    /// When [`Self::take_ended`] must be called again.
    pub fn deadline(&self) -> Time {
        if self.until.is_empty() { Time::NEVER } else { self.review_at }
    }

    /// Those that may go on. After any change of the policies all may, for one publish, since a rate may have been raised.
    #[inline]
    pub fn take_ended(&mut self, now: Time, policies: &Policies) -> Vec<ClientId> {
        if now < self.deadline() {
            return Vec::new();
        }
        self.review_at = now + REVIEW_INTERVAL;
        let is_changed = std::mem::replace(&mut self.edition, policies.edition()) != policies.edition();
        self.until.extract_if(.., |_, until| is_changed || *until <= now).map(|(client, _)| client).collect()
    }

    /// Its connection has closed, or it keeps the time itself. Returns until when it had to wait.
    pub fn forget(&mut self, client: ClientId) -> Option<Time> {
        self.until.remove(&client)
    }
}
