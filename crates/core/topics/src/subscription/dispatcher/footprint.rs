//! What a subscription is charged, and what it may still do when its namespace is short of memory.
//!
//! An ack is owed, so it is the deliveries that wait. A subscription's entries, and the gaps between its acks, may
//! each take only a part of the room that its namespace has left. So the largest stop first, and those that keep acking
//! end up with equal parts. Every consumer keeps a window however little room is left, or a hung one would stop
//! the others.
//!
//! A client can also ack what it was never sent, or send far more bits than a batch has messages. That is stopped
//! only once the gaps alone have overdrawn the budget, long after deliveries have stopped adding to them.

use budget::{Account, Charge};

use super::Dispatcher;
use crate::cursor::{Cursor, RANGE_BYTES, ack_set_bytes};
use crate::entries::Offset;
use crate::settings::STORED_BYTE;
use crate::shared::Budgets;
use crate::subscription::costs::{Charges, PENDING_ENTRY_BYTES, STEP_BYTES};

/// What a consumer is owed. Clients send their acks ten times a second, so this lets it do over a thousand entries
/// a second.
const WINDOW_BYTES: usize = 128 * PENDING_ENTRY_BYTES;
/// The same once such windows have overdrawn the budget: enough to keep moving, and too little to add up.
const WINDOW_BYTES_MIN: usize = 8 * PENDING_ENTRY_BYTES;

impl Dispatcher {
    /// Charges it to its namespace from now on, whether or not there is room: a successor must never fail to load.
    pub fn charge_to(&mut self, cursor: &Cursor, namespace: &str, budgets: &mut Budgets) {
        self.charges = Some(Charges {
            loans: budgets.loans.account(namespace).charge(self.loan_bytes()),
            gaps: budgets.gaps.account(namespace).charge(self.gap_bytes(cursor)),
        });
    }

    /// Brings the charges for its entries and its acks up to date.
    #[inline]
    pub fn update_charges(&mut self, cursor: &Cursor) {
        let (loans, gaps) = (self.loan_bytes(), self.gap_bytes(cursor));
        if let Some(charges) = &mut self.charges {
            charges.loans.set(loans);
            charges.gaps.set(gaps);
        }
    }

    /// Panics unless it is charged for what it holds.
    pub fn check_charges(&self, cursor: &Cursor) {
        let charged = self.charges.as_ref().map(|it| [&it.loans, &it.gaps].map(Charge::amount));
        assert_eq!(charged, Some([self.loan_bytes(), self.gap_bytes(cursor)]));
    }

    /// The account that pays for what consumers hold.
    #[inline]
    pub(super) fn loans_account(&self) -> Option<&Account> {
        self.charges.as_ref().map(|charges| charges.loans.account())
    }

    /// Whether a consumer that holds this many entries may be lent another. The parked ones count as one consumer's.
    #[inline]
    pub(super) fn may_lend(&self, entries: usize) -> bool {
        let part = entries * PENDING_ENTRY_BYTES;
        part < WINDOW_BYTES_MIN
            || self.charges.as_ref().is_none_or(|it| may_grow(&it.loans, self.loan_bytes(), part))
    }

    /// Whether the entry at `offset` may be sent although its ack could add a gap. One that lies in a gap always may,
    /// since its ack is what closes that.
    #[inline]
    pub(super) fn may_risk_gap(&self, cursor: &Cursor, offset: Offset) -> bool {
        let bytes = cursor.footprint();
        bytes < WINDOW_BYTES_MIN
            || self.charges.as_ref().is_none_or(|it| may_grow(&it.gaps, self.gap_bytes(cursor), bytes))
            || offset < cursor.acked_end()
    }

    /// Whether an entry may be acked, but for a set of this many words. An ack that adds next to nothing always may.
    #[inline]
    pub fn has_room_for_ack(&self, cursor: &Cursor, offset: Offset, words: usize) -> bool {
        let is_whole = words == 0;
        if (is_whole && offset <= cursor.floor()) || !self.is_overdrawn() || cursor.is_acked(offset) {
            return true;
        }
        let extends_a_range = || cursor.is_acked(offset - 1) || cursor.is_acked(offset + 1);
        cursor.ack_set(offset).is_some()
            || (is_whole && (extends_a_range() || self.sharing.is_pending(offset)))
            || cursor.footprint() + RANGE_BYTES.max(ack_set_bytes(words)) <= WINDOW_BYTES_MIN
    }

    /// Whether its namespace has far more gaps between acks than deliveries can explain.
    #[inline]
    pub fn is_overdrawn(&self) -> bool {
        self.charges.as_ref().is_some_and(|charges| charges.gaps.account().is_overdrawn())
    }

    #[inline]
    fn loan_bytes(&self) -> usize {
        let chunks = self.chunks.as_ref().map_or(0, |chunks| chunks.bytes());
        let stall = self.stall.as_ref().map_or(0, |stall| stall.bytes());
        let rows = self.reading.as_ref().map_or(0, |reading| reading.counted_rows());
        let retries = self.retries.as_ref().map_or(0, |retries| retries.len());
        ((self.sharing.pending() + self.sharing.redelivered() + rows + retries) * PENDING_ENTRY_BYTES
            + chunks
            + stall)
            .next_multiple_of(STEP_BYTES)
    }

    #[inline]
    fn gap_bytes(&self, cursor: &Cursor) -> usize {
        (cursor.footprint() + self.postponed.bytes() * STORED_BYTE).next_multiple_of(STEP_BYTES)
    }
}

/// Whether a subscription that holds `bytes`, of which `part` are one consumer's, may be given more. It may have
/// grown since `charge` was last brought up to date, and that comes off the room.
#[inline]
fn may_grow(charge: &Charge, bytes: usize, part: usize) -> bool {
    let account = charge.account();
    (part < WINDOW_BYTES && !account.is_overdrawn())
        || bytes < account.part_of_room(bytes.saturating_sub(charge.amount()))
}
