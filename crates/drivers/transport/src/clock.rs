//! The machine's clocks, read as the time that the deciding crates take as an argument.

use std::time::{Duration, Instant, SystemTime};

use ledger::{Now, Time, WallTime};

/// Copies of a clock agree with each other.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now() }
    }

    pub fn time(&self) -> Time {
        Time(0) + self.started.elapsed()
    }

    pub fn now(&self) -> Now {
        Now { time: self.time(), wall: WallTime(Self::of_machine().as_millis() as u64) }
    }

    /// The time since 1970 by the machine's wall clock.
    pub fn of_machine() -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// How long ago `then` was when this clock showed `time`. It may be from before the clock started.
    pub fn age_at(&self, time: Time, then: Instant) -> Duration {
        (self.started + (time - Time(0))).saturating_duration_since(then)
    }

    /// When this clock started, by the wall clock as it is set now.
    pub fn started_since_1970(&self) -> Duration {
        Self::of_machine().saturating_sub(self.started.elapsed())
    }

    /// How long a loop may wait for `deadline`; `None` is for ever.
    pub fn until(&self, deadline: Time) -> Option<Duration> {
        (deadline != Time::NEVER).then(|| deadline - self.time())
    }
}
