//! The two settings from which the timeouts of ownership, failover and storage links follow.
//!
//! No promise depends on any of them. Too short a timeout moves shards and rolls generations needlessly, and too
//! long a one lengthens the stall after a failure. Give every broker and storage node of a cluster the same values.

use std::num::NonZeroU32;
use std::time::Duration;

/// How long a node's record outlives the node in the metadata store. A link to a storage node is given up after the same
/// silence, and no sooner: what it carried is then sent again, and the node takes the close for the broker's death.
pub const LEASE: Duration = Duration::from_secs(10);

/// The pause before a swap in the metadata store is repeated, and between the rolls of a shard that cannot confirm.
pub const RETRY_SWAP: Duration = Duration::from_millis(20);
/// The pause before a failed read of a record is repeated.
pub const RETRY_READ: Duration = Duration::from_millis(50);

/// How many heartbeats an owner must miss, at least, before its shards are taken over.
const MISSED_HEARTBEATS: u32 = 7;
const HEARTBEAT_MAX: Duration = Duration::from_millis(100);
const PATIENCE_MIN: Duration = Duration::from_secs(2);

/// When a broker or a storage node counts as failed or slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// How long an owner may be silent before its shards are taken over.
    pub failover_millis: NonZeroU32,
    /// The measure of the waits for storage nodes. Whether one is avoided is for [the gauge](crate::gauge) to say.
    pub slow_storage_millis: NonZeroU32,
}

impl Default for Timeouts {
    fn default() -> Self {
        let non_zero = |millis| NonZeroU32::new(millis).expect("the defaults are not zero");
        Self { failover_millis: non_zero(700), slow_storage_millis: non_zero(1000) }
    }
}

/// Of owners and their successors.
impl Timeouts {
    /// How often an owner writes to the seats of each of its shards. It is also the pace of all other periodic
    /// work.
    pub fn heartbeat(self) -> Duration {
        (self.silence() / MISSED_HEARTBEATS).min(HEARTBEAT_MAX)
    }

    /// A thread that has not run for this long was paused, and does not blame others for its own silence.
    pub fn pause_gap(self) -> Duration {
        self.patience() / 4
    }

    /// An owner that its seats have not heard for this long has failed. A closed connection needs no such wait.
    pub fn silence(self) -> Duration {
        Duration::from_millis(self.failover_millis.get().max(MISSED_HEARTBEATS).into())
    }

    /// The same for a broker that sends no heartbeats for a shard, because it recovers it or waits for the metadata store.
    pub fn patience(self) -> Duration {
        self.silence().max(PATIENCE_MIN)
    }

    /// After this much silence, seats begin to report it, and no client is sent to the owner for as long again.
    pub fn suspicion(self) -> Duration {
        self.silence() / 2
    }

    /// How often a claimer repeats its fence, also to the seats that have answered, since it serves as a heartbeat.
    pub fn fence_interval(self) -> Duration {
        self.patience() / 4
    }

    /// How long a recovery waits before it repeats a request that has so many bytes to move. On a thin link a repeat
    /// would only hold up the first.
    pub fn repeat_transfer(self, bytes: usize) -> Duration {
        const MICROS_PER_BYTE: u64 = 10;
        self.fence_interval()
            + Duration::from_micros((bytes as u64).saturating_mul(MICROS_PER_BYTE)).min(LEASE)
    }

    /// How often a seat repeats its report of a silent owner.
    pub fn report_interval(self) -> Duration {
        self.heartbeat() / 2
    }

    /// A report that has not been repeated for this long has been withdrawn, or its seat is cut off.
    pub fn report_lifetime(self) -> Duration {
        10 * self.report_interval()
    }

    /// Each successor waits this much longer than the one before it.
    pub fn stagger(self) -> Duration {
        self.silence() / 2
    }

    /// How long a claimer has to open its first generation, during which it has no seats to send heartbeats to.
    pub fn first_opening(self) -> Duration {
        2 * self.patience()
    }

    /// An owner that has reached nobody for this long has most likely been replaced by its first or second
    /// successor.
    pub fn isolation(self) -> Duration {
        self.patience() + self.stagger()
    }

    /// A broker that has failed a shard is given no other until its lease would have run out.
    pub fn shun(self) -> Duration {
        LEASE + self.patience()
    }
}

/// Of storage nodes.
impl Timeouts {
    /// How long a recovery waits for a seat before it copies to another node, and the least time between two rolls.
    pub fn slow(self) -> Duration {
        Duration::from_millis(self.slow_storage_millis.get().into())
    }

    /// How often a node that has stopped reading says so. A lane must hear that before it takes the node for silent.
    pub fn excuse_interval(self) -> Duration {
        2 * self.heartbeat()
    }

    /// A generation is closed once one of its seats has been out of reach for this long.
    pub fn dead(self) -> Duration {
        4 * self.slow()
    }

    /// The shortest pause before a broken link is opened again. A node that restarts is called at once in any case.
    fn reconnect(self) -> Duration {
        self.slow() / 5
    }

    /// The pause grows with the number of nodes that are `down`, so that calling them all stays cheap.
    pub fn reconnect_with(self, down: u32) -> Duration {
        (down * self.reconnect() / 20).clamp(self.reconnect(), 3 * self.slow())
    }

    /// How long a read at the tail, or a recovery's copy, waits for one node before another is asked as well.
    pub fn hedge(self) -> Duration {
        self.slow() / 10
    }

    /// The same for a read of a backlog.
    pub fn hedge_backlog(self) -> Duration {
        2 * self.slow()
    }

    /// A node that is itself behind gets no hedged read until this long, when the first may have been lost. It gets none
    /// while all holders are that far behind and still answering.
    pub fn hedge_anyway(self) -> Duration {
        3 * self.slow()
    }

    /// A takeover or a write that has been stuck for this long has outlasted the automatic remedies.
    pub fn alert(self) -> Duration {
        self.dead() + self.slow()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_defaults_are_the_values_that_the_drills_were_measured_with() {
        let timeouts = Timeouts::default();
        for (row, (timeout, millis)) in [
            (timeouts.heartbeat(), 100),
            (timeouts.pause_gap(), 500),
            (timeouts.silence(), 700),
            (timeouts.suspicion(), 350),
            (timeouts.fence_interval(), 500),
            (timeouts.report_interval(), 50),
            (timeouts.report_lifetime(), 500),
            (timeouts.stagger(), 350),
            (timeouts.first_opening(), 4000),
            (timeouts.isolation(), 2350),
            (timeouts.shun(), 12000),
            (timeouts.slow(), 1000),
            (timeouts.dead(), 4000),
            (timeouts.reconnect_with(1), 200),
            (timeouts.reconnect_with(50), 500),
            (timeouts.reconnect_with(1000), 3000),
            (timeouts.hedge(), 100),
            (timeouts.hedge_backlog(), 2000),
            (timeouts.hedge_anyway(), 3000),
            (timeouts.alert(), 5000),
            (RETRY_SWAP, 20),
            (RETRY_READ, 50),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(timeout, Duration::from_millis(millis), "row {row}");
        }
    }

    #[test]
    fn no_setting_has_an_owner_suspected_between_two_heartbeats() {
        let timeouts = Timeouts { failover_millis: NonZeroU32::MIN, ..Timeouts::default() };
        assert!(timeouts.suspicion() >= 2 * timeouts.heartbeat());
    }
}
