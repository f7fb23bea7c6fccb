//! Whether the node is full.
//!
//! It reports itself full while a reserve is still free. Each class of writer stops at its own level, so that none can
//! take the room of those that free the disk:
//!
//! | Writer | It stops with less free than |
//! |---|---|
//! | Repair of other nodes' seats and of empty ones, and merges | The reserve and a tenth of the disk |
//! | Repair of the node's own seats | A quarter of the reserve, since they may have held that much |
//! | Topics' entries: messages, feeds' pointers and tables | The reserve. What is under way by then, a quarter of it. |
//! | Shards' records: acks, deletions, snapshots, contents and trims | An eighth of the reserve. Owners aim to leave half. |
//! | Recoveries' copies, flushes and tidying | Nothing |
//!
//! A node that fills makes its shards roll, and each roll writes the shard's whole [contents](ledger::contents) before the old ones
//! go. Those grow with the history. So where the table says "the reserve", the node keeps room for them besides.
//!
//! If a write fails for lack of room all the same, the node refuses appends at once, and tries the write again later.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::protocol::{Room, Status};
use ledger::{Entry, EntryRef, ShardId, Time};

use crate::error::{DIRECTORY, DiskResult};
use crate::{Disk, Files, MaintenanceId, Result, Settings};

/// How often the free space is measured, and how soon a write that found no room is tried again.
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);

/// This many inodes stand for the whole reserve, unless they are over a quarter of all.
const RESERVE_FILES: u64 = 8192;

/// Beyond its reserve, a node keeps this part of all its room from the seats of other nodes.
const PUBLISHES_PART: u64 = 10;

/// Topics' entries leave this part of the reserve, and shards' records that part.
const ENTRIES_LEAVE: u64 = 4;
const RECORDS_LEAVE: u64 = 8;

/// There is room for so many copies of the shards' contents, since each node that fills or restarts calls for another, and half
/// of that room is offered to owners for their state and tables.
const CONTENTS_COPIES: u64 = 8;
/// They get at most this part of all the node's room.
const CONTENTS_PART: u64 = 4;

/// About what an entry takes in the journal or in a chunk.
pub(crate) fn cost(entry: &EntryRef) -> u64 {
    (entry.bytes.len() + size_of::<EntryRef>()) as u64
}

/// What the file system has left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Free {
    bytes: u64,
    files: Option<Files>,
}

impl Free {
    pub fn on(disk: &dyn Disk) -> Result<Self> {
        Ok(Self { bytes: disk.free_bytes().or_fatal(DIRECTORY)?, files: disk.inodes().or_fatal(DIRECTORY)? })
    }

    /// What will be left once so much has been written.
    pub fn less(self, bytes: u64) -> Self {
        Self { bytes: self.bytes.saturating_sub(bytes), ..self }
    }

