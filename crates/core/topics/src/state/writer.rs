//! Group commit for the state ledger.
//!
//! A change takes effect in memory at once, and whoever must hear that it is durable waits here for
//! the next commit. One commit is in flight at a time, so the busier a shard is the more each one
//! carries, and during an outage changes merge in memory instead of queueing. Only an attach has a commit follow others that
//! are in flight, because its client gives up on it after a while, and so does a step of a transaction.
//!
//! A commit can be as large as the shard's state. So its entries are appended only as the lane's window for them has
//! room, and a snapshot is made only as fast as it is appended.
//!
//! On full disks no message brings a roll about, so the writer itself has its ledger replaced whenever most of it is dead.

use std::collections::VecDeque;
use std::time::Duration;

use budget::Charge;
use ledger::log::Log;
use ledger::{ClosedGeneration, GenerationId, LedgerId, Now, Payload, Position, ShardId, Time};

use super::snapshot::Snapshot;
use super::{audit, write};
use crate::api::Events;
use crate::entries::{Chain, LedgerStart, Offset};
use crate::ledger_list::LedgerList;
use crate::log::{Action, Pending};
use crate::prefetch::{prefetch, prefetch_back, prefetch_end};
use crate::settings::CLIENT_BACKOFF;
use crate::shared::{Context, Shared};
use crate::stored::{Header, Record};
use crate::topic::Table;

/// What reading one more entry, or one more generation, costs a takeover, in the bytes that would take as long.
const ENTRY_COST: usize = 64;
const GENERATION_COST: usize = 4096;
/// The pace of snapshots that are written only to let old generations go. Any topic's trim asks for one, and a large
/// one holds up its shard's attaches and ack receipts.
const EARLY_SNAPSHOT_BYTES_PER_SECOND: usize = 64 << 10;
/// After a snapshot, small commits have the state ledger to themselves for this many times as long as it took. An attach
/// that timed out behind one then gets through when it is repeated, however slow the disks or small the window.
const RESPITE: u32 = 3;

/// The ages of absent producers are saved with the first commit after this long.
const AGES_UNSAVED_MAX: Duration = Duration::from_secs(1800);
/// On full disks the ledger is replaced only once it is this many times as large as its snapshot.
const REPLACED_AT_SNAPSHOTS: u64 = 3;
/// While it is twice as large as it should be there, commits are this far apart.
const OVERGROWN_REST: Duration = Duration::from_secs(1);

/// An attach that finds this many commits in flight waits for the oldest.
const IN_FLIGHT_MAX: usize = 16;

/// A shard with nothing unconfirmed may append this much whatever the window, so that stuck shards stop no other.
const ASSURED_BYTES: usize = 4 << 10;

/// One flush appends no more of a snapshot once it has appended this much, since making it keeps the lane from all else.
const SNAPSHOT_BYTES_PER_FLUSH: usize = 512 << 10;

/// A commit fetches so many topics from memory at a time.
const TOPICS_PREFETCHED: usize = 8;

/// A commit that has entries yet to be appended.
#[derive(Debug)]
struct Commit {
    /// The offsets of its first entry and of its next.
    first: Offset,
    next: Offset,
    /// What has been made of it lately, and how much of that has been appended.
    bytes: Vec<u8>,
    appended: usize,
    is_snapshot: bool,
    /// `Some` until all of a snapshot has been made.
    unfinished: Option<Snapshot>,
    /// How many of the waiting actions need no later commit.
    answers: usize,
}

/// Collects a shard's changes, and writes them to its state ledger.
#[derive(Debug, Default)]
pub struct Writer {
    chain: Chain,
    /// Where the last whole snapshot begins.
    snapshot_at: Option<Offset>,
    snapshot_bytes: usize,
    /// How many generations it reached into after its first, if this owner wrote it.
    snapshot_rolls: usize,
    /// What has been written since that snapshot, all of which a new owner must read.
    gap_bytes: usize,
    snapshot_wanted: bool,
    /// Since when absent producers have aged, which only a snapshot tells a successor.
    ageing_since: Option<Time>,
    /// Entries that a successor would need are lost, so the next commit is a snapshot whatever has changed.
    snapshot_needed: bool,
    /// When this owner last wrote one.
    snapshot_time: Option<Time>,
    /// When the [`RESPITE`] after it ends.
    respite_until: Time,
    /// When the [`OVERGROWN_REST`] after the last commit ends.
    rests_until: Time,

