//! Going through a table's rows in order, and reading its blocks as they are needed.

use ledger::log::Log;
use ledger::{LedgerId, WallTime};

use super::fetch::Fetcher;
use super::round::Round;
use crate::api::Events;
use crate::entries::{Offset, metadata_of};
use crate::shelf::Row;
use crate::stored::{SavedTable, SubscriptionId};

/// A place in one table. [Restart](Self::restart) it before it is used for another, or for an earlier offset.
#[derive(Debug, Default)]
pub struct Walk {
    /// Its window has blocks, under their offsets in this `shelf`.
    pub fetcher: Fetcher,
    shelf: LedgerId,
    /// The index of the block in its table.
    block: usize,
    /// Where the present row begins in it, and where the next one does.
    at: usize,
    next_at: usize,
}

/// What comes next in a table.
pub enum Step {
    Row(Row),
    /// A block that an operator has given up. Its rows lay before this offset.
    Lost(Offset),
    End,
}

impl Walk {
    pub fn restart(&mut self) {
        self.block = 0;
        self.at = 0;
    }

    /// Moves past the row that [`Self::peek`] has just given.
    pub fn advance(&mut self) {
        self.at = self.next_at;
    }

    /// The next row from the offset `from` on. `None` if it must be read, and then the topic is woken.
    pub fn peek(
        &mut self,
        table: &SavedTable,
        from: Offset,
        id: SubscriptionId,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<Step> {
        if std::mem::replace(&mut self.shelf, table.shelf) != table.shelf {
            self.fetcher.cancel(round.reads, round.cx);
        }
        loop {
            let Some(known) = table.blocks.get(self.block) else { return Some(Step::End) };
            if known.last < from {
                self.enter(table.blocks.partition_point(|block| block.last < from));
                continue;
            }
            let place = table.first_block + self.block as u64;
            let Some(block) = self.fetcher.window.get(place) else {
                self.fetcher.request_blocks(id, table.shelf, place..table.stretch().end, round);
                return None;
            };
            if block.is_lost() {
                self.enter(self.block + 1);
                return Some(Step::Lost(known.last + 1));
            }
            match Row::read(&block.body, self.at) {
                Some((row, next_at)) if row.offset >= from => {
                    self.next_at = next_at;
                    return Some(Step::Row(row));
                }
                Some((_, next_at)) => {
                    self.at = next_at;
                    round.steps += 1;
                }
                None => self.enter(self.block + 1),
            }
        }
    }

    /// The offset of the first row that was published at `time` or later, or else the horizon. `None` while it is read.
    pub fn find_published(
        &mut self,
        table: &SavedTable,
        time: WallTime,
        id: SubscriptionId,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<Offset> {
        self.enter(table.blocks.iter().take_while(|block| block.published < time).count());
        let found = loop {
            match self.peek(table, 0, id, round) {
                Some(Step::Row(row)) if metadata_of(&row.body).publish_time >= time.0 => {
                    break Some(row.offset);
                }
                Some(Step::Row(_)) => self.advance(),
                Some(Step::Lost(_)) => {}
                Some(Step::End) => break Some(table.horizon),
                None => break None,
            }
        };
        self.restart();
        found
    }

    fn enter(&mut self, block: usize) {
        self.block = block;
        self.at = 0;
    }
}
