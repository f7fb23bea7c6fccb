//! How long the journal's syncs take, and how background work gives way when they slow down.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use transport::status::prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// When a sync of the journal takes this long, a second thread takes over the sockets. The pauses that background
/// work makes for a slow journal follow from it too.
pub const SLOW_SYNC: Duration = Duration::from_millis(5);

/// While the journal is disturbed, a thread that reads in the background rests this many times as long as it reads.
const REST_PER_READ: u32 = 7;

/// What follows a piece that is ahead of its schedule. A flush that falls behind skips it, so it keeps step with the intake.
const UNHURRIED_REST: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub struct JournalLatency {
    averages: Mutex<Option<Averages>>,
    pub histogram: Histogram,
}

#[derive(Clone, Copy, Debug)]
struct Averages {
    recent: Duration,
    /// Falls quickly and rises slowly, so that it stays near the time of an undisturbed sync.
    usual: Duration,
    updated: Instant,
}

impl JournalLatency {
    pub fn new() -> Self {
        let histogram = Histogram::new(exponential_buckets(50e-6, 2.0, 16));
        Self { averages: Mutex::new(None), histogram }
    }

    pub fn record(&self, started: Instant) {
        let updated = Instant::now();
        let took = updated - started;
        self.histogram.observe(took.as_secs_f64());
        let mut averages = self.averages.lock().expect("a panic ends the process");
        let (recent, usual) = averages.map_or((took, took), |averages| (averages.recent, averages.usual));
        let recent = (recent * 7 + took) / 8;
        let usual =
            if recent < usual { (usual * 15 + recent) / 16 } else { usual + (recent - usual) / 16_384 };
        *averages = Some(Averages { recent, usual, updated });
    }

    /// Sleeps for a while if the journal is slower than usual.
    pub fn give_way(&self) {
        std::thread::sleep(self.pause());
    }

    /// The same after a read that `took` so long. One that the disk answered at once is not what slows the journal.
    pub fn give_way_after(&self, took: Duration) {
        std::thread::sleep(self.pause_after(took));
    }

    /// Leaves the disk to the journal for a while, unless that is idle.
    pub fn rest(&self) {
        let averages = *self.averages.lock().expect("a panic ends the process");
        if averages.is_some_and(|averages| averages.updated.elapsed() < 4 * SLOW_SYNC) {
            std::thread::sleep(UNHURRIED_REST * probe::knob(6) as u32 / 256);
        }
    }

    fn pause_after(&self, took: Duration) -> Duration {
        self.pause().min(REST_PER_READ * took)
    }

    fn pause(&self) -> Duration {
        let averages = *self.averages.lock().expect("a panic ends the process");
        let Some(Averages { recent, usual, updated }) = averages else { return Duration::ZERO };
        // The margin keeps the jitter of a very fast disk from counting, and an idle journal needs no protection.
        let is_disturbed = recent > 2 * usual + SLOW_SYNC / 20 && updated.elapsed() < 20 * SLOW_SYNC;
        // The pause is bounded, because repair must go on even beside a journal that is always slow.
        if is_disturbed { (2 * recent).min(4 * SLOW_SYNC) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_rests_by_its_own_time_and_only_beside_a_disturbed_journal() {
        let pause = |recent, read| {
            let (recent, usual) = (Duration::from_millis(recent), Duration::from_millis(1));
            let latency = JournalLatency::new();
            let updated = Instant::now() + Duration::from_secs(3600);
            *latency.averages.lock().unwrap() = Some(Averages { recent, usual, updated });
            latency.pause_after(Duration::from_micros(read)).as_micros()
        };
        assert_eq!([pause(2, 5000), pause(8, 10), pause(8, 1000), pause(8, 5000)], [0, 70, 7000, 16_000]);
    }
}
