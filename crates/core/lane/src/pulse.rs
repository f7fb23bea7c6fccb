//! How promptly a lane runs, by its driver's clock. Its broker compares that with the others'.
//!
//! The lane sets itself an alarm, and notes how late it wakes. The times are random, because a regular one falls in step with
//! the periods of a CPU quota, and would never see the lane wait.

use std::time::Duration;

use ledger::Time;
use ledger::owner::Env;
use rand::RngExt;

const GAP_MAX: Duration = Duration::from_millis(200);

/// What a lane has measured of itself since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Promptness {
    /// How many times it has measured.
    pub samples: u64,
    /// The sum of what it found: its own lateness, and its round trip to storage.
    pub delays: Duration,
    /// How often it was so late that its shards may have been taken over.
    pub pauses: u64,
}

#[derive(Debug)]
pub struct Pulse {
    /// By the driver's clock.
    pub due: Time,
    pub promptness: Promptness,
}

impl Pulse {
    pub fn new(now: Time) -> Self {
        Self { due: now + GAP_MAX, promptness: Promptness::default() }
    }

    /// Returns how late the lane is.
    pub fn take_if_due(&mut self, now: Time, env: &mut Env) -> Option<Duration> {
        if now < self.due {
            return None;
        }
        let lateness = now - self.due;
        self.promptness.samples += 1;
        self.promptness.delays += lateness + env.nodes.shortest_trip(env.now.time);
        self.promptness.pauses += u64::from(lateness >= env.timeouts.suspicion());
        self.due = now + GAP_MAX.mul_f64(env.rng.random_range(0.01..1.0));
        Some(lateness)
    }
}
