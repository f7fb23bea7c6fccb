//! A budget, each holder's account in it, and the charges that make up an account.
//!
//! A [`Charge`] is kept inside the thing that it pays for and is refunded when that is dropped, so no total is
//! kept by hand and no way of losing a shard or a connection can leak. The counters are atomic only so that a
//! charge can be dropped on any thread. Reading an account's room takes no lookup.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// A holder may hold this many times what is free.
const SHARE_OF_FREE: usize = 3;

#[derive(Debug)]
struct Totals {
    limit: usize,
    /// All that is charged.
    used: AtomicUsize,
    /// The same, but counting no account for more than the largest share. A holder can come to hold more, by
    /// a takeover of its stored state, and that must not take the others' room away.
    within_shares: AtomicUsize,
}

impl Totals {
    fn share_max(&self) -> usize {
        self.limit / (SHARE_OF_FREE + 1) * SHARE_OF_FREE
    }
}

/// An amount of bytes or of sockets that holders share. `K` names a holder.
#[derive(Debug)]
pub struct Budget<K = String> {
    totals: Arc<Totals>,
    accounts: BTreeMap<K, Weak<Balance>>,
    /// Unused accounts are forgotten when there are this many, which keeps the cost of that constant.
    prune_at: usize,
}

impl<K: Ord> Budget<K> {
    /// A budget of which nothing is used.
    pub fn new(limit: usize) -> Self {
        let totals = Totals { limit, used: AtomicUsize::new(0), within_shares: AtomicUsize::new(0) };
        Self { totals: Arc::new(totals), accounts: BTreeMap::new(), prune_at: 0 }
    }

    /// The same budget with accounts of its own, so that one holder's demands of different kinds each get a share.
    pub fn with_new_accounts(&self) -> Self {
        Self { totals: Arc::clone(&self.totals), accounts: BTreeMap::new(), prune_at: 0 }
    }

    /// A holder's account. It lasts while a copy of it or a charge to it does.
    pub fn account<Q>(&mut self, holder: &Q) -> Account
    where
        Q: Ord + ToOwned<Owned = K> + ?Sized,
        K: Borrow<Q>,
    {
        if let Some(balance) = self.accounts.get(holder).and_then(Weak::upgrade) {
            return Account(balance);
        }
        if self.accounts.len() >= self.prune_at {
            self.accounts.retain(|_, balance| balance.strong_count() > 0);
            self.prune_at = self.accounts.len() * 2 + 16;
        }
        let balance = Arc::new(Balance { held: AtomicUsize::new(0), totals: Arc::clone(&self.totals) });
        self.accounts.insert(holder.to_owned(), Arc::downgrade(&balance));
        Account(balance)
    }

    /// What all holders hold together.
    #[inline]
    pub fn used(&self) -> usize {
        self.totals.used.load(Relaxed)
    }

    /// The size of the budget.
    pub fn limit(&self) -> usize {
        self.totals.limit
    }
}

#[derive(Debug)]
struct Balance {
    held: AtomicUsize,
    totals: Arc<Totals>,
}

/// One holder's part of a [`Budget`]. Its clones are the same account.
#[derive(Clone, Debug)]
pub struct Account(Arc<Balance>);

impl Account {
    /// The sum of its charges.
    pub fn held(&self) -> usize {
        self.0.held.load(Relaxed)
    }

    /// How much more it may take before it has its whole share. Whatever can wait asks this first.
    #[inline]
    pub fn room(&self) -> usize {
        let totals = &self.0.totals;
        let free = totals.limit.saturating_sub(totals.within_shares.load(Relaxed));
        // Whatever it takes is no longer free.
        free.saturating_mul(SHARE_OF_FREE).saturating_sub(self.held()) / (SHARE_OF_FREE + 1)
    }

