//! How large the background window is.
//!
//! How much is too much depends on the machine, so the window follows the publishes. It grows in each tick in which they
//! take their usual time, and shrinks in any other. What is usual is measured in the ticks without background work, and
//! one tick in twenty is kept free for that, so a slower disk or a heavier load is soon told from the backlogs' own harm.
//!
//! A stall must not be taken for what is usual, or the window would stand wide open until enough free ticks had passed.
//! So a tick that is far quicker, even beside background work, refutes the slower ones at once.
//!
//! Publishes that are far within the gate are not harmed, whatever is usual. And where they are too few to fill a tick
//! quickly, the window does not wait for them in order to grow.
//!
//! The free ticks also lack the deliveries that the readers would have had if they had kept up. By latency alone, a lane
//! whose subscriptions were all behind would starve them for good. So the window always has room for twice what is being
//! published for them.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Time;

use crate::shared::Latencies;

/// At most one window of reads starts in this time. It is less than the gate allows a delivery.
pub const HORIZON: Duration = Duration::from_millis(20);
const WINDOW_MIN: f64 = (128 << 10) as f64;
const WINDOW_MAX: f64 = (32 << 20) as f64;
/// One read takes this part of the window.
const SLICES: f64 = 16.0;
/// Twice, and a little for the ticks that are kept free.
const TIMES_ARRIVALS: f64 = 2.25;
/// The rate of arrivals is the mean over about this long.
const ARRIVALS_SMOOTHING: Duration = Duration::from_millis(200);

/// A tick lasts at least this long...
const TICK_MIN: Duration = Duration::from_millis(25);
/// ...and until it has seen this many publishes, and has outlasted one this many times...
const TICK_PUBLISHES: u64 = 32;
const TICK_ROUND_TRIPS: u32 = 4;
/// ...but no longer than this, if it has seen any.
const TICK_MAX: Duration = Duration::from_millis(250);
/// Without publishes for this long, there is nothing to protect.
const IDLE_AFTER: Duration = Duration::from_secs(1);
const FREE_TICK_EVERY: u32 = 20;
const USUAL_TICKS: usize = 12;
/// Publishes suffer in a tick whose mean is this far above all the usual ones, so that mere jitter seldom counts.
const TOLERANCE: f64 = 1.05;
/// A usual tick counts for no more than this many times their upper quartile.
const OUTLIER: f64 = 1.25;
/// A tick that is this many times as quick as a quarter of the usual ones refutes those. One slow tick is only noise.
const REFUTING: u32 = 2;
/// The window always has room for this weight a second, or for an eighth of the highest rate if that is less.
const RATE_ASSURED: f64 = 12.5e6;
/// It may always grow to this, and beyond that to twice what is used. A larger one would only be slow to shrink.
const WINDOW_UNUSED_MAX: f64 = 2e6;
/// With the wait for its turn, a publish that takes no longer than this is within half of the gate.
const QUICK_PUBLISH: Duration = Duration::from_millis(3);
/// A difference that is small beside the gate is no harm, however quick the machine.
const MARGIN: Duration = Duration::from_micros(200);
/// The window grows quickly up to this part of the size that last did harm, and then slowly, so that it hardly overshoots.
const SAFE_SHARE: f64 = 0.85;
const QUICK_GROWTH: f64 = 1.25;
/// A large window may be about to fill a link, and a quarter too much would queue there for 6 ms in each tick.
const LARGE_GROWTH: f64 = 1.1;
const SLOW_GROWTH: f64 = 1.015;
const SHRINKING: f64 = 0.75;

/// A lane's publishes since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Publishes {
    pub count: u64,
    pub took: Duration,
    /// How many of them were not [quick](QUICK_PUBLISH).
    pub slow: u64,
}

impl Publishes {
    pub fn of(latencies: &Latencies) -> Self {
        Self { count: latencies.count(), took: latencies.total, slow: latencies.count_over(QUICK_PUBLISH) }
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            count: self.count - earlier.count,
            took: self.took - earlier.took,
            slow: self.slow - earlier.slow,
        }
    }

    fn mean(self) -> Duration {
        self.took.div_f64(self.count.max(1) as f64)
    }

    /// Whether their 99th percentile is.
    fn are_quick(self) -> bool {
        100 * self.slow <= self.count
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    /// Nothing is published, and nothing held back.
    Open,
    Sized,
    /// This tick is kept free.
    Shut,
}

