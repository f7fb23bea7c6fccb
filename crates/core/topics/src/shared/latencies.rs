//! How long publishes take inside the broker, from the turn that reads one to the turn that answers it.

use std::time::Duration;

/// The buckets' upper bounds, in microseconds. The last bucket has none.
#[rustfmt::skip]
const BOUNDS: [u32; 31] = [
    100, 200, 300, 500, 750,
    1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500,
    10_000, 15_000, 20_000, 30_000, 50_000, 75_000,
    100_000, 150_000, 200_000, 300_000, 500_000, 750_000,
    1_000_000, 1_500_000, 2_000_000, 3_000_000, 5_000_000, 10_000_000, 30_000_000,
];

/// A histogram of those times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latencies {
    counts: [u64; BOUNDS.len() + 1],
    /// Their sum.
    pub total: Duration,
}

impl Latencies {
    /// Counts one publish.
    pub fn record(&mut self, took: Duration) {
        let micros = u32::try_from(took.as_micros()).unwrap_or(u32::MAX);
        self.counts[BOUNDS.partition_point(|&bound| bound < micros)] += 1;
        self.total += took;
    }

    /// How many publishes it has counted.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// How many of them took longer than this, which must be one of its bounds.
    pub(crate) fn count_over(&self, bound: Duration) -> u64 {
        let within = BOUNDS.partition_point(|&other| u128::from(other) <= bound.as_micros());
        self.counts[within..].iter().sum()
    }

    /// The histogram of two lanes together.
    pub fn merged(mut self, other: &Self) -> Self {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        Self { total: self.total + other.total, ..self }
    }

    /// Each bucket's upper bound in seconds, and its own count.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        BOUNDS.iter().map(|&bound| f64::from(bound) / 1e6).chain([f64::MAX]).zip(self.counts)
    }
}
