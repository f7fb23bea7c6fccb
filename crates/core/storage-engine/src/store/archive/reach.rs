//! How far the archive reaches in each ledger of a generation that is still open.
//!
//! A takeover fences hundreds of generations at once, and each may have lived through dozens of groups. With this a
//! fence reads no index, unless an entry that is not known to be confirmed has left memory.

use std::collections::BTreeMap;

use ledger::{EntryId, Extent, LedgerId};
use probe::Bug;

use super::slice::{Slice, raise};
use crate::store::answers::Tail;

#[derive(Clone, Debug, Default)]
pub(super) struct Reach {
    pub confirmed_ends: BTreeMap<LedgerId, Extent>,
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
