//! A head as readers keep it in memory: where each entry is, and which blocks are likely to be wanted together.

use std::ops::Range;
use std::sync::Arc;

use ledger::archive::{Block, Name};
use ledger::{EntryId, LedgerId};

use crate::block::Shape;
use crate::head::{BlockNumber, Head, Run};
use crate::names;

/// A head, with its entries in order.
#[derive(Debug)]
pub(crate) struct SortedHead {
    pub name: Name,
    /// See [`Head::originals`].
    pub originals: Vec<Name>,
    /// The size of one block from each column, which is what a feed needs at a time.
    pub row_bytes: u64,
    blocks: Vec<Placed>,
    runs: Vec<Run>,
}

/// One block of a generation.
#[derive(Debug)]
pub(crate) struct Placed {
    /// The name of its pack.
    pub object: Arc<str>,
    pub shape: Shape,
    /// The blocks of its [column](crate::layout). No other block of the pack has entries of their ledgers.
    pub column: Range<BlockNumber>,
}

impl SortedHead {
    pub fn new(head: Head) -> Self {
        let (mut blocks, mut row_bytes) = (Vec::new(), 0);
        for pack in &head.packs {
            let object = Arc::<str>::from(names::pack(head.name, pack));
            for own in columns(&pack.blocks) {
                let column = blocks.len() as BlockNumber..(blocks.len() + own.len()) as BlockNumber;
                row_bytes += own[0].unpacked_bytes;
                let place = |block| Placed {
                    object: object.clone(),
                    shape: Shape::of(block),
                    column: column.clone(),
                };
                blocks.extend(own.iter().map(place));
            }
        }
        Self { name: head.name, runs: head.runs(), originals: head.originals, row_bytes, blocks }
    }

    pub fn memory_bytes(&self) -> u64 {
        let lists =
            size_of_val(&self.runs[..]) + size_of_val(&self.blocks[..]) + size_of_val(&self.originals[..]);
        (size_of::<Self>() + lists) as u64
    }

    pub fn block(&self, number: BlockNumber) -> &Placed {
        &self.blocks[number as usize]
    }

    /// Where these entries are, up to one that it lacks.
    pub fn find(&self, ledger: LedgerId, mut wanted: Range<EntryId>) -> impl Iterator<Item = Run> {
        let first =
            self.runs.partition_point(|run| (run.ledger, run.entries().end) <= (ledger, wanted.start));
        self.runs[first..].iter().map_while(move |run| {
            (run.ledger == ledger && !wanted.is_empty() && run.entries().contains(&wanted.start)).then(|| {
                let part = run.part(wanted.start..wanted.end.min(run.entries().end));
                wanted.start = part.entries().end;
                part
            })
        })
    }
}

/// Divides a pack wherever all the ledgers before are lower than all those after.
fn columns(blocks: &[Block]) -> impl Iterator<Item = &[Block]> {
    let mut lowest_from = vec![None; blocks.len() + 1];
    for (index, block) in blocks.iter().enumerate().rev() {
        lowest_from[index] =
            block.entries.iter().map(|(ledger, _)| *ledger).chain(lowest_from[index + 1]).min();
    }
    let (mut start, mut highest) = (0, None);
    (0..blocks.len()).filter_map(move |index| {
        highest = blocks[index].entries.iter().map(|(ledger, _)| *ledger).chain(highest).max();
        let is_last = lowest_from[index + 1].is_none() || highest < lowest_from[index + 1];
        is_last.then(|| &blocks[std::mem::replace(&mut start, index + 1)..=index])
    })
}
