//! One pass: from the newest table and the log after it to a new table.
//!
//! It surveys the log from the old horizon on, for as long as it has room for the keys. Then it copies the old table's rows
//! whose keys it has not met, and then the stretch's own survivors. It works in its topic's rounds, a little at a time, and
//! reads as a subscription with a backlog does. Nothing of it is durable, so a takeover only leaves some blocks to be trimmed.
//!
//! A table that would not fit on the disks is not begun, and a pass [waits](super::right_of_way) while its rest would not.

use std::time::Duration;

use ledger::log::Log;
use probe::Bug;
use rand::RngExt;

use super::draft::Draft;
use super::right_of_way::RightOfWay;
use super::survey::Survey;
use crate::api::{Events, MessageId};
use crate::entries::{CachedEntry, Offset};
use crate::log::Action;
use crate::settings::TIMER_RESOLUTION;
use crate::shared::Shared;
use crate::shelf::{Row, Shelves};
use crate::stored::{Deletions, RowForm, SavedTable, SubscriptionId};
use crate::subscription::{Fetcher, Round, Step, Walk};

/// How soon a pass looks again whether its lane, or the disks, have room for it.
pub const ROOM_POLL: Duration = Duration::from_millis(100);
/// Publishes are confirmed in order with the blocks, so they never wait behind more than this many.
const UNCONFIRMED_BLOCKS_MAX: u64 = 1;
/// Copying so many bytes takes about as long as looking up a key.
const BYTES_PER_STEP: usize = 256;
/// So does passing so many messages that are known to have been replaced.
const PASSED_PER_STEP: usize = 64;

#[derive(Clone, Copy, Debug)]
enum Stage {
    Surveying {
        next: Offset,
    },
    /// All the topic's shelves have tables.
    LackingShelf,
    /// The old table's rows from this offset on are left.
    CopyingTable {
        from: Offset,
    },
    /// So many of the chunks of the message at `next` have been copied.
    CopyingLog {
        next: Offset,
        chunks: usize,
    },
    Confirming,
    /// The table would take about so many bytes, for which the disks have no room.
    TooLarge(u64),
    /// The same, but only because others have taken the room since it began.
    Displaced(u64),
}

#[derive(Debug)]
pub struct Pass {
    stage: Stage,
    /// The survey stops here, unless it is full before.
    end: Offset,
    /// Where the topic ended when the pass began, and the first chunk of any message that could yet be finished then.
    awaited_chunks: (Offset, Offset),
    survey: Survey,
    draft: Draft,
    right_of_way: RightOfWay,
    has_logged_wait: bool,
    log: Fetcher,
    old_table: Walk,
    /// Whether a deleted key may have had values before the stretch: in the old table, or in entries that no pass has seen.
    deletes_older: bool,
}

/// Where the chunked messages begin that reach beyond a pass's stretch.
#[derive(Clone, Copy, Debug)]
pub struct FirstChunks {
    /// Those that end in it. This is its start if none begins earlier.
    pub straddling: Offset,
    /// Those that may yet be finished.
    pub unfinished: Offset,
}

impl Pass {
    /// A pass from `start` on. No shelf may have an unconfirmed block.
    pub fn new(
        start: Offset,
        keys_max: usize,
        first_chunks: FirstChunks,
        round: &mut Round<impl Log, impl Events>,
    ) -> Self {
        let (tables, chain) = (shelves_of(round).tables, round.chain);
        Self {
            stage: Stage::Surveying {
                next: tables.last().map_or(first_chunks.straddling, |table| table.chunks_from),
            },
            end: if probe::planted(Bug::CompactUndecided) {
                chain.stored_end()
            } else {
                chain.readable_end()
            },
            awaited_chunks: (chain.stored_end(), first_chunks.unfinished),
            survey: Survey::new(start, &round.cx.shared.secrets.random(), keys_max),
            draft: Draft::default(),
            right_of_way: RightOfWay::default(),
            has_logged_wait: false,
            log: Fetcher::default(),
            old_table: Walk::default(),
            deletes_older: tables.is_empty() && start > 0,
        }
    }

