//! How long a lane's nodes are late and then recover by themselves, and so how long it waits before it leaves one.
//!
//! To leave a node costs a roll of every shard, while one late seat costs no client any time. Where hosts withhold their
//! cores or links stall, every node is late now and then, and its substitute would be no better. So a node is sick only
//! once its debt is well beyond any that a node has lately recovered from. A verdict that proves needless raises that
//! measure too, which bounds a series of them. A node that does not soon recover teaches the lane nothing. See
//! `journal/brief-slowness.md`.

use std::time::Duration;

use probe::Bug;

use super::vitals::PATIENCE;

/// A node's debt must exceed the plain patience by this many times the longest debt that was repaid.
const FACTOR: u32 = 3;
/// A node that took longer to recover was rightly left. This also bounds the patience, at 8 s.
const BRIEF_MAX: Duration = Duration::from_millis(2_500);
/// The time in which a debt is forgotten to about a third.
const MEMORY: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct Jitter {
    longest_debt: Duration,
}

impl Jitter {
    /// Takes the debt of a node that is prompt again after this `spell`.
    pub fn note_recovery(&mut self, spell: Duration, debt: Duration) {
        if spell <= BRIEF_MAX {
            self.longest_debt = self.longest_debt.max(debt.max(spell).min(BRIEF_MAX));
        }
    }

    pub fn age(&mut self, elapsed: Duration) {
        self.longest_debt = self.longest_debt.mul_f64(1.0 - elapsed.div_duration_f64(MEMORY));
    }

    /// The debt at which a node is sick.
    pub fn patience(&self) -> Duration {
        if probe::planted(Bug::FleeBriefSlowness) {
            return PATIENCE;
        }
        PATIENCE + FACTOR * self.longest_debt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn needless_verdicts_raise_the_patience_to_its_limit_and_ten_calm_minutes_restore_it() {
        let mut jitter = Jitter::default();
        jitter.note_recovery(2 * BRIEF_MAX, PATIENCE);
        for millis in [500, 2_000, 6_500, 8_000, 8_000] {
            assert_eq!(jitter.patience().as_millis(), millis);
            jitter.note_recovery(PATIENCE, jitter.patience());
        }
        (0..6_000).for_each(|_| jitter.age(Duration::from_millis(100)));
        assert!(jitter.patience() < PATIENCE + Duration::from_millis(100));
    }
}
