//! A compacted topic's tables, as they are stored.
//!
//! A *table* has the latest message of each key before its *horizon*. Its *rows* are the entries that those came in, in
//! order and under their own offsets, packed into *blocks*. The blocks are the entries of the topic's *shelf*: a second
//! ledger, which storage cannot tell from a topic's. Tables are only appended to it, and it is trimmed from the front.

mod row;

use std::ops::Range;

use ledger::LedgerId;

pub use self::row::Row;
use crate::entries::{Chain, Offset};
use crate::stored::{SavedTable, View};

/// What is needed to read a topic's tables.
#[derive(Clone, Copy)]
pub struct Shelf<'a> {
    pub ledger: LedgerId,
    pub chain: &'a Chain,
    /// The oldest is first.
    pub tables: &'a [SavedTable],
}

impl<'a> Shelf<'a> {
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

    /// Where its blocks are in the shelf.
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
