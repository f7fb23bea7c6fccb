//! When a lane waits for more work on purpose.
//!
//! Waking up and sending a packet each cost many times what a message does. So a busy lane spaces out the turns of
//! its event loop and lets deliveries gather. A quiet lane has nothing to wait for, and does not wait. The factors
//! here were fitted on one machine; `journal/pacing.md` has the measurements.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use ledger::Time;

use topics::ClientId;

/// The rate of requests is judged over this long, so that one burst does not make a lane busy.
const WINDOW: Duration = Duration::from_millis(50);
/// The load is the share of its time that a lane works. The newest window makes up this much of the average.
const LOAD_SMOOTHING: f64 = 0.25;
/// Deliveries gather for their full time from this load on. Below it, a lane has little to save by waiting.
const LOAD_FOR_GATHERING: f64 = 0.4;
/// Above this load, turns outlast their interval, and latency begins to climb.
const HARD_PRESSED_LOAD: f64 = 0.85;
/// A consumer that grants permits this often in one window is held back by the round trip.
const FREQUENT_GRANTS: u32 = 4;
/// A consumer that grants fewer permits than this at a time would run dry while its deliveries gather.
const FEW_PERMITS: u32 = 64;

/// How long a busy lane waits. Zero turns either kind of waiting off, which buys lower latency with more CPU.
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    /// A busy lane begins its turns this far apart.
    pub turn_micros: u64,
    /// A busy lane lets deliveries gather for up to this long.
    pub delivery_micros: u64,
    /// A lane is busy while its clients send at least this many requests a second.
    pub busy_requests_per_second: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { turn_micros: 1500, delivery_micros: 10_000, busy_requests_per_second: 5000 }
    }
}

/// What a lane does between two turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause {
    /// It begins the next turn as soon as there is input.
    None,
    /// It reads only storage until this time. As soon as all its entries are confirmed, it sends their receipts and
    /// deliveries together. A message then waits for one turn, and not for one on its way in and one on its way out.
    AwaitStorage(Time),
}

impl Pause {
    /// The earliest time for the next turn.
    pub fn end(self) -> Option<Time> {
        match self {
            Self::None => None,
            Self::AwaitStorage(end) => Some(end),
        }
    }
}

/// Measures a lane's load, and decides from it whether to wait.
pub struct Pace {
    pacing: Pacing,
    window: Window,
    load: f64,
    turn_interval: Duration,
    delivery_delay: Duration,
    /// The wall clock's time, since 1970, when the lane's own was zero.
    clock_started: Duration,
    /// How long a turn takes to read its clients, on average.
    reading: Duration,
}

#[derive(Default)]
struct Window {
    from: Time,
    requests: u64,
    worked: Duration,
    /// How often each consumer has granted permits.
    grants: BTreeMap<(ClientId, u64), u32>,
}

impl Pace {
    pub(super) fn new(pacing: Pacing, now: Time) -> Self {
        let window = Window { from: now, ..Window::default() };
        Self {
            pacing,
            window,
            load: 0.0,
            turn_interval: Duration::ZERO,
            delivery_delay: Duration::ZERO,
            clock_started: Duration::ZERO,
            reading: Duration::ZERO,
        }
    }

    pub(super) fn count_request(&mut self) {
        self.window.requests += 1;
    }

    /// Returns whether the consumer needs its deliveries without delay.
    pub(super) fn count_grant(&mut self, client: ClientId, consumer: u64, permits: u32) -> bool {
        let grants = self.window.grants.entry((client, consumer)).or_default();
        *grants += 1;
        *grants >= FREQUENT_GRANTS || permits < FEW_PERMITS
    }

    /// How long a delivery may wait for others to share its packet.
    pub fn delivery_delay(&self) -> Duration {
        self.delivery_delay
    }

