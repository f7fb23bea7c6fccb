//! The hooks for a consumer's acks, and its requests for redelivery.

use super::ConsumerQuirks;
use crate::api::{Ack, BatchIndex};
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::quirks::batches;
use crate::quirks::first_deliveries::FirstDeliveries;

impl ConsumerQuirks {
    #[inline]
    pub fn index_meant(&self, ack: &Ack) -> Option<BatchIndex> {
        batches::index_meant(&self.client_quirks, ack)
    }

    /// Whether its acks of a batch can be understood only by one who knows that batch's size.
    pub fn sums_batch_acks(&self) -> bool {
        self.client_quirks.sums_batch_acks
    }

    pub fn keeps_gathered_acks(&self) -> bool {
        self.client_quirks.keeps_gathered_acks
    }

    /// Whether this acks a sound message, which its client has discarded for a limit that another broker has told it.
    #[inline]
    pub fn is_wrongly_discarded(&self, ack: &Ack) -> bool {
        ack.is_too_large && self.client_quirks.shares_size_max
    }

    /// It has acked this entry, and is served alone.
    #[inline]
    pub fn on_ack(&mut self, offset: Offset) {
        if let Some(watches) = &mut self.watches {
            watches.epoch_doubt.take_if(|doubt| doubt.is_ended_by_ack(offset));
        }
    }

    /// Whether it is a reader that has been sent an entry too many. If it is evicted, it says which it has had last.
    pub fn is_overfilled(&self, cursor: &Cursor) -> bool {
        self.first_deliveries().is_some_and(|first| first.is_overfilled(cursor))
    }

    /// Whether each of its acks must be saved at once, because it has no other way to tell the next owner of them. One that
    /// has taken only the entry at its start will name that start again.
    pub fn needs_acks_saved(&self) -> bool {
        self.place.is_some_and(|place| place.is_forgetful || place.has_returned)
            || self.has_empty_queue()
            || matches!(self.first_deliveries(), Some(FirstDeliveries::OneAtATime { .. }))
    }

    /// A request for redelivery has arrived.
    pub fn on_nack(&mut self) {
        self.has_given_back = true;
    }

    /// That request is being carried out, for these entries or for all. Returns whether they are put off.
    pub fn puts_off_redelivery(&mut self, offsets: Option<&[Offset]>) -> bool {
        let Some(watches) = &mut self.watches else { return false };
        if let Some(late_seek) = &mut watches.late_seek {
            late_seek.on_redeliver();
        }
        // A reader gives back only what it cannot decrypt, and will never ack that.
        watches.first_deliveries.take_if(|first| matches!(first, FirstDeliveries::OneAtATime { .. }));
        watches.empty_queue.as_mut().is_some_and(|queue| queue.on_redeliver(offsets))
    }

    /// Entries are taken back from it, at the epoch that it has named.
    pub fn on_redelivery(&mut self) {
        if let Some(watches) = &mut self.watches {
            watches.epoch_doubt = None;
        }
    }
}
