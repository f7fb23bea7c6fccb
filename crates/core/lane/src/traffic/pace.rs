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
/// Turns reach their full length at this load. Below it, a lane has little to save by waiting.
const LOAD_FOR_LONG_TURNS: f64 = 0.4;
/// At this load, work alone takes up all the latency that there is to spend...
const LOAD_WITHOUT_ROOM: f64 = 0.7;
/// ...so turns shorten again over this range of loads below it.
const LOAD_OF_SHORTENING: f64 = 0.25;
/// A busy lane's shortest turn, as a share of its longest.
const TURN_SHARE_MIN: f64 = 0.25;
/// In a shorter turn than this, storage would seldom answer in time, and listening for it would only cost wake-ups.
const LONG_TURN: Duration = Duration::from_millis(2);
/// A consumer that grants permits this often in one window is held back by the round trip.
const FREQUENT_GRANTS: u32 = 4;
/// A consumer that grants fewer permits than this at a time would run dry while its deliveries gather.
const FEW_PERMITS: u32 = 64;

/// How long a busy lane waits. Zero turns either kind of waiting off, which buys lower latency with more CPU.
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    /// A busy lane begins its turns between a quarter of this and this far apart.
    pub turn_micros: u64,
    /// A busy lane lets deliveries gather for up to this long.
    pub delivery_micros: u64,
    /// A lane is busy while its clients send at least this many requests a second.
    pub busy_requests_per_second: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { turn_micros: 4000, delivery_micros: 8000, busy_requests_per_second: 5000 }
    }
}

/// What a lane does between two turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause {
    /// It begins the next turn as soon as there is input.
    None,
    /// It reads nothing until this time.
    Sleep(Time),
    /// It reads only storage until this time. As soon as all its entries are confirmed, it sends their receipts and
    /// deliveries together. A message then waits for one turn, and not for one on its way in and one on its way out.
    AwaitStorage(Time),
}

impl Pause {
    /// The earliest time for the next turn.
    pub fn end(self) -> Option<Time> {
        match self {
            Self::None => None,
            Self::Sleep(end) | Self::AwaitStorage(end) => Some(end),
        }
    }
}

/// Measures a lane's load, and sets the length of its turns from it.
pub struct Pace {
    pacing: Pacing,
    window: Window,
    load: f64,
    turn_interval: Duration,
    delivery_delay: Duration,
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
        Self { pacing, window, load: 0.0, turn_interval: Duration::ZERO, delivery_delay: Duration::ZERO }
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

    /// What to do after the turn that `began` then. A lane that has left work over does not pause.
    pub fn pause_after(&self, began: Time, has_work: bool) -> Pause {
        let end = began + self.turn_interval;
        if has_work || end == began {
            Pause::None
        } else if self.turn_interval < LONG_TURN {
            Pause::Sleep(end)
        } else {
            Pause::AwaitStorage(end)
        }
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

        let saving = (self.load / LOAD_FOR_LONG_TURNS).powi(2).min(1.0);
        let room = (LOAD_WITHOUT_ROOM - self.load) / LOAD_OF_SHORTENING;
        let holds_consumer_back = window.grants.values().any(|&grants| grants >= FREQUENT_GRANTS);
        let share = if holds_consumer_back { TURN_SHARE_MIN } else { saving.min(room).max(TURN_SHARE_MIN) };
        self.turn_interval = if_busy(self.pacing.turn_micros).mul_f64(share);
        self.delivery_delay = if_busy(self.pacing.delivery_micros).mul_f64(saving.sqrt());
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

    #[test]
    fn turns_are_longest_when_a_lane_has_both_work_and_time() {
        assert_eq!(interval_after(100, 5 * MILLI, 0), Duration::ZERO);
        assert_eq!(interval_after(1000, 5 * MILLI, 0), MILLI);
        assert!(interval_after(1000, 21 * MILLI, 0) > 3 * MILLI);
        assert_eq!(interval_after(1000, 40 * MILLI, 0), MILLI);
    }

    #[test]
    fn a_consumer_that_keeps_running_out_of_permits_keeps_the_turns_short() {
        assert_eq!(interval_after(1000, 21 * MILLI, FREQUENT_GRANTS), MILLI);
    }
}
