//! What a chain knows of the original ledgers inside its [volumes](ledger::volume).
//!
//! Offsets and reads need none of this. Only an id does, since it names the generation in which its entry was confirmed.
//! So whoever translates between the two must first see that the chain does not [lack](Chain::lacks) the page. What a page
//! says stays true through later merges, and it is forgotten only by [`Chain::forget_pages`].

use std::collections::BTreeSet;
use std::ops::Range;

use ledger::log::Log;
use ledger::volume::Part;
use ledger::{ClosedGeneration, GenerationId, LedgerId};

use super::chain::{Chain, LedgerStart, Offset};
use super::links::Link;
use super::page::{Original, Page, Spot};

/// A stored page is kept in pieces of so many ledgers, and only the pieces that are needed.
const PIECE_PARTS: usize = if probe::ENABLED { 2 } else { 256 };

impl Chain {
    /// The volume whose page must be read before `spot` is translated, if any must.
    pub fn lacks(&self, spot: Spot) -> Option<GenerationId> {
        let link = self.links.at(self.link_at(spot)?);
        (link.is_volume() && self.page_with(spot).is_none()).then_some(link.stored_in)
    }

    /// No entry from here on is in a volume.
    pub fn merged_end(&self) -> Offset {
        self.links.iter().rfind(|link| link.is_volume()).map_or(0, |link| link.end)
    }

    /// Up to where the ids from `offset` on are sure to be known, if that one's is.
    pub fn known_end(&self, offset: Offset) -> Offset {
        self.page_with(Spot::Offset(offset))
            .map_or_else(|| self.link_of(offset).end, |page| page.offsets().end)
    }

    /// The original ledger at `spot`, which lies in the volume of the link at `index`.
    #[cold]
    pub(super) fn original_in_volume(&self, index: usize, spot: Spot) -> Original {
        match (self.page_with(spot), spot) {
            (Some(page), _) => page.original_at(spot),
            (None, Spot::Generation(generation)) if probe::planted(probe::Bug::RequestWithoutPage) => {
                Original { generation, offsets: self.first_of(index)..self.links.at(index).end }
            }
            (None, _) => panic!("{spot:?} is translated without its page, in {self:?}"),
        }
    }

    /// The original ledgers that are known, in order.
    pub(super) fn originals(&self) -> Vec<Original> {
        let unmerged = self.links.iter().enumerate().filter(|(_, link)| !link.is_volume());
        let unmerged = unmerged.map(|(index, link)| Original {
            generation: link.generation,
            offsets: self.first_of(index)..link.end,
        });
        let paged =
            self.pages.iter().flat_map(|page| (0..page.ledgers.len()).map(|index| page.original(index)));
        let mut all: Vec<_> =
            unmerged.chain(paged.filter(|it| it.offsets.start >= self.base().offset)).collect();
        all.sort_by_key(|original| original.generation);
        all.dedup_by_key(|original| original.generation);
        all
    }

    /// Notes that its last link, which is a volume's, ends with this part.
    pub(super) fn add_newest_part(&mut self, part: Part) {
        let last = self.links.at(self.links.len() - 1);
        self.pages.reserve_exact(1);
        self.pages.push(Page::new(part.generation..=last.generation, last.end - part.entries, &[part]));
    }

    /// Takes what is `wanted` of its page in a volume. Without `parts`, an operator has given up the page and its entries.
    /// Returns false if the page is not that of the chain's ledger.
    pub fn add_page(
        &mut self,
        volume: GenerationId,
        parts: Option<&[Part]>,
        wanted: &BTreeSet<Spot>,
    ) -> bool {
        let Some(index) = self.links.iter().position(|link| link.stored_in == volume) else { return true };
        let (link, mut start) = (self.links.at(index), self.first_of(index));
        let nameless = if parts.is_none() { self.parts_without_a_page(index) } else { Vec::new() };
        let parts = parts.unwrap_or(&nameless);
        if parts.iter().map(|part| u128::from(part.entries)).sum::<u128>() != u128::from(link.end - start) {
            return false;
        }
        let mut first = self.generation_after(index);
        for piece in parts.chunks(PIECE_PARTS) {
            let mut page = Page::new(first..=piece[piece.len() - 1].generation, start, piece);
            start = page.offsets().end;
            if start == link.end {
                page.generations = first..=link.generation;
            }
            first = page.generations.end().next();
            if wanted.iter().any(|&spot| page.has(spot)) {
                self.pages.push(page);
            }
        }
        true
    }

    /// What stands for a page that has been given up. The chain's newest ledger keeps its place, since a successor knows that
    /// from the volume's record, and would take any other [anchor](Self::anchor) for a sign of a missing ledger.
    fn parts_without_a_page(&self, index: usize) -> Vec<Part> {
        let (link, start) = (self.links.at(index), self.first_of(index));
        let Some(newest) = self.anchor().filter(|_| index + 1 == self.links.len()) else {
            return vec![Part { generation: link.generation, entries: link.end - start }];
        };
        let parts = [
            Part { generation: self.generation_after(index), entries: newest.offset - start },
            Part { generation: newest.generation, entries: link.end - newest.offset },
        ];
        parts.into_iter().filter(|part| part.entries > 0).collect()
    }

    /// Whether it has all of its entries that go into the draft, or has let go of them all.
    pub fn may_fold(&self, draft: &ClosedGeneration, ledger: LedgerId) -> bool {
        let links = self.links_in(draft);
        let entries = self.first_of(links.end) - self.first_of(links.start);
        self.base().generation > draft.last()
            || entries == draft.ledgers.get(ledger).map_or(0, |it| it.entries)
    }

