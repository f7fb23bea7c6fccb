//! A storage node as a state machine: requests and finished jobs in, replies and jobs out.
//!
//! Nothing that depends on a generation's entries leaves the node before the journal has synced them: not the reply
//! to an append, a copy or a fence, not a survey, and not even a flush. So whatever a flush writes was
//! durable before it got there. If the journal has no room, a fence is answered without the entries that wait for it.

mod appends;
mod check_format;
mod invariants;
mod open;
mod requests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ledger::protocol::{Class, EntryKey, Reply, Room, Status};
use ledger::replica::Replica;
use ledger::witness::Witness;
use ledger::{ClusterId, Level, Presence, Seat, Time, Timeouts};

pub use self::open::Setup;
use crate::group_commit::{GroupCommit, Unhurried};
use crate::job::{Outcome, Work};
use crate::journal::{BatchNumber, Journal, SegmentId};
use crate::loads::Loads;
use crate::maintenance::Buffered;
use crate::space::{Free, Space};
use crate::store::{Buffer, Flush, Store};
use crate::sync_times::SyncTimes;
use crate::watermarks::Watermarks;
use crate::{ConnectionId, Done, Job, Key, Maintenance, MaintenanceId, MaintenanceResult, Output, Stats};

/// The node stops reading appends when this many outputs wait for the disk, however few bytes they stand for.
const AWAITING_SYNC_MAX: usize = 1 << 16;

/// Everything that a storage node decides, apart from repair. A driver calls it under one lock, and then
/// [polls](Node::poll) it.
#[derive(Debug)]
pub struct Node {
    cluster: ClusterId,
    seat: Seat,
    replica: Replica,
    watermarks: Watermarks,
    witness: Witness,
    timeouts: Timeouts,
    journal: Journal,
    group_commit: GroupCommit,
    store: Store,
    space: Space,
    /// The connections that have been welcomed.
    connections: BTreeMap<ConnectionId, Class>,
    /// The outputs that wait for the journal, in order, each with the batch that releases it.
    awaiting_sync: VecDeque<(BatchNumber, Output)>,
    /// The entries that are not yet synced, in order, each with the batch that its answer waits for.
    unsynced: VecDeque<(BatchNumber, Key, EntryKey)>,
    /// What waits for the watermarks, each with the number of the replica's changes that must be saved first.
    awaiting_save: Vec<(u64, AfterSave)>,
    /// The scrubs that wait for a flush to begin. Nothing reads the journal back, so an entry can be checked only
    /// once it is in a chunk.
    awaiting_flush: Vec<(MaintenanceId, Maintenance)>,
    /// The tasks that wait for the flush that is under way.
    flushing_for: Vec<(MaintenanceId, Maintenance)>,
    /// That flush, until the journal has synced this batch and can say what it has to offer.
    unstarted_flush: Option<(BatchNumber, Box<Flush>)>,
    /// The cluster's, as far as this process has heard.
    level: Level,
    outputs: VecDeque<Output>,
    announced_room: Room,
    /// When it last read its write connections, or told them that it is behind.
    in_touch_at: Time,
    /// When it was last found not to read them.
    behind_at: Option<Time>,
    sync_times: SyncTimes,
    loads: Loads,
    /// The last commit found no room.
    journal_is_blocked: bool,
    /// Replay found a gap in this segment or an earlier one, or the whole disk is old.
    gaps_through: Option<SegmentId>,
    /// The [`Maintenance::ForgetGaps`] that waits for those segments to be recycled.
    forgetting: Option<MaintenanceId>,
    now: Time,
    stats: Stats,
}

#[derive(Debug)]
enum AfterSave {
    Reply(ConnectionId, Reply),
    SyncAndReply(ConnectionId, Reply),
    Task(MaintenanceId, Maintenance),
}

impl Node {
    /// Its name, its disk and this run, as its record in the metadata store must have them.
    pub fn seat(&self) -> &Seat {
        &self.seat
    }

    /// Says, before any request, that the disk is an old copy. Like one with a gap in its journal, the node then tells
    /// recoveries that it may have lost entries, until it has caught up.
    pub fn admit_loss(&mut self) {
        self.gaps_through.get_or_insert_default();
    }