/// What is known of the tick that is under way.
#[derive(Debug, Default)]
struct Tick {
    from: Time,
    publishes_before: Publishes,
    reads_before: u64,
    arrivals: u64,
    /// Whether a larger window would have been used.
    has_demand: bool,
    used_max: u64,
    /// The weight of the reads that have started.
    started: u64,
}

#[derive(Debug)]
pub struct Sizing {
    mode: Mode,
    window: f64,
    safe_window: f64,
    weight_per_second_max: f64,
    arrivals_per_second: f64,
    tick: Tick,
    /// The publishes' mean time in the latest ticks without background work.
    usual: VecDeque<Duration>,
    ticks_since_usual: u32,
    /// When it last had a new size, or a reason to keep its old one.
    sized_at: Time,
}

impl Sizing {
    pub fn new(weight_per_second_max: u64) -> Self {
        Self {
            mode: Mode::Open,
            window: WINDOW_MIN,
            safe_window: WINDOW_MAX,
            weight_per_second_max: weight_per_second_max as f64,
            arrivals_per_second: 0.0,
            tick: Tick::default(),
            usual: VecDeque::new(),
            ticks_since_usual: 0,
            sized_at: Time::default(),
        }
    }

    /// A read may start while less than this is under way.
    pub fn window(&self) -> u64 {
        match self.mode {
            Mode::Open => u64::MAX,
            Mode::Sized => self.window as u64,
            Mode::Shut => 0,
        }
    }

    /// Whether there are no publishes to protect.
    pub fn is_open(&self) -> bool {
        self.mode == Mode::Open
    }

    /// The weight of the largest read.
    pub fn slice(&self) -> u64 {
        if self.mode == Mode::Open { u64::MAX } else { (self.window / SLICES) as u64 }
    }

    /// How long after a read of this weight the next may start.
    pub fn time_for(&self, weight: u64) -> Duration {
        if self.mode == Mode::Open {
            return Duration::ZERO;
        }
        Duration::from_secs_f64(weight as f64 / (self.window / HORIZON.as_secs_f64()).min(self.rate_max()))
    }

    pub fn note_demand(&mut self, has_demand: bool) {
        self.tick.has_demand |= has_demand;
    }

    pub fn note_used(&mut self, weight: u64) {
        self.tick.used_max = self.tick.used_max.max(weight);
    }

    pub fn note_start(&mut self, weight: u64) {
        self.tick.started += weight;
    }

    pub fn note_arrivals(&mut self, weight: u64) {
        self.tick.arrivals += weight;
    }

    /// Call it in every turn, with or without backlogs: what is usual must be known before they begin. `reads` is how
    /// many have ever entered the window.
    #[inline]
    pub fn observe(&mut self, now: Time, reads: u64, publishes: impl FnOnce() -> Publishes) {
        if now - self.tick.from >= TICK_MIN {
            self.end_tick_if_due(now, reads, publishes());
        }
    }

