//! A piece of a volume's [page](ledger::volume::page), in memory.

use std::ops::{Range, RangeInclusive};

use ledger::GenerationId;
use ledger::volume::Part;

use super::offset::Offset;

/// Something to translate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spot {
    Offset(Offset),
    /// That of an id.
    Generation(GenerationId),
}

/// A ledger as ids know it.
#[derive(Clone, Debug)]
pub(super) struct Original {
    pub generation: GenerationId,
    pub offsets: Range<Offset>,
}

/// Consecutive original ledgers.
#[derive(Debug)]
pub(super) struct Page {
    /// The topic has no others in these.
    pub generations: RangeInclusive<GenerationId>,
    pub start: Offset,
    /// Each one's generation and end.
    pub ledgers: Box<[(GenerationId, Offset)]>,
    /// It has been read since pages were last forgotten.
    pub is_fresh: bool,
}

impl Page {
    pub fn new(generations: RangeInclusive<GenerationId>, start: Offset, parts: &[Part]) -> Self {
        let mut end = start;
        let with_end = |part: &Part| {
            end += part.entries;
            (part.generation, end)
        };
        Self { generations, start, ledgers: parts.iter().map(with_end).collect(), is_fresh: true }
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.start..self.ledgers.last().map_or(self.start, |&(_, end)| end)
    }

    pub fn has(&self, spot: Spot) -> bool {
        match spot {
            Spot::Offset(offset) => self.offsets().contains(&offset),
            Spot::Generation(generation) => self.generations.contains(&generation),
        }
    }

    pub fn original(&self, index: usize) -> Original {
        let start = index.checked_sub(1).map_or(self.start, |before| self.ledgers[before].1);
        Original { generation: self.ledgers[index].0, offsets: start..self.ledgers[index].1 }
    }

    /// A generation in which the topic has no ledger gets an empty one.
    pub fn original_at(&self, spot: Spot) -> Original {
        match spot {
            Spot::Offset(offset) => self.original(self.ledgers.partition_point(|&(_, end)| end <= offset)),
            Spot::Generation(generation) => match self.ledgers.binary_search_by_key(&generation, |it| it.0) {
                Ok(index) => self.original(index),
                Err(next) => {
                    let at = next.checked_sub(1).map_or(self.start, |before| self.ledgers[before].1);
                    Original { generation, offsets: at..at }
                }
            },
        }
    }
}