    /// What it has [reserved](crate::shared::Shared::passes).
    pub fn keys_max(&self) -> usize {
        self.survey.keys_max
    }

    /// The room that the next must find, if it has ended for lack of that. It had to find `asked` itself.
    pub fn lacked_bytes(&self, asked: u64) -> Option<u64> {
        match self.stage {
            // Each attempt may fill the disks, so each must find more room than the last.
            Stage::TooLarge(bytes) => Some(bytes.max(asked + asked / 2)),
            Stage::Displaced(bytes) => Some(bytes.max(asked)),
            _ => None,
        }
    }

    /// Its table so far, once that has a place on a shelf.
    pub fn draft(&self) -> Option<&SavedTable> {
        matches!(self.stage, Stage::CopyingTable { .. } | Stage::CopyingLog { .. } | Stage::Confirming)
            .then_some(&self.draft.table)
    }

    pub fn lacks_shelf(&self) -> bool {
        matches!(self.stage, Stage::LackingShelf)
    }

    pub fn fetchers(&self) -> [&Fetcher; 2] {
        [&self.log, &self.old_table.fetcher]
    }

    pub fn fetchers_mut(&mut self) -> [&mut Fetcher; 2] {
        [&mut self.log, &mut self.old_table.fetcher]
    }

    /// Does a turn's work. Returns the table once all of its blocks are confirmed. Until then the topic will be woken.
    pub fn advance(&mut self, round: &mut Round<impl Log, impl Events>) -> Option<(SavedTable, Deletions)> {
        round.backlog = round.chain.stored_end() - self.survey.offsets().start;
        let allowed = round.cx.shared.passes.steps_left(round.cx.now.time);
        let mut spent = 0;
        while spent < allowed
            && let Some(steps) = self.step(round)
        {
            spent += 1 + steps;
        }
        round.cx.shared.passes.spend(spent);
        if spent >= allowed {
            round.wake_after(TIMER_RESOLUTION);
        }
        let is_confirmed = || self.unconfirmed_blocks(round) == 0 || probe::planted(Bug::TableBeforeBlocks);
        (matches!(self.stage, Stage::Confirming) && is_confirmed())
            .then(|| (std::mem::take(&mut self.draft.table), self.deletions()))
    }

    fn deletions(&self) -> Deletions {
        let first_value = if self.deletes_older { Some(0) } else { self.survey.first_deleted() };
        Deletions { first_value, last: self.draft.last_deletion }
    }

    /// Deals with one entry or row, and returns what that has cost. `None` if it must wait.
    fn step(&mut self, round: &mut Round<impl Log, impl Events>) -> Option<usize> {
        match self.stage {
            Stage::Surveying { next } => self.survey_entry(next, round),
            Stage::LackingShelf => self.take_shelf(round),
            Stage::CopyingTable { from } => self.copy_row(from, round),
            Stage::CopyingLog { next, .. } if next == self.survey.offsets().end => {
                self.append_block(round)?;
                self.stage = Stage::Confirming;
                Some(0)
            }
            Stage::CopyingLog { next, chunks } => self.copy_entry(next, chunks, round),
            Stage::Confirming | Stage::TooLarge(_) | Stage::Displaced(_) => None,
        }
    }

