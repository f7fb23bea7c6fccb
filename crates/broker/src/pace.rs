//! When a lane waits for more work on purpose.
//!
//! Waking up, and each packet, cost many times what a message does. So a busy lane spaces its turns out and
//! lets deliveries gather. A quiet one has nothing to wait for, and does not.

use std::time::Duration;

use ledger::Time;
use serde::{Deserialize, Serialize};

/// The rate is judged over this long, so one burst does not make a lane busy.
const WINDOW: Duration = Duration::from_millis(50);
/// A lane is busy if this many frames arrive in a millisecond.
const BUSY_FRAMES_PER_MILLI: u128 = 5;

/// Zero turns either kind of waiting off, which buys lower latency with more CPU.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Pacing {
    /// A busy lane begins its turns at least this far apart.
    pub turn_micros: u64,
    /// A busy lane lets a stream of deliveries gather for this long.
    pub delivery_micros: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { turn_micros: 500, delivery_micros: 5000 }
    }
}

pub struct Pace {
    pacing: Pacing,
    window_from: Time,
    frames: u128,
    is_busy: bool,
}

impl Pace {
    pub fn new(pacing: Pacing, now: Time) -> Self {
        Self { pacing, window_from: now, frames: 0, is_busy: false }
    }

    pub fn count_frame(&mut self) {
        self.frames += 1;
    }

    pub fn judge(&mut self, now: Time) {
        let window = now - self.window_from;
        if window >= WINDOW {
            self.is_busy = self.frames >= BUSY_FRAMES_PER_MILLI * window.as_millis();
            (self.window_from, self.frames) = (now, 0);
        }
    }

    pub fn turn_interval(&self) -> Duration {
        Duration::from_micros(if self.is_busy { self.pacing.turn_micros } else { 0 })
    }

    pub fn delivery_patience(&self) -> Duration {
        Duration::from_micros(if self.is_busy { self.pacing.delivery_micros } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_waits_only_while_it_is_busy() {
        let mut pace = Pace::new(Pacing::default(), Time(0));
        let mut waits_after = |frames: u32, until_millis: u64| {
            (0..frames).for_each(|_| pace.count_frame());
            pace.judge(Time(until_millis * 1000));
            !(pace.turn_interval() + pace.delivery_patience()).is_zero()
        };
        assert!(!waits_after(100, 100));
        assert!(waits_after(1000, 200));
        assert!(!waits_after(1000, 2000));
    }
}
