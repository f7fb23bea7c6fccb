//! Settling the entries that are acked, and taking back those that are not.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::Handle;
use crate::entries::Offset;
use crate::subscription::consumer::Consumer;

impl Dispatcher {
    /// Acks all of an entry but the messages in `unacked`.
    #[inline]
    pub fn ack(&mut self, parts: &mut Parts, offset: Offset, unacked: &[i64]) {
        let is_complete = parts.cursor.ack(offset, unacked);
        self.note_ack(parts, offset, is_complete);
    }

    /// Acks some messages of a batch that holds `size`.
    pub fn ack_messages(&mut self, parts: &mut Parts, offset: Offset, messages: Range<u32>, size: u32) {
        let is_complete = parts.cursor.ack_messages(offset, messages, size);
        self.note_ack(parts, offset, is_complete);
    }

    fn note_ack(&mut self, parts: &mut Parts, offset: Offset, is_complete: bool) {
        if is_complete {
            self.settle(parts, offset);
        } else {
            self.review_retry(parts, offset);
        }
        if !parts.durable {
            parts.cursor.discard_changes();
        }
        self.update_charges(parts.cursor);
    }

    pub fn ack_before(&mut self, parts: &mut Parts, end: Offset) {
        if end > parts.cursor.floor()
            && let Some(delays) = &mut self.delays
        {
            delays.remove_before(end);
        }
        parts.cursor.ack_before(end);
        if let Some(reading) = &mut self.reading {
            reading.settle_oldest(parts.cursor);
        }
        self.retries.take_if(|retries| {
            retries.settle_before(end);
            retries.is_spent()
        });
        while let Some(offset) = self.sharing.oldest().filter(|&offset| offset < end) {
            self.settle(parts, offset);
        }
        self.update_charges(parts.cursor);
    }

    fn settle(&mut self, parts: &mut Parts, offset: Offset) {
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

    /// Takes back the entries at `offsets` from the consumer at `index`, or all that it has.
    pub fn redeliver(&mut self, parts: &mut Parts, index: usize, mut offsets: Option<Vec<Offset>>) {
        let consumer = &mut parts.consumers[index];
        consumer.quirks.on_redelivery();
        let handle = consumer.handle;
        if let Some(offsets) = offsets.as_mut().filter(|offsets| parts.durable && !offsets.is_empty()) {
            // A nack of a second copy, whose first is acked, must not bring second copies of all later entries.
            offsets.retain(|&offset| !parts.cursor.is_acked(offset));
            if let Some(retries) = &mut self.retries {
                // One that has yet to be offered comes anyway.
                offsets.retain(|&offset| offset < self.next);
                retries.put_off(offsets, !parts.consumers.are_shared());
                self.update_charges(parts.cursor);
            }
            if offsets.is_empty() {
                return;
            }
        }
        if parts.consumers.active() == Some(handle) {
            self.rewind(parts);
            if let Some(retries) = self.retries.as_mut().filter(|_| offsets.is_none()) {
                retries.on_rewind();
            }
        }
        let Some(offsets) = offsets else {
            // Finding a consumer's entries takes a walk over every consumer's, so all who ask in one turn share a walk.
            parts.consumers[index].has_refused_all = parts.consumers[index].unacked > 0;
            return;
        };
        if parts.consumers.are_shared() && !parts.durable {
            offsets.iter().for_each(|&offset| self.take_up(parts, offset));
        }
        let taken =
            offsets.into_iter().filter(|&offset| self.sharing.take_back(offset, handle, true)).count();
        parts.consumers[index].unacked -= taken as u32;
        self.update_charges(parts.cursor);
    }

    /// Has an entry sent again.
    pub fn give_back(&mut self, parts: &mut Parts, offset: Offset) {
        if let Some(retries) = &mut self.retries {
            retries.on_resend(offset);
        }
        let borrower =
            parts.consumers.iter().position(|consumer| self.sharing.is_lent_to(offset, consumer.handle));
        if offset >= self.next {
            // It has yet to be offered.
        } else if !parts.consumers.are_shared() {
            self.rewind(parts);
        } else if let Some(index) = borrower {
            self.sharing.take_back(offset, parts.consumers[index].handle, true);
            parts.consumers[index].unacked -= 1;
        }
    }

    /// Gives an entry back if aborts have returned all that is left of it.
    pub(super) fn review_retry(&mut self, parts: &mut Parts, offset: Offset) {
        if self
            .retries
            .as_mut()
            .is_some_and(|retries| retries.on_progress(offset, parts.cursor.ack_set(offset)))
        {
            self.give_back(parts, offset);
        }
    }

    /// Has an entry from before the subscription's beginning sent again, since a consumer has had it from an earlier one
    /// of this name and gives it back.
    fn take_up(&mut self, parts: &mut Parts, offset: Offset) {
        let has_room = !self.is_overdrawn() && self.may_lend(self.sharing.parked());
        if offset < self.began_at && parts.cursor.is_acked(offset) && has_room {
            parts.cursor.unack(offset);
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
            parts.cursor.lower_floor(offset..self.began_at);
            self.began_at = offset;
            self.update_charges(parts.cursor);
        }
    }

    /// Takes back the entries of all the consumers that have refused theirs. Returns how many it had to look at.
    pub fn take_back_refused(&mut self, parts: &mut Parts) -> usize {
        let mut borrowers = BTreeSet::new();
        for consumer in parts.consumers.iter_mut().filter(|consumer| consumer.has_refused_all) {
            consumer.has_refused_all = false;
            consumer.unacked = 0;
            borrowers.insert(consumer.handle);
        }
        if borrowers.is_empty() {
            return 0;
        }
        self.sharing.take_back_all(|borrower| borrowers.contains(&borrower).then_some(true));
        self.update_charges(parts.cursor);
        self.sharing.pending()
    }

    /// Takes back what the consumers that have `gone` held.
    pub fn take_back_from(&mut self, parts: &mut Parts, gone: &[Consumer]) {
        if parts.consumers.is_empty() {
            self.sharing.restart();
            self.start_over();
            self.delayed_end = 0;
        }
        let borrowers: BTreeSet<Handle> =
            gone.iter().filter(|each| each.unacked > 0).map(|each| each.handle).collect();
        if !borrowers.is_empty() {
            self.sharing.take_back_all(|borrower| borrowers.contains(&borrower).then_some(false));
        }
        self.update_charges(parts.cursor);
    }

    /// Has a chunked message that is under way sent anew, if it lies before `end`.
    pub fn take_back_parcels_before(&mut self, parts: &mut Parts, end: Offset) {
        for consumer in parts.consumers.iter_mut() {
            if let Some(parcel) = consumer.parcel.take_if(|parcel| parcel.last < end) {
                self.next = self.next.min(parcel.last);
            }
        }
    }

    /// Has an Exclusive or Failover subscription start again from its oldest unacked entry.
    pub fn rewind(&mut self, parts: &mut Parts) {
        self.start_over();
        parts.consumers.iter_mut().for_each(|consumer| consumer.parcel = None);
    }
}