    fn survey_entry(&mut self, next: Offset, round: &mut Round<impl Log, impl Events>) -> Option<usize> {
        // Retention may take the chunks of a message that will never be finished.
        let offset = next.max(round.chunks_held_from().min(self.survey.offsets().start));
        if offset == self.end || self.survey.is_full() {
            let (stored_end, first_upload) = self.awaited_chunks;
            let unfinished = self.survey.first_unfinished().unwrap_or(offset);
            self.draft.table.horizon = offset;
            self.draft.table.chunks_from =
                if offset == stored_end { unfinished.max(first_upload).min(offset) } else { unfinished };
            let bytes = self.expected_bytes(round);
            if bytes <= round.cx.shared.disk_room.for_tables() {
                return self.take_shelf(round);
            }
            self.stage = Stage::TooLarge(bytes);
            return Some(0);
        }
        let is_void =
            round.void.is_some_and(|void| void.contains(offset)) && !probe::planted(Bug::CompactAborted);
        let entry = if is_void { None } else { Some(self.fetch(offset, self.end, round)?) };
        let entry = entry.filter(|entry| !entry.is_lost());
        self.survey.take(offset, entry.as_ref());
        self.stage = Stage::Surveying { next: offset + 1 };
        Some(entry.map_or(0, |entry| {
            entry.summary.messages() as usize + entry.body.unpacked_size() / BYTES_PER_STEP
        }))
    }

    fn take_shelf(&mut self, round: &Round<impl Log, impl Events>) -> Option<usize> {
        let shelves = shelves_of(round);
        self.stage = Stage::LackingShelf;
        self.draft.table.shelf = shelves.spare()?;
        self.draft.table.first_block = shelves.chains.of(self.draft.table.shelf).stored_end();
        self.stage = Stage::CopyingTable { from: 0 };
        Some(0)
    }

    fn copy_row(&mut self, from: Offset, round: &mut Round<impl Log, impl Events>) -> Option<usize> {
        let table = shelves_of(round).tables.last();
        let step = table
            .map_or(Some(Step::End), |table| self.old_table.peek(table, from, SubscriptionId::PASS, round))?;
        match (step, table) {
            (Step::Row(row), Some(table)) => {
                let steps =
                    row.survivors().map_or_else(|| row.entry().summary.messages() as usize, <[u32]>::len);
                let bytes = row.body.unpacked_size();
                self.make_room(row.body.bytes.len(), round)?;
                let ledger =
                    &table.ledgers[table.ledgers.partition_point(|ledger| ledger.offsets.end <= row.offset)];
                self.draft.sift(row, ledger, true, |_, key| {
                    let is_replaced = self.survey.keys.contains(key);
                    self.deletes_older =
                        self.deletes_older || (is_replaced && self.survey.keys.was_deleted(key));
                    !is_replaced
                });
                self.old_table.advance();
                return Some(steps + bytes / BYTES_PER_STEP);
            }
            (Step::Lost(end), _) => self.stage = Stage::CopyingTable { from: end },
            _ => {
                self.old_table.fetcher.cancel(round.reads, round.cx);
                self.stage = Stage::CopyingLog { next: self.survey.offsets().start, chunks: 0 };
            }
        }
        Some(0)
    }