    records: Vec<u8>,
    /// Topics whose cursors or deduplication state have changed since the last commit.
    unsaved: LedgerList,
    /// When the changes are to be committed at the latest, if there are any.
    commit_at: Option<Time>,
    delay: Duration,
    waiting: Vec<Action>,
    /// Those that wait for the next commit without bringing it forward.
    patient: Vec<Action>,
    commit: Option<Commit>,
    /// How many commits have begun and are not confirmed in full, and whether the last is a snapshot.
    in_flight: usize,
    is_snapshot_in_flight: bool,
    /// Whether an attach waits for a commit that has not begun.
    is_urgent: bool,
    /// The sizes of the entries that are unconfirmed, in order, and what the lane's window is charged for them.
    unconfirmed: VecDeque<usize>,
    window: Option<Charge>,
}

impl Writer {
    /// Carries on from a chain that has been loaded.
    pub fn resume(
        chain: Chain,
        snapshot_at: Option<Offset>,
        snapshot_bytes: usize,
        gap_bytes: usize,
        delay: Duration,
    ) -> Self {
        Self { chain, snapshot_at, snapshot_bytes, gap_bytes, delay, ..Self::default() }
    }

    pub fn cost_of(entry: &Payload) -> usize {
        entry.bytes.len() + ENTRY_COST
    }

    /// Adds a change to the next commit.
    pub fn record(&mut self, ledger: LedgerId, record: &Record, now: Now) {
        let snapshot = self.commit.as_ref().and_then(|commit| commit.unfinished.as_ref());
        if snapshot.is_none_or(|snapshot| snapshot.needs(ledger, record)) {
            record.write(ledger, &mut self.records);
        }
        self.commit_at.get_or_insert_with(|| now.time + self.delay);
    }

    /// Notes that a topic's cursors, or what deduplication knows of its producers, may have changed.
    #[inline]
    pub fn touch(&mut self, ledger: LedgerId, now: Now) {
        if self.unsaved.add(ledger) {
            self.commit_at.get_or_insert_with(|| now.time + self.delay);
        }
    }

    /// Panics if a topic has changed, and nobody has [touched](Self::touch) it.
    pub fn check_marks(&self, table: &mut Table) {
        audit::check_marks(table, &self.unsaved);
    }

    /// Has the changes so far committed without the usual delay.
    pub fn hurry(&mut self, now: Time) {
        self.commit_at = self.commit_at.map(|time| time.min(now));
    }

    /// Runs `action` once every change so far is confirmed, and a barrier begun after now has passed.
    pub fn when_durable(&mut self, action: Action) {
        self.is_urgent |= matches!(action, Action::ProducerAttached { .. } | Action::ConsumerAttached { .. });
        self.waiting.push(action);
    }

    /// The same, by a commit that need not wait for those in flight. A transaction would otherwise wait for more syncs.
    pub fn when_durable_soon(&mut self, action: Action) {
        self.is_urgent = true;
        self.waiting.push(action);
    }

    /// The same, whenever the next commit is due anyway.
    pub fn after_next_commit(&mut self, action: Action, now: Now) {
        self.patient.push(action);
        self.commit_at.get_or_insert_with(|| now.time + self.delay);
    }

    /// The first topics that the next commit will visit.
    #[inline]
    pub fn first_unsaved(&self) -> &[LedgerId] {
        self.unsaved.as_slice().chunks(TOPICS_PREFETCHED).next().unwrap_or_default()
    }

    /// Asks for the lists that an ordinary commit uses.
    #[inline]
    pub fn prefetch_lists(&self) {
        prefetch_end(&self.waiting);
        prefetch_back(&self.unconfirmed);
        prefetch(self.unsaved.as_slice().as_ptr());
    }

    /// Asks for what the confirmation of a commit needs.
    #[inline]
    pub fn prefetch_for_confirmation(&self) {
        if self.in_flight > 0 {
            self.chain.links().prefetch_newest();
            prefetch_back(&self.unconfirmed);
        }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len() + self.patient.len()
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.records.shrink_to(self.records.len() * 2);
        self.waiting.shrink_to(self.waiting.len() * 2);
    }

