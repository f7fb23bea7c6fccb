//! A head's bytes: the format's version, the fields, and a CRC32C of both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use formats::PACK;
use ledger::archive::{Name, Pack};
use ledger::protocol::put;
use ledger::reconcile::Gap;
use ledger::{ClosedGeneration, EntryId, LedgerId, Ranges};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::names;

/// What the bucket has of one generation. It is written after all that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Its own, so that it is not believed under another.
    pub name: Name,
    /// The generation's record at the upload. That of an index lists no other ledger.
    pub record: ClosedGeneration,
    /// Together they hold each of that record's entries. If an entry is in several, the first counts.
    pub packs: Vec<Pack>,
    /// For an index: the generations whose packs hold the volume's entries, oldest first.
    pub originals: Vec<Name>,
}

/// A block's place among all those of its head.
pub(crate) type BlockNumber = u32;

/// Consecutive entries of one ledger, in one block. A head may have tens of thousands, so it is kept small.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub ledger: LedgerId,
    pub block: BlockNumber,
    first: EntryId,
    count: u32,
    /// How many entries that block has before them.
    before: u32,
}

impl Head {
    /// Where each entry is read from, in the order of the entries.
    pub(crate) fn runs(&self) -> Vec<Run> {
        let mut runs = Vec::new();
        for (block, listed) in (0..).zip(self.packs.iter().flat_map(|pack| &pack.blocks)) {
            let mut before = 0;
            for (ledger, entries) in &listed.entries {
                let count = (entries.end - entries.start) as u32;
                runs.push(Run { ledger: *ledger, block, first: entries.start, count, before });
                before += count;
            }
        }
        runs.sort_by_key(|run| run.ledger);
        // Only a pack that was written again, or in the place of another, is out of order.
        if !runs.is_sorted_by(|one, next| (one.ledger, one.entries().end) <= (next.ledger, next.first)) {
            let mut counting = BTreeMap::new();
            runs.into_iter().for_each(|run| add_unless_present(&mut counting, run));
            runs = counting.into_values().collect();
        }
        runs.shrink_to_fit();
        runs
    }

    /// The first of the record's entries that must be uploaded, and that no pack has.
    pub(crate) fn first_gap(&self, record: &ClosedGeneration) -> Option<Gap> {
        let mut listed = Ranges::new();
        for run in self.runs() {
            listed.entry(run.ledger).or_default().push(run.entries());
        }
        record.lacking(&listed).find(|gap| gap.ledger != LedgerId::CONTENTS)
    }

    /// Those that this record's ledgers are read from.
    pub fn packs_for(&self, record: &ClosedGeneration) -> Vec<&Pack> {
        let is_wanted = |run: &Run| run.ledger == LedgerId::INDEX || record.ledgers.contains_key(&run.ledger);
        let numbers: BTreeSet<_> = self.runs().into_iter().filter(is_wanted).map(|run| run.block).collect();
        let mut end = 0;
        let has_one = |pack: &&Pack| {
            end += pack.blocks.len() as BlockNumber;
            numbers.range(end - pack.blocks.len() as BlockNumber..end).next().is_some()
        };
        self.packs.iter().filter(has_one).collect()
    }

    /// This head as it must be to take another's place. Restore points may need ledgers that have been trimmed since that one
    /// was written, and only its packs have them.
    pub(crate) fn replacing(&self, earlier: Self) -> Self {
        let has_more = |pack: &Pack| {
            let mut runs = pack.blocks.iter().flat_map(|block| &block.entries);
            runs.any(|(ledger, _)| !self.record.ledgers.contains_key(ledger))
        };
        let mut head = self.clone();
        head.packs.extend(earlier.packs.into_iter().filter(has_more));
        head
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![PACK.version];
        PACK.note_written(self);
        put(self, &mut bytes);
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        bytes
    }

    pub(crate) fn decode(name: Name, bytes: &[u8]) -> Result<Self> {
        let damaged = || Error::Damaged(names::head(name));
        let intact =
            bytes.split_last_chunk().filter(|(body, crc)| crc_fast::crc32_iscsi(body).to_le_bytes() == **crc);
        let (&version, fields) = intact.and_then(|(body, _)| body.split_first()).ok_or_else(damaged)?;
        PACK.check(version)?;
        Some(PACK.decode::<Self>(fields)?).filter(|head| head.name == name).ok_or_else(damaged)
    }
}

/// Adds those parts of a run that no other has.
fn add_unless_present(runs: &mut BTreeMap<(LedgerId, EntryId), Run>, new: Run) {
    let (ledger, first, mut end) = (new.ledger, new.first, new.entries().end);
    while first < end {
        let below = runs.range((ledger, 0)..(ledger, end)).next_back();
        let taken = below.map_or(0..0, |(_, run)| run.entries());
        let start = taken.end.max(first);
        if start < end {
            runs.insert((ledger, start), new.part(start..end));
        }
        end = taken.start;
    }
}

impl Run {
    pub fn entries(&self) -> Range<EntryId> {
        self.first..self.first + u64::from(self.count)
    }

    /// The run of some of its entries.
    pub fn part(&self, entries: Range<EntryId>) -> Self {
        let before = self.before + (entries.start - self.first) as u32;
        Self { first: entries.start, count: (entries.end - entries.start) as u32, before, ..*self }
    }

    /// Its entries' places in their block.
    pub fn places(&self) -> Range<usize> {
        self.before as usize..(self.before + self.count) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_head() {
        let mut golden = golden::Golden::new(PACK, "head");
        golden.heading("A generation's head");
        golden.binary::<Head>(Head::encode, |bytes| PACK.decode(&bytes[1..bytes.len() - 4]).unwrap());
        golden.check();
    }
}
