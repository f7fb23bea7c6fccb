//! Whether the node is full.
//!
//! It says so while a reserve is still free, since it must go on flushing and taking copies. If a write
//! finds no room all the same, the node is full at once and tries the write again later.

use std::time::Duration;

use ledger::Time;
use ledger::protocol::Status;

use crate::Settings;

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Space {
    /// Less what the journal may grow to.
    capacity: u64,
    reserve: u64,
    status: Status,
    /// `None` while a measurement is under way.
    next_measurement: Option<Time>,
    failed_at: Option<Time>,
}

impl Space {
    pub fn new(settings: &Settings) -> Self {
        Self {
            capacity: settings.capacity_bytes.unwrap_or(u64::MAX).saturating_sub(settings.journal_bytes),
            reserve: settings.reserve_bytes,
            status: Status::default(),
            next_measurement: None,
            failed_at: None,
        }
    }

    pub fn status(&self) -> Status {
        self.status
    }

    pub fn deadline(&self) -> Time {
        self.next_measurement.unwrap_or(Time::NEVER)
    }

    /// Whether a measurement is due. If so, it counts as under way.
    pub fn start_measuring(&mut self, now: Time) -> bool {
        self.next_measurement.take_if(|due| *due <= now).is_some()
    }

    /// The file system has `free` bytes left, and the generations take `used`.
    pub fn measured(&mut self, now: Time, free: u64, used: u64) {
        self.next_measurement = Some(now + INTERVAL);
        // By then a retry would have failed again.
        self.failed_at.take_if(|failed_at| now - *failed_at > 3 * INTERVAL);
        let free_bytes = free.min(self.capacity.saturating_sub(used));
        // A margin keeps a node at the edge from making its shards roll again and again.
        let needed = if self.status.full { self.reserve + self.reserve / 4 } else { self.reserve };
        self.status = Status { free_bytes, full: self.is_exhausted() || free_bytes < needed };
    }

    /// Counts new entries against the last measurement, so that a burst cannot outrun the next.
    pub fn consume(&mut self, bytes: u64) {
        self.status.free_bytes = self.status.free_bytes.saturating_sub(bytes);
        self.status.full |= self.status.free_bytes < self.reserve;
    }

    pub fn write_failed(&mut self, now: Time) {
        probe::reached("store: a write found no room");
        self.failed_at = Some(now);
        self.status.full = true;
    }

    /// Not even the reserve is left.
    pub fn is_exhausted(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Whether to try a write that needs room.
    pub fn may_grow(&self, now: Time) -> bool {
        self.failed_at.is_none_or(|failed_at| now - failed_at >= INTERVAL)
    }
}
