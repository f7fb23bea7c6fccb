//! No connection outlives its session.
//!
//! A home gives up a connection whose broker has had no record in etcd for one and a half keep-alives, and cannot tell it
//! so. While that may be happening, each connection therefore reports to its home, and ends if it is not answered within
//! a keep-alive. That needs no etcd, so devices carry on while it is etcd that is away. The home may then be
//! dead with no successor, so the owner of any of its topics can vouch in its place. One that knows the record to be gone does not.

use std::time::Duration;

use lane::Lane;
use ledger::LEASE;
use ledger::Time;

use crate::retry::{PATIENCE, Retry};

/// Even without a doubt a connection reports this often, since the news of its replacement may have been lost.
const REPORT_EVERY: Duration = Duration::from_secs(60);
/// A takeover of the home must fit in. A broker begins to doubt more than this before its lease runs out.
const WAIT_MIN: Duration = Duration::from_secs(3);

/// Whether the homes may take a lane's broker for dead.
#[derive(Default)]
pub struct Doubt {
    until: Time,
    looked_at: Option<Time>,
}

impl Doubt {
    /// Call it a few times a second.
    pub fn review(&mut self, lane: &Lane) -> bool {
        let (now, driver_time) = (lane.now().time, lane.driver_time());
        let was_paused =
            self.looked_at.replace(driver_time).is_some_and(|last| driver_time - last > LEASE / 4);
        if was_paused || !lane.is_registered() {
            // The homes may hear of its new record later than it does.
            self.until = now + LEASE;
        }
        now < self.until
    }
}

/// What one connection knows of its hold on its session.
pub struct Hold {
    wait_max: Duration,
    confirmed_at: Time,
    vouched_at: Time,
    retry: Retry,
}

impl Hold {
    pub fn new(keep_alive: Duration, now: Time) -> Self {
        Self {
            wait_max: keep_alive.clamp(WAIT_MIN, PATIENCE),
            confirmed_at: now,
            vouched_at: now,
            retry: Retry::default(),
        }
    }

    /// Whether to report now. If so, that is noted.
    pub fn is_report_due(&mut self, is_in_doubt: bool, now: Time) -> bool {
        let interval = if is_in_doubt { self.wait_max / 4 } else { REPORT_EVERY };
        let is_unconfirmed = now - self.confirmed_at >= interval || !self.retry.waited(now).is_zero();
        is_unconfirmed && self.retry.is_due(now)
    }

    /// Whether no report is unanswered.
    pub fn is_confirmed(&self) -> bool {
        self.retry.is_idle()
    }

    /// Goes on by another lane's clock, which shows `now` where the earlier one has shown `then`. It must be confirmed.
    pub fn change_clock(&mut self, then: Time, now: Time) {
        for time in [&mut self.confirmed_at, &mut self.vouched_at] {
            *time = Time(now.0.saturating_sub(then.0.saturating_sub(time.0)));
        }
    }

    pub fn confirm(&mut self, now: Time) {
        self.confirmed_at = now;
        self.retry.end();
    }

    /// Whether a report that is due goes to the topics too. Some topic may have been silent for a `pause`.
    pub fn needs_voucher(&self, pause: Duration, now: Time) -> bool {
        (!self.retry.waited(now).is_zero() || pause > WAIT_MIN) && now - self.vouched_at >= self.wait_max / 4
    }

    pub fn vouch(&mut self, now: Time) {
        self.vouched_at = now;
    }

    /// Whether a topic's owner has lately shown that it knows nothing against this broker.
    pub fn is_vouched_for(&self, now: Time) -> bool {
        now - self.vouched_at <= self.wait_max / 2 + WAIT_MIN
    }

    pub fn has_lapsed(&self, is_in_doubt: bool, now: Time) -> bool {
        is_in_doubt && self.retry.waited(now).min(now - self.vouched_at) > self.wait_max
    }
}
