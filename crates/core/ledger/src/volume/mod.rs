//! Merging old generations, so that a shard keeps few records however long its history is.
//!
//! A *volume* is a closed generation that replaces adjacent ones, its *sources*. Each of its ledgers holds the sources'
//! entries end to end, and one more holds the [pages](page) that say where each original ledger began. It has a number
//! of its own, which a roll leaves out, so the lineage, repair and the rebuild treat it like any other generation.
//!
//! 1. A roll's swap records it as a *draft*. The sources are not trimmed from then on.
//! 2. Each seat's node pulls its share from the sources' holders, reads it back, and *vouches* for it in the record.
//! 3. Once all have, the same owner's next roll puts it in force, unless one of those nodes has restarted.
//! 4. The sources are deleted when a later generation's contents are confirmed, which no longer list them.
//!
//! So every entry has all its copies throughout, and whoever lists a source finds it whole. See `journal/merges.md`.

pub mod page;
mod plan;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use probe::Bug;

pub use self::plan::Policy;
pub use crate::record::{Part, Source, Volume};
use crate::{
    ClosedGeneration, EntryId, Extent, GenerationId, Holder, LedgerId, Ranges, Replication, SeatSet,
};

/// About what an original ledger adds to its page.
const PART_BYTES: u64 = 3;

impl ClosedGeneration {
    /// The generations in which its entries were confirmed. A shard's history is in this order.
    pub fn stands_for(&self) -> RangeInclusive<GenerationId> {
        self.volume.as_ref().map_or(self.id..=self.id, |volume| volume.first..=volume.last)
    }

    /// The last of [those](Self::stands_for).
    pub fn last(&self) -> GenerationId {
        *self.stands_for().end()
    }

    /// What its seats are to copy, if it is a draft.
    pub fn sources(&self) -> &[Source] {
        self.volume.as_ref().map_or(&[], |volume| &volume.sources)
    }

    /// Whether it is a volume that is not in force yet. Nobody reads or repairs such a one.
    pub fn is_draft(&self) -> bool {
        !self.sources().is_empty()
    }

    /// Takes everything from the store's record but its ledgers and its way to the bucket, because the read may be older
    /// than those. It may even show a volume as the draft that it was, and is then ignored. Returns whether other entries are now lost.
    pub fn refresh(&mut self, read: Self) -> bool {
        if read.is_draft() {
            return false;
        }
        let has_lost_others = read.lost != self.lost;
        let was_on_disks = self.is_on_disks();
        let archived = self.archived.or(read.archived);
        *self = Self { ledgers: std::mem::take(&mut self.ledgers), archived, ..read };
        if !was_on_disks {
            self.leave_disks();
        }
        has_lost_others
    }

    /// The size of its ledgers together.
    pub fn bytes(&self) -> u64 {
        self.ledgers.bytes()
    }

    /// The record that puts this draft in force, once every seat has vouched for it.
    pub fn completed(&self) -> Option<Self> {
        let needed = if probe::planted(Bug::MergeOnOneVouch) { 1 } else { self.seats.len() };
        let mut complete = (self.vouched.len() >= needed).then(|| self.clone())?;
        complete.vouched = SeatSet::EMPTY;
        complete.volume.as_mut()?.sources = Vec::new();
        Some(complete)
    }

    /// The same entries, and every ledger whose page is among them. Nothing else says which IDs its messages had.
    pub fn with_unindexed(&self, mut lost: Ranges) -> Ranges {
        for page in lost.get(&LedgerId::INDEX).cloned().into_iter().flatten().flatten() {
            let ledger = LedgerId(page as u32);
            if let Some(extent) = self.ledgers.get(ledger) {
                lost.insert(ledger, std::iter::once(0..extent.entries).collect());
            }
        }
        lost
    }

    /// Where each of a draft's sources has its entries of `ledger` go, in their order.
    pub fn places(&self, ledger: LedgerId) -> impl Iterator<Item = Range<EntryId>> {
        self.sources().iter().scan(0, move |end, source| {
            let start = *end;
            *end += source.ledgers.get(ledger).map_or(0, |extent| extent.entries);
            Some(start..*end)
        })
    }

    /// How many generations with entries it stands for.
    pub fn originals(&self) -> u64 {
        self.volume.as_ref().map_or(1, |volume| volume.originals)
    }

    /// The last original ledger within this one, if that is known without a page.
    pub fn newest_part(&self, ledger: LedgerId) -> Option<Part> {
        match &self.volume {
            Some(volume) => volume.newest.get(&ledger).copied(),
            None => Some(Part { generation: self.id, entries: self.ledgers.get(ledger)?.entries }),
        }
    }
}

