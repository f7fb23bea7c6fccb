//! Questions about any seconds of a run, for whoever made something happen in them.

use std::ops::Range;

use super::Report;
use super::figures::Figures;
use crate::measure::{Latencies, Tally};

impl Report {
    /// Until both publishing and delivery had resumed.
    pub fn worst_stall_seconds(&self) -> f64 {
        self.publish_stall.seconds.max(self.delivery_stall.seconds)
    }

    /// Of the receipts that came in these seconds.
    pub fn publish_p99_ms(&self, seconds: Range<u64>) -> f64 {
        self.latencies(seconds, |tally| &tally.publish).percentile_ms(99.0)
    }

    /// The longest wait for one of them.
    pub fn longest_publish_ms(&self, seconds: Range<u64>) -> f64 {
        self.latencies(seconds, |tally| &tally.publish).percentile_ms(100.0)
    }

    /// The p99, without the producers that lost their broker after the warm-up.
    pub fn undisturbed_p99_ms(&self, seconds: Range<u64>) -> f64 {
        self.latencies(seconds, |tally| &tally.undisturbed_publish).percentile_ms(99.0)
    }

    /// Of the first deliveries that came in these seconds.
    pub fn delivery_p99_ms(&self, seconds: Range<u64>) -> f64 {
        self.latencies(seconds, |tally| &tally.delivery).percentile_ms(99.0)
    }

    pub fn receipts_per_second(&self, seconds: Range<u64>) -> f64 {
        self.latencies(seconds.clone(), |tally| &tally.publish).count() as f64 / seconds.count() as f64
    }

    /// The first deliveries to live subscriptions that came in these seconds.
    pub fn deliveries(&self, seconds: Range<u64>) -> u64 {
        self.latencies(seconds, |tally| &tally.delivery).count()
    }

    /// That of all servers together, over the timed steps.
    pub fn cpu_us_per_message(&self) -> Option<f64> {
        Some(Figures::of(self, &self.steps).servers.get("total")?.cpu_us_per_message)
    }

    /// The most memory that any one node of the role used.
    pub fn peak_rss_bytes(&self, role: &str, seconds: Range<u64>) -> u64 {
        let nodes = self.seconds(seconds.start, seconds.end).iter().flat_map(|second| &second.servers);
        nodes.filter(|(name, _)| name.starts_with(role)).map(|(_, usage)| usage.rss_bytes).max().unwrap_or(0)
    }

    fn latencies(&self, seconds: Range<u64>, which: fn(&Tally) -> &Latencies) -> Latencies {
        let mut all = Latencies::default();
        self.seconds(seconds.start, seconds.end).iter().for_each(|second| all.merge(which(&second.tally)));
        all
    }
}
