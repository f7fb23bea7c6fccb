//! Counting a topic's traffic.

use std::time::Duration;

use crate::api::admin::Traffic;
use crate::api::per_second;

/// Counts a topic's traffic, and turns it into rates whenever it is sampled.
#[derive(Debug, Default)]
pub struct Meter {
    pub totals: Traffic,
    pub rates: Traffic<f32>,
    sampled: Traffic,
}

impl Meter {
    pub fn sample(&mut self, elapsed: Duration) {
        let now = self.totals;
        let then = std::mem::replace(&mut self.sampled, now);
        let rate = |now: u64, then: u64| per_second(now - then, elapsed);
        self.rates = Traffic {
            messages_in: rate(now.messages_in, then.messages_in),
            bytes_in: rate(now.bytes_in, then.bytes_in),
            messages_out: rate(now.messages_out, then.messages_out),
            bytes_out: rate(now.bytes_out, then.bytes_out),
        };
    }
}
