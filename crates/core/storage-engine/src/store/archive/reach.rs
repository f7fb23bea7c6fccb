//! How far the archive reaches in each ledger of a generation that is still open.
//!
//! A takeover fences hundreds of generations at once, and each may have lived through dozens of groups. With this a
//! fence reads no index, unless an entry that is not known to be confirmed has left memory.

use std::collections::BTreeMap;

use ledger::{EntryId, Extent, Key, LedgerId};
use probe::Bug;

use super::slice::{Slice, raise};
use super::{Archive, lock};
use crate::store::answers::Tail;

#[derive(Clone, Debug, Default)]
pub(super) struct Reach {
    confirmed_ends: BTreeMap<LedgerId, Extent>,
    /// The archive has no entry from these on.
    ends: BTreeMap<LedgerId, EntryId>,
}

impl Reach {
    pub fn add(&mut self, slice: &Slice) {
        raise(&mut self.confirmed_ends, &slice.confirmed_ends);
        for run in slice.runs.iter().filter(|_| !probe::planted(Bug::FenceSkipsArchive)) {
            let end = self.ends.entry(run.ledger).or_default();
            *end = run.ids().end.max(*end);
        }
    }

    pub fn adds_nothing_to(&self, tail: &Tail) -> bool {
        self.ends.iter().all(|(&ledger, &end)| tail.first_lacking(ledger, 0..end).is_none())
    }
}

impl Archive {
    /// Gives `tail` the confirmed ends that are known without a transfer.
    pub fn raise_confirmed_ends(&self, key: Key, tail: &mut Tail) {
        let groups = lock(&self.groups);
        for (&ledger, &end) in groups.reaches.get(&key).into_iter().flat_map(|reach| &reach.confirmed_ends) {
            tail.raise_confirmed_end(ledger, end);
        }
    }

    /// Whether it is known without a transfer that [`Archive::complete_tail`] would add no entry.
    pub fn adds_nothing_to(&self, key: Key, tail: &Tail) -> bool {
        let groups = lock(&self.groups);
        !groups.generations.contains_key(&key)
            || groups.reaches.get(&key).is_some_and(|reach| reach.adds_nothing_to(tail))
    }

    /// Forgets the reaches of generations that will not be written again, unless that would mean waiting for a job.
    pub fn retire(&self, is_superseded: impl Fn(Key) -> bool) {
        if let Ok(mut groups) = self.groups.try_lock() {
            groups.reaches.retain(|&key, _| !is_superseded(key));
        }
    }
}