    /// Lets go of the closed generations that only the state ledger would keep alive.
    pub fn release_closed(&mut self, log: &impl Log) {
        let oldest = self.chain.generations().map(|all| *all.start());
        self.snapshot_wanted |=
            oldest.zip(log.closed().last()).is_some_and(|(oldest, last)| oldest <= last.id);
    }

    /// Notes that a topic remembers producers that have left. A successor that took them all for new would keep them for
    /// hours longer, although their namespace may be short of memory.
    pub fn note_ageing(&mut self, now: Time) {
        self.snapshot_wanted |= now - *self.ageing_since.get_or_insert(now) >= AGES_UNSAVED_MAX;
    }

    /// The generation of the last entry that is confirmed.
    pub fn last_generation(&self) -> GenerationId {
        self.chain.generations().map(|all| *all.end()).unwrap_or_default()
    }

    /// Whether a snapshot would let go of any closed generation.
    pub fn could_leave_closed(&self, log: &impl Log) -> bool {
        !self.is_snapshot_in_flight
            && self.chain.generations().is_some_and(|all| *all.start() < log.open_generation())
    }

    /// Whether a snapshot would let go of more generations than it fills. Otherwise each would call for the next.
    pub fn is_worth_a_snapshot(&self) -> bool {
        !self.is_snapshot_in_flight && self.chain.links().len() >= 2 * (self.snapshot_rolls + 1)
    }

    /// Writes a snapshot at once if an operator has given up entries that a successor would read. Only this owner's
    /// memory still has what they said.
    pub fn replace_lost(&mut self, log: &impl Log, now: Time) {
        let needed_from = self.snapshot_at.unwrap_or(0);
        let is_needed = |generation: &ClosedGeneration| {
            Some(self.chain.lost_in(generation, LedgerId::STATE)?.last()?.end > needed_from)
        };
        let with_losses = log.closed().iter().filter(|closed| closed.lost.contains_key(&LedgerId::STATE));
        if with_losses.filter_map(is_needed).any(|is_needed| is_needed) {
            self.snapshot_needed = true;
            self.commit_at = Some(now);
        }
    }

    pub fn deadline(&self) -> Time {
        self.commit_at.filter(|_| self.in_flight == 0).map_or(Time::NEVER, |time| time.max(self.rests_until))
    }

