//! A clock that stands still while the lane does.
//!
//! A lane that wakes from a pause has heard from nobody, through no fault of theirs. By the driver's
//! clock every timeout would have run out at once, and it would drop its clients and storage nodes.

use std::time::Duration;

use ledger::{Now, Time};

/// A client may have given up a request that has lain unread for this long.
const LONG_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct AwakeClock {
    last_read: Time,
    asleep: Duration,
    /// A lane is called at least at every heartbeat, so a longer gap than this is a pause.
    pause_gap: Duration,
    /// When its last long pause ended, by the driver's clock.
    woke_at: Option<Time>,
}

impl AwakeClock {
    pub fn new(now: Time, pause_gap: Duration) -> Self {
        Self { last_read: now, asleep: Duration::ZERO, pause_gap, woke_at: None }
    }

    pub fn read(&mut self, now: Now) -> Now {
        if now.time > self.last_read {
            if now.time - self.last_read >= LONG_PAUSE.max(self.pause_gap) {
                self.woke_at = Some(now.time);
            }
            self.asleep += (now.time - self.last_read).saturating_sub(self.pause_gap);
            self.last_read = now.time;
        }
        Now { time: Time(self.last_read.0 - self.asleep.as_micros() as u64), ..now }
    }

    /// How long ago its last long pause ended.
    pub fn awake_for(&self) -> Duration {
        self.woke_at.map_or(Duration::MAX, |woke_at| self.last_read - woke_at)
    }

    pub fn to_driver(&self, time: Time) -> Time {
        time + self.asleep
    }
}
