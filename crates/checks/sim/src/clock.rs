//! One machine's clocks. They start anywhere, run fast or slow, and jump; the monotonic one only forwards.

use std::time::Duration;

use ledger::{Now, Time, WallTime};

use crate::dice::Dice;

/// What a true wall clock shows when a run begins.
pub const START: WallTime = WallTime(1_800_000_000_000);

pub struct Clock {
    /// Local microseconds in 1,024 true ones.
    rate: u64,
    monotonic_offset: u64,
    wall_offset_millis: i64,
}

/// The slowest and the fastest that a skewed clock runs.
const RATE_MIN: u64 = 600;
const RATE_MAX: u64 = 1600;

impl Clock {
    /// The least true time in which a clock counts this many milliseconds.
    pub fn least_true_millis(millis: u64, is_skewed: bool) -> u64 {
        if is_skewed { millis * 1024 / RATE_MAX } else { millis }
    }

    /// The most true time in which any clock counts this much.
    pub fn most_true_micros(counted: Duration) -> u64 {
        ((counted.as_micros() as u64 + 1) * 1024).div_ceil(RATE_MIN)
    }

    pub fn new(dice: &mut Dice, skewed: bool) -> Self {
        Self {
            rate: if skewed { dice.within(RATE_MIN..=RATE_MAX) } else { 1024 },
            monotonic_offset: dice.pick(&[0, 1 << 20, 1 << 40]),
            wall_offset_millis: if skewed { dice.within(-200_000..=200_000) } else { 0 },
        }
    }

    pub fn read(&self, truth: Time) -> Now {
        let elapsed = truth.0 * self.rate / 1024;
        Now {
            time: Time(self.monotonic_offset + elapsed),
            wall: WallTime((START.0 + elapsed / 1000).saturating_add_signed(self.wall_offset_millis)),
            ..Now::default()
        }
    }

    /// The true time at which the monotonic clock shows `local`.
    pub fn when(&self, local: Time) -> Time {
        let elapsed = local.0.saturating_sub(self.monotonic_offset);
        elapsed.checked_mul(1024).map_or(Time::NEVER, |scaled| Time(scaled.div_ceil(self.rate)))
    }

    /// Returns by how many milliseconds the monotonic clock has leapt, at most.
    pub fn jump(&mut self, dice: &mut Dice) -> u64 {
        if dice.chance(0.5) {
            let micros = dice.scale(1_000..=100_000_000);
            self.monotonic_offset += micros;
            micros.div_ceil(1000)
        } else {
            self.wall_offset_millis += dice.pick(&[-1, 1]) * dice.scale(10..=100_000_000) as i64;
            0
        }
    }
}
