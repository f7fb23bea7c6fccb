//! Making the [pages](ledger::volume::page) of a draft. A source that is a volume has pages of its own, which must be read
//! first, and only a few pages' worth of those are in memory at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ledger::reconcile::Gap;
use ledger::volume::page;
use ledger::{ClosedGeneration, Entry, EntryId, LedgerId, Payload};

const BATCH_PAGES: u64 = 64;

#[derive(Debug, Default)]
pub(super) struct Pages {
    wanted: VecDeque<Range<EntryId>>,
    batch: Range<EntryId>,
    /// The sources' pages for that batch, by the source's place and the page's number.
    read: BTreeMap<(usize, EntryId), Payload>,
}

impl Pages {
    pub fn want(&mut self, pages: Range<EntryId>) {
        let starts = pages.clone().step_by(BATCH_PAGES as usize);
        self.wanted.extend(starts.map(|start| start..pages.end.min(start + BATCH_PAGES)));
    }

    /// What to read from which source for the next batch, unless no page is left to make.
    pub fn begin_batch(&mut self, draft: &ClosedGeneration) -> Option<impl Iterator<Item = (usize, Gap)>> {
        self.batch = self.wanted.pop_front()?;
        Some(draft.sources().iter().enumerate().filter_map(|(place, source)| {
            let entries = self.batch.start..self.batch.end.min(source.ledgers.get(LedgerId::INDEX)?.entries);
            (!entries.is_empty()).then_some((place, Gap { ledger: LedgerId::INDEX, entries }))
        }))
    }

    /// Takes pages of the source at this place.
    pub fn take(&mut self, source: usize, pages: impl Iterator<Item = Entry>) {
        self.read.extend(pages.map(|page| ((source, page.id), page.payload)));
    }

    /// Each page of the batch, unless one that it is made from could not be read.
    pub fn finish_batch(&mut self, draft: &ClosedGeneration) -> Vec<(EntryId, Option<Payload>)> {
        let made = std::mem::take(&mut self.batch).map(|number| (number, self.make(number, draft))).collect();
        self.read.clear();
        made
    }

    fn make(&self, number: EntryId, draft: &ClosedGeneration) -> Option<Payload> {
        page::merge(draft, LedgerId(number as u32), |place| self.read.get(&(place, number)))
    }
}
