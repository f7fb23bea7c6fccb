//! Where each unacked entry of a Shared or Key_Shared subscription is.
//!
//! Every unacked entry behind the read position is in exactly one place: *lent* to a consumer,
//! *parked* until one can take it, *set aside* while a transaction holds any of it, or *delayed* until its time (`delays.rs`).
//! The first three are kept here. They are not durable: a new owner reads those entries again.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxBuildHasher, FxHashMap};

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
    /// Without it, no entry waits, and each key's entries are with the consumer that would get its next.
    waiting: Option<Box<Waiting>>,
    /// Something has happened that may let a parked entry go.
    pub may_unpark: bool,
}

/// The entries that wait, and what tells which others must.
#[derive(Debug, Default)]
struct Waiting {
    parked: BTreeMap<Offset, Slot>,
    /// They are apart from the parked ones, which are limited, so that a large transaction holds nobody up.
    aside: BTreeSet<Offset>,
    keys: FxHashMap<u16, Key>,
    redeliveries: BTreeMap<Offset, u32>,
    /// The entries that were lent when the consumers last changed lie before this.
    regrouped_end: Offset,
}

impl Waiting {
    const NONE: &Self = &Self {
        parked: BTreeMap::new(),
        aside: BTreeSet::new(),
        keys: FxHashMap::with_hasher(FxBuildHasher),
        redeliveries: BTreeMap::new(),
        regrouped_end: 0,
    };

