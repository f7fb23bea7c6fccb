//! When a lane waits for more work on purpose.
//!
//! Waking up, and each packet, cost many times what a message does. So a busy lane spaces its turns out and
//! lets deliveries gather. A quiet one has nothing to wait for, and does not.

use std::mem;
use std::time::Duration;

use ledger::Time;
use net::ConnectionId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The rate is judged over this long, so one burst does not make a lane busy.
const WINDOW: Duration = Duration::from_millis(50);
/// A lane is busy if this many frames arrive in a millisecond.
const BUSY_FRAMES_PER_MILLI: u128 = 5;
/// The share of its time that a lane must work to wait for as long as it may.
const FULL_STRAIN: f64 = 0.6;
/// A consumer that sends permits this often in a window is held back by the round trip.
const HUNGRY_GRANTS: u32 = 4;

/// Zero turns either kind of waiting off, which buys lower latency with more CPU.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Pacing {
    /// A strained lane begins its turns this far apart; a merely busy one, a quarter as far.
    pub turn_micros: u64,
    /// A strained lane lets deliveries gather for this long; one with half the work, for half as long.
    pub delivery_micros: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { turn_micros: 4000, delivery_micros: 10_000 }
    }
}

pub struct Pace {
    pacing: Pacing,
    window: Window,
    /// From 0 to 1, averaged over a few windows.
    strain: f64,
    pub turn_interval: Duration,
    pub delivery_patience: Duration,
}

#[derive(Default)]
struct Window {
    from: Time,
    frames: u128,
    worked: Duration,
    /// How often each consumer has sent permits.
    grants: FxHashMap<(ConnectionId, u64), u32>,
}

impl Pace {
    pub fn new(pacing: Pacing, now: Time) -> Self {
        let window = Window { from: now, ..Window::default() };
        Self { pacing, window, strain: 0.0, turn_interval: Duration::ZERO, delivery_patience: Duration::ZERO }
    }

    pub fn count_frame(&mut self) {
        self.window.frames += 1;
    }

    pub fn count_grant(&mut self, connection: ConnectionId, consumer: u64) {
        *self.window.grants.entry((connection, consumer)).or_default() += 1;
    }

    pub fn count_turn(&mut self, worked: Duration, ended: Time) {
        self.window.worked += worked;
        let length = ended - self.window.from;
        if length < WINDOW {
            return;
        }
        let Window { frames, worked, grants, .. } =
            mem::replace(&mut self.window, Window { from: ended, ..Window::default() });
        let is_busy = frames >= BUSY_FRAMES_PER_MILLI * length.as_millis();
        let if_busy = |micros| Duration::from_micros(if is_busy { micros } else { 0 });
        let strain = (worked.div_duration_f64(length) / FULL_STRAIN).min(1.0);
        self.strain += (strain - self.strain) / 4.0;
        let is_holding_back = grants.values().any(|&count| count >= HUNGRY_GRANTS);
        let share = if is_holding_back { 0.0 } else { self.strain.powi(2) };
        self.turn_interval = if_busy(self.pacing.turn_micros).mul_f64(share.max(0.25));
        self.delivery_patience = if_busy(self.pacing.delivery_micros).mul_f64(self.strain);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    /// A second of windows that are all alike.
    fn interval_after(frames: u32, worked: Duration, grants: u32) -> Duration {
        let mut pace = Pace::new(Pacing::default(), Time(0));
        for window in 1..=20 {
            (0..frames).for_each(|_| pace.count_frame());
            (0..grants).for_each(|_| pace.count_grant(ConnectionId(1), 1));
            pace.count_turn(worked, Time(0) + window * WINDOW);
        }
        pace.turn_interval
    }

    #[test]
    fn a_lane_waits_the_longer_the_harder_it_works() {
        assert_eq!(interval_after(100, 5 * MILLI, 0), Duration::ZERO);
        assert_eq!(interval_after(1000, 5 * MILLI, 0), MILLI);
        assert!(interval_after(1000, 40 * MILLI, 0) > 3 * MILLI);
    }

    #[test]
    fn a_consumer_that_keeps_running_out_of_permits_keeps_the_turns_short() {
        assert_eq!(interval_after(1000, 40 * MILLI, HUNGRY_GRANTS), MILLI);
    }
}
