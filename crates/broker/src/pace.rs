//! When a lane waits for more work on purpose.
//!
//! Waking up, and each packet, cost many times what a message does. So a busy lane spaces its turns out and
//! lets deliveries gather. A quiet one has nothing to wait for, and does not.

use std::mem;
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
    /// A lane that is never idle lets deliveries gather for this long; a half-idle one, for half as long.
    pub delivery_micros: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { turn_micros: 1000, delivery_micros: 14_000 }
    }
}

pub struct Pace {
    pacing: Pacing,
    window: Window,
    pub turn_interval: Duration,
    pub delivery_patience: Duration,
}

#[derive(Default)]
struct Window {
    from: Time,
    frames: u128,
    worked: Duration,
}

impl Pace {
    pub fn new(pacing: Pacing, now: Time) -> Self {
        let window = Window { from: now, ..Window::default() };
        Self { pacing, window, turn_interval: Duration::ZERO, delivery_patience: Duration::ZERO }
    }

    pub fn count_frame(&mut self) {
        self.window.frames += 1;
    }

    pub fn count_turn(&mut self, began: Time, ended: Time) {
        self.window.worked += ended - began;
        let length = ended - self.window.from;
        if length < WINDOW {
            return;
        }
        let Window { frames, worked, .. } =
            mem::replace(&mut self.window, Window { from: ended, ..Window::default() });
        let is_busy = frames >= BUSY_FRAMES_PER_MILLI * length.as_millis();
        let if_busy = |micros| Duration::from_micros(if is_busy { micros } else { 0 });
        self.turn_interval = if_busy(self.pacing.turn_micros);
        self.delivery_patience =
            if_busy(self.pacing.delivery_micros).mul_f64(worked.div_duration_f64(length).min(1.0));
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
            pace.count_turn(Time(until_millis * 1000 - 500), Time(until_millis * 1000));
            !(pace.turn_interval + pace.delivery_patience).is_zero()
        };
        assert!(!waits_after(100, 100));
        assert!(waits_after(1000, 200));
        assert!(!waits_after(1000, 2000));
    }
}
