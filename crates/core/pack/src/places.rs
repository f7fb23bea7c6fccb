//! Finding the generation whose packs have an entry of a volume.
//!
//! A ledger's [page](ledger::volume::page) says so, but has a part for each of thousands of generations, and a gather asks
//! about a thousand ledgers. So what the pages say of a few neighbouring generations, a *section*, is kept by itself.

use std::ops::Range;
use std::sync::Arc;

use futures_util::{FutureExt, StreamExt, stream};
use ledger::archive::Name;
use ledger::volume::page;
use ledger::{EntryId, LedgerId, Payload};
use probe::Bug;

use crate::archive::{Archive, lock};
use crate::bucket::Bucket;
use crate::cache::Key;
use crate::error::{Error, Result};
use crate::names;

/// How many generations a section has.
const SECTION_ORIGINALS: usize = if probe::ENABLED { 2 } else { 32 };
/// How many pages one gather or merge reads at a time.
pub(crate) const PAGES_AT_ONCE: usize = 64;
/// About what a ledger's section takes in the cache beside its ends.
const SECTION_OVERHEAD_BYTES: u64 = 256;

/// Where a stretch of a ledger is: the generation whose packs have it, and which of the ledger's entries those are.
pub(crate) type Original = (Name, Range<EntryId>);

/// Where a ledger of a volume begins in each generation of one section, and where it ends in the last.
type Section = Vec<EntryId>;

impl<B: Bucket> Archive<B> {
    /// The generation whose packs have the first of these entries, and which of its own entries they are.
    pub(crate) async fn locate(
        &self,
        name: Name,
        ledger: LedgerId,
        entries: Range<EntryId>,
    ) -> Result<Original> {
        let originals = self.originals(name, ledger).await?;
        let found = originals.into_iter().find(|(_, place)| place.contains(&entries.start));
        let (original, place) = found.ok_or_else(|| self.lacks(name, ledger, entries.start))?;
        Ok((original, within(&place, &entries)))
    }

    /// The same for each of these, which are likely to lie near one another. The list ends early at a failure.
    pub(crate) async fn locate_all(
        &self,
        name: Name,
        wanted: &[(LedgerId, Range<EntryId>)],
    ) -> Result<Vec<Original>> {
        if !name.is_index {
            return Ok(wanted.iter().map(|(_, entries)| (name, entries.clone())).collect());
        }
        let first = self.locate(name, wanted[0].0, wanted[0].1.clone()).await?;
        let head = self.cached_head(name).await?;
        let number =
            head.originals.partition_point(|original| original.last < first.0.last) / SECTION_ORIGINALS;
        let originals = &head.originals[number * SECTION_ORIGINALS..];
        let locate = |(ledger, entries): (LedgerId, Range<EntryId>)| async move {
            let starts = self.section(name, number, ledger).await.ok()?;
            let index = starts.partition_point(|&start| start <= entries.start);
            if !(1..starts.len()).contains(&index) {
                return self.locate(name, ledger, entries).await.ok();
            }
            Some((originals[index - 1], within(&(starts[index - 1]..starts[index]), &entries)))
        };
        let (mut all, others) = (vec![first], wanted[1..].to_vec());
        let mut others = stream::iter(others).map(locate).buffered(PAGES_AT_ONCE);
        while let Some(Some(next)) = others.next().await {
            all.push(next);
        }
        Ok(all)
    }

    async fn section(&self, name: Name, number: usize, ledger: LedgerId) -> Result<Arc<Section>> {
        let key = Key::Section(
            name,
            number,
            if probe::planted(Bug::SectionOfAnotherLedger) { LedgerId(1) } else { ledger },
        );
        let known = lock(&self.cache).get(&key);
        if let Some(fetch) = known {
            return fetch.await;
        }
        let (head, places) = (self.cached_head(name).await?, self.originals(name, ledger).await?);
        let start_of = |index: usize| {
            let earlier = head.originals.get(index).map_or(places.len(), |original| {
                places.partition_point(|(other, _)| other.last < original.last)
            });
            earlier.checked_sub(1).map_or(0, |last| places[last].1.end)
        };
        let first = number * SECTION_ORIGINALS;
        let starts = Arc::new(Section::from_iter((first..=first + SECTION_ORIGINALS).map(start_of)));
        let bytes = SECTION_OVERHEAD_BYTES + size_of_val(&starts[..]) as u64;
        let fetch = std::future::ready(Ok(starts.clone())).boxed().shared();
        lock(&self.cache).put(key, fetch, bytes);
        Ok(starts)
    }

    /// Each generation that has entries of the ledger, with their place in it.
    pub(crate) async fn originals(&self, name: Name, ledger: LedgerId) -> Result<Vec<Original>> {
        if !name.is_index || ledger == LedgerId::INDEX {
            return Ok(vec![(name, 0..EntryId::MAX)]);
        }
        probe::reached("archive: a read goes through an index");
        let head = self.cached_head(name).await?;
        let (mut later, mut originals, mut end) = (&head.originals[..], Vec::<Original>::new(), 0);
        for part in page::decode(&self.page(name, ledger).await?.bytes)? {
            later = &later[later.iter().take_while(|original| original.last < part.generation).count()..];
            let original = *later.first().ok_or_else(|| self.lacks(name, ledger, end))?;
            end += part.entries;
            match originals.last_mut() {
                // It is a volume that was merged on the disks.
                Some((last, place)) if *last == original => place.end = end,
                _ => originals.push((original, end - part.entries..end)),
            }
        }
        Ok(originals)
    }

    /// The page of one of a volume's ledgers.
    pub(crate) async fn page(&self, volume: Name, ledger: LedgerId) -> Result<Payload> {
        let span = page::span(volume.key.generation, ledger);
        Ok(self.read_own(volume, span.ledger, span.entries, 1).await?.remove(0))
    }

    pub(crate) fn lacks(&self, name: Name, ledger: LedgerId, entry: EntryId) -> Error {
        self.forget_head(name);
        Error::Lacks(names::head(name), ledger, entry)
    }
}

/// Those of a volume's `entries` that lie in this `place`, counted from its start.
fn within(place: &Range<EntryId>, entries: &Range<EntryId>) -> Range<EntryId> {
    entries.start - place.start..entries.end.min(place.end) - place.start
}
