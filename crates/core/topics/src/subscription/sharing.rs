//! Where each unacked entry of a Shared or Key_Shared subscription is.
//!
//! Every unacked entry behind the read position is in exactly one place: *lent* to a consumer,
//! *parked* until one can take it, or *delayed* until its time (`delays.rs`). The first two are kept here. They are
//! not durable: a new owner reads those entries again.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::loans::Loans;
use crate::api::Handle;
use crate::entries::Offset;

/// What ties entries to one consumer: their key, in a Key_Shared subscription.
pub type Slot = Option<u16>;

/// A key slot with entries in play.
#[derive(Clone, Copy, Debug, Default)]
struct Key {
    /// Who has the lent ones. Nobody else gets the slot until they are acked or given back.
    borrower: Handle,
    lent: u32,
    parked: u32,
}

#[derive(Debug, Default)]
pub struct Sharing {
    lent: Loans<(Handle, Slot)>,
    parked: BTreeMap<Offset, Slot>,
    keys: FxHashMap<u16, Key>,
    redeliveries: BTreeMap<Offset, u32>,
    /// Something has happened that may let a parked entry go.
    pub may_unpark: bool,
}

impl Sharing {
    /// Forgets where everything is, when no consumer is left.
    pub fn restart(&mut self) {
        *self = Self { redeliveries: std::mem::take(&mut self.redeliveries), ..Self::default() };
    }

    /// A map that has been emptied keeps its last node.
    pub fn shrink(&mut self) {
        self.lent.shrink();
        self.keys.shrink_to(self.keys.len() * 2);
        if self.oldest().is_none() {
            *self = Self::default();
        }
    }

    #[inline]
    pub fn prefetch_loans(&self) {
        self.lent.prefetch_ends();
    }

    /// How many entries are lent or parked.
    pub fn pending(&self) -> usize {
        self.lent.len() + self.parked.len()
    }

    /// Whether an entry is lent or parked.
    pub fn is_pending(&self, offset: Offset) -> bool {
        self.lent.get(offset).is_some() || self.parked.contains_key(&offset)
    }

    pub fn is_lent_to(&self, offset: Offset, consumer: Handle) -> bool {
        self.lent.get(offset).is_some_and(|&(borrower, _)| borrower == consumer)
    }

    /// How many entries have a count of redeliveries.
    pub fn redelivered(&self) -> usize {
        self.redeliveries.len()
    }

    pub fn parked(&self) -> usize {
        self.parked.len()
    }

    /// The entries that are lent or parked.
    pub fn pending_offsets(&self) -> impl Iterator<Item = Offset> {
        self.lent.iter().map(|(offset, _)| offset).chain(self.parked.keys()).copied()
    }

    pub fn next_parked(&self, from: Offset) -> Option<(Offset, Slot)> {
        self.parked.range(from..).next().map(|(&offset, &slot)| (offset, slot))
    }

    pub fn last_parked_before(&self, end: Offset) -> Option<Offset> {
        self.parked.range(..end).next_back().map(|(&offset, _)| offset)
    }

    pub fn redeliveries(&self, offset: Offset) -> u32 {
        self.redeliveries.get(&offset).copied().unwrap_or(0)
    }

    /// Whether earlier entries of the slot wait, so that a new one must queue behind them.
    pub fn has_parked(&self, slot: Slot) -> bool {
        self.key(slot).is_some_and(|key| key.parked > 0)
    }

    /// Who has been lent entries of the slot.
    pub fn borrower(&self, slot: Slot) -> Option<Handle> {
        self.key(slot).filter(|key| key.lent > 0).map(|key| key.borrower)
    }

    pub fn lend(&mut self, offset: Offset, slot: Slot, borrower: Handle) {
        self.lent.insert(offset, (borrower, slot));
        self.update_key(slot, |key| {
            key.borrower = borrower;
            key.lent += 1;
        });
    }

    pub fn park(&mut self, offset: Offset, slot: Slot) {
        self.parked.insert(offset, slot);
        self.update_key(slot, |key| key.parked += 1);
    }

    pub fn unpark(&mut self, offset: Offset) {
        if let Some(slot) = self.parked.remove(&offset) {
            self.update_key(slot, |key| key.parked -= 1);
        }
    }

