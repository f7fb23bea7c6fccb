//! Reading a few entries from each of many ledgers. Those that were written at about the same time lie in the same few
//! chunks, so neighbours share a transfer. See `journal/feeds.md`.

use std::collections::BTreeSet;

use super::Archive;
use super::groups::View;
use super::slice::{Run, Slice};
use crate::disk::{Access, Disk};
use crate::error::Result;
use crate::store::harvest::Harvest;

impl Archive {
    /// Adds the missing entries that the chunks have intact.
    pub fn complete_harvest(&self, disk: &dyn Disk, harvest: &mut Harvest, access: Access) -> Result<()> {
        self.despite_rewrites(harvest.key, |views| {
            self.search(disk, views, harvest, access)?;
            Ok(((), harvest.is_complete()))
        })
    }

    /// A generation can have hundreds of groups. They are in the order of time, unless repair or a rewrite has made them.
    /// So this closes in on the likely ones, and tries all the others last.
    fn search(&self, disk: &dyn Disk, views: &[View], harvest: &mut Harvest, access: Access) -> Result<()> {
        let mut untried: BTreeSet<_> = (0..views.len()).collect();
        let (mut likely, mut neighbour) = (0..views.len(), None);
        while let Some(&first) = untried.first().filter(|_| !harvest.is_complete()) {
            let at_hand = || likely.clone().rfind(|&index| self.slice_at_hand(&views[index]).is_some());
            let guess = neighbour.take().or_else(at_hand).unwrap_or(likely.start.midpoint(likely.end));
            let index = if untried.contains(&guess) { guess } else { first };
            untried.remove(&index);

            let (view, slice) = (&views[index], self.slice(disk, &views[index])?);
            let runs = runs_for(harvest, view, &slice);
            let is_close = !runs.is_empty();
            self.read_runs(disk, view, runs, access, |entry| harvest.offer_copy(entry));
            match is_before_missing(&slice, harvest) {
                Some(true) => (likely.start, neighbour) = (index + 1, is_close.then_some(index + 1)),
                Some(false) => (likely.end, neighbour) = (index, index.checked_sub(1).filter(|_| is_close)),
                None => {}
            }
        }
        Ok(())
    }
}

fn runs_for<'a>(harvest: &Harvest, view: &View, slice: &'a Slice) -> Vec<&'a Run> {
    let covering = harvest.missing().flat_map(|(ledger, id)| slice.covering(ledger, id));
    let mut runs: Vec<_> = covering.filter(|run| view.part.is_live(run)).collect();
    runs.sort_unstable_by_key(|run| (run.chunk, run.offset));
    runs.dedup_by_key(|run| (run.chunk, run.offset));
    runs
}

/// Whether the slice's entries are older than the missing ones, if it has any of their ledgers.
fn is_before_missing(slice: &Slice, harvest: &Harvest) -> Option<bool> {
    harvest.missing().find_map(|(ledger, id)| {
        let run = slice.runs.get(slice.runs.partition_point(|run| run.ledger < ledger))?;
        (run.ledger == ledger).then_some(run.first < id)
    })
}