    fn count_loan(&mut self, slot: Slot, borrower: Handle) {
        self.update_key(slot, |key| {
            key.borrower = borrower;
            key.lent += 1;
        });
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

impl Sharing {
    #[inline]
    fn waiting(&self) -> &Waiting {
        self.waiting.as_deref().unwrap_or(Waiting::NONE)
    }

    /// Begins to count each key's entries, if it has not yet.
    fn waiting_mut(&mut self) -> &mut Waiting {
        self.waiting.get_or_insert_with(|| {
            let mut waiting = Box::<Waiting>::default();
            for (_, &(borrower, slot)) in self.lent.iter() {
                waiting.count_loan(slot, borrower);
            }
            waiting
        })
    }

    /// The consumers have changed.
    pub fn note_regrouped(&mut self) {
        if let Some(last) = self.lent.last() {
            self.waiting_mut().regrouped_end = last + 1;
        }
    }

    /// Forgets where everything is, when no consumer is left.
    pub fn restart(&mut self) {
        let earlier = std::mem::take(self).waiting;
        if let Some(earlier) = earlier.filter(|earlier| !earlier.redeliveries.is_empty()) {
            self.waiting_mut().redeliveries = earlier.redeliveries;
        }
    }

    /// A map that has been emptied keeps its last node.
    pub fn shrink(&mut self) {
        self.lent.shrink();
        let oldest_lent = self.lent.iter().next().map_or(Offset::MAX, |(&offset, _)| offset);
        self.waiting.take_if(|waiting| {
            waiting.keys.shrink_to(waiting.keys.len() * 2);
            waiting.parked.is_empty()
                && waiting.aside.is_empty()
                && waiting.redeliveries.is_empty()
                && waiting.regrouped_end <= oldest_lent
        });
        if self.oldest().is_none() {
            *self = Self::default();
        }
    }

    #[inline]
    pub fn prefetch_loans(&self) {
        self.lent.prefetch_ends();
    }

    /// How many entries are lent or parked.
    #[inline]
    pub fn pending(&self) -> usize {
        self.lent.len() + self.waiting().parked.len()
    }

    /// Whether an entry is lent, parked or set aside.
    pub fn is_pending(&self, offset: Offset) -> bool {
        self.lent.get(offset).is_some()
            || self.waiting().parked.contains_key(&offset)
            || self.waiting().aside.contains(&offset)
    }

    pub fn is_lent_to(&self, offset: Offset, consumer: Handle) -> bool {
        self.lent.get(offset).is_some_and(|&(borrower, _)| borrower == consumer)
    }

    /// How many entries have a count of redeliveries.
    #[inline]
    pub fn redelivered(&self) -> usize {
        self.waiting().redeliveries.len()
    }

    #[inline]
    pub fn parked(&self) -> usize {
        self.waiting().parked.len()
    }

    /// The entries that are lent, parked or set aside.
    pub fn pending_offsets(&self) -> impl Iterator<Item = Offset> {
        let Waiting { parked, aside, .. } = self.waiting();
        self.lent.iter().map(|(offset, _)| offset).chain(parked.keys()).chain(aside).copied()
    }

    pub fn next_parked(&self, from: Offset) -> Option<(Offset, Slot)> {
        self.waiting().parked.range(from..).next().map(|(&offset, &slot)| (offset, slot))
    }

    pub fn last_parked_before(&self, end: Offset) -> Option<Offset> {
        self.waiting().parked.range(..end).next_back().map(|(&offset, _)| offset)
    }

    #[inline]
    pub fn redeliveries(&self, offset: Offset) -> u32 {
        self.waiting.as_ref().and_then(|waiting| waiting.redeliveries.get(&offset)).copied().unwrap_or(0)
    }

    /// Whether earlier entries of the slot wait, so that a new one must queue behind them.
    #[inline]
    pub fn has_parked(&self, slot: Slot) -> bool {
        self.key(slot).is_some_and(|key| key.parked > 0)
    }

    /// Who has been lent entries of the slot.
    #[inline]
    pub fn borrower(&self, slot: Slot) -> Option<Handle> {
        self.key(slot).filter(|key| key.lent > 0).map(|key| key.borrower)
    }

    #[inline]
    pub fn lend(&mut self, offset: Offset, slot: Slot, borrower: Handle) {
        self.lent.insert(offset, (borrower, slot));
        if let Some(waiting) = &mut self.waiting {
            waiting.count_loan(slot, borrower);
        } else if !probe::takes_flat_path() {
            self.waiting_mut();
        }
    }

    pub fn park(&mut self, offset: Offset, slot: Slot) {
        let waiting = self.waiting_mut();
        waiting.parked.insert(offset, slot);
        waiting.update_key(slot, |key| key.parked += 1);
    }

    pub fn unpark(&mut self, offset: Offset) {
        if let Some(waiting) = &mut self.waiting
            && let Some(slot) = waiting.parked.remove(&offset)
        {
            waiting.update_key(slot, |key| key.parked -= 1);
        }
    }

    pub fn set_aside(&mut self, offset: Offset) {
        self.waiting_mut().aside.insert(offset);
    }

    /// Parks an entry, if it has been set aside.
    pub fn bring_back(&mut self, offset: Offset) {
        if self.waiting.as_mut().is_some_and(|waiting| waiting.aside.remove(&offset)) {
            self.park(offset, None);
        }
    }

    /// Forgets parked entries, and returns their slots. A refused entry is kept, since its count must stay, and so are those
    /// before it in its slot, which it must not overtake. Nothing is forgotten while any entry's slot is unknown.
    pub fn forget_parked(&mut self) -> BTreeSet<u16> {
        let parked = self.waiting().parked.iter().map(|(&offset, &slot)| Some((offset, slot?)));
        let parked = parked.collect::<Option<Vec<_>>>().unwrap_or_default();
        let (mut kept, mut forgotten) = (BTreeSet::new(), BTreeSet::new());
        for (offset, slot) in parked.into_iter().rev() {
            if self.redeliveries(offset) > 0 {
                kept.insert(slot);
            } else if !kept.contains(&slot) {
                self.unpark(offset);
                forgotten.insert(slot);
            }
        }
        forgotten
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
            let count = self.waiting_mut().redeliveries.entry(offset).or_default();
            *count = count.saturating_add(1);
        }
        true
    }

    /// Forgets an entry that is acked. Returns who had it.
    #[inline]
    pub fn settle(&mut self, offset: Offset) -> Option<Handle> {
        if let Some(waiting) = &mut self.waiting {
            waiting.redeliveries.remove(&offset);
            waiting.aside.remove(&offset);
            self.unpark(offset);
        }
        self.unlend(offset)
    }

    /// The oldest entry of which anything is remembered.
    pub fn oldest(&self) -> Option<Offset> {
        [
            self.lent.iter().next().map(|(offset, _)| offset),
            self.waiting().parked.keys().next(),
            self.waiting().aside.first(),
            self.waiting().redeliveries.keys().next(),
        ]
        .into_iter()
        .flatten()
        .min()
        .copied()
    }

    /// Panics if an entry is both lent and parked, or a key's counts differ from its entries. While keys are not
    /// counted, each one's entries must be with its `claimant`.
    pub fn check_invariants(&self, claimant: impl Fn(u16) -> Option<Handle>) {
        if self.waiting.is_none() {
            for (_, &(borrower, slot)) in self.lent.iter() {
                assert!(slot.is_none_or(|slot| claimant(slot) == Some(borrower)), "no key has changed hands");
            }
            return;
        }
        let mut recount = BTreeMap::<u16, (u32, u32)>::new();
        for (offset, &(_, slot)) in self.lent.iter() {
            assert!(!self.waiting().parked.contains_key(offset), "an entry is in one place");
            if let Some(slot) = slot {
                recount.entry(slot).or_default().0 += 1;
            }
        }
        for &slot in self.waiting().parked.values().flatten() {
            recount.entry(slot).or_default().1 += 1;
        }
        let kept: BTreeMap<_, _> =
            self.waiting().keys.iter().map(|(&slot, key)| (slot, (key.lent, key.parked))).collect();
        assert_eq!(kept, recount, "each key counts its lent and parked entries");
    }

    #[inline]
    fn unlend(&mut self, offset: Offset) -> Option<Handle> {
        let (borrower, slot) = self.lent.remove(offset)?;
        if let Some(waiting) = &mut self.waiting {
            waiting.update_key(slot, |key| key.lent -= 1);
            self.may_unpark |= self.key(slot).is_some_and(|key| key.lent == 0);
        }
        Some(borrower)
    }

    #[inline]
    fn key(&self, slot: Slot) -> Option<&Key> {
        self.waiting.as_ref()?.keys.get(&slot?)
    }
}
