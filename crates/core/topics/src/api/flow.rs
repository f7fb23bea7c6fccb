//! The rate of one producer's or one subscription's messages.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// In each second, over the last few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rate {
    /// A batch counts as all of its messages.
    pub messages: f32,
    /// Their size.
    pub bytes: f32,
}

impl std::ops::AddAssign for Rate {
    fn add_assign(&mut self, other: Self) {
        self.messages += other.messages;
        self.bytes += other.bytes;
    }
}

/// Counts messages, and turns them into a rate whenever it is sampled.
#[derive(Debug, Default)]
pub struct Flow {
    messages: u64,
    bytes: u64,
    pub rate: Rate,
}

impl Flow {
    #[inline]
    pub fn count(&mut self, messages: u64, bytes: u64) {
        self.messages += messages;
        self.bytes += bytes;
    }

    pub fn sample(&mut self, elapsed: Duration) {
        let rate =
            Rate { messages: per_second(self.messages, elapsed), bytes: per_second(self.bytes, elapsed) };
        *self = Self { rate, ..Self::default() };
    }
}

pub fn per_second(count: u64, elapsed: Duration) -> f32 {
    count as f32 / elapsed.as_secs_f32().max(0.001)
}
