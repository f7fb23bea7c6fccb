//! A head's bytes: the format's version, the fields, and a CRC32C of both.

use std::collections::BTreeMap;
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
        let blocks = || self.packs.iter().flat_map(|pack| &pack.blocks);
        let mut runs = Vec::with_capacity(blocks().map(|block| block.entries.len()).sum());
        for (block, listed) in (0..).zip(blocks()) {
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
        runs
    }

    /// The first of the record's entries that must be uploaded, and that no pack has.
    pub(crate) fn first_gap(&self, record: &ClosedGeneration) -> Option<Gap> {
        let (mut listed, runs) = (Ranges::new(), self.runs());
        for row in runs.chunk_by(|one, next| (one.ledger, one.entries().end) == (next.ledger, next.first)) {
            listed.entry(row[0].ledger).or_default().push(row[0].first..row[row.len() - 1].entries().end);
        }
        record.lacking(&listed).find(|gap| gap.ledger != LedgerId::CONTENTS)
    }

    /// Those that this record's ledgers are read from.
    pub fn packs_for(&self, record: &ClosedGeneration) -> Vec<&Pack> {
        let is_wanted = |ledger| ledger == LedgerId::INDEX || record.ledgers.contains(ledger);
        let mut are_read = vec![false; self.packs.iter().map(|pack| pack.blocks.len()).sum()];
        for own in
            self.runs().chunk_by(|one, next| one.ledger == next.ledger).filter(|own| is_wanted(own[0].ledger))
        {
            own.iter().for_each(|run| are_read[run.block as usize] = true);
        }
        let mut rest = &are_read[..];
        let has_one =
            |pack: &&Pack| rest.split_off(..pack.blocks.len()).is_some_and(|own| own.contains(&true));
        self.packs.iter().filter(has_one).collect()
    }

    /// This head as it must be to take another's place. Restore points may need ledgers that have been trimmed since that one
    /// was written, and only its packs have them.
    pub(crate) fn replacing(&self, earlier: Self) -> Self {
        let has_more = |pack: &Pack| {
            let mut runs = pack.blocks.iter().flat_map(|block| &block.entries);
            runs.any(|(ledger, _)| !self.record.ledgers.contains(*ledger))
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