    /// The most that any one of its charges should grow to, once it has taken `more`. That is all of its room while it
    /// holds nothing, and an ever smaller part as the room shrinks. So its largest charges stop first, and thousands
    /// of them come to equal parts with room to spare.
    #[inline]
    pub fn part_of_room(&self, more: usize) -> usize {
        let room = self.room();
        let left = room.saturating_sub(more) as f64;
        (left * left / (room + self.held()).max(1) as f64) as usize
    }

    /// Whether it would be beyond its share even if the budget were half as large again. Only what is owed can lead
    /// here. A client can claim to be returning, or ack what it was never sent, and this is where that ends.
    #[inline]
    pub fn is_overdrawn(&self) -> bool {
        let totals = &self.0.totals;
        let free = totals.limit.saturating_add(totals.limit / 2).saturating_sub(totals.used.load(Relaxed));
        self.held() > free.saturating_mul(SHARE_OF_FREE) && self.room() == 0
    }

    /// Whether its share has room for `more`.
    pub fn admits(&self, more: usize) -> bool {
        more <= self.room()
    }

    /// Charges for new demand, if its share has room for it.
    pub fn try_charge(&self, amount: usize) -> Option<Charge> {
        self.admits(amount).then(|| self.charge(amount))
    }

    /// Charges for what is owed, whether or not there is room.
    pub fn charge(&self, amount: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), amount: 0 };
        charge.set(amount);
        charge
    }

    fn replace(&self, old: usize, new: usize) {
        // Wrapping makes one addition serve for both directions.
        let change = new.wrapping_sub(old);
        let totals = &self.0.totals;
        let before = self.0.held.fetch_add(change, Relaxed);
        let after = before.wrapping_add(change);
        let change_within_share = after.min(totals.share_max()).wrapping_sub(before.min(totals.share_max()));
        totals.used.fetch_add(change, Relaxed);
        totals.within_shares.fetch_add(change_within_share, Relaxed);
    }
}

/// An amount that an [`Account`] holds until this is dropped.
#[derive(Debug)]
#[must_use = "a charge is refunded when it is dropped"]
pub struct Charge {
    account: Account,
    amount: usize,
}

impl Charge {
    /// Who pays.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// How much.
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Changes the amount, whether or not there is room.
    #[inline]
    pub fn set(&mut self, amount: usize) {
        if amount != self.amount {
            self.account.replace(self.amount, amount);
            self.amount = amount;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(account: &Account) -> Vec<Charge> {
        std::iter::from_fn(|| account.try_charge(1)).collect()
    }

    #[test]
    fn each_greedy_holder_leaves_a_quarter_of_what_it_found() {
        let mut budget = Budget::<String>::new(1024);
        let charges = ["a", "b", "c"].map(|holder| fill(&budget.account(holder)));
        assert_eq!(charges.each_ref().map(Vec::len), [768, 192, 48]);
        drop(charges);
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn what_is_owed_overdraws_only_the_holder_that_has_far_more_than_its_share() {
        let mut budget = Budget::<String>::new(1024);
        let is_overdrawn_with = |account: Account, held| account.charge(held).account().is_overdrawn();
        assert_eq!([1152, 1153].map(|held| is_overdrawn_with(budget.account("a"), held)), [false, true]);

        let _others = [budget.account("a").charge(1152), budget.account("b").charge(288)];
        let small = budget.account("c").charge(10);
        assert_eq!((small.account().room(), small.account().is_overdrawn()), (0, false));
    }

    #[test]
    fn a_holder_that_is_charged_more_than_the_whole_budget_leaves_the_others_their_room() {
        let mut budget = Budget::<String>::new(1024);
        let inherited = budget.account("a").charge(5000);
        assert!(inherited.account().is_overdrawn());
        assert_eq!(fill(&budget.account("b")).len(), 192);
    }

    #[test]
    fn accounts_that_nobody_uses_are_forgotten() {
        let mut budget = Budget::<String>::new(1024);
        let kept = budget.account("kept").charge(7);
        for holder in 0..10_000 {
            budget.account(holder.to_string().as_str());
        }
        assert!(budget.accounts.len() < 100);
        assert_eq!(budget.account("kept").held(), kept.amount());
    }
}
