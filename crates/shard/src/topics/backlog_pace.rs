//! How fast a lane reads backlogs while it has publishes to serve.
//!
//! The one thread does both, and unpaced backlogs would fill its every turn. Each read books the next
//! free stretch of time instead, so thousands of subscriptions are served in order and none polls.

use std::time::Duration;

use ledger::Time;

use super::TopicStats;

/// Handling an entry costs the lane about as much as this many of its bytes do.
const ENTRY_BYTES: u64 = 512;
/// The pace is never under this many times the publishes', so that several subscriptions can catch up.
const TIMES_LIVE: u64 = 4;
const WINDOW: Duration = Duration::from_secs(1);
/// A lane's timers are no finer than this, so a shorter wait is skipped.
const WAIT_MIN: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub struct BacklogPace {
    booked_until: Time,
    window_from: Time,
    published_before: u64,
    /// The weight of a second's publishes.
    live_rate: u64,
}

pub fn weight(entries: u64, bytes: u64) -> u64 {
    entries * ENTRY_BYTES + bytes
}

impl BacklogPace {
    /// When a read of this `weight` may start.
    pub fn book(&mut self, now: Time, weight: u64, rate: u64, stats: &TopicStats) -> Time {
        let window = now - self.window_from;
        if window >= WINDOW {
            let published = self::weight(stats.published_messages, stats.published_bytes);
            self.live_rate =
                ((published - self.published_before) as f64 / window.as_secs_f64()).ceil() as u64;
            (self.window_from, self.published_before) = (now, published);
        }
        if self.live_rate == 0 {
            return now;
        }
        let turn = self.booked_until.max(now);
        self.booked_until =
            turn + Duration::from_micros(weight * 1_000_000 / rate.max(TIMES_LIVE * self.live_rate));
        if turn - now < WAIT_MIN { now } else { turn }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The turns of three reads of a megabyte, in milliseconds, after a second with these publishes.
    fn turns(published_bytes: u64) -> [u64; 3] {
        let (mut pace, now) = (BacklogPace::default(), Time(1_000_000));
        let stats = TopicStats { published_bytes, ..TopicStats::default() };
        [(); 3].map(|()| (pace.book(now, 1_000_000, 100_000_000, &stats) - now).as_millis() as u64)
    }

    #[test]
    fn backlogs_are_paced_only_beside_publishes_and_always_outrun_them() {
        assert_eq!(turns(0), [0, 0, 0]);
        assert_eq!(turns(1), [0, 10, 20]);
        assert_eq!(turns(50_000_000), [0, 5, 10]);
    }
}
