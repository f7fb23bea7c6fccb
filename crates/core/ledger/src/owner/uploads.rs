//! What the uploads of one lane share: their memory, and a pace that keeps them out of the way of publishes.

use std::sync::Arc;
use std::time::Duration;

use crate::Time;

/// The lane's memory for uploads is this many shares, each of a quarter of a pack.
const SHARES: usize = 24;
const SHARES_PER_PACK: u64 = 4;
/// One pack is gathered while another is written.
const SHARES_PER_UPLOAD_MAX: u64 = 2 * SHARES_PER_PACK;
/// Uploads go this many times as fast as the lane's shards are written, and so much faster still.
const CATCH_UP_FACTOR: u64 = 2;
const BYTES_PER_SECOND_MIN: u64 = 16 << 20;
/// A read is decoded in one turn, so it brings only what the pace allows in this long.
const READ_MILLIS: u64 = 8;
const READ_BYTES_MAX: u64 = 2 << 20;

#[derive(Debug, Default)]
pub(super) struct Uploads {
    /// Each share that is in use is a clone.
    shares: Arc<()>,
    /// What has been written since `counted_from`, and the rate before that.
    written: u64,
    counted_from: Time,
    written_per_second: u64,
    /// When all that has been read so far is paid for.
    paid_at: Time,
}

/// Some of the lane's memory for uploads, for as long as it lives.
#[derive(Debug)]
pub(super) struct Permit(#[expect(dead_code, reason = "the clones are counted")] Vec<Arc<()>>);

impl Uploads {
    /// Whether another upload may begin. A large one may overdraw the shares, so that small ones cannot starve it.
    pub fn has_room(&self) -> bool {
        Arc::strong_count(&self.shares) <= SHARES
    }

    pub fn permit(&self, weight: u64, pack_bytes: u64) -> Permit {
        let shares = (weight * SHARES_PER_PACK).div_ceil(pack_bytes).clamp(1, SHARES_PER_UPLOAD_MAX);
        Permit(std::iter::repeat_n(self.shares.clone(), shares as usize).collect())
    }

    /// Counts what a shard has confirmed.
    pub fn note_written(&mut self, weight: u64, now: Time) {
        self.written += weight;
        let elapsed = now - self.counted_from;
        if elapsed >= Duration::from_secs(1) {
            self.written_per_second =
                (std::mem::take(&mut self.written) as f64 / elapsed.as_secs_f64()) as u64;
            self.counted_from = now;
        }
    }

    pub fn read_bytes(&self) -> u64 {
        (self.bytes_per_second() * READ_MILLIS / 1000).min(READ_BYTES_MAX)
    }

    /// Counts a read, and returns when its upload may make the next.
    pub fn spend(&mut self, weight: u64, now: Time) -> Time {
        // The time that the read has taken counts too.
        let earliest = Time(now.0.saturating_sub(READ_MILLIS * 1000));
        self.paid_at = self.paid_at.max(earliest)
            + Duration::from_secs_f64(weight as f64 / self.bytes_per_second() as f64);
        self.paid_at
    }

    fn bytes_per_second(&self) -> u64 {
        BYTES_PER_SECOND_MIN + CATCH_UP_FACTOR * self.written_per_second
    }
}
