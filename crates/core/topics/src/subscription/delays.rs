//! The entries of a Shared or Key_Shared subscription that wait for their time.
//!
//! They have a [`Fetcher`] of their own, so that undelayed entries never wait for a read of theirs. Their memory comes
//! out of one budget for the lane, which the subscriptions that have delays share equally.

use std::collections::{BTreeMap, BTreeSet};

use ledger::WallTime;

use super::delay_index::DelayIndex;
use super::fetch::Fetcher;
use super::sharing::Slot;
use crate::entries::Offset;
use crate::settings::TopicTuning;
use crate::shared::TopicStats;

/// Due entries that are this close together on average share their reads well enough.
const DENSE_GAP: u64 = 16;

/// What a subscription has only while some of its entries are delayed.
#[derive(Debug, Default)]
pub struct Delays {
    pub index: DelayIndex,
    /// Entries that are due. They go in the topic's order, so that neighbours share a read. Once the first has
    /// gone, no more are taken from the index until all have.
    pub due: BTreeMap<Offset, Slot>,
    /// Set while `due` is being filled with what was due by this time. The further behind a subscription is, the more
    /// it gathers, and the more each read brings. So it catches up although it has only one read at a time.
    pub gathering: Option<WallTime>,
    /// When `due` last began to fill.
    pub gathered_at: WallTime,
    /// Those that have gone on to be lent or parked, until they are acked.
    pub released: BTreeSet<Offset>,
    /// Reads for the index, and for the entries that are due.
    pub fetcher: Fetcher,
    /// How much of the lane's budget it has been charged.
    pub charged: usize,
}

impl Delays {
    /// About how many entries wait for their time.
    pub fn len(&self) -> u64 {
        self.index.len()
    }

    /// How much of the lane's budget it holds.
    pub fn charged(&self) -> usize {
        self.charged
    }

    /// The oldest entry that is due and has not been sent.
    pub fn oldest_due(&self) -> Option<Offset> {
        self.due.keys().next().copied()
    }

    /// Whether an entry may be due that has not been sent.
    pub fn is_behind(&self, now: WallTime) -> bool {
        !self.due.is_empty() || self.index.next_due().is_some_and(|due| due <= now)
    }

    /// Forgets an entry that is acked. The index keeps it until it is due, since it cannot find an entry by offset.
    pub fn settle(&mut self, offset: Offset) {
        self.due.remove(&offset);
        self.released.remove(&offset);
    }

    /// Forgets the entries before `end`, which are acked.
    pub fn remove_before(&mut self, end: Offset) {
        self.index.remove_before(end);
        self.due = self.due.split_off(&end);
    }

    /// Panics if the index contradicts itself.
    pub fn check_invariants(&self) {
        self.index.check_invariants();
    }

    /// The due entry that goes next.
    pub fn first_due(&self) -> Option<(Offset, Slot)> {
        self.due.first_key_value().map(|(&offset, &slot)| (offset, slot))
    }

    /// Whether the due entries had better be sent than wait for a read that finds more.
    pub fn is_due_dense(&self) -> bool {
        let ends = self.due.keys().next().zip(self.due.keys().next_back());
        ends.is_some_and(|(first, last)| last - first < DENSE_GAP * self.due.len() as u64)
    }

    /// How much it may hold: an equal share, but no more than others have left over.
    pub fn allowance(&self, tuning: &TopicTuning, stats: &TopicStats) -> usize {
        let share = tuning.delayed_entries_max / stats.delaying_subscriptions.max(1);
        let held_by_others = stats.delayed_entries - self.charged;
        share.min(tuning.delayed_entries_max.saturating_sub(held_by_others).max(self.charged))
    }

    /// Forgets what is beyond its allowance, and brings the lane's total up to date.
    pub fn fit(&mut self, tuning: &TopicTuning, stats: &mut TopicStats) {
        self.index.shrink_to(self.allowance(tuning, stats).saturating_sub(self.due.len()));
        stats.delayed_entries -= self.charged;
        self.charged = self.index.weight() + self.due.len();
        stats.delayed_entries += self.charged;
    }
}
