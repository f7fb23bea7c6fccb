//! Sending a table's rows in place of the entries before its horizon.
//!
//! Only Exclusive and Failover subscriptions read compacted, so one consumer gets all the rows, in order. What the table
//! leaves out counts as acked once it has been passed, and that is also what hides a batch's placeholders.

use std::ops::Range;

use ledger::log::Log;

use super::send_chunks::{new_uuid, renew_uuid};
use super::{Dispatcher, Parts};
use crate::api::{DropReason, Events, Loss, MessageId};
use crate::entries::{CachedEntry, Offset};
use crate::shelf::Row;
use crate::stored::{RowForm, View};
use crate::subscription::chunks::{Pace, piece_of};
use crate::subscription::progress::{Cause, Span};
use crate::subscription::reading::{ChunkedRow, Reading};
use crate::subscription::round::Round;
use crate::subscription::walk::Step;

impl Dispatcher {
    /// Sends as many rows as the consumer can take and are at hand. Returns whether the log comes next.
    pub(super) fn send_table(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) -> bool {
        let Some(mut reading) = self.reading.take() else { return true };
        while self.send_row(&mut reading, parts, round).is_some() {}
        let is_in_log = reading.is_in_log(parts.cursor.next_unacked(self.next));
        if is_in_log {
            reading.walk.fetcher.cancel(round.reads, round.cx);
        }
        self.reading = Some(reading);
        self.update_charges(parts.cursor);
        is_in_log
    }

    /// Sends one row, or passes what is left out before it. `None` if there is nothing more to do for now.
    fn send_row(
        &mut self,
        reading: &mut Reading,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<()> {
        let View::Table { horizon, rows_end } = reading.view else { return None };
        let offset = Some(parts.cursor.next_unacked(self.next)).filter(|&offset| offset < horizon)?;
        let Some(table) = round.shelves?.table_of(reading.view).filter(|_| offset < rows_end) else {
            self.leave_out(offset..horizon, Cause::Compacted, reading, parts, round);
            return Some(());
        };
        reading.under_way.take_if(|row| row.offset != offset);
        let taker = self.taker_of_row(offset, reading, parts, round)?;
        if let Some(row) = &mut reading.under_way
            && row.pace.restart_if_stale(round.cx.now.time)
        {
            renew_uuid(&mut row.uuid, offset, &parts.consumers[taker], round);
            reading.walk.restart();
        }
        match reading.walk.peek(table, offset, parts.id, round)? {
            Step::End => self.leave_out(offset..horizon, Cause::Compacted, reading, parts, round),
            Step::Lost(end) => {
                let loss = Loss { entries: parts.cursor.unacked_in(&(offset..end)), messages: 1 };
                self.leave_out(offset..end, Cause::Dropped(DropReason::Lost, loss), reading, parts, round);
            }
            Step::Row(row) if row.offset > offset => {
                self.leave_out(offset..row.offset, Cause::Compacted, reading, parts, round)
            }
            Step::Row(row) => {
                let entry = row.entry();
                parts.make_room(taker, offset, &entry, round).then_some(())?;
                reading.walk.advance();
                round.steps += parts.steps_for(&entry);
                if reading.under_way.is_some() || self.is_wanted(&row, &entry, taker, parts, round) {
                    self.emit_row(&row, entry, taker, reading, parts, round);
                } else {
                    self.next = offset + 1;
                }
            }
        }
        Some(())
    }

    /// The consumer, if it can take a row now. The rest of a chunked message goes whatever its permits.
    fn taker_of_row(
        &mut self,
        offset: Offset,
        reading: &Reading,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<usize> {
        if round.must_pause(reading.under_way.is_some()) {
            None
        } else if reading.under_way.is_some() {
            Some(parts.consumers.current()).filter(|&taker| !parts.is_congested(taker, round))
        } else if self.awaits_first_deliveries(parts, round) || self.waits_at(parts, offset) {
            None
        } else {
            self.pick_consumer(parts, None, round).filter(|_| self.has_room_for_gap(parts, offset, round))
        }
    }

    /// Passes the entries at `offsets`, of which the table has none.
    fn leave_out(
        &mut self,
        offsets: Range<Offset>,
        cause: Cause,
        reading: &Reading,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) {
        self.next = offsets.end;
        if !reading.is_in_order || offsets.start == parts.cursor.floor() {
            self.settle(parts, Span::Unsent(offsets), cause);
            round.is_unsaved |= parts.durable;
        } else if let Cause::Dropped(reason, loss) = cause {
            // The reader's next ack will take the cursor past them.
            parts.cursor.count(reason, loss);
        }
    }

    /// Acks what the row leaves out of its entry. Returns whether anything is left to send.
    fn is_wanted(
        &mut self,
        row: &Row,
        entry: &CachedEntry,
        taker: usize,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let offset = row.offset;
        if piece_of(entry).is_some_and(|piece| piece.index > 0) {
            // Its first chunks were in a block that is lost, and that has been counted.
            self.settle(parts, Span::Entry(offset), Cause::Void);
            round.is_unsaved |= parts.durable;
        }
        self.pass_taken(parts, taker, offset, entry, round);
        if (row.hides_messages() || parts.cursor.ack_set(offset).is_some())
            && let Some(survivors) = row.survivor_bits()
        {
            self.settle(parts, Span::AllBut(offset, &survivors), Cause::Compacted);
            round.is_unsaved |= parts.durable;
        }
        !(parts.cursor.is_acked(offset) || parts.is_filtered_out(entry) || self.is_held(offset))
    }

    fn emit_row(
        &mut self,
        row: &Row,
        mut entry: CachedEntry,
        taker: usize,
        reading: &mut Reading,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) {
        let mut id = round.chain.tabled_id(row.offset).expect("a table names the ledgers of its rows");
        if let RowForm::EarlyChunk { id: own, stand_in } = row.form {
            // The ids are those that `send_chunks.rs` gives.
            let handling = parts.consumers[taker].quirks.chunk_handling();
            id = match (stand_in.filter(|_| handling.needs_high_ids), own) {
                (Some(_), _) if !parts.durable => id,
                (Some((ledger, entry)), _) | (None, (ledger, entry)) => MessageId { ledger, entry },
            };
            if parts.durable {
                reading.note_early_chunk(id, row.offset, parts.cursor);
            }
            let begin = || ChunkedRow {
                offset: row.offset,
                uuid: handling.needs_new_uuid.then(|| new_uuid(row.offset, round)),
                pace: Pace::default(),
            };
            reading.under_way.get_or_insert_with(begin).pace.note_chunk(round.cx.now.time);
        }
        if let Some(ChunkedRow { uuid: Some(uuid), .. }) = &reading.under_way {
            entry.body = entry.body.with_uuid(uuid.as_bytes());
        }
        self.emit(parts, taker, row.offset, id, &entry, round);
        if !entry.is_early_chunk() {
            reading.under_way = None;
            self.next = row.offset + 1;
            if parts.durable && parts.consumers[taker].quirks.sums_batch_acks() {
                reading.count_row(row.offset, entry.summary.messages());
            }
        }
        if reading.is_in_order {
            // Some clients never ack a batch of which a part is hidden, and a large table's would fill the memory.
            parts.cursor.forget_hidden(row.offset);
        }
    }
}
