//! Time as an argument. No promise depends on it: it only paces retries and suspicion.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on one process's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

/// Milliseconds since 1970. It may jump, and differs between machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime(pub u64);

/// Both clocks, read together by a driver.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// For timeouts and pacing.
    pub time: Time,
    /// For what is stored or shown, such as the age of a message.
    pub wall: WallTime,
    /// How far the true time may be from `wall`.
    pub doubt: ClockDoubt,
}

/// By how many milliseconds other machines' clocks differ from a broker's time, when too few answer to tell who is wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockDoubt {
    /// The true time may be so much earlier.
    pub earlier: u64,
    /// The true time may be so much later.
    pub later: u64,
}

impl Now {
    /// The time that has surely come. A delay ends by this one.
    #[inline]
    pub fn earliest(self) -> WallTime {
        WallTime(self.wall.0.saturating_sub(self.doubt.earlier))
    }

    /// The time that has surely not passed. Whatever can expire is dated by this one, or it would expire early.
    #[inline]
    pub fn latest(self) -> WallTime {
        WallTime(self.wall.0.saturating_add(self.doubt.later))
    }
}

impl Time {
    /// The deadline of something that waits for no timer. Adding to it leaves it as it is.
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
