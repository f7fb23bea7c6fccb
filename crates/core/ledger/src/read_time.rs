//! How long a storage node's reads take, so that one slow disk does not set the pace while others have the same entries.
//!
//! A disk can read slowly and still sync promptly, so its health says nothing of this. It only steers reads.

use std::time::Duration;

use crate::Time;

/// A node is slow if its reads take this many times as long as another's, and at least [`SLOW_MIN`].
const SLOW_FACTOR: u32 = 4;
const SLOW_MIN: Duration = Duration::from_millis(100);
/// A node that is avoided answers no reads. So its time is forgotten after this many times as long, and it is tried again.
const REMEMBERED_FACTOR: u32 = 100;
const REMEMBERED_MAX: Duration = Duration::from_secs(600);

/// A moving average of one node's reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadTime {
    usual: Duration,
    noted_at: Time,
}

impl ReadTime {
    /// A read has ended, or been given up, after this long.
    pub fn note(&mut self, took: Duration, now: Time) {
        *self = Self { usual: (3 * self.usual + took) / 4, noted_at: now };
    }

    /// How long the next read is likely to take. Zero if that is not known.
    pub fn expected(self, now: Time) -> Duration {
        let is_recent = now - self.noted_at < (REMEMBERED_FACTOR * self.usual).min(REMEMBERED_MAX);
        if is_recent { self.usual } else { Duration::ZERO }
    }
}

/// Whether a node of which this is `expected` should be asked only after the `quickest` that has the same entries.
pub fn is_slow(expected: Duration, quickest: Duration) -> bool {
    expected >= SLOW_MIN.max(SLOW_FACTOR * quickest)
}