    /// Whether the lane needs any help that other cores can give.
    pub fn is_hard_pressed(&self) -> bool {
        static P: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("LL_PRESS").map_or(HARD_PRESSED_LOAD, |it| it.parse().unwrap()));
        self.load >= *P
    }

    /// What to do after the turn that `began` then. A lane that has left work over does not pause.
    pub fn pause_after(&self, began: Time, has_work: bool) -> Pause {
        if has_work || self.turn_interval.is_zero() {
            return Pause::None;
        }
        Pause::AwaitStorage(
            began + if self.is_hard_pressed() { self.turn_interval } else { self.until_beat(began) },
        )
    }

    /// The frames of all lanes should leave together, so that a storage node syncs once for them all. So a turn ends
    /// its reading at a multiple of the interval by the wall clock. If clocks differ, the nodes only sync more often.
    fn until_beat(&self, began: Time) -> Duration {
        // A turn that began this early still belongs to the beat that followed.
        let early = self.turn_interval / 4;
        let wall = self.clock_started + (began - Time(0)) + self.reading + early;
        let past = Duration::from_micros((wall.as_micros() % self.turn_interval.as_micros().max(1)) as u64);
        self.turn_interval + early - past
    }

    /// Says what the wall clock read, since 1970, when the lane's time was zero. That changes as the clock is adjusted.
    pub fn set_clock(&mut self, started: Duration) {
        self.clock_started = started;
    }

    /// Counts how long a turn `took` to read its clients.
    pub fn count_reading(&mut self, took: Duration) {
        self.reading = (self.reading * 15 + took.min(self.turn_interval / 2)) / 16;
    }

    /// Counts the time that a turn has `worked`, and at the end of a window adapts to the load.
    pub fn count_turn(&mut self, worked: Duration, ended: Time) {
        self.window.worked += worked;
        let length = ended - self.window.from;
        if length < WINDOW {
            return;
        }
        let window = mem::replace(&mut self.window, Window { from: ended, ..Window::default() });
        self.load += LOAD_SMOOTHING * (window.worked.div_duration_f64(length) - self.load);
        let busy_requests = u128::from(self.pacing.busy_requests_per_second) * length.as_millis() / 1000;
        let is_busy = u128::from(window.requests) >= busy_requests;
        let if_busy = |micros| Duration::from_micros(if is_busy { micros } else { 0 });

        let holds_consumer_back = window.grants.values().any(|&grants| grants >= FREQUENT_GRANTS);
        self.turn_interval = if_busy(self.pacing.turn_micros) / if holds_consumer_back { 2 } else { 1 };
        self.delivery_delay =
            if_busy(self.pacing.delivery_micros).mul_f64((self.load / LOAD_FOR_GATHERING).min(1.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    /// A second of windows that are all alike.
    fn interval_after(requests: u32, worked: Duration, grants: u32) -> Duration {
        let mut pace = Pace::new(Pacing::default(), Time(0));
        for window in 1..=20 {
            (0..requests).for_each(|_| pace.count_request());
            (0..grants).for_each(|_| _ = pace.count_grant(ClientId(1), 1, FEW_PERMITS));
            pace.count_turn(worked, Time(0) + window * WINDOW);
        }
        pace.turn_interval
    }

    fn usual() -> Duration {
        Duration::from_micros(Pacing::default().turn_micros)
    }

    #[test]
    fn a_quiet_lane_does_not_wait_and_a_busy_one_keeps_one_beat_at_any_load() {
        assert_eq!(interval_after(100, 5 * MILLI, 0), Duration::ZERO);
        for worked in [5, 21, 45] {
            assert_eq!(interval_after(1000, worked * MILLI, 0), usual());
        }
    }

    #[test]
    fn lanes_end_their_reading_together_whenever_they_started_and_however_long_they_read() {
        for (started, reading) in [(0, 0), (123_456, 100), (999_999, 600)] {
            let mut pace = Pace::new(Pacing::default(), Time(0));
            pace.turn_interval = usual();
            pace.reading = Duration::from_micros(reading);
            pace.set_clock(Duration::from_micros(started));
            let next = |began| pace.pause_after(began, false).end().unwrap();
            let on_beat = next(Time(0));
            let leaves_at = Duration::from_micros(started + reading) + (on_beat - Time(0));
            assert_eq!(leaves_at.as_micros() % usual().as_micros(), 0);
            assert_eq!(next(on_beat + usual() / 3), on_beat + usual());
        }
    }

    #[test]
    fn a_consumer_that_keeps_running_out_of_permits_keeps_the_turns_short() {
        assert_eq!(interval_after(1000, 21 * MILLI, FREQUENT_GRANTS), usual() / 2);
    }
}
