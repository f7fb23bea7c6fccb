//! What a subscription has while it reads compacted.

use std::collections::BTreeMap;

use super::chunks::Pace;
use super::walk::Walk;
use crate::api::MessageId;
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::stored::View;

/// So many unacked rows have their messages counted.
const COUNTED_ROWS_MAX: usize = 1 << 15;

#[derive(Debug)]
pub struct Reading {
    pub view: View,
    /// Whether this owner has chosen that view, and knows that nothing has been sent under it.
    pub is_untouched: bool,
    /// The last message that its consumer has been told of. A newer table may lack that.
    pub promised: Option<MessageId>,
    /// Whether it is a reader's, which takes messages in order and says itself where it goes on. Any ack then stands for
    /// the rows before it too, and the cursor need not know what a table leaves out.
    pub is_in_order: bool,
    pub walk: Walk,
    pub under_way: Option<ChunkedRow>,
    /// How many messages each row has that was sent and is unacked, for a client whose acks do not say.
    counts: BTreeMap<Offset, u32>,
    /// The chunks that were sent of such rows and that others follow, each with its row. Only the table knows of them.
    early_chunks: BTreeMap<(i64, i64), Offset>,
}

/// A message of the table whose first chunks have been sent.
#[derive(Debug)]
pub struct ChunkedRow {
    pub offset: Offset,
    /// That of this delivery, if it has its own.
    pub uuid: Option<String>,
    pub pace: Pace,
}

impl Reading {
    pub fn new(view: View) -> Self {
        Self {
            view,
            is_untouched: false,
            promised: None,
            is_in_order: false,
            walk: Walk::default(),
            under_way: None,
            counts: BTreeMap::new(),
            early_chunks: BTreeMap::new(),
        }
    }

    /// Whether the entry at `next` comes from the log.
    #[inline]
    pub fn is_in_log(&self, next: Offset) -> bool {
        self.view != View::Undecided && next >= self.view.horizon()
    }

    /// Notes how many messages a row has. The oldest rows stay, so that each is known in its turn.
    pub fn count_row(&mut self, offset: Offset, messages: u32) {
        self.counts.insert(offset, messages);
        if self.counts.len() > COUNTED_ROWS_MAX {
            self.counts.pop_last();
        }
    }

    pub fn messages_at(&self, offset: Offset) -> Option<u32> {
        self.counts.get(&offset).copied()
    }

    pub fn counted_rows(&self) -> usize {
        self.counts.len() + self.early_chunks.len()
    }

    pub fn note_early_chunk(&mut self, id: MessageId, row: Offset, cursor: &Cursor) {
        self.settle_oldest(cursor);
        if self.early_chunks.len() >= COUNTED_ROWS_MAX {
            self.early_chunks.clear();
        }
        self.early_chunks.insert((id.ledger, id.entry), row);
    }

    pub fn is_early_chunk(&self, id: MessageId) -> bool {
        self.early_chunks.contains_key(&(id.ledger, id.entry))
    }

    /// Forgets the count of a row that is acked.
    pub fn settle(&mut self, offset: Offset) {
        self.counts.remove(&offset);
    }

    /// The same for all rows below the floor.
    pub fn settle_oldest(&mut self, cursor: &Cursor) {
        while let Some(oldest) = self.counts.first_entry().filter(|oldest| *oldest.key() < cursor.floor()) {
            oldest.remove();
        }
        while let Some(oldest) =
            self.early_chunks.first_entry().filter(|oldest| cursor.is_acked(*oldest.get()))
        {
            oldest.remove();
        }
    }

    /// Forgets where it is in its table.
    pub fn restart(&mut self) {
        self.walk.restart();
        self.under_way = None;
    }
}
