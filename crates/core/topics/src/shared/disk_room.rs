//! The room that the storage nodes have left for what topics write of their own accord: their state, and their tables.
//!
//! Tickets are confirmed in order, so an entry that the nodes refuse holds up the trims behind it. So nothing may be
//! appended until it is refused. While the disks are full each writer keeps to a share of what is left, which never runs out.

use std::time::Duration;

use ledger::Time;

use crate::settings::TopicTuning;

/// On full disks, dead state and new tables may each take one part in so many of what is left.
const PART_WHEN_FULL: u64 = 4;
/// Less dead state than this is not worth a roll, since a disk frees whole blocks.
const STATE_BYTES_MIN: u64 = 32 << 10;
/// About how long it takes from a snapshot until the nodes have freed what it replaces.
const FREED_AFTER: Duration = Duration::from_secs(5);
const SNAPSHOT_BYTES_MIN: u64 = 256 << 10;
/// Tables would take at least this long to use all the room, so that each lane sees in time what the others take.
const TABLES_FILL_AFTER: Duration = Duration::from_secs(4);
/// That pace is shared among at most so many lanes, or a lone pass in a large cluster would crawl.
const RIVAL_LANES_MAX: usize = 16;
/// Blocks may be this far ahead of the pace, so that on roomy disks none waits for a timer.
const BLOCKS_AHEAD: Duration = Duration::from_millis(20);

/// What the lane last heard of the disks.
#[derive(Debug)]
pub struct DiskRoom {
    is_full: bool,
    /// What the whole cluster can still store.
    free_bytes: u64,
    /// The lane's share of that for dead state, while the cluster is full.
    bytes: u64,
    shards: u64,
    next_snapshot_at: Time,
    rival_lanes: u32,
    /// When the blocks that tables have had so far were due.
    blocks_due_at: Time,
}

impl Default for DiskRoom {
    fn default() -> Self {
        Self {
            is_full: false,
            free_bytes: u64::MAX,
            bytes: u64::MAX,
            shards: 1,
            next_snapshot_at: Time::default(),
            rival_lanes: 1,
            blocks_due_at: Time::default(),
        }
    }
}

impl DiskRoom {
    /// The cluster can store `free_bytes` more. It has so many `lanes`, of which this one owns so many `shards`.
    pub fn follow(&mut self, is_full: bool, free_bytes: u64, lanes: usize, shards: usize) {
        self.is_full = is_full;
        self.free_bytes = free_bytes;
        self.bytes = free_bytes / PART_WHEN_FULL / lanes as u64;
        self.shards = shards.max(1) as u64;
        self.rival_lanes = lanes.min(RIVAL_LANES_MAX) as u32;
    }

    /// Whether producers are refused.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// How large a table may be. A quarter of the room stays for publishes. Even full disks have some, because a small table may
    /// be all that keeps retention from a long log. That is not divided among lanes, since each pass asks again for every block.
    pub(crate) fn for_tables(&self) -> u64 {
        if self.is_full { self.free_bytes / PART_WHEN_FULL } else { self.free_bytes / 4 * 3 }
    }

    /// What the whole cluster can still store, short of half of the nodes' reserves.
    pub(crate) fn free_bytes(&self) -> u64 {
        self.free_bytes
    }

    /// How long this lane's tables would take to use all the room, at their present pace.
    pub(crate) fn time_to_fill(&self) -> Duration {
        TABLES_FILL_AFTER * self.rival_lanes
    }

    /// When the lane may next write a table's block.
    pub(crate) fn next_block_at(&self) -> Time {
        Time(self.blocks_due_at.0.saturating_sub(BLOCKS_AHEAD.as_micros() as u64))
    }

    pub(crate) fn spend_on_block(&mut self, bytes: u64, now: Time) {
        let share = bytes as f64 / self.free_bytes.max(bytes) as f64;
        self.blocks_due_at = self.blocks_due_at.max(now) + self.time_to_fill().mul_f64(share);
    }

    /// How large a shard's state ledger may grow before it must be replaced, if there is a limit.
    #[inline]
    pub(crate) fn for_state(&self, tuning: &TopicTuning) -> Option<u64> {
        self.is_full
            .then(|| (self.bytes / self.shards).max(STATE_BYTES_MIN.min(tuning.snapshot_gap_bytes as u64)))
    }

    /// Whether a snapshot that could wait may be written now. Each takes room before it frees any, so they take turns.
    pub(crate) fn admit_snapshot(&mut self, bytes: usize, now: Time) -> bool {
        if !self.is_full {
            return true;
        }
        let is_admitted = self.next_snapshot_at <= now;
        if is_admitted {
            let share = bytes as f64 / self.bytes.max(SNAPSHOT_BYTES_MIN) as f64;
            self.next_snapshot_at = now + FREED_AFTER.mul_f64(share.min(1.0));
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_table_fits_on_full_disks_however_many_lanes_there_are() {
        let mut room = DiskRoom::default();
        room.follow(true, 16 << 20, 320, 4);
        assert!((1 << 20..16 << 20).contains(&room.for_tables()));
    }
}