    /// The generations of which it has entries. This visits all that is buffered.
    pub fn generations(&self) -> BTreeSet<Key> {
        self.store.archive.keys().into_iter().chain(self.store.unwritten().flat_map(Buffer::keys)).collect()
    }

    /// Its space as last measured, less what it has taken since.
    pub fn status(&self) -> Status {
        self.space.status()
    }

    /// What the other nodes are told of it, to plan repairs by.
    pub fn presence(&self) -> Presence {
        Presence { incarnation: self.seat().incarnation, free_bytes: self.space.offered_bytes() }
    }

    /// While this is false, leave the requests of [`Class::Write`] connections unread: the disk is
    /// behind. A node with no room reads on, since it refuses appends and must still answer fences.
    pub fn accepts_appends(&self) -> bool {
        let has_room = self.journal.has_spare() && !self.store.is_overfull();
        !self.journal.is_backlogged()
            && self.awaiting_sync.len() + self.awaiting_save.len() < AWAITING_SYNC_MAX
            && (has_room || self.status().room == Room::None)
    }

    /// Whether one commit of the journal has taken so long that the disk must have hung.
    pub fn is_hung(&self, now: Time) -> bool {
        self.sync_times.is_hung(now)
    }

    /// A connection has closed. If an owner was writing on it, the watchers are told at once.
    pub fn disconnected(&mut self, now: Time, connection: ConnectionId) {
        self.advance(now);
        if self.connections.remove(&connection).is_some() {
            self.witness.closed(connection);
            self.loads.closed(connection);
            self.tick(now);
        }
    }

    /// Starts a task. Its result comes out of [`Node::poll`] as an [`Output::Maintenance`] with the same `id`.
    pub fn maintain(&mut self, id: MaintenanceId, task: Maintenance) {
        match &task {
            Maintenance::RaiseLevel(level) => {
                self.level.raise_to(*level);
                return self.outputs.push_back(Output::Maintenance(id, MaintenanceResult::Raised));
            }
            Maintenance::Note(roll) => self.replica.take_roll(&self.seat.node, roll),
            Maintenance::Drop { successor, .. } if !probe::planted(probe::Bug::DropWithoutWatermark) => {
                self.replica.observe(*successor)
            }
            Maintenance::Scrub(key) if self.store.is_buffered(*key) => {
                return self.awaiting_flush.push((id, task));
            }
            _ => return self.begin_task(id, task),
        }
        self.once_saved(self.replica.changes(), AfterSave::Task(id, task));
    }

    fn begin_task(&mut self, id: MaintenanceId, mut task: Maintenance) {
        // A flush that is under way would bring back what these give up.
        if let Maintenance::Drop { key, .. } | Maintenance::Reclaim(key, _) = task
            && !self.space.is_exhausted()
            && self.store.is_flushing_some_of(key)
        {
            return self.flushing_for.push((id, task));
        }
        if let Maintenance::Reclaim(_, keep) = &mut task {
            keep.sort_unstable();
        }
        if task == Maintenance::ForgetGaps {
            self.forgetting = Some(id);
            return;
        }
        let mut buffered = Buffered::default();
        let mut result = None;
        match &mut task {
            Maintenance::List => buffered.buffers = self.store.unwritten().cloned().collect(),
            Maintenance::Survey(key) => {
                buffered.entries = self.store.buffered_entries(*key);
                // With no room for a flush, a scrub cannot show these entries.
                let is_hidden = self.space.is_exhausted() && !buffered.entries.is_empty();
                buffered.admits_loss = is_hidden || self.may_have_lost(*key);
            }
            Maintenance::Adopt(..) if !self.space.has_spare_room() => result = Some(MaintenanceResult::Full),
            Maintenance::Adopt(key, entries) => {
                self.space.admit_pulled(id, entries, false);
                self.replica.observe(*key);
            }
            Maintenance::Refill(_, entries)
                if entries.first().is_some_and(|first| !self.space.admits_pulled(first, true)) =>
            {
                result = Some(MaintenanceResult::Full)
            }
            Maintenance::Refill(key, entries) => {
                self.space.admit_pulled(id, entries, true);
                self.replica.observe(*key);
            }
            Maintenance::Drop { key, .. } => self.store.give_up(*key, &[]),
            Maintenance::Reclaim(key, keep) => self.store.give_up(*key, keep),
            Maintenance::Note(_) => {
                result = Some(MaintenanceResult::Noted {
                    notes: if self.watermarks.has_signature() {
                        self.replica.notes().clone()
                    } else {
                        Default::default()
                    },
                    watermarks: self.replica.watermarks(),
                    is_saved: !self.watermarks.is_behind(),
                })
            }
            Maintenance::ForgetGaps
            | Maintenance::ListDamaged
            | Maintenance::Scrub(_)
            | Maintenance::RaiseLevel(_) => {}
        }
        if let Some(result) = result {
            self.outputs.push_back(Output::Maintenance(id, result));
            return;
        }
        let key = task.key();
        let work = Work::Maintenance { id, task, buffered };
        match key {
            Some(key) => self.once_generation_is_synced(key, self.job(work)),
            None => self.start(work),
        }
    }

