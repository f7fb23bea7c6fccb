//! Whether a machine is much slower than its peers. Storage nodes and brokers are judged by the same rule.
//!
//! A fixed limit cannot tell a sick machine from a loaded cluster, and moving work within a loaded cluster only adds
//! to it. So a machine is *behind* while its delay is several times that of its peers. The time that it spends behind is
//! a debt, and with enough of that it is *sick*. It gets no work until it has kept up for a while, which is twice as
//! long after each relapse. No promise depends on any of this.

use std::time::Duration;

use probe::Bug;

use crate::Time;

/// A write waits for up to two syncs, so healthy peers differ by half of this.
const FACTOR: u32 = 4;
/// A smaller difference is not worth a move, and a busy machine's scheduler causes as much.
const MARGIN: Duration = Duration::from_millis(20);
/// Peers that are slower than this are loaded. Their queues then differ widely by chance.
const LOADED: Duration = Duration::from_millis(25);
/// A debt is repaid this many times more slowly than it is run up.
const REPAYMENT: u32 = 4;
const PROBATION_MIN: Duration = Duration::from_secs(8);
/// A machine that has been well for as long starts afresh.
const PROBATION_MAX: Duration = Duration::from_secs(600);

/// The delay within which a machine's peers answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reference(pub Duration);

impl Reference {
    /// The delay of the faster half, so that half of the machines can be sick at once. `None` without peers.
    pub fn of(delays: impl IntoIterator<Item = Duration>) -> Option<Self> {
        let mut delays = Vec::from_iter(delays);
        delays.sort_unstable();
        Some(Self(delays[delays.len().checked_sub(1)? / 2]))
    }

    /// Whether the peers are slow themselves, so that they could not relieve anybody.
    pub fn is_loaded(self) -> bool {
        self.0 > LOADED && !probe::planted(Bug::JudgeWithoutPeers)
    }

    /// A machine with a longer delay is behind.
    pub fn tolerance(self) -> Duration {
        if probe::planted(Bug::JudgeWithoutPeers) { MARGIN } else { FACTOR * self.0 + MARGIN }
    }
}

/// One machine's debt, and its sickness.
#[derive(Debug)]
pub struct Gauge {
    patience: Duration,
    debt: Duration,
    well_at: Time,
    probation: Duration,
}

impl Gauge {
    /// A machine that is well, and will be sick once its debt reaches `patience`.
    pub fn new(patience: Duration) -> Self {
        Self { patience, debt: Duration::ZERO, well_at: Time::default(), probation: Duration::ZERO }
    }

    /// Changes the debt at which it will be sick. One that is sick already keeps the patience that it was judged by.
    pub fn set_patience(&mut self, patience: Duration, now: Time) {
        if !self.is_sick(now) {
            self.patience = patience;
        }
    }

    /// The time that it has been behind and has yet to repay, up to its patience.
    pub fn debt(&self) -> Duration {
        self.debt
    }

    /// Takes the verdict on the time that has `elapsed` since the last.
    pub fn judge(&mut self, is_behind: bool, elapsed: Duration, now: Time) {
        if !is_behind {
            self.debt = self.debt.saturating_sub(elapsed / REPAYMENT);
            return;
        }
        self.debt = (self.debt + elapsed).min(self.patience);
        if self.is_lagging() {
            self.condemn(now);
        }
    }

    /// Makes it sick whatever its debt.
    pub fn condemn(&mut self, now: Time) {
        if !self.is_sick(now) {
            let is_relapse = now - self.well_at < PROBATION_MAX;
            let doubled = if is_relapse { 2 * self.probation } else { Duration::ZERO };
            self.probation = doubled.clamp(PROBATION_MIN, PROBATION_MAX);
        }
        self.well_at = now + self.probation;
    }

    /// Whether it should be given no work.
    pub fn is_sick(&self, now: Time) -> bool {
        now < self.well_at
    }

    /// Whether it has been behind, but not for long enough to be sick.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        !self.debt.is_zero() && !self.is_sick(now)
    }

    /// Whether it is sick, and was still behind at the last verdict.
    pub fn is_lagging(&self) -> bool {
        self.debt >= self.patience
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// How many of these verdicts, repeated, it takes until the machine's sickness changes.
    fn ticks_to_change(gauge: &mut Gauge, now: &mut Time, verdicts: &[bool]) -> Option<usize> {
        let was_sick = gauge.is_sick(*now);
        let changes = |&is_behind: &bool| {
            *now = *now + TICK;
            gauge.judge(is_behind, TICK, *now);
            gauge.is_sick(*now) != was_sick
        };
        verdicts.iter().cycle().take(10_000).position(changes).map(|index| index + 1)
    }

    #[test]
    fn each_relapse_doubles_the_probation_until_the_machine_has_long_been_well() {
        let (mut gauge, mut now) = (Gauge::new(5 * TICK), Time(0));
        let mut ticks = |is_behind| ticks_to_change(&mut gauge, &mut now, &[is_behind]);
        for probation in [80, 160, 320, 640, 1280, 2560, 5120, 6000, 6000] {
            assert_eq!([ticks(true), ticks(false)], [Some(5), Some(probation)]);
        }
        assert_eq!([ticks(false), ticks(true), ticks(false)], [None, Some(5), Some(80)]);
    }

    #[test]
    fn a_machine_that_is_often_behind_is_sick_and_one_that_is_seldom_behind_is_not() {
        let sickens = |verdicts| ticks_to_change(&mut Gauge::new(5 * TICK), &mut Time(0), verdicts).is_some();
        assert!(sickens(&[true, false, false]));
        assert!(!sickens(&[true, false, false, false, false]));
    }

    #[test]
    fn half_of_the_peers_may_be_slow() {
        let is_loaded =
            |millis: [u64; 4]| Reference::of(millis.map(Duration::from_millis)).unwrap().is_loaded();
        assert_eq!([[400, 1, 400, 2], [400, 1, 400, 400]].map(is_loaded), [false, true]);
    }
}
