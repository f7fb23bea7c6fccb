//! A list of topics on which each stands once at most.

use ledger::LedgerId;
use smallvec::SmallVec;

/// Topics, by their ledgers, in the order in which they were added. Adding one takes no search, and the list of a small
/// shard lies inline.
#[derive(Debug, Default)]
pub struct LedgerList {
    order: SmallVec<[LedgerId; 4]>,
    /// How many of those have been taken off.
    taken: usize,
    /// A bit for each ledger id.
    is_listed: SmallVec<[u64; 2]>,
}

impl LedgerList {
    /// Returns whether the topic was not on the list yet.
    #[inline]
    pub fn add(&mut self, ledger: LedgerId) -> bool {
        let (word, bit) = place_of(ledger);
        if word >= self.is_listed.len() {
            self.is_listed.resize(word + 1, 0);
        }
        let is_new = self.is_listed[word] & bit == 0;
        if is_new {
            self.is_listed[word] |= bit;
            self.order.push(ledger);
        }
        is_new
    }

    /// Takes the first topic off the list. Its room is reused once the list is empty.
    #[inline]
    pub fn pop(&mut self) -> Option<LedgerId> {
        let ledger = *self.order.get(self.taken)?;
        self.taken += 1;
        if self.taken == self.order.len() {
            self.order.clear();
            self.taken = 0;
        }
        let (word, bit) = place_of(ledger);
        self.is_listed[word] &= !bit;
        Some(ledger)
    }

    #[inline]
    pub fn as_slice(&self) -> &[LedgerId] {
        &self.order[self.taken..]
    }
}

#[inline]
fn place_of(ledger: LedgerId) -> (usize, u64) {
    ((ledger.0 / u64::BITS) as usize, 1 << (ledger.0 % u64::BITS))
}
