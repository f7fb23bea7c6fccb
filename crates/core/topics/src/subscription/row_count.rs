//! Counting the rows of a table that an operator skips. They lie far apart, so no offset says how many there are.

use ledger::log::Log;

use super::round::Round;
use super::walk::{Step, Walk};
use crate::api::Events;
use crate::cursor::Cursor;
use crate::entries::{Offset, metadata_of};
use crate::shelf::Row;
use crate::stored::{RowForm, SavedTable, SubscriptionId};

/// How far a skip has come. Nothing is acked until it has ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCount {
    /// How many more entries are to be skipped.
    pub left: u64,
    /// None from this offset on may be.
    pub limit: Offset,
    /// The rows before this offset have been counted, and have so many unacked messages.
    pub end: Offset,
    pub messages: u64,
    /// That of the table that it is going through.
    horizon: Offset,
}

impl RowCount {
    pub fn new(entries: u64, limit: Offset) -> Self {
        Self { left: entries, limit, ..Self::default() }
    }

    /// Counts the rows that are at hand. `None` until it has ended.
    pub(super) fn advance(
        &mut self,
        table: &SavedTable,
        (id, cursor): (SubscriptionId, &Cursor),
        walk: &mut Walk,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<()> {
        if std::mem::replace(&mut self.horizon, table.horizon) != table.horizon {
            walk.restart();
        }
        let limit = self.limit.min(table.horizon);
        while self.left > 0 && self.end < limit {
            match walk.peek(table, cursor.next_unacked(self.end), id, round)? {
                Step::Row(row) if row.offset < limit => {
                    walk.advance();
                    self.count(&row, cursor);
                }
                Step::Lost(end) => self.end = end.min(limit),
                Step::Row(_) | Step::End => self.end = limit,
            }
            round.steps += 1;
            if round.is_spent() {
                return None;
            }
        }
        Some(())
    }

    fn count(&mut self, row: &Row, cursor: &Cursor) {
        if matches!(row.form, RowForm::EarlyChunk { .. }) {
            return;
        }
        self.end = row.offset + 1;
        let unacked = cursor.ack_set(row.offset);
        let is_unacked = |&index: &u32| {
            unacked.is_none_or(|set| {
                set.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
            })
        };
        let messages = match row.survivors() {
            _ if cursor.is_acked(row.offset) => 0,
            Some(indexes) => indexes.iter().copied().filter(is_unacked).count(),
            None => (0..metadata_of(&row.body).message_count()).filter(is_unacked).count(),
        };
        self.messages += messages as u64;
        self.left -= u64::from(messages > 0);
    }
}
