//! The settings of repair, and the timeouts that follow from them. No promise depends on any of them.

use std::time::Duration;

/// After this long without an answer, a pull turns to another holder.
pub const PULL_TIMEOUT: Duration = Duration::from_secs(5);

/// Enough that one pull's reads overlap another's sync. As many again may start if they are more urgent than those.
pub(super) const PULLS_MAX: usize = 4;

/// The pace of repair and scrubbing.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How long a node may be absent, once its lease has ended, before its seats are repaired.
    pub repair_after_seconds: u64,
    /// The fastest that this node pulls entries from others.
    pub repair_bytes_per_second: u64,
    /// What is stored at once becomes a file of its own, so a pull gathers this much first. It asks for half as much at a time.
    pub pull_bytes: u64,
    /// The memory for the ledgers that closed generations' records list. Those that do not fit are read again when needed.
    pub record_bytes: u64,
    /// The time from the start of one checksum pass over all the node's data to the start of the next.
    pub scrub_every_seconds: u64,
    /// The fastest that such a pass reads.
    pub scrub_bytes_per_second: u64,
    /// How often the node looks for files that no record assigns to it.
    pub sweep_every_seconds: u64,
    /// The pause after the metadata store has failed to answer. All other backoffs are multiples of it.
    pub retry_millis: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            repair_after_seconds: 60,
            repair_bytes_per_second: 64 << 20,
            record_bytes: 64 << 20,
            pull_bytes: 8 << 20,
            scrub_every_seconds: 7 * 24 * 3600,
            scrub_bytes_per_second: 16 << 20,
            sweep_every_seconds: 20,
            retry_millis: 250,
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
    }
}
