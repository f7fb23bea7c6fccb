//! Reading a few entries from each of many ledgers. Those that were written at about the same time lie in the same few
//! chunks, so neighbours share a transfer. See `journal/feeds.md`.

use std::collections::BTreeSet;

use super::groups::View;
use super::slice::{Run, Slice};
use super::{Archive, lock};
use crate::disk::{Access, Disk};
use crate::error::Result;
use crate::store::harvest::Harvest;

/// A piece is read whole for this many runs.
const NEIGHBOURS_MIN: usize = 2;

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
            let others = self.reap_pieces(disk, view, &runs, access, harvest);
            self.read_runs(disk, view, others, access, |entry| harvest.offer_copy(entry));
            match is_before_missing(&slice, harvest) {
                Some(true) => (likely.start, neighbour) = (index + 1, is_close.then_some(index + 1)),
                Some(false) => (likely.end, neighbour) = (index, index.checked_sub(1).filter(|_| is_close)),
                None => {}
            }
        }
        Ok(())
    }

    /// Takes the runs that lie intact in a piece which is kept, or is worth reading whole. Returns the others.
    fn reap_pieces<'a>(
        &self,
        disk: &dyn Disk,
        view: &View,
        runs: &[&'a Run],
        access: Access,
        harvest: &mut Harvest,
    ) -> Vec<&'a Run> {
        let (size, mut others) = (self.settings.piece_bytes, Vec::new());
        let name_of = |run: &Run| (view.group, run.chunk, run.offset / size * size);
        for neighbours in runs.chunk_by(|a, b| name_of(a) == name_of(b)) {
            let name @ (.., offset) = name_of(neighbours[0]);
            let mut piece = lock(&self.pieces.0).get(&name).cloned();
            if piece.is_none() && neighbours.len() >= NEIGHBOURS_MIN {
                piece = self.fetch(disk, view, &Run { offset, bytes: size as u32, ..*neighbours[0] }, access);
                if let Some(piece) = &piece {
                    probe::reached("store: a gather keeps a piece");
                    lock(&self.pieces.0).put(name, piece.clone());
                }
            }
            let piece = piece.unwrap_or_default();
            for &run in neighbours {
                let bytes = piece.get((run.offset - offset) as usize..(run.end() - offset) as usize);
                let entries = run.decode(self.binding(view), piece.slice_ref(bytes.unwrap_or_default()), 0);
                let mut missing = run.entries;
                for entry in entries {
                    harvest.offer_copy(entry);
                    missing -= 1;
                }
                others.extend((missing > 0).then_some(run));
            }
        }
        others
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