    fn end_tick_if_due(&mut self, now: Time, reads: u64, publishes: Publishes) {
        let length = now - self.tick.from;
        let own = publishes.since(self.tick.publishes_before);
        let (count, mean) = (own.count, own.mean());
        let length_min = match count {
            0 => IDLE_AFTER,
            1..TICK_PUBLISHES => TICK_MAX,
            TICK_PUBLISHES.. => (TICK_ROUND_TRIPS * mean).min(TICK_MAX),
        };
        if length < length_min {
            let is_due =
                self.mode == Mode::Sized && count < TICK_PUBLISHES && now - self.sized_at >= TICK_MIN;
            if is_due && self.tick.has_demand && !self.is_harmful(own) {
                self.sized_at = now;
                self.resize(own, length);
            }
            return;
        }
        self.sized_at = now;
        let newest_share = length.div_duration_f64(ARRIVALS_SMOOTHING).min(1.0);
        self.arrivals_per_second +=
            newest_share * (self.tick.arrivals as f64 / length.as_secs_f64() - self.arrivals_per_second);
        let is_refuted = |usual: &Duration| *usual > REFUTING * mean;
        if count >= TICK_PUBLISHES && 4 * self.usual.iter().filter(|it| is_refuted(it)).count() >= USUAL_TICKS
        {
            self.usual.iter_mut().filter(|it| is_refuted(it)).for_each(|usual| *usual = mean);
        }
        if count > 0 && self.mode != Mode::Shut {
            self.resize(own, length);
        }
        let next = Tick { from: now, publishes_before: publishes, reads_before: reads, ..Tick::default() };
        let tick = std::mem::replace(&mut self.tick, next);
        if count == 0 {
            self.mode = Mode::Open;
            self.window = WINDOW_MIN;
            return;
        }
        self.ticks_since_usual += 1;
        if reads == tick.reads_before || self.mode == Mode::Shut {
            self.ticks_since_usual = 0;
            self.usual.truncate(USUAL_TICKS - 1);
            self.usual.push_front(mean);
        }
        let is_free = self.ticks_since_usual + 1 >= FREE_TICK_EVERY || self.usual.is_empty();
        self.mode = if is_free && !own.are_quick() { Mode::Shut } else { Mode::Sized };
    }

    /// Follows the tick that is under way, which has lasted for this `length` and has had these `publishes`.
    fn resize(&mut self, publishes: Publishes, length: Duration) {
        let rate_min = self.owed_per_second().max(RATE_ASSURED.min(self.weight_per_second_max / 8.0));
        let least = (rate_min * HORIZON.as_secs_f64()).clamp(WINDOW_MIN, WINDOW_MAX);
        let before = self.window;
        if !self.tick.has_demand {
            self.window *= SHRINKING;
            if self.window <= least {
                self.safe_window = WINDOW_MAX;
            }
        } else if self.is_harmful(publishes) {
            self.safe_window = SAFE_SHARE * self.window;
            self.window *= SHRINKING;
        } else {
            if publishes.count >= TICK_PUBLISHES && publishes.are_quick() && !self.are_slowed(publishes) {
                // Such publishes have room to show harm before it matters, and the last harm may have been chance.
                self.safe_window = self.safe_window.max(LARGE_GROWTH * self.window);
            }
            let growth = if self.window < WINDOW_UNUSED_MAX { QUICK_GROWTH } else { LARGE_GROWTH };
            self.window = (growth * self.window).min(self.safe_window).max(SLOW_GROWTH * self.window);
        }
        let started = self.tick.started as f64 * HORIZON.div_duration_f64(length);
        let by_rate = (self.rate_max() * HORIZON.as_secs_f64()).min(WINDOW_UNUSED_MAX.max(2.0 * started));
        let most = by_rate.max(2.0 * self.tick.used_max as f64);
        // A reader that pauses for a moment should not have to begin again.
        self.window = self.window.min(most.max(SHRINKING * before)).clamp(least, WINDOW_MAX);
    }

    fn is_harmful(&self, publishes: Publishes) -> bool {
        !publishes.are_quick() && self.are_slowed(publishes)
    }

    /// Whether they take longer than is usual.
    fn are_slowed(&self, publishes: Publishes) -> bool {
        let mut usual = Vec::from_iter(self.usual.iter().copied());
        usual.sort_unstable();
        let Some(&slowest) = usual.last() else { return false };
        let slowest = slowest.min(usual[usual.len() * 3 / 4].mul_f64(OUTLIER));
        publishes.mean() > slowest.mul_f64(TOLERANCE).max(slowest + MARGIN)
    }

    /// However low the setting, a backlog moves.
    fn rate_max(&self) -> f64 {
        self.weight_per_second_max.max(self.owed_per_second()).max(WINDOW_MIN)
    }

    fn owed_per_second(&self) -> f64 {
        TIMES_ARRIVALS * self.arrivals_per_second
    }
}
