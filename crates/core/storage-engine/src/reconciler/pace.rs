//! When a pull may next ask for entries, and for how many.
//!
//! Each round ends in a sync, which the journal may have to wait behind, so small rounds spare publishes. But a few
//! small ones at a time cannot reach the rate over a slow disk or between zones. So rounds are only as large as the
//! rate needs: they grow while pulls fall behind it, and shrink while they have to wait for it. See `journal/repair.md`.

use std::time::Duration;

use ledger::Time;

use super::tuning::time_for;

pub(super) const ROUND_BYTES_MIN: u64 = 256 << 10;
const ROUND_BYTES_MAX: u64 = 4 << 20;
/// Pulls that are late by up to this much may make up for it, so that the timers' delays do not add up.
const SLACK: Duration = Duration::from_millis(25);
/// An answer that takes longer shows a full link or a busy source, whose queue larger rounds would only lengthen.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Pace {
    /// When the rate next allows a round.
    next_at: Time,
    /// The same, if nothing were made up for.
    unhurried_at: Time,
    pub round_bytes: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { next_at: Time::default(), unhurried_at: Time::default(), round_bytes: ROUND_BYTES_MIN }
    }
}

impl Pace {
    /// When a pull may next ask. Only the most urgent ones make up for delays, or the others would take their turns.
    pub fn next_at(&self, is_most_urgent: bool) -> Time {
        if is_most_urgent { self.next_at } else { self.unhurried_at }
    }

    /// A round has asked for so many `bytes`.
    pub fn on_asked(&mut self, bytes: u64, now: Time, bytes_per_second: u64) {
        let late = now - self.next_at;
        if late > SLACK && bytes >= self.round_bytes {
            self.resize(self.round_bytes + self.round_bytes / 8);
        } else if late < SLACK / 4 {
            self.resize(self.round_bytes - self.round_bytes / 32);
        }
        let time = time_for(bytes, bytes_per_second);
        self.next_at = self.next_at + late.saturating_sub(SLACK) + time;
        self.unhurried_at = now + time;
    }

    /// An answer has brought so many `bytes` more than its round has asked for.
    pub fn on_excess(&mut self, bytes: u64, bytes_per_second: u64) {
        let time = time_for(bytes, bytes_per_second);
        (self.next_at, self.unhurried_at) = (self.next_at + time, self.unhurried_at + time);
    }

    /// A round's reads have all been answered, or given up, after this long.
    pub fn on_answered(&mut self, after: Duration) {
        if after > ANSWER_TIME_MAX {
            self.resize(self.round_bytes / 2);
        }
    }

    fn resize(&mut self, bytes: u64) {
        self.round_bytes = bytes.clamp(ROUND_BYTES_MIN, ROUND_BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 56 << 20;

    /// The part of the rate that four pulls reach, and the size of their last round, if a round's answer and its sync
    /// take so many milliseconds.
    fn reached(answer_millis: u64, sync_millis: u64) -> (f64, u64) {
        let (mut pace, mut ready_at, mut bytes) = (Pace::default(), [Time(0); 4], 0);
        let (answer, sync) = (Duration::from_millis(answer_millis), Duration::from_millis(sync_millis));
        let end = Time(0) + Duration::from_secs(60);
        while let Some(ready_at) = ready_at.iter_mut().min().filter(|at| **at < end) {
            let now = pace.next_at.max(*ready_at) + Duration::from_millis(1);
            bytes += pace.round_bytes;
            pace.on_asked(pace.round_bytes, now, RATE);
            pace.on_answered(answer);
            *ready_at = now + answer + sync;
        }
        (bytes as f64 / 60.0 / RATE as f64, pace.round_bytes)
    }

    #[test]
    fn rounds_are_only_as_large_as_the_rate_needs() {
        for (sync_millis, round_max) in
            [(1, ROUND_BYTES_MIN), (10, ROUND_BYTES_MIN), (40, 1 << 20), (100, 3 << 20)]
        {
            let (part, round) = reached(2, sync_millis);
            assert!((0.9..1.01).contains(&part) && round <= round_max, "{sync_millis} ms: {part}, {round}");
        }
    }

    #[test]
    fn rounds_stay_small_on_a_full_link() {
        assert_eq!(reached(300, 1).1, ROUND_BYTES_MIN);
    }
}