    /// When to call [`Node::tick`] next.
    pub fn deadline(&self) -> Time {
        let commit_at = self.group_commit.waits_until(self.now).unwrap_or(Time::NEVER);
        self.witness.deadline().min(self.space.deadline()).min(self.excuse_at()).min(commit_at)
    }

    /// Says whose frames a driver may leave unread for a moment. That only saves it work.
    pub fn list_unhurried(&self, unhurried: &mut Unhurried) {
        self.group_commit.list_unhurried(unhurried);
    }

    /// Reports silent owners and measures the free space, as each falls due.
    pub fn tick(&mut self, now: Time) {
        self.advance(now);
        self.witness.report(|to, suspicions| {
            self.outputs.push_back(Output::Reply(to, Reply::Suspicions(suspicions)))
        });
        if self.excuse_at() <= now {
            self.in_touch_at = now;
            let writers = self.connections.iter().filter(|&(_, &class)| class == Class::Write);
            self.outputs.extend(writers.map(|(&to, _)| Output::Reply(to, Reply::Behind)));
        }
        if self.space.start_measuring(now) {
            self.start(Work::Measure);
            self.store.archive.retire(|key| key.generation < self.replica.newest(key.shard));
        }
    }

    /// Takes back a job that has run, and releases the replies that waited for it.
    pub fn complete(&mut self, now: Time, done: Done) {
        self.advance(now);
        let Done { outcome, fitted } = done;
        // Appends do not wait for tidying, so they are not refused when that finds no room.
        if !fitted && !matches!(outcome, Outcome::Tidied(_)) {
            self.space.write_failed(now);
        }
        match outcome {
            Outcome::Committed(commit) => {
                self.sync_times.on_committed(now);
                self.stats.journal_syncs += 1;
                self.stats.journal_bytes_written += commit.bytes();
                self.journal.finish_commit(commit, fitted);
                self.journal_is_blocked = !fitted;
                let synced = self.unsynced.partition_point(|(batch, ..)| *batch <= self.journal.synced());
                self.unsynced.drain(..synced);
                let synced = self.awaiting_sync.partition_point(|(batch, _)| *batch <= self.journal.synced());
                self.outputs.extend(self.awaiting_sync.drain(..synced).map(|(_, output)| output));
            }
            Outcome::Prepared(preparation) => self.journal.finish_preparing(&preparation, fitted),
            Outcome::Flushed(kept) => {
                if let Some(segment) = kept {
                    self.stats.segments_kept += 1;
                    self.journal.on_kept(segment);
                }
                self.store.finish_flush(fitted);
                let tasks = std::mem::take(&mut self.flushing_for);
                self.begin_tasks(tasks);
            }
            Outcome::WatermarksSaved(save) => {
                self.watermarks.finish_save(&save, fitted);
                for (changes, next) in std::mem::take(&mut self.awaiting_save) {
                    self.once_saved(changes, next);
                }
            }
            Outcome::Tidied(step) => self.store.finish_tidying(step, fitted),
            Outcome::Probed => self.sync_times.on_probed(now),
            Outcome::Measured(free) => self.measured(free),
            Outcome::Answered(output) => {
                if let Output::Maintenance(id, _) = *output {
                    self.space.on_task_done(id);
                }
                self.outputs.push_back(*output);
            }
        }
    }

