//! Taking back the entries that are not acked, so that they are sent again.

use std::collections::BTreeSet;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::Handle;
use crate::entries::Offset;
use crate::subscription::consumer::Consumer;

impl Dispatcher {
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
            self.restart(parts);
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
            self.restart(parts);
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
    pub fn restart(&mut self, parts: &mut Parts) {
        self.start_over();
        parts.consumers.iter_mut().for_each(|consumer| consumer.parcel = None);
    }
}
