//! A compacted topic's tables, as they are stored.
//!
//! A *table* has the latest message of each key before its *horizon*. Its *rows* are the entries that those came in, in
//! order and under their own offsets, packed into *blocks*. The blocks are the entries of a *shelf*: a further
//! ledger, which storage cannot tell from a topic's. It can be trimmed only from the front. So a new table goes on a shelf that
//! has no other, or whatever died behind that one would keep its room. A topic has as many shelves as it has ever needed at once.

mod row;

use std::ops::Range;

use ledger::LedgerId;

pub use self::row::Row;
use crate::entries::{Chain, Offset};
use crate::stored::{SavedTable, View};

/// Finds the chains of a topic's shelves.
pub trait Chains {
    fn of(&self, shelf: LedgerId) -> &Chain;
}

/// What is needed to read a topic's tables.
#[derive(Clone, Copy)]
pub struct Shelves<'a> {
    pub ledgers: &'a [LedgerId],
    pub chains: &'a dyn Chains,
    /// The oldest is first.
    pub tables: &'a [SavedTable],
}

impl<'a> Shelves<'a> {
    /// One that has no table.
    pub fn spare(&self) -> Option<LedgerId> {
        self.ledgers.iter().copied().find(|&shelf| self.tables.iter().all(|table| table.shelf != shelf))
    }

    /// The table of this view, unless it has been retired.
    pub fn table_of(&self, view: View) -> Option<&'a SavedTable> {
        self.tables.iter().find(|table| table.view() == view)
    }
}

impl SavedTable {
    /// That of whoever reads it.
    pub fn view(&self) -> View {
        View::Table { horizon: self.horizon, rows_end: self.blocks.last().map_or(0, |block| block.last + 1) }
    }

    /// Where its blocks are in its shelf.
    pub fn stretch(&self) -> Range<Offset> {
        self.first_block..self.first_block.saturating_add(self.blocks.len() as u64)
    }
}

impl View {
    /// The entries before this come from a table.
    #[inline]
    pub fn horizon(self) -> Offset {
        if let Self::Table { horizon, .. } = self { horizon } else { 0 }
    }
}