/// The draft that merges these records of a shard's `history`. The roll gives it its number and its tenure.
pub fn draft(history: &[ClosedGeneration], merged: Range<usize>, seats: Vec<Holder>) -> ClosedGeneration {
    let (sources, later) = (&history[merged.clone()], &history[merged.end..]);
    let (first, last) = (&sources[0], &sources[sources.len() - 1]);
    let mut ledgers = BTreeMap::<LedgerId, Extent>::new();
    let mut parts = 0;
    for (ledger, extent) in sources.iter().flat_map(|source| source.ledgers.iter()) {
        let sum = ledgers.entry(ledger).or_default();
        *sum = Extent { entries: sum.entries + extent.entries, bytes: sum.bytes + extent.bytes };
        parts += 1;
    }
    let index_bytes = ledgers.remove(&LedgerId::INDEX).unwrap_or_default().bytes + parts * PART_BYTES;
    let mut newest = BTreeMap::new();
    for &ledger in ledgers.keys().filter(|ledger| later.iter().all(|it| !it.ledgers.contains(**ledger))) {
        let source = sources.iter().rfind(|source| source.ledgers.contains(ledger));
        newest.extend(source.and_then(|source| source.newest_part(ledger)).map(|part| (ledger, part)));
    }
    let pages = ledgers.keys().last().map_or(0, |highest| u64::from(highest.0) + 1);
    ledgers.insert(LedgerId::INDEX, Extent { entries: pages, bytes: index_bytes });
    let volume = Volume {
        first: *first.stands_for().start(),
        last: last.last(),
        originals: sources.iter().map(ClosedGeneration::originals).sum(),
        newest,
        sources: sources.iter().map(Source::of).collect(),
    };
    ClosedGeneration {
        id: GenerationId::default(),
        tenure: Default::default(),
        closed_at: sources.iter().map(|source| source.closed_at).fold(last.closed_at, Ord::max),
        seats: seats.into_iter().map(Some).collect(),
        extra_holders: Vec::new(),
        ledgers: ledgers.into(),
        repairs: Vec::new(),
        vouched: SeatSet::EMPTY,
        lost: Ranges::new(),
        released: BTreeMap::new(),
        format: last.format,
        volume: Some(volume.into()),
        archived: None,
    }
}

/// Divides a shard's records into its history, oldest first, and the *leftovers*: drafts, and what a volume has replaced.
pub fn sort_out(records: Vec<ClosedGeneration>) -> (Vec<ClosedGeneration>, Vec<ClosedGeneration>) {
    let is_draft = |record: &ClosedGeneration| record.is_draft() && !probe::planted(Bug::DraftIsHistory);
    let volumes = records.iter().filter(|record| record.volume.is_some() && !is_draft(record));
    let volumes: Vec<_> = volumes.map(|volume| (volume.id, volume.stands_for())).collect();
    let is_replaced = |record: &ClosedGeneration| {
        volumes.iter().any(|(id, covered)| record.id < *id && covered.contains(&record.last()))
    };
    let (leftovers, mut history): (Vec<_>, Vec<_>) =
        records.into_iter().partition(|record| is_draft(record) || is_replaced(record));
    history.sort_by_key(ClosedGeneration::last);
    (history, leftovers)
}

/// Whether an owner may have its leftovers deleted. Until its generation `is_described`, a rebuild could go by older
/// contents, which list a volume's sources.
pub fn may_delete_leftovers(is_described: bool) -> bool {
    is_described || probe::planted(Bug::DropSourcesAtOnce)
}

/// Whether a record's trims must wait: it is being copied into the `draft`, or it is a volume whose sources may still have
/// records, which would count again without it.
pub fn must_keep(record: &ClosedGeneration, draft: Option<&ClosedGeneration>, has_leftovers: bool) -> bool {
    draft.is_some_and(|draft| draft.stands_for().contains(&record.last()))
        || (has_leftovers && record.volume.is_some() && !probe::planted(Bug::TrimVolumeFirst))
}

/// Where the record with this number is in a shard's history.
pub fn place_in(history: &[ClosedGeneration], id: GenerationId) -> Option<usize> {
    let unmerged = history.binary_search_by_key(&id, ClosedGeneration::last).ok();
    let unmerged = unmerged.filter(|&index| history[index].id == id);
    unmerged.or_else(|| history.iter().position(|record| record.id == id))
}

impl Source {
    fn of(record: &ClosedGeneration) -> Self {
        let ClosedGeneration { id, tenure, seats, extra_holders, ledgers, .. } = record.clone();
        Self { id, tenure, seats, extra_holders, ledgers }
    }

    /// The nodes that should have this entry.
    pub fn holders_of(
        &self,
        replication: Replication,
        ledger: LedgerId,
        entry: EntryId,
    ) -> impl Iterator<Item = &Holder> {
        replication.holders_of(&self.seats, ledger, entry).chain(&self.extra_holders)
    }

    /// Whether it has pages of its own.
    pub fn is_volume(&self) -> bool {
        self.ledgers.contains(LedgerId::INDEX)
    }
}
