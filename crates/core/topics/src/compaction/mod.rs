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
use crate::shelf::Shelf;
use crate::stored::{CompactionRecord, Deletions, SavedTable};
use crate::subscription::{Fetcher, Round};

/// What a topic has once it is compacted.
#[derive(Debug)]
pub struct Compaction {
    pub shelf: LedgerId,
    /// The newest is last. The others stay while somebody reads them.
    pub tables: Vec<SavedTable>,
    /// Those of all its tables.
    pub deletions: Deletions,
    pub work: Work,
}

/// The passes that are to come, and the one that is under way.
#[derive(Debug, Default)]
pub struct Work {
    /// Passes go on until the horizon is here.
    pub wanted_end: Offset,
    /// Set until the state ledger has confirmed whose shelf it is. No block may be appended before.
    pub awaits_shelf: bool,
    /// The size of the table for which the last pass found no room on the disks. No other begins until there is.
    pub lacked_bytes: u64,
    pass: Option<Box<Pass>>,
}

impl Compaction {
    pub fn new(shelf: LedgerId) -> Self {
        Self { shelf, tables: Vec::new(), deletions: Deletions::default(), work: Work::default() }
    }

    /// What a round reads of it, given the chain of its shelf, and what a round changes.
    pub fn split<'a>(&'a mut self, chain: &'a Chain) -> (Shelf<'a>, &'a mut Work) {
        (Shelf { ledger: self.shelf, chain, tables: &self.tables }, &mut self.work)
    }

    /// The records for a snapshot.
    pub fn save(&self) -> impl Iterator<Item = CompactionRecord> {
        let wanted = CompactionRecord::Wanted { shelf: self.shelf, end: self.work.wanted_end };
        std::iter::once(wanted)
            .chain(
                (self.deletions != Deletions::default())
                    .then_some(CompactionRecord::Deletions(self.deletions)),
            )
            .chain(self.tables.iter().cloned().map(CompactionRecord::Table))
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
        let start = uncompacted_from(round.shelf?.tables, round.chain);
        if self.pass.is_none()
            && !self.awaits_shelf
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

    /// Where on the shelf the table begins that is being made.
    pub fn first_block(&self) -> Option<Offset> {
        self.pass.as_ref().map(|pass| pass.first_block())
    }

    /// Gives up the pass, if there is one.
    pub fn stop(&mut self, reads: &mut Reads, cx: &mut Context<impl Log, impl Events>) {
        self.fetchers_mut().for_each(|fetcher| fetcher.cancel(reads, cx));
        self.abandon(cx.shared);
    }

    /// The same, when the shard and its reads are lost.
    pub fn abandon(&mut self, shared: &mut Shared) {
        for fetcher in self.fetchers_mut() {
            fetcher.release(shared);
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
