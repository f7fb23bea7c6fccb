//! A subscription's cursor, which only its dispatcher may move.
//!
//! A cursor that moves behind its dispatcher's back leaves entries lent or delayed that nobody will ack, and one that passes
//! unacked entries without a count loses them in silence. So all others can only read it. It goes forwards by
//! `settle`, whose caller must name the cause, and anywhere else by `rewind`. Both are in `dispatcher/settle.rs`.

use std::ops::{Deref, Range};

use super::dropped::Dropped;
use crate::api::{DropReason, Loss};
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::stored::Acks;

/// A subscription's cursor, to which it derefs, and the counts of what that has passed unacked.
#[derive(Debug)]
pub struct Progress {
    cursor: Cursor,
    /// `None` until anything has been dropped.
    dropped: Option<Box<Dropped>>,
}

/// What a subscription is done with.
#[derive(Clone, Debug)]
pub enum Span<'a> {
    /// A whole entry.
    Entry(Offset),
    /// All of an entry but the messages whose bits are set.
    AllBut(Offset, &'a [i64]),
    /// Some messages of a batch that holds `size`.
    Messages { offset: Offset, indexes: Range<u32>, size: u32 },
    /// Every entry before this one.
    Before(Offset),
    /// Entries that have not been offered to any consumer. No commit tells of them by itself, so either a successor would
    /// pass them again, or the caller must save the whole cursor.
    Unsent(Range<Offset>),
}

/// Why a subscription is done with some entries.
#[derive(Clone, Copy, Debug)]
pub enum Cause {
    /// A consumer has acked them.
    Acked,
    /// A transaction that held their acks has committed.
    Committed,
    /// They need no ack: their topic is not persistent, or they are chunks that go with a later one.
    NeedsNoAck,
    /// They are shown to nobody, as an aborted transaction's entries are.
    Void,
    /// Compaction has left them out of the subscription's table.
    Compacted,
    /// They precede where the subscription was asked to start.
    BeforeStart,
    /// They are lost to its consumers.
    Dropped(DropReason, Loss),
}

impl Deref for Progress {
    type Target = Cursor;

    #[inline]
    fn deref(&self) -> &Cursor {
        &self.cursor
    }
}

impl Progress {
    pub(super) fn new() -> Self {
        Self { cursor: Cursor::default(), dropped: None }
    }

    /// Gives back the memory for holes, if there are none.
    pub(super) fn shrink(&mut self) {
        self.cursor.shrink();
    }

    /// The acks that are new since the last call, if any are.
    #[inline]
    pub(super) fn take_changes(&mut self) -> Option<Acks> {
        self.cursor.take_changes()
    }

    /// Adds acks that the state ledger has, while it is being loaded.
    pub(super) fn load(&mut self, acks: Acks) {
        self.cursor.apply(acks);
    }

    #[inline]
    pub(super) fn dropped(&self) -> Option<&Dropped> {
        self.dropped.as_deref()
    }

    #[inline]
    pub(super) fn dropped_mut(&mut self) -> &mut Option<Box<Dropped>> {
        &mut self.dropped
    }

    /// Counts a loss, which its subscription must then report.
    pub(super) fn count(&mut self, reason: DropReason, loss: Loss) {
        if loss != Loss::default() {
            self.dropped.get_or_insert_default().unreported.push((reason, loss));
        }
    }

    /// The same, for a `span` that the cursor is about to pass.
    #[cold]
    pub(super) fn count_in(&mut self, span: &Span, reason: DropReason, loss: Loss) {
        let offsets = match *span {
            Span::Entry(offset) => offset..offset + 1,
            Span::Before(end) => 0..end,
            Span::Unsent(ref offsets) => offsets.clone(),
            Span::AllBut(..) | Span::Messages { .. } => unreachable!("only whole entries are dropped"),
        };
        debug_assert!(
            loss.entries <= self.unacked_in(&offsets) || probe::planted(probe::Bug::AckedCountsAsDropped),
            "only what is unacked can be dropped"
        );
        self.count(reason, loss);
    }

    /// The cursor itself, for `dispatcher/settle.rs` alone.
    #[inline(always)]
    pub(super) fn movable(&mut self) -> &mut Cursor {
        &mut self.cursor
    }

    /// Forgets which messages of a row are hidden, for a reader whose later ack will stand for that row.
    pub(super) fn forget_hidden(&mut self, offset: Offset) {
        self.cursor.take_ack_set(offset);
    }
}