    /// Forgets the parked entries of each slot, and returns those slots. One that has a refused entry is left alone, since
    /// its count must stay. Nothing is forgotten while any entry's slot is unknown.
    pub fn forget_parked(&mut self) -> BTreeSet<u16> {
        let Some(mut slots) = self.parked.values().copied().collect::<Option<BTreeSet<u16>>>() else {
            return BTreeSet::new();
        };
        for slot in self.redeliveries.keys().filter_map(|offset| *self.parked.get(offset)?) {
            slots.remove(&slot);
        }
        let forgotten = self.parked.iter().filter(|(_, slot)| slot.is_some_and(|slot| slots.contains(&slot)));
        for offset in forgotten.map(|(&offset, _)| offset).collect::<Vec<_>>() {
            self.unpark(offset);
        }
        slots
    }

    pub fn lent_to(&self, consumer: Handle) -> Vec<Offset> {
        self.lent
            .iter()
            .filter(|(_, (borrower, _))| *borrower == consumer)
            .map(|(&offset, _)| offset)
            .collect()
    }

    /// Parks all that some consumers have, in one walk over every consumer's entries. `counted` is as for
    /// [`Self::take_back`], and `None` for a consumer that keeps what it has.
    pub fn take_back_all(&mut self, counted: impl Fn(Handle) -> Option<bool>) {
        let taken = |(&offset, &(borrower, _)): (&Offset, &(Handle, Slot))| {
            Some((offset, borrower, counted(borrower)?))
        };
        for (offset, borrower, counted) in self.lent.iter().filter_map(taken).collect::<Vec<_>>() {
            self.take_back(offset, borrower, counted);
        }
    }

    /// Parks an entry if this consumer has it. `counted` is for one that the consumer has refused.
    pub fn take_back(&mut self, offset: Offset, consumer: Handle, counted: bool) -> bool {
        let Some(&(_, slot)) = self.lent.get(offset).filter(|(borrower, _)| *borrower == consumer) else {
            return false;
        };
        self.unlend(offset);
        self.park(offset, slot);
        self.may_unpark = true;
        if counted {
            self.redeliveries.insert(offset, self.redeliveries(offset).saturating_add(1));
        }
        true
    }

    /// Forgets an entry that is acked. Returns who had it.
    pub fn settle(&mut self, offset: Offset) -> Option<Handle> {
        self.redeliveries.remove(&offset);
        self.unpark(offset);
        self.unlend(offset)
    }

    /// The oldest entry of which anything is remembered.
    pub fn oldest(&self) -> Option<Offset> {
        [
            self.lent.iter().next().map(|(offset, _)| offset),
            self.parked.keys().next(),
            self.redeliveries.keys().next(),
        ]
        .into_iter()
        .flatten()
        .min()
        .copied()
    }

    /// Panics if an entry is both lent and parked, or a key's counts differ from its entries.
    pub fn check_invariants(&self) {
        let mut recount = BTreeMap::<u16, (u32, u32)>::new();
        for (offset, &(_, slot)) in self.lent.iter() {
            assert!(!self.parked.contains_key(offset), "an entry is in one place");
            if let Some(slot) = slot {
                recount.entry(slot).or_default().0 += 1;
            }
        }
        for &slot in self.parked.values().flatten() {
            recount.entry(slot).or_default().1 += 1;
        }
        let kept: BTreeMap<_, _> =
            self.keys.iter().map(|(&slot, key)| (slot, (key.lent, key.parked))).collect();
        assert_eq!(kept, recount, "each key counts its lent and parked entries");
    }

    fn unlend(&mut self, offset: Offset) -> Option<Handle> {
        let (borrower, slot) = self.lent.remove(offset)?;
        self.update_key(slot, |key| key.lent -= 1);
        self.may_unpark |= self.key(slot).is_some_and(|key| key.lent == 0);
        Some(borrower)
    }

    fn key(&self, slot: Slot) -> Option<&Key> {
        self.keys.get(&slot?)
    }

    fn update_key(&mut self, slot: Slot, update: impl FnOnce(&mut Key)) {
        let Some(slot) = slot else { return };
        let key = self.keys.entry(slot).or_default();
        update(key);
        if key.lent == 0 && key.parked == 0 {
            self.keys.remove(&slot);
        }
    }
}
