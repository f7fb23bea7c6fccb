//! How slow the metadata store, or the lane itself, has been of late.
//!
//! A broker cannot speak to a shard's seats until it hears that its swap has applied. If the store is slower
//! than the successors are patient, they depose one live claimer after another, and their claims keep it slow.

use std::time::Duration;

use ledger::{Time, Timeouts};

/// A takeover is a few requests, and another broker's may be slower than this one's.
const ANSWERS_ALLOWED: u32 = 6;

#[derive(Debug)]
pub struct Slowness {
    /// The slowest recent answer, as of `at`.
    slowest: Duration,
    at: Time,
    half_life: Duration,
    /// A slower answer counts as this slow, so that an outage does not leave successors waiting for minutes.
    answer_max: Duration,
}

impl Slowness {
    pub fn new(timeouts: Timeouts) -> Self {
        let patience = timeouts.patience();
        Self {
            slowest: Duration::ZERO,
            at: Time::default(),
            half_life: 5 * patience / 2,
            answer_max: 3 * patience / 2,
        }
    }

    pub fn answered(&mut self, asked: Time, now: Time) {
        self.note(now - asked, now);
    }

    pub fn note(&mut self, delay: Duration, now: Time) {
        self.slowest = self.faded(now).max(delay.min(self.answer_max));
        self.at = now;
    }

    /// How much longer to wait for a broker that depends on the store. Some milliseconds when all is well.
    pub fn allowance(&self, now: Time) -> Duration {
        self.faded(now) * ANSWERS_ALLOWED
    }

    fn faded(&self, now: Time) -> Duration {
        self.slowest.mul_f64(0.5_f64.powf((now - self.at).div_duration_f64(self.half_life)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_answer_outweighs_fast_ones_and_then_fades() {
        let (mut slowness, at) =
            (Slowness::new(Timeouts::default()), |millis| Time(0) + Duration::from_millis(millis));
        slowness.answered(at(0), at(1000));
        slowness.answered(at(999), at(1000));
        assert_eq!(slowness.allowance(at(1000)), Duration::from_secs(6));
        assert!(slowness.allowance(at(60_000)) < Duration::from_millis(10));
    }
}