    /// Where it would begin without its first `count` links, or without as many of them as a [merge](Log::merging) allows.
    pub fn base_without(&self, count: usize, log: &impl Log) -> Option<LedgerStart> {
        let draft = log.merging().filter(|_| !probe::planted(probe::Bug::TrimInsideMerge));
        let merged = draft.map(|draft| self.links_in(draft)).unwrap_or_default();
        let gone = if merged.contains(&count) { merged.start } else { count };
        let base = self.links.at(gone.checked_sub(1)?).next_start();
        // The volume's ledger goes only once the base is beyond all that it stands for.
        let beyond =
            draft.filter(|_| !merged.is_empty() && count >= merged.end).map(|draft| draft.last().next());
        Some(LedgerStart { generation: base.generation.max(beyond.unwrap_or_default()), ..base })
    }

    /// Makes one link of those that the volume replaces. It forgets no id.
    pub fn fold(&mut self, volume: &ClosedGeneration) {
        let indices = self.links_in(volume);
        let replaced = Vec::from_iter(self.links.within(indices.clone()));
        let Some(&last) = replaced.last() else { return };
        let mut index = indices.start;
        for run in replaced.chunk_by(|one, next| !one.is_volume() && !next.is_volume()) {
            if !run[0].is_volume() {
                let is_last = index + run.len() == indices.end;
                let until = if is_last { volume.last() } else { run[run.len() - 1].generation };
                self.pages.push(Page {
                    generations: self.generation_after(index)..=until,
                    start: self.first_of(index),
                    ledgers: run.iter().map(|link| (link.generation, link.end)).collect(),
                    is_fresh: false,
                });
            }
            index += run.len();
        }
        if last.is_volume() && last.generation < volume.last() {
            self.pages.push(Page::new(last.generation.next()..=volume.last(), last.end, &[]));
        }
        let bytes = replaced.iter().map(|link| link.bytes).sum();
        let newest = replaced.iter().map(|link| link.newest).fold(last.newest, Ord::max);
        let link = Link { generation: volume.last(), stored_in: volume.id, end: last.end, bytes, newest };
        self.links.replace(indices, Some(link));
    }

    /// Whether it has a page other than that of its last entry, which always stays.
    #[inline]
    pub fn has_spare_pages(&self) -> bool {
        self.pages.len() > usize::from(self.links.last().is_some_and(|link| link.is_volume()))
    }

    /// Forgets each page that has none of these spots and none of these offsets, unless it has only just been read.
    pub fn forget_pages(&mut self, spots: &[Spot], offsets: &[Range<Offset>]) {
        let first = self.base().generation;
        let mut last =
            self.links.last().filter(|link| link.is_volume()).map(|link| Spot::Offset(link.end - 1));
        self.pages.retain_mut(|page| {
            let own = page.offsets();
            let overlaps = |other: &Range<Offset>| other.start.max(own.start) < other.end.min(own.end);
            let is_needed = last.take_if(|last| page.has(*last)).is_some()
                || spots.iter().any(|&spot| page.has(spot))
                || offsets.iter().any(overlaps);
            std::mem::take(&mut page.is_fresh) || (is_needed && first <= *page.generations.end())
        });
        self.pages.shrink_to_fit();
    }

    /// The newest is the likeliest, since a reader moves on.
    fn page_with(&self, spot: Spot) -> Option<&Page> {
        self.pages.iter().rfind(|page| page.has(spot))
    }

    /// The index of the link at `spot`, or of the first one after it. `None` if that lies outside the chain.
    pub(super) fn link_at(&self, spot: Spot) -> Option<usize> {
        let index = match spot {
            Spot::Offset(offset) if offset >= self.base().offset => {
                self.links.partition_point(|link| link.end <= offset)
            }
            Spot::Generation(generation) if generation >= self.base().generation => {
                self.links.partition_point(|link| link.generation < generation)
            }
            Spot::Offset(_) | Spot::Generation(_) => return None,
        };
        (index < self.links.len()).then_some(index)
    }

    /// The first generation after the link before the one at `index`.
    pub(super) fn generation_after(&self, index: usize) -> GenerationId {
        index.checked_sub(1).map_or(self.base().generation, |before| self.links.at(before).generation.next())
    }

    fn links_in(&self, volume: &ClosedGeneration) -> Range<usize> {
        let (first, last) = volume.stands_for().into_inner();
        self.links.partition_point(|link| link.generation < first)
            ..self.links.partition_point(|link| link.generation <= last)
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Extent, WallTime};

    use super::*;

    #[test]
    fn a_page_that_is_given_up_leaves_the_anchor_that_a_successor_expects() {
        let [newest, last, volume] = [21, 25, 30].map(|number| GenerationId::new(0, number));
        for entries in [4, 37] {
            let loaded = || {
                let mut chain = Chain::default();
                chain.extend(last, Extent { entries: 37, bytes: 37 }, WallTime(0));
                chain.links.last_mut().unwrap().stored_in = volume;
                chain.add_newest_part(Part { generation: newest, entries });
                chain
            };
            let mut chain = loaded();
            assert!(chain.add_page(volume, None, &[Spot::Offset(0)].into()));
            assert_eq!(chain.lacks(Spot::Offset(0)), None);
            assert_eq!(chain.anchor(), Some(LedgerStart { generation: newest, offset: 37 - entries }));
            assert!(loaded().agrees_with(chain.anchor().unwrap()));
        }
    }
}
