//! Making a topic's [tables](crate::shelf). Begin with `pass.rs`.
//!
//! The newest table and the log after its horizon must fold to the same map as the topic's whole history. So retention
//! never passes that horizon, and the log itself is never rewritten. See `journal/compaction.md`.

mod draft;
mod keys;
mod pass;
mod right_of_way;
mod survey;

use ledger::LedgerId;
use ledger::log::Log;

pub use self::pass::FirstChunks;
use self::pass::{Pass, ROOM_POLL};
use crate::api::Events;
use crate::entries::{Chain, Offset};
use crate::log::Reads;
use crate::shared::{Context, Shared};
use crate::shelf::{Chains, Shelves};
use crate::stored::{CompactionRecord, Deletions, SavedTable};
use crate::subscription::{Fetcher, Round};

/// What a topic has once it is compacted.
#[derive(Debug)]
pub struct Compaction {
    /// There is at least one.
    pub shelves: Vec<LedgerId>,
    /// The newest is last. The others stay while somebody reads them.
    pub tables: Vec<SavedTable>,
    /// Those of all its tables.
    pub deletions: Deletions,
    /// Whether it began at level 2, or has been judged there.
    pub is_vouched: bool,
    pub work: Work,
}

/// The passes that are to come, and the one that is under way.
#[derive(Debug, Default)]
pub struct Work {
    /// Passes go on until the horizon is here.
    pub wanted_end: Offset,
    /// Set until the state ledger has confirmed whose the newest shelf is. No block may be appended before.
    pub awaits_shelf: bool,
    /// The size of the table for which the last pass found no room on the disks. No other begins until there is.
    pub lacked_bytes: u64,
    pass: Option<Box<Pass>>,
}

impl Compaction {
    pub fn new(shelf: LedgerId) -> Self {
        Self {
            shelves: vec![shelf],
            tables: Vec::new(),
            deletions: Deletions::default(),
            is_vouched: false,
            work: Work::default(),
        }
    }

    /// What a round reads of it, and what a round changes.
    pub fn split<'a>(&'a mut self, chains: &'a dyn Chains) -> (Shelves<'a>, &'a mut Work) {
        (Shelves { ledgers: &self.shelves, chains, tables: &self.tables }, &mut self.work)
    }

    /// The record of what it is to do.
    pub fn wanted(&self) -> CompactionRecord {
        CompactionRecord::Wanted { shelf: self.shelves[0], end: self.work.wanted_end }
    }

    /// The record of one of its tables.
    pub fn record_of(&self, table: &SavedTable) -> CompactionRecord {
        if table.shelf == self.shelves[0] {
            CompactionRecord::Table(table.clone())
        } else {
            CompactionRecord::TableOn(table.shelf, table.clone())
        }
    }

    /// Where the blocks begin that are of use on this shelf, if any are.
    pub fn first_block_on(&self, shelf: LedgerId) -> Option<Offset> {
        let draft = self.work.pass.as_ref().and_then(|pass| pass.draft());
        self.tables.iter().chain(draft).find(|table| table.shelf == shelf).map(|table| table.first_block)
    }

    /// The records for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = CompactionRecord> {
        std::iter::once(self.wanted())
            .chain(self.is_vouched.then_some(CompactionRecord::Vouched))
            .chain(self.shelves[1..].iter().copied().map(CompactionRecord::FurtherShelf))
            .chain(
                (self.deletions != Deletions::default())
                    .then_some(CompactionRecord::Deletions(self.deletions)),
            )
            .chain(self.tables.iter().map(|table| self.record_of(table)))
    }
}

/// The first entry that none of a topic's tables accounts for.
pub fn uncompacted_from(tables: &[SavedTable], chain: &Chain) -> Offset {
    tables.last().map_or(0, |table| table.horizon).max(chain.start())
}

impl Work {
    /// Does a turn's work, and returns the table if that has finished one, with the tombstones that it lacks.
    /// `plan` is asked, with where a pass is to begin, for
    /// about how many messages follow, and for the first chunks of the messages that it will need.
    pub fn advance(
        &mut self,
        plan: impl FnOnce(Offset) -> (u64, FirstChunks),
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<(SavedTable, Deletions)> {
        let start = uncompacted_from(round.shelves.filter(|_| !self.awaits_shelf)?.tables, round.chain);
        if self.pass.is_none()
            && self.lacked_bytes <= round.cx.shared.disk_room.for_tables()
            && start < self.wanted_end.min(round.chain.readable_end())
        {
            let (messages, first_chunks) = plan(start);
            match round.cx.shared.passes.reserve(messages) {
                Some(keys) => self.pass = Some(Box::new(Pass::new(start, keys, first_chunks, round))),
                None => round.wake_after(ROOM_POLL),
            }
        }
        let pass = self.pass.as_mut()?;
        let table = pass.advance(round);
        if let Some(bytes) = pass.lacked_bytes(self.lacked_bytes) {
            probe::reached("compaction: a table waits for room on the disks");
            tracing::warn!(topic = %round.name, bytes, "a compaction waits until the storage nodes have room for its table");
            self.lacked_bytes = bytes;
        } else if table.is_some() {
            self.lacked_bytes = 0;
        } else {
            return None;
        }
        self.stop(round.reads, round.cx);
        table
    }

    /// Whether the pass cannot go on until the topic has a spare shelf, and none is on its way.
    pub fn lacks_shelf(&self) -> bool {
        !self.awaits_shelf && self.pass.as_ref().is_some_and(|pass| pass.lacks_shelf())
    }

    /// Gives up the pass, if there is one.
    pub fn stop(&mut self, reads: &mut Reads, cx: &mut Context<impl Log, impl Events>) {
        self.fetchers_mut().for_each(|fetcher| fetcher.cancel(reads, cx));
        self.abandon(cx.shared);
    }

    /// The same, when the shard and its reads are lost.
    pub fn abandon(&mut self, shared: &mut Shared) {
        for fetcher in self.fetchers_mut() {
            _ = fetcher.release(shared);
        }
        shared.passes.release(self.reserved_keys());
        self.pass = None;
    }

    pub fn reserved_keys(&self) -> usize {
        self.pass.as_ref().map_or(0, |pass| pass.keys_max())
    }

    pub fn fetchers(&self) -> impl Iterator<Item = &Fetcher> {
        self.pass.iter().flat_map(|pass| pass.fetchers())
    }

    pub fn fetchers_mut(&mut self) -> impl Iterator<Item = &mut Fetcher> {
        self.pass.iter_mut().flat_map(|pass| pass.fetchers_mut())
    }
}
