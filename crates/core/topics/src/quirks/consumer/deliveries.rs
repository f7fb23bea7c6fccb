//! The hooks for what is sent to a consumer.

use ledger::Time;

use super::{ConsumerQuirks, Pause};
use crate::api::{ClientId, PingNumber};
use crate::cursor::Cursor;
use crate::entries::{CachedEntry, Offset};
use crate::quirks::chunk_ids::ChunkHandling;
use crate::quirks::empty_queue::EmptyQueue;
use crate::quirks::first_deliveries::{FirstDeliveries, Progress, Taken};
use crate::quirks::turn::Turn;
use crate::quirks::{batches, inherited_acks, size_limit};

impl ConsumerQuirks {
    /// Call it at the start of each round. Returns whether a hold has ended.
    pub fn on_round(&mut self, client: ClientId, turn: &mut impl Turn) -> bool {
        self.watches.as_mut().is_some_and(|watches| watches.answers.review(client, turn))
    }

    pub fn empty_queue(&mut self) -> Option<&mut EmptyQueue> {
        self.watches.as_mut()?.empty_queue.as_deref_mut()
    }

    /// Whether it must be sent no further message. The rest of a chunked one may follow.
    #[inline]
    pub fn holds_messages(&self) -> bool {
        self.watches.as_ref().and_then(|it| it.empty_queue.as_ref()).is_some_and(|queue| queue.is_holding())
    }

    /// Whether it must be sent nothing at all, until its client has said something.
    #[inline]
    pub fn holds_everything(&self) -> bool {
        self.watches.as_ref().is_some_and(|it| it.pause.is_some() || it.answers.is_holding())
    }

    /// Call it before each entry, if it is a reader that is served alone.
    pub fn review_first_deliveries(
        &mut self,
        cursor: &Cursor,
        next: Offset,
        has_permits: bool,
        turn: &mut impl Turn,
    ) -> Progress {
        let Some(watches) = &mut self.watches else { return Progress::Over };
        let Some(first) = &mut watches.first_deliveries else { return Progress::Over };
        if matches!(first, FirstDeliveries::Padded { is_sent: true, .. })
            && watches.empty_queue.as_ref().is_none_or(|queue| !queue.is_holding())
        {
            watches.empty_queue = None;
            watches.first_deliveries = None;
            return Progress::Over;
        }
        let progress = first.review(cursor, next, has_permits, turn);
        watches.first_deliveries.take_if(|_| progress == Progress::Over);
        progress
    }

    /// It is about to be sent batches of which a part is hidden.
    pub fn expect_hidden_messages(&mut self) {
        if let Some(watches) = self.watches.as_mut().filter(|watches| watches.empty_queue.is_none())
            && let Some(FirstDeliveries::OneAtATime { proof, .. }) = watches.first_deliveries
        {
            watches.first_deliveries = Some(FirstDeliveries::Padded { proof, is_sent: false });
            watches.empty_queue = Some(Box::default());
        }
    }

    /// Whether the review above and the two hooks below have nothing to say of the entries from `next` on.
    #[inline]
    pub fn is_past_its_start(&self, next: Offset) -> bool {
        self.watches.as_ref().is_none_or(|watches| {
            watches.first_deliveries.is_none() && watches.taken_start.is_none_or(|start| start.offset < next)
        })
    }

    /// Whether it would discard this entry, because it has named that as its start.
    #[inline]
    pub fn discards(&self, offset: Offset) -> bool {
        matches!(self.first_deliveries(), Some(FirstDeliveries::MayDiscard { start, .. }) if start == offset)
    }

    /// What its application has had of this entry, if it is the one at which it starts.
    #[inline]
    pub fn taken_of(&self, offset: Offset, entry: &CachedEntry) -> Option<Taken> {
        let start = self.watches.as_ref()?.taken_start.filter(|start| start.offset == offset)?;
        Some(start.part_of(entry, &self.client_quirks))
    }

    /// Whether its connection would not take this entry.
    #[inline]
    pub fn is_too_large(&self, entry: &CachedEntry) -> bool {
        size_limit::is_too_large(&self.client_quirks, entry)
    }

    /// An entry is about to be sent. Returns how much padding must go before it, if its queue is kept empty. Only a shared
    /// subscription knows whether the entry `was_nacked`.
    pub fn on_send(
        &mut self,
        offset: Offset,
        entry: &CachedEntry,
        was_nacked: Option<bool>,
        cursor: &Cursor,
        now: Time,
    ) -> Option<u32> {
        let watches = self.watches.as_mut()?;
        watches.first_deliveries.take_if(|first| first.is_ended_by_send(offset, entry, cursor, now));
        if let Some(late_seek) = &mut watches.late_seek {
            late_seek.on_send(offset);
        }
        Some(watches.empty_queue.as_mut()?.on_send(offset, entry, was_nacked))
    }

    /// The permits that an entry of so many `messages` costs, of which some are `unacked`, and the size that it must name.
    #[inline]
    pub fn batch_terms(&self, messages: u32, unacked: u32) -> (u32, Option<u32>) {
        (
            batches::permits_for(&self.client_quirks, messages, unacked),
            batches::size_to_name(&self.client_quirks, messages),
        )
    }

    /// The ack set to send in place of the `unacked` messages of a batch, if its client's acks would be ambiguous without.
    pub fn ack_set_to_name(&self, unacked: &[i64], messages: u32) -> Option<Vec<i64>> {
        inherited_acks::with_addition(&self.client_quirks, unacked, messages)
    }

    /// Whether its client may discard this entry for its size. It says so before it answers a ping.
    #[inline]
    pub fn may_discard_for_size(&self, entry: &CachedEntry) -> bool {
        size_limit::may_be_discarded(&self.client_quirks, entry)
    }

    /// Whether its client hides the messages of a batch that the delivery marks as acked.
    pub fn hides_acked_messages(&self) -> bool {
        !self.client_quirks.shows_acked_messages
    }

    pub fn chunk_handling(&self) -> ChunkHandling {
        ChunkHandling::of(&self.client_quirks)
    }

    /// Stops its deliveries until its client has answered this ping.
    pub fn pause(&mut self, ping: PingNumber, is_for_first_permit: bool) {
        let pause = &mut self.watch().pause;
        let is_permit_in_doubt = is_for_first_permit || pause.is_some_and(|it| it.is_permit_in_doubt);
        *pause = Some(Pause { ping, is_permit_in_doubt });
    }

    pub fn on_pong(&mut self, is_answered: impl FnOnce(PingNumber) -> bool) {
        if let Some(watches) = &mut self.watches {
            watches.pause.take_if(|pause| is_answered(pause.ping));
        }
    }

    /// Some clients drop their whole connection if they are told that a topic has ended.
    pub fn may_hear_of_the_end(&self) -> bool {
        !self.client_quirks.trips_over_the_end
    }
}
