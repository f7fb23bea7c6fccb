//! The entries that transactions hold: they are not sent, and an abort gives them back.
//!
//! Nothing that is unacked is ever hidden from a consumer whose ack could cover it. So no part of a batch is sent while
//! another is held, and where there is an order, no later entry passes a held one. A client takes what a delivery leaves
//! out for acked, and its acks do not say which delivery they are for. So no rule for acks could make up for that.

use ledger::Time;
use ledger::log::Log;
use message::TransactionId;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::Events;
use crate::api::transactions::Ending;
use crate::entries::Offset;
use crate::stored::SavedHold as Hold;
use crate::subscription::holds::{Holds, left_by};
use crate::subscription::progress::{Cause, Span};
use crate::subscription::round::Round;

impl Dispatcher {
    #[inline]
    pub fn holds(&self) -> &Holds {
        self.holds.as_deref().unwrap_or(Holds::NONE)
    }

    pub fn holds_mut(&mut self) -> &mut Holds {
        self.holds.get_or_insert_default()
    }

    /// Whether a transaction holds any message of this entry.
    #[inline]
    pub(super) fn is_held(&self, offset: Offset) -> bool {
        self.holds.as_ref().is_some_and(|holds| holds.touches(offset))
    }

    /// Whether nothing may be sent from this entry on, until a transaction is decided.
    #[inline]
    pub(super) fn waits_at(&self, parts: &Parts, offset: Offset) -> bool {
        self.holds.as_ref().is_some_and(|holds| {
            holds.bars(offset) || (!parts.consumers.are_shared() && holds.touches(offset))
        })
    }

    /// Forgets a transaction's holds, as the state ledger says.
    pub fn drop_holds(&mut self, id: TransactionId) {
        self.holds.take_if(|holds| {
            holds.release(id);
            holds.is_empty()
        });
    }

    /// Acks what a transaction holds, or has it sent again. As in Pulsar, what a cumulative ack covered comes again only
    /// if its consumer asks.
    pub fn end_holds(&mut self, parts: &mut Parts, id: TransactionId, ending: Ending) {
        let Some(holds) = &mut self.holds else { return };
        for hold in holds.release(id) {
            if !self.is_held(hold.offset) {
                self.sharing.bring_back(hold.offset);
                self.sharing.may_unpark = true;
            }
            match ending {
                Ending::Commit => {
                    // Among several workers, a quick one's commits say nothing of what a slow one needs.
                    if let Some(retries) = self.retries.as_mut().filter(|_| parts.consumers.len() <= 1) {
                        retries.on_commit();
                    }
                    if hold.is_cumulative {
                        self.settle(parts, Span::Before(hold.offset), Cause::Committed);
                    }
                    self.settle(parts, Span::AllBut(hold.offset, &left_by(&hold)), Cause::Committed);
                }
                Ending::Abort if hold.is_cumulative || parts.cursor.is_acked(hold.offset) => {}
                Ending::Abort => self.retry(parts, &hold),
            }
        }
        self.holds.take_if(|holds| holds.is_empty());
        self.update_charges(parts.cursor);
    }

    /// Has what an aborted transaction held sent again, as soon as that brings no second copy of the rest of its batch.
    fn retry(&mut self, parts: &mut Parts, hold: &Hold) {
        let count = match &hold.taken[..] {
            [] => u32::MAX,
            taken => taken.iter().map(|word| word.count_ones()).sum(),
        };
        self.retries.get_or_insert_default().on_abort(hold.offset, count, hold.messages);
        // A client that sums its acks can commit no more of that delivery, so there is nothing to wait for.
        if parts.consumers.are_shared() && !parts.quirks.may_mix_acks() {
            self.review_retry(parts, hold.offset);
        } else {
            self.give_back(parts, hold.offset);
        }
    }

    /// An ack has been refused, because its own transaction holds another copy of its message.
    pub fn note_conflict(&mut self) {
        if let Some(retries) = &mut self.retries {
            retries.on_conflict();
        }
    }

    /// An ack of a consumer that is served alone has been refused, because it is of a second copy.
    pub fn note_second_copy(&mut self) {
        self.retries.get_or_insert_default().on_second_copy();
    }

    /// Gives back the entries that have waited in vain for their consumers. Returns whether nothing may be sent yet.
    #[inline]
    pub(super) fn waits_for_retries(
        &mut self,
        parts: &mut Parts,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let Some(retries) = &mut self.retries else { return false };
        let (due, next_sweep) = retries.sweep(round.cx.now.time);
        let is_paused = retries.is_paused();
        round.alarm = round.alarm.min(next_sweep.unwrap_or(Time::NEVER));
        for offset in due {
            self.give_back(parts, offset);
        }
        is_paused
    }
}
