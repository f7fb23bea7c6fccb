//! The only code that moves a subscription's cursor. Each move also frees what the dispatcher keeps of those entries.

use std::ops::Range;

use super::Dispatcher;
use super::parts::Parts;
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::stored::Acks;
use crate::subscription::progress::{Cause, Progress, Span};

impl Dispatcher {
    /// Moves the cursor over `span`, and counts that if it is a drop. It is inlined so that each caller keeps only its own arm.
    #[inline(always)]
    pub fn settle(&mut self, parts: &mut Parts, span: Span, cause: Cause) {
        if let Cause::Dropped(reason, loss) = cause {
            parts.cursor.count_in(&span, reason, loss);
        }
        match span {
            Span::Entry(offset) => self.ack(parts, offset, &[]),
            Span::AllBut(offset, unacked) => self.ack(parts, offset, unacked),
            Span::Messages { offset, indexes, size } => self.ack_messages(parts, offset, indexes, size),
            Span::Before(end) => self.ack_before(parts, end),
            Span::Unsent(offsets) => {
                assert!(!matches!(cause, Cause::Acked | Cause::Committed), "an ack must be saved");
                parts.cursor.movable().pass(offsets);
                self.update_charges(parts.cursor);
            }
        }
    }

    /// Forgets every ack, and has everything before `start` acked instead. Further `acks` count as saved already.
    pub fn rewind(&mut self, progress: &mut Progress, start: Offset, acks: Option<Acks>) {
        let cursor = progress.movable();
        *cursor = Cursor::default();
        cursor.ack_before(start);
        if let Some(acks) = acks {
            cursor.apply(acks);
        }
        self.reset();
        self.update_charges(progress);
    }

    /// Acks all of an entry but the messages in `unacked`.
    #[inline]
    fn ack(&mut self, parts: &mut Parts, offset: Offset, unacked: &[i64]) {
        let is_complete = parts.cursor.movable().ack(offset, unacked);
        self.note_ack(parts, offset, is_complete);
    }

    /// Acks some messages of a batch that holds `size`.
    fn ack_messages(&mut self, parts: &mut Parts, offset: Offset, messages: Range<u32>, size: u32) {
        let is_complete = parts.cursor.movable().ack_messages(offset, messages, size);
        self.note_ack(parts, offset, is_complete);
    }

    fn note_ack(&mut self, parts: &mut Parts, offset: Offset, is_complete: bool) {
        if is_complete {
            self.release(parts, offset);
        } else {
            self.review_retry(parts, offset);
        }
        if !parts.durable {
            parts.cursor.movable().discard_changes();
        }
        self.update_charges(parts.cursor);
    }

    fn ack_before(&mut self, parts: &mut Parts, end: Offset) {
        if end > parts.cursor.floor()
            && let Some(delays) = &mut self.delays
        {
            delays.remove_before(end);
        }
        parts.cursor.movable().ack_before(end);
        if let Some(reading) = &mut self.reading {
            reading.settle_oldest(parts.cursor);
        }
        self.retries.take_if(|retries| {
            retries.settle_before(end);
            retries.is_spent()
        });
        while let Some(offset) = self.sharing.oldest().filter(|&offset| offset < end) {
            self.release(parts, offset);
        }
        self.update_charges(parts.cursor);
    }

    /// Forgets where an entry is, now that it is wholly acked.
    fn release(&mut self, parts: &mut Parts, offset: Offset) {
        if let Some(delays) = &mut self.delays {
            delays.settle(offset);
        }
        if let Some(reading) = &mut self.reading {
            reading.settle(offset);
        }
        self.retries.take_if(|retries| {
            retries.settle(offset);
            retries.is_spent()
        });
        let Some(borrower) = self.sharing.settle(offset) else { return };
        if let Some(index) = parts.consumers.position(borrower) {
            let consumer = &mut parts.consumers[index];
            self.sharing.may_unpark |= consumer.is_blocked();
            consumer.unacked -= 1;
        }
    }

    /// Has an entry from before the subscription's beginning sent again, since a consumer has had it from an earlier one
    /// of this name and gives it back.
    pub(super) fn take_up(&mut self, parts: &mut Parts, offset: Offset) {
        let has_room = !self.is_overdrawn() && self.may_lend(self.sharing.parked());
        if offset < self.began_at && parts.cursor.is_acked(offset) && has_room {
            parts.cursor.movable().unack(offset);
            if offset < self.next {
                self.sharing.park(offset, None);
                self.sharing.may_unpark = true;
            }
            self.update_charges(parts.cursor);
        }
    }

    /// Has an Exclusive or Failover subscription that is not durable begin at `offset`, and keep the acks that it has had.
    pub fn begin_earlier(&mut self, parts: &mut Parts, offset: Offset) {
        if offset < self.began_at && self.began_at <= parts.cursor.floor() {
            parts.cursor.movable().lower_floor(offset..self.began_at);
            self.began_at = offset;
            self.update_charges(parts.cursor);
        }
    }
}
