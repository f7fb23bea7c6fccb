//! The settings of repair, and the timeouts that follow from them. No promise depends on any of them.

use std::time::Duration;

/// The pace of repair and scrubbing.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How long a node may be absent, once its lease has ended, before its seats are repaired.
    pub repair_after_seconds: u64,
    /// The fastest that this node pulls entries from others.
    pub repair_bytes_per_second: u64,
    /// The time from the start of one checksum pass over all the node's data to the start of the next.
    pub scrub_every_seconds: u64,
    /// The fastest that such a pass reads.
    pub scrub_bytes_per_second: u64,
    /// How often the node looks for files that no record assigns to it.
    pub sweep_every_seconds: u64,
    /// The pause after the metadata store has failed to answer. All other backoffs are multiples of it.
    pub retry_millis: u32,
    /// How long a question to the metadata store waits for others with which to share a transaction.
    pub linger_millis: u32,
    /// How long another node may take to answer a pull's reads.
    pub pull_timeout_seconds: u32,
    /// How long the disk may finish no task, beyond the time between two sweeps, before it counts as hung.
    pub hung_after_seconds: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            repair_after_seconds: 60,
            repair_bytes_per_second: 56 << 20,
            scrub_every_seconds: 7 * 24 * 3600,
            scrub_bytes_per_second: 16 << 20,
            sweep_every_seconds: 20,
            retry_millis: 250,
            linger_millis: 50,
            pull_timeout_seconds: 5,
            hung_after_seconds: 120,
        }
    }
}

impl Tuning {
    /// The shortest backoff. The driver also refreshes its copy of the progress this often.
    pub fn retry(&self) -> Duration {
        Duration::from_millis(self.retry_millis.max(1).into())
    }

    /// The pause before the next census. It doubles while shards still write to an earlier run of this node.
    pub(super) fn census_backoff(&self, last: Duration) -> Duration {
        (2 * last).clamp(self.retry(), 16 * self.retry())
    }

    /// News of a roll call reaches all `nodes` at once, so each waits at random for up to this long before it asks.
    pub(super) fn roll_call_spread(&self, nodes: usize) -> Duration {
        self.retry() / 100 * nodes as u32
    }

    /// The pause before a generation is pulled again, after so many pulls in a row left entries missing.
    pub(super) fn pull_backoff(&self, failures: u32) -> Duration {
        self.retry() * (2 << failures.min(8)).min(120)
    }

    /// After this long without an answer, a pull turns to another holder.
    pub(super) fn pull_timeout(&self) -> Duration {
        Duration::from_secs(self.pull_timeout_seconds.max(1).into())
    }

    /// A connection to another node closes after this much silence, by when no pull is waiting for it.
    pub fn link_timeout(&self) -> Duration {
        2 * self.pull_timeout()
    }

    /// A disk has hung if it finishes no task for this long. A sweep is a task, so an idle node has some too.
    pub fn hung_after(&self) -> Duration {
        Duration::from_secs(self.hung_after_seconds.saturating_add(self.sweep_every_seconds))
    }

    /// How long the driver holds a question back, so that others can join it.
    pub fn linger(&self) -> Duration {
        Duration::from_millis(self.linger_millis.into())
    }

    /// How long the driver holds back the news of closed generations. A takeover closes many, and none is urgent,
    /// so reconciling them waits and takes no time from etcd or from this node while topics are stalled.
    pub fn news_delay(&self) -> Duration {
        8 * self.linger()
    }

    /// A question that reads every shard's record is delayed at random by up to this long, because after a
    /// power cut all nodes ask it at once.
    pub fn scan_jitter(&self, shards: u32) -> Duration {
        self.linger() / 50 * shards
    }
}

/// How long `bytes` take at this rate.
pub(super) fn time_for(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(bytes.saturating_mul(1_000_000) / bytes_per_second.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_defaults_are_the_values_that_repair_was_measured_with() {
        let tuning = Tuning::default();
        let millis = |duration: Duration| duration.as_millis();
        assert_eq!(
            [0, 1, 5, 6, 99].map(|n| millis(tuning.pull_backoff(n))),
            [500, 1000, 16_000, 30_000, 30_000]
        );
        assert_eq!(
            [0, 1, 4].map(|last| millis(tuning.census_backoff(Duration::from_secs(last)))),
            [250, 2000, 4000]
        );
        assert_eq!([tuning.retry(), tuning.roll_call_spread(80)].map(millis), [250, 200]);
        assert_eq!(
            [tuning.pull_timeout(), tuning.link_timeout(), tuning.hung_after()].map(millis),
            [5000, 10_000, 140_000]
        );
        assert_eq!(
            [tuning.linger(), tuning.news_delay(), tuning.scan_jitter(1024)].map(millis),
            [50, 400, 1024]
        );
    }
}