    /// Copies what survives of the entry at `offset`, or else the next of the chunks that go with it.
    fn copy_entry(
        &mut self,
        offset: Offset,
        chunks: usize,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<usize> {
        let numbers = self.survey.numbers_of(offset);
        if !numbers.clone().any(|number| self.survey.keys.is_newest(number)) {
            self.stage = Stage::CopyingLog { next: offset + 1, chunks: 0 };
            return Some(numbers.len() / PASSED_PER_STEP);
        }
        let early = self.survey.early_chunks_of(offset);
        let is_scattered = early.first().is_some_and(|first| offset - first > early.len() as u64);
        let place = early.get(chunks).copied().unwrap_or(offset);
        let end = if is_scattered { place + 1 } else { self.survey.offsets().end };
        let CachedEntry { body, .. } = self.fetch(place, end, round)?;
        (round.has_page(place) && round.has_page(offset) && (!is_scattered || round.has_page(offset - 1)))
            .then_some(())?;
        let bytes = body.unpacked_size();
        self.make_room(body.bytes.len(), round)?;
        let form = if place == offset {
            self.stage = Stage::CopyingLog { next: offset + 1, chunks: 0 };
            RowForm::Whole
        } else {
            self.stage = Stage::CopyingLog { next: offset, chunks: chunks + 1 };
            let saved = |id: MessageId| (id.ledger, id.entry);
            let stand_in = is_scattered.then(|| saved(round.chain.stand_in(offset)));
            RowForm::EarlyChunk { id: saved(round.chain.id(place)), stand_in }
        };
        let is_newest = |index, _: super::keys::Key| self.survey.keys.is_newest(numbers.start + index);
        self.draft.sift(Row { offset, form, body }, &round.chain.ledger_up_to(offset), false, is_newest);
        Some(numbers.len() / 2 + bytes / BYTES_PER_STEP)
    }

    /// The log's entry at `offset`. If it must be read, so are those that follow it up to `end`.
    fn fetch(
        &mut self,
        offset: Offset,
        end: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<CachedEntry> {
        let entry = self.log.get(offset, round.tail);
        if entry.is_none() {
            self.log.request(SubscriptionId::PASS, offset..end, round);
        }
        Some(entry?.into_owned())
    }

    fn make_room(&mut self, bytes: usize, round: &mut Round<impl Log, impl Events>) -> Option<()> {
        let block_bytes = round.cx.shared.tuning.read_bytes as usize / 2;
        if self.draft.lacks_room(bytes, block_bytes) { self.append_block(round) } else { Some(()) }
    }

    fn append_block(&mut self, round: &mut Round<impl Log, impl Events>) -> Option<()> {
        (self.unconfirmed_blocks(round) < UNCONFIRMED_BLOCKS_MAX).then_some(())?;
        if self.draft.block_bytes() > 0 {
            self.take_room_on_disks(round)?;
        }
        if let Some(block) = self.draft.take_block() {
            let shelf = self.draft.table.shelf;
            round
                .pending
                .push(round.cx.log.append(shelf, block), Action::Shelved { shelf, topic: round.ledger });
        }
        Some(())
    }

    fn expected_bytes(&self, round: &Round<impl Log, impl Events>) -> u64 {
        shelves_of(round).tables.last().map_or(0, |table| table.bytes) + self.survey.surviving_bytes()
    }

    /// `None` if the present block must wait.
    fn take_room_on_disks(&mut self, round: &mut Round<impl Log, impl Events>) -> Option<()> {
        let (expected, written) = (self.expected_bytes(round), self.draft.table.bytes);
        let (block, now) = (self.draft.block_bytes() as u64, round.cx.now.time);
        let rest = expected.saturating_sub(written).max(block);
        let Shared { disk_room, secrets, .. } = &mut *round.cx.shared;
        let wait = if disk_room.is_full() && rest > disk_room.free_bytes() {
            // Only a table that has outgrown its estimate is taken to need more. Rivals may have filled the disks with it.
            self.stage = if written > expected {
                Stage::TooLarge(2 * written)
            } else if written >= expected / 4 {
                Stage::TooLarge(expected)
            } else {
                Stage::Displaced(expected)
            };
            ROOM_POLL
        } else if let Err(due_at) = self.right_of_way.take(block, rest, disk_room, now, secrets) {
            if rest > disk_room.free_bytes() && !std::mem::replace(&mut self.has_logged_wait, true) {
                tracing::warn!(topic = %round.name, rest, "a compaction waits until the storage nodes have room for the rest of its table");
            }
            (due_at - now).clamp(TIMER_RESOLUTION, ROOM_POLL)
        } else {
            return Some(());
        };
        round.wake_after(wait);
        None
    }

    fn unconfirmed_blocks(&self, round: &Round<impl Log, impl Events>) -> u64 {
        self.draft.table.stretch().end - shelves_of(round).chains.of(self.draft.table.shelf).stored_end()
    }
}

fn shelves_of<'a>(round: &Round<'a, '_, impl Log, impl Events>) -> Shelves<'a> {
    round.shelves.expect("a compacted topic has a shelf")
}
