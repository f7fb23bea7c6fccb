//! A head's bytes: the format's version, the fields, and a CRC32C of both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use formats::PACK;
use ledger::archive::{Block, Name, Pack};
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

/// A head, with its entries in order.
#[derive(Debug)]
pub(crate) struct SortedHead {
    pub head: Head,
    pub pack_names: Vec<String>,
    runs: Vec<Run>,
}

/// A pack's place in its head, and a block's in that pack.
pub(crate) type BlockNumber = (u32, u32);

/// Consecutive entries of one ledger, in one block.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub ledger: LedgerId,
    pub entries: Range<EntryId>,
    pub block: BlockNumber,
    /// How many entries that block has before them.
    before: u32,
}

impl Head {
    /// Where each entry is read from, in the order of the entries.
    pub(crate) fn runs(&self) -> Vec<Run> {
        let mut runs = BTreeMap::<_, Run>::new();
        for (pack_number, pack) in (0..).zip(&self.packs) {
            for (number, block) in (0..).zip(&pack.blocks) {
                let mut before = 0;
                for (ledger, entries) in block.entries.iter().cloned() {
                    let count = (entries.end - entries.start) as u32;
                    add_unless_present(
                        &mut runs,
                        Run { ledger, entries, block: (pack_number, number), before },
                    );
                    before += count;
                }
            }
        }
        runs.into_values().collect()
    }

    /// The first of the record's entries that must be uploaded, and that no pack has.
    pub(crate) fn first_gap(&self, record: &ClosedGeneration) -> Option<Gap> {
        let mut listed = Ranges::new();
        for run in self.runs() {
            listed.entry(run.ledger).or_default().push(run.entries);
        }
        record.lacking(&listed).find(|gap| gap.ledger != LedgerId::CONTENTS)
    }

    /// Those that this record's ledgers are read from.
    pub(crate) fn packs_for(&self, record: &ClosedGeneration) -> Vec<&Pack> {
        let is_wanted = |run: &Run| run.ledger == LedgerId::INDEX || record.ledgers.contains_key(&run.ledger);
        let numbers: BTreeSet<_> = self.runs().into_iter().filter(is_wanted).map(|run| run.block.0).collect();
        numbers.into_iter().map(|number| &self.packs[number as usize]).collect()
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
    let (ledger, first, mut end) = (new.ledger, new.entries.start, new.entries.end);
    while first < end {
        let below = runs.range((ledger, 0)..(ledger, end)).next_back();
        let taken = below.map_or(0..0, |(_, run)| run.entries.clone());
        let start = taken.end.max(first);
        if start < end {
            let before = new.before + (start - first) as u32;
            runs.insert((ledger, start), Run { entries: start..end, before, ..new });
        }
        end = taken.start;
    }
}

impl SortedHead {
    pub fn new(head: Head) -> Self {
        let runs = head.runs();
        let pack_names = head.packs.iter().map(|pack| names::pack(head.name, pack)).collect();
        Self { head, pack_names, runs }
    }

    /// Roughly. The record and the blocks list each run again.
    pub fn memory_bytes(&self) -> u64 {
        (size_of::<Self>() + 3 * size_of_val(&self.runs[..]) + size_of_val(&self.head.originals[..])) as u64
    }

    pub fn block(&self, (pack, block): BlockNumber) -> &Block {
        &self.head.packs[pack as usize].blocks[block as usize]
    }

    /// Where these entries are, up to one that it lacks.
    pub fn find(&self, ledger: LedgerId, mut wanted: Range<EntryId>) -> impl Iterator<Item = Run> {
        let first = self.runs.partition_point(|run| (run.ledger, run.entries.end) <= (ledger, wanted.start));
        self.runs[first..].iter().map_while(move |run| {
            (run.ledger == ledger && !wanted.is_empty() && run.entries.contains(&wanted.start)).then(|| {
                let entries = wanted.start..wanted.end.min(run.entries.end);
                wanted.start = entries.end;
                Run { before: run.before + (entries.start - run.entries.start) as u32, entries, ..*run }
            })
        })
    }
}

impl Run {
    /// Its entries' places in their block.
    pub fn places(&self) -> Range<usize> {
        self.before as usize..self.before as usize + (self.entries.end - self.entries.start) as usize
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