    /// Once inodes are scarce, they count as the same share of a `reserve` of bytes as they are of their own reserve.
    fn as_bytes(self, reserve: u64) -> u64 {
        let Some(Files { free, total }) = self.files else { return self.bytes };
        let reserve_files = RESERVE_FILES.min(total / 4).max(1);
        if free >= 2 * reserve_files {
            return self.bytes;
        }
        self.bytes.min(reserve.saturating_mul(free) / reserve_files)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Space {
    /// The configured capacity, less what the journal may grow to.
    capacity: u64,
    reserve: u64,
    /// What is kept for publishes, as of the last measurement.
    headroom: u64,
    /// The size of the last contents that each shard has sent, or had here at the start. A shard that leaves is not forgotten, or a full
    /// node would have room again, and call it back.
    contents: BTreeMap<ShardId, u64>,
    contents_bytes: u64,
    /// The most that is kept for those, as of the last measurement.
    for_contents_max: u64,
    status: Status,
    /// `None` while a measurement is under way.
    next_measurement: Option<Time>,
    failed_at: Option<Time>,
    /// What repair is writing. The reconciler has only a few pulls at once.
    pulled: Vec<(MaintenanceId, u64)>,
}

impl Space {
    pub fn new(settings: &Settings) -> Self {
        let capacity = settings.capacity_bytes.unwrap_or(u64::MAX).saturating_sub(settings.journal_bytes);
        Self { capacity, reserve: settings.reserve_bytes, ..Self::default() }
    }

    /// What owners are told. They are offered only half of the reserve, so that what they plan still fits once the node is full.
    pub fn status(&self) -> Status {
        let left = self.status.free_bytes.saturating_sub(self.reserve / 2);
        Status { free_bytes: left - self.for_contents().min(left) / 2, ..self.status }
    }

    /// A shard has opened a generation here, whose contents are of this size.
    #[cold]
    pub fn note_contents(&mut self, shard: ShardId, bytes: u64) {
        self.contents_bytes += bytes;
        self.contents_bytes -= self.contents.insert(shard, bytes).unwrap_or(0);
    }

    /// Whether any amount of contents could make the node full as it is now.
    pub fn could_be_full(&self) -> bool {
        self.status.free_bytes / 2 <= self.reserve.saturating_add(self.for_contents_max)
    }

    fn for_contents(&self) -> u64 {
        self.contents_bytes.saturating_mul(CONTENTS_COPIES).min(self.for_contents_max)
    }

    /// With less free than this, the node is full.
    fn whole_reserve(&self) -> u64 {
        self.reserve.saturating_add(self.for_contents())
    }

    pub fn free_bytes(&self) -> u64 {
        self.status.free_bytes
    }

    /// How much more it can take before it is full.
    pub fn usable_bytes(&self) -> u64 {
        if self.status.room < Room::Ample {
            0
        } else {
            self.status.free_bytes.saturating_sub(self.whole_reserve())
        }
    }

    /// Whether there is room for an append of these entries.
    #[inline]
    pub fn admits(&self, entries: &[EntryRef]) -> bool {
        match self.status.room {
            Room::Ample => true,
            Room::Reserve => {
                self.status.free_bytes >= self.reserve / ENTRIES_LEAVE
                    || !entries.iter().any(|entry| entry.ledger.is_topic())
            }
            Room::None => entries.is_empty(),
        }
    }

    pub fn deadline(&self) -> Time {
        self.next_measurement.unwrap_or(Time::NEVER)
    }

    /// Whether a measurement is due. If so, it counts as under way.
    pub fn start_measuring(&mut self, now: Time) -> bool {
        self.next_measurement.take_if(|due| *due <= now).is_some()
    }

    /// The file system has `free` left, and the generations take `used`.
    pub fn measured(&mut self, now: Time, free: Free, used: u64) {
        self.next_measurement = Some(now + MEASURE_INTERVAL);
        // If the disk were still full, a retry would have failed again by now.
        self.failed_at.take_if(|failed_at| now - *failed_at > 3 * MEASURE_INTERVAL);
        let free_bytes = free.as_bytes(self.reserve).min(self.capacity.saturating_sub(used));
        // It may show any part of what repair is writing. The last figure has counted all of that.
        let pulled = self.pulled.iter().map(|&(_, bytes)| bytes).sum();
        let free_bytes = self.status.free_bytes.clamp(free_bytes.saturating_sub(pulled), free_bytes);
        self.for_contents_max = free_bytes.saturating_add(used) / CONTENTS_PART;
        let room = if self.is_exhausted() { Room::None } else { self.room_in(free_bytes) };
        self.status = Status { free_bytes, room };
        self.headroom = free_bytes.saturating_add(used) / PUBLISHES_PART;
    }

    /// Whether repair may move other nodes' seats here.
    pub fn has_spare_room(&self) -> bool {
        self.status.room == Room::Ample
            && self.status.free_bytes >= self.whole_reserve().saturating_add(self.headroom)
    }

    /// How much more may be taken before the node turns anything away.
    pub fn spare_bytes(&self) -> u64 {
        let spare_bytes =
            self.status.free_bytes.saturating_sub(self.whole_reserve().saturating_add(self.headroom));
        if self.has_spare_room() { spare_bytes } else { 0 }
    }

    /// The free bytes as a [`Presence`](ledger::Presence) gives them.
    pub fn offered_bytes(&self) -> u64 {
        match self.status.free_bytes.checked_ilog2() {
            Some(bits) if self.has_spare_room() => 1 << bits,
            _ => u64::from(self.status.room == Room::Ample),
        }
    }

    fn room_in(&self, free_bytes: u64) -> Room {
        // A margin keeps a node at the edge from making its shards roll again and again.
        let needed = |room, level: u64| level + if self.status.room < room { level / 4 } else { 0 };
        if free_bytes >= needed(Room::Ample, self.whole_reserve()) {
            Room::Ample
        } else if free_bytes >= needed(Room::Reserve, self.reserve / RECORDS_LEAVE) {
            Room::Reserve
        } else {
            Room::None
        }
    }

    /// Counts new entries against the last measurement, so that a burst cannot outrun the next.
    pub fn consume(&mut self, bytes: u64) {
        self.status.free_bytes = self.status.free_bytes.saturating_sub(bytes);
        self.status.room = self.status.room.min(self.room_in(self.status.free_bytes));
    }

    /// Whether there is room for an entry that repair has pulled.
    pub fn admits_pulled(&self, entry: &Entry, is_own_seat: bool) -> bool {
        let left = self.status.free_bytes.saturating_sub(cost(&entry.to_ref()));
        match self.status.room {
            Room::Ample => true,
            Room::Reserve => is_own_seat && left >= self.reserve / ENTRIES_LEAVE,
            Room::None => false,
        }
    }

    /// Keeps only those that there is room for, since one pull can be larger than the whole reserve.
    /// The survey after the pull finds the others missing.
    pub fn admit_pulled(&mut self, task: MaintenanceId, entries: &mut Vec<Entry>, is_own_seat: bool) {
        entries.retain(|entry| {
            let fits = self.admits_pulled(entry, is_own_seat);
            if fits {
                self.consume(cost(&entry.to_ref()));
            }
            fits
        });
        self.pulled.push((task, entries.iter().map(|entry| cost(&entry.to_ref())).sum()));
    }

    pub fn on_task_done(&mut self, task: MaintenanceId) {
        self.pulled.retain(|&(other, _)| other != task);
    }

    pub fn write_failed(&mut self, now: Time) {
        probe::reached("store: a write found no room");
        self.failed_at = Some(now);
        self.status.room = Room::None;
    }

    /// Not even the reserve is left.
    pub fn is_exhausted(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Whether to try a write that needs room.
    pub fn may_grow(&self, now: Time) -> bool {
        self.failed_at.is_none_or(|failed_at| now - failed_at >= MEASURE_INTERVAL)
    }
}