    /// Whether a change has waited long enough, somebody waits for a commit, or one is being appended.
    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        !self.waiting.is_empty() || self.commit.is_some() || now >= self.deadline()
    }

    /// Commits the changes, unless they must wait for a commit in flight, and queues what waited behind that commit.
    pub fn flush(
        &mut self,
        shard: ShardId,
        table: &mut Table,
        pending: &mut Pending,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        if !self.patient.is_empty() {
            self.waiting.append(&mut self.patient);
        }
        let confirmation = pending.next();
        if self.commit_at.is_some()
            && self.rests_until <= cx.now.time
            && (self.in_flight == 0 || self.may_follow())
        {
            self.begin_commit(table, cx);
        }
        let (mut answers, mut appended) = (0, 0);
        while let Some(mut commit) = self.commit.take() {
            self.make_more(&mut commit, table, cx.shared.tuning.state_entry_bytes.max(1));
            let Some(bytes) = self.make_room(shard, commit.bytes.len() - commit.appended, cx.shared) else {
                probe::reached("state: the rest of a commit waits for room");
                self.commit = Some(commit);
                return;
            };
            if self.append(&mut commit, bytes, pending, cx) {
                answers = commit.answers;
                cx.shared.commit_buffers.give_back(commit.bytes);
            } else {
                appended += bytes;
                // The confirmation of what it has appended brings the next flush.
                let must_pause = commit.unfinished.is_some() && appended >= SNAPSHOT_BYTES_PER_FLUSH;
                self.commit = Some(commit);
                if must_pause {
                    return;
                }
            }
        }
        if self.commit_at.is_none() {
            answers = self.waiting.len();
            self.is_urgent = false;
        }
        for action in self.waiting.drain(..answers) {
            pending.after(confirmation, cx.log, action);
        }
    }

    /// Whether a commit may begin behind those in flight. A recovered ledger is a prefix, so a successor that finds it finds
    /// them too. None follows a snapshot, since its entries must point to the last one that is confirmed.
    fn may_follow(&self) -> bool {
        self.is_urgent
            && self.commit.is_none()
            && !self.is_snapshot_in_flight
            && self.in_flight < IN_FLIGHT_MAX
    }

    fn begin_commit(&mut self, table: &mut Table, cx: &mut Context<impl Log, impl Events>) {
        self.commit_at = None;
        self.is_urgent = false;
        let mut bytes = cx.shared.commit_buffers.take();
        bytes.append(&mut self.records);
        self.write_progress(table, &mut bytes);
        if bytes.is_empty() && !self.snapshot_needed {
            cx.shared.commit_buffers.give_back(bytes);
            return;
        }
        let gap = self.gap_bytes + GENERATION_COST * self.chain.links().len().saturating_sub(1);
        let gap_max = cx.shared.tuning.snapshot_gap_bytes.max(2 * self.snapshot_bytes);
        let rest = Duration::from_secs((self.snapshot_bytes / EARLY_SNAPSHOT_BYTES_PER_SECOND) as u64);
        let has_rested = self.snapshot_time.is_none_or(|time| time + rest <= cx.now.time);
        let is_worth_it = (self.snapshot_wanted && has_rested) || gap > gap_max;
        let is_replaced = self.keep_within_room(cx);
        let is_snapshot = self.snapshot_at.is_none()
            || self.snapshot_needed
            || self.gap_bytes > gap_max
            || ((is_worth_it || is_replaced)
                && self.respite_until <= cx.now.time
                && cx.shared.disk_room.admit_snapshot(self.snapshot_bytes, cx.now.time));
        if is_snapshot {
            bytes.clear();
            self.snapshot_time = Some(cx.now.time);
            self.snapshot_bytes = 0;
            self.gap_bytes = 0;
            self.rests_until = Time::default();
            self.snapshot_wanted = false;
            self.ageing_since = None;
            self.snapshot_needed = false;
            cx.shared.stats.snapshots += 1;
        } else {
            self.gap_bytes += bytes.len() + ENTRY_COST;
        }
        let first = self.chain.stored_end() + self.unconfirmed.len() as u64;
        let (unfinished, answers) = (is_snapshot.then(Snapshot::new), self.waiting.len());
        self.commit =
            Some(Commit { first, next: first, bytes, appended: 0, is_snapshot, unfinished, answers });
        self.in_flight += 1;
        self.is_snapshot_in_flight = is_snapshot;
    }

    /// Has a ledger that is too large for full disks closed. Returns whether it has been, so that a snapshot would free it.
    fn keep_within_room(&mut self, cx: &mut Context<impl Log, impl Events>) -> bool {
        let Some(room) = cx.shared.disk_room.for_state(&cx.shared.tuning) else { return false };
        let room = room.max(REPLACED_AT_SNAPSHOTS * self.snapshot_bytes as u64);
        let cost_from =
            |offset| self.chain.bytes_from(offset) + (self.chain.stored_end() - offset) * ENTRY_COST as u64;
        let (all, open) = (cost_from(self.chain.base().offset), cost_from(self.chain.closed_end(cx.log)));
        if all <= room {
            return false;
        }
        if all > 2 * room {
            self.rests_until = cx.now.time + OVERGROWN_REST;
        }
        let is_mostly_closed = open <= all / 2;
        if !is_mostly_closed {
            probe::reached("state: full disks make it ask for a roll");
            cx.log.request_roll();
        }
        is_mostly_closed
    }

    /// Adds what has changed in the topics that were touched.
    fn write_progress(&mut self, table: &mut Table, out: &mut Vec<u8>) {
        for (index, ledgers) in self.unsaved.as_slice().chunks(TOPICS_PREFETCHED).enumerate() {
            // The lane has asked for the first, together with those of other shards.
            if index > 0 {
                table.prefetch_progress(ledgers);
            }
            for &ledger in ledgers {
                write::progress(&mut table[ledger], out);
            }
        }
        while self.unsaved.pop().is_some() {}
    }

    /// Goes on with a snapshot until it is finished, or there is more than an entry of it to append.
    fn make_more(&mut self, commit: &mut Commit, table: &mut Table, entry_bytes: usize) {
        while let Some(snapshot) = &mut commit.unfinished
            && commit.bytes.len() - commit.appended <= entry_bytes
        {
            commit.bytes.drain(..std::mem::take(&mut commit.appended));
            let unwritten = commit.bytes.len();
            commit.bytes.append(&mut self.records);
            snapshot.write_progress(table, &mut self.unsaved, &mut commit.bytes);
            // The copy gets half of all that is written, or changes that outrun the disks would put its end off for ever.
            let slice_bytes = entry_bytes.max(commit.bytes.len() - unwritten);
            if snapshot.write_slice(table, slice_bytes, &mut commit.bytes) {
                if probe::audits_state() && snapshot.is_in_one_piece() {
                    audit::check_snapshot(&commit.bytes, table);
                }
                commit.unfinished = None;
            }
            self.commit_at.take_if(|_| !self.snapshot_needed);
            commit.answers = self.waiting.len();
        }
    }

    /// Takes room in the lane's window for the next entry, and returns how many of the `wanted` bytes it may hold. If
    /// there is none, an entry is unconfirmed, and so another flush will come.
    fn make_room(&mut self, shard: ShardId, wanted: usize, shared: &mut Shared) -> Option<usize> {
        let mut bytes = wanted.min(shared.tuning.state_entry_bytes.max(1));
        if self.unconfirmed.is_empty() && bytes <= ASSURED_BYTES {
            self.unconfirmed.push_back(0);
            return Some(bytes);
        }
        let window = self.window.get_or_insert_with(|| shared.state_window.account(&shard).charge(0));
        let room = window.account().room();
        if self.unconfirmed.is_empty() {
            bytes = bytes.min(room.max(ASSURED_BYTES));
        } else if room < bytes {
            return None;
        }
        window.set(window.amount() + bytes);
        self.unconfirmed.push_back(bytes);
        Some(bytes)
    }

    /// Appends the commit's next `bytes` as one entry, and returns whether that was its last.
    fn append(
        &mut self,
        commit: &mut Commit,
        bytes: usize,
        pending: &mut Pending,
        cx: &mut Context<impl Log, impl Events>,
    ) -> bool {
        let part = &commit.bytes[commit.appended..][..bytes];
        commit.appended += bytes;
        let last = commit.unfinished.is_none() && commit.appended == commit.bytes.len();
        let snapshot_at = (commit.is_snapshot && last).then_some(commit.first);
        let snapshot_distance = snapshot_at.or(self.snapshot_at).map(|base| commit.next - base);
        let header = Header { snapshot_distance, first: commit.next == commit.first, last };
        let confirmation = pending.next();
        pending.push(
            cx.log.append(LedgerId::STATE, header.wrap_in(part, &mut cx.shared.commit_buffers.block)),
            Action::State,
        );
        commit.next += 1;
        cx.shared.stats.state_bytes += bytes as u64;
        if commit.is_snapshot {
            self.snapshot_bytes += bytes;
        }
        if last {
            pending.after(confirmation, cx.log, Action::Committed { snapshot_at });
        }
        last
    }

    pub fn entry_confirmed(&mut self, position: Position, bytes: usize, now: Now) {
        self.chain.push(position, bytes, now.wall);
        let charged = self.unconfirmed.pop_front().expect("only what was appended is confirmed");
        if let Some(window) = &mut self.window {
            window.set(window.amount() - charged);
        }
    }

    pub fn committed(&mut self, snapshot_at: Option<Offset>, now: Time, log: &mut impl Log) {
        self.in_flight -= 1;
        if snapshot_at.is_some() {
            self.is_snapshot_in_flight = false;
            let took = self.snapshot_time.map_or(Duration::ZERO, |began| now - began);
            self.respite_until = now + RESPITE * took.min(CLIENT_BACKOFF);
            self.snapshot_at = snapshot_at;
            self.trim(log);
            self.snapshot_rolls = self.chain.links().len().saturating_sub(1);
        }
    }

    /// Deletes the generations before the one in which the last snapshot begins.
    pub fn trim(&mut self, log: &mut impl Log) {
        let Some(snapshot_at) = self.snapshot_at else { return };
        let Position { generation, entry } = self.chain.position(snapshot_at);
        if self.chain.generations().is_some_and(|all| *all.start() < generation) {
            self.chain.trim(LedgerStart { generation, offset: snapshot_at - entry });
            log.trim(LedgerId::STATE, generation);
        }
    }

    pub fn actions(&self) -> &[Action] {
        &self.waiting
    }

    pub fn into_actions(self) -> Vec<Action> {
        self.waiting
    }
}
