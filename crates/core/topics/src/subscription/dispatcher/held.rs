//! The entries that transactions hold: they are not sent, and an abort gives them back.
//!
//! Nothing that is unacked is ever hidden from a consumer whose ack could cover it. So no part of a batch is sent while
//! another is held, and where there is an order, no later entry passes a held one. A client takes what a delivery leaves
//! out for acked, and its acks do not say which delivery they are for. So no rule for acks could make up for that.

use message::TransactionId;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::transactions::Ending;
use crate::cursor::all_but;
use crate::entries::Offset;
use crate::subscription::holds::Holds;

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
                    if hold.is_cumulative {
                        self.ack_before(parts, hold.offset);
                    }
                    let unacked =
                        if hold.taken.is_empty() { Vec::new() } else { all_but(&hold.taken, hold.messages) };
                    self.ack(parts, hold.offset, &unacked);
                }
                Ending::Abort if hold.is_cumulative || parts.cursor.is_acked(hold.offset) => {}
                Ending::Abort => self.give_back(parts, hold.offset),
            }
        }
        self.holds.take_if(|holds| holds.is_empty());
        self.update_charges(parts.cursor);
    }

    /// Has an entry sent again.
    pub fn give_back(&mut self, parts: &mut Parts, offset: Offset) {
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
}