    /// Call until it returns `None`, after any other calls. All that they brought shares one commit.
    pub fn poll(&mut self) -> Option<Output> {
        if self.outputs.is_empty() {
            self.announce_fullness();
            self.finish_forgetting();
            self.start_jobs();
        }
        self.outputs.pop_front()
    }

    /// How many commits of the journal have ended. It is cheaper to ask for than [`Node::stats`].
    pub fn journal_syncs(&self) -> u64 {
        self.stats.journal_syncs
    }

    /// The counters and sizes for the node's metrics.
    pub fn stats(&self) -> Stats {
        let mut stats = Stats {
            stored_bytes: self.journal.file_bytes() + self.watermarks.file_bytes(),
            journal_backlog_bytes: self.journal.backlog_bytes(),
            free_bytes: self.space.free_bytes(),
            usable_bytes: self.space.usable_bytes(),
            full: self.status().room < Room::Ample,
            ..self.stats
        };
        self.store.report(&mut stats);
        stats
    }

    /// Its fences and watermarks.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    fn advance(&mut self, now: Time) {
        self.now = now;
        let is_reading = self.accepts_appends();
        self.witness.advance(now, is_reading);
        // One that reads only for moments may give them all to the same connection.
        if !is_reading {
            self.behind_at = Some(now);
        } else if self.behind_at.is_none_or(|at| now - at >= self.timeouts.heartbeat()) {
            self.in_touch_at = now;
        }
    }

    /// A node that has stopped reading answers no ping, so it says unasked that it is behind. Otherwise its links would be
    /// dropped, all that they carry would come again, and it would take the closes for the deaths of their brokers.
    fn excuse_at(&self) -> Time {
        let has_no_excuse = self.accepts_appends() || self.is_hung(self.now) || self.space.is_exhausted();
        if has_no_excuse { Time::NEVER } else { self.in_touch_at + self.timeouts.excuse_interval() }
    }

    fn pong(&mut self, to: ConnectionId) {
        let sync_micros = self.sync_times.current(self.now).as_micros() as u64;
        self.reply(to, Reply::Pong { status: self.status(), sync_micros });
        if self.sync_times.start_probe(self.now) {
            self.start(Work::Probe);
        }
    }

    fn reply(&mut self, to: ConnectionId, reply: Reply) {
        self.outputs.push_back(Output::Reply(to, reply));
    }

    fn start(&mut self, work: Work) {
        self.outputs.push_back(self.job(work));
    }

    fn job(&self, work: Work) -> Output {
        Output::Job(Job { archive: self.store.archive.clone(), work })
    }

    fn start_jobs(&mut self) {
        let may_grow = self.space.may_grow(self.now);
        if let Some(save) = self.watermarks.start_save(&self.replica, may_grow) {
            self.start(Work::SaveWatermarks(save));
        }
        if (may_grow || !self.journal_is_blocked)
            && self.group_commit.waits_until(self.now).is_none()
            && let Some(commit) = self.journal.start_commit()
        {
            self.group_commit.on_commit_begun(self.now);
            self.sync_times.on_commit_begun(self.now);
            self.start(Work::Commit(commit));
        }
        if let Some(step) =
            self.store.start_tidying(self.now, self.space.spare_bytes(), self.forgetting.is_some())
        {
            self.start(Work::Tidy(step));
        }
        self.release_flush();
        if !may_grow {
            // The flush may never come, and the deletions that would make room must not queue behind these.
            let tasks = self.flushing_for.drain(..).chain(self.awaiting_flush.drain(..)).collect();
            return self.begin_tasks(tasks);
        }
        let overdue =
            self.journal.overdue(self.space.is_exhausted()).max(self.forgetting.and(self.gaps_through));
        let is_due = self.store.oldest_pin().is_some_and(|pin| Some(pin) <= self.journal.due());
        let is_retry = self.store.has_frozen();
        if let Some(flush) =
            self.store.start_flush(self.now, overdue, is_due || !self.awaiting_flush.is_empty())
        {
            // A flush that is tried again leaves out what has come since, so the scrubs then wait for the next.
            if !self.store.has_unfrozen_entries() {
                self.flushing_for = std::mem::take(&mut self.awaiting_flush);
            }
            if !is_retry {
                self.journal.on_frozen(self.now, self.level >= Level::TWO && self.has_room_for_bulk());
            }
            self.unstarted_flush = Some((self.journal.wanted(), flush.into()));
            self.release_flush();
        } else if !self.store.is_flushing() {
            let scrubs = std::mem::take(&mut self.awaiting_flush);
            self.begin_tasks(scrubs);
        }
        if let Some(preparation) = self.journal.start_preparing(self.store.oldest_pin()) {
            self.start(Work::Prepare(preparation));
        }
    }

    /// A segment that is kept must be replaced, and is longer than the room that the node sets aside for its journal allows.
    fn has_room_for_bulk(&self) -> bool {
        self.space.spare_bytes() >= self.journal.bulk_bytes_max()
    }

    fn release_flush(&mut self) {
        let is_due = |(batch, flush): &mut (BatchNumber, Box<Flush>)| {
            *batch <= self.journal.synced() && !flush.pin().is_some_and(|pin| self.journal.delays_offer(pin))
        };
        if let Some((_, mut flush)) = self.unstarted_flush.take_if(is_due) {
            flush.offer = flush.pin().and_then(|pin| self.journal.offer(pin));
            self.start(Work::Flush(flush));
        }
    }

    fn begin_tasks(&mut self, tasks: Vec<(MaintenanceId, Maintenance)>) {
        for (id, task) in tasks {
            self.begin_task(id, task);
        }
    }

    /// A gap in the journal, or a chunk without a header, may have held entries of any generation from before this start.
    fn may_have_lost(&self, key: Key) -> bool {
        let has_gaps = self.gaps_through.is_some() || self.store.has_gaps;
        has_gaps && !self.replica.postdates_start(key.shard, key.generation)
    }

    fn finish_forgetting(&mut self) {
        let is_gone = |segment| self.journal.has_recycled(segment);
        if let Some(id) =
            self.forgetting.take_if(|_| self.gaps_through.is_none_or(is_gone) && !self.store.has_gaps)
        {
            self.gaps_through = None;
            self.outputs.push_back(Output::Maintenance(id, MaintenanceResult::Done));
        }
    }

    /// Holds `next` until so many of the replica's changes are saved.
    fn once_saved(&mut self, changes: u64, next: AfterSave) {
        match next {
            next if !self.watermarks.covers(changes) => self.awaiting_save.push((changes, next)),
            AfterSave::Reply(to, reply) => self.outputs.push_back(Output::Reply(to, reply)),
            AfterSave::SyncAndReply(to, reply) => self.once_synced(Output::Reply(to, reply)),
            AfterSave::Task(id, task) => self.begin_task(id, task),
        }
    }

    /// Holds `output` until every entry taken so far is durable.
    fn once_synced(&mut self, output: Output) {
        if self.journal.wanted() <= self.journal.synced() {
            self.outputs.push_back(output);
        } else {
            let last = self.awaiting_sync.back().map(|(batch, _)| *batch);
            assert!(last <= Some(self.journal.wanted()), "outputs wait in order");
            self.awaiting_sync.push_back((self.journal.wanted(), output));
        }
    }

    fn once_generation_is_synced(&mut self, key: Key, output: Output) {
        if self.unsynced.iter().any(|&(_, unsynced, _)| unsynced == key) {
            probe::reached("store: answer waits for the journal");
            self.once_synced(output);
        } else {
            self.outputs.push_back(output);
        }
    }

    fn measured(&mut self, free: Free) {
        let buffered = self.store.buffered_bytes();
        let used = self.store.archive.stored_bytes() + buffered;
        self.space.measured(self.now, free.less(buffered), used);
        self.store.measured(self.now, self.space.spare_bytes());
    }

    fn announce_fullness(&mut self) {
        let status = self.status();
        if std::mem::replace(&mut self.announced_room, status.room) == status.room {
            return;
        }
        let free_bytes = self.space.free_bytes();
        match status.room {
            Room::Ample => tracing::info!(free_bytes, "the disk has room again"),
            Room::Reserve => tracing::warn!(
                free_bytes,
                "the disk is nearly full; only acks and recoveries may use what is left"
            ),
            Room::None => tracing::warn!(free_bytes, "the disk is full; refusing appends"),
        }
        self.outputs.extend(self.connections.keys().map(|&to| Output::Reply(to, Reply::Status(status))));
    }
}
