//! The entries that transactions hold: they are not sent, and an abort gives them back.

use message::TransactionId;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::SubscriptionKind;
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

    /// Whether nothing may be sent from this entry on, until a transaction is decided. A Failover consumer that takes over
    /// from a dead one would otherwise get that one's last messages after later ones.
    #[inline]
    pub(super) fn waits_at(&self, parts: &Parts, offset: Offset) -> bool {
        self.holds.as_ref().is_some_and(|holds| {
            holds.bars(offset)
                || (parts.consumers.kind() == SubscriptionKind::Failover && holds.touches(offset))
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
        for (hold, is_passed) in holds.release(id) {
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
                Ending::Abort => self.give_back(parts, hold.offset, is_passed),
            }
        }
        self.holds.take_if(|holds| holds.is_empty());
        self.update_charges(parts.cursor);
    }

    /// Has an entry sent again. It `is_passed` if it was left out for being held.
    pub fn give_back(&mut self, parts: &mut Parts, offset: Offset, is_passed: bool) {
        let borrower =
            parts.consumers.iter().position(|consumer| self.sharing.is_lent_to(offset, consumer.handle));
        if offset >= self.next {
            // It has yet to be offered.
        } else if !parts.consumers.are_shared() {
            self.rewind(parts);
        } else if let Some(index) = borrower {
            self.sharing.take_back(offset, parts.consumers[index].handle, true);
            parts.consumers[index].unacked -= 1;
        } else if is_passed && !self.sharing.is_pending(offset) {
            self.sharing.park(offset, None);
            self.sharing.may_unpark = true;
        }
    }
}
