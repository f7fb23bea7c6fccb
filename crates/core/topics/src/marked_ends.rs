//! What was undecided when operators last asked where their topics end.
//!
//! A reset to the latest passes over nothing that came after its mark. A transaction that commits between the two can have
//! entries on both sides, and would be torn. This is not saved, since no mark holds at another owner.

use std::collections::VecDeque;
use std::ops::Range;

use ledger::LedgerId;

use crate::entries::Offset;

/// Beyond so many marks, or ranges beside the newest mark's, the oldest go. Their resets are then marked anew.
const MARKS_MAX: usize = 1 << 10;
const RANGES_MAX: usize = 1 << 14;

#[derive(Debug)]
struct MarkedEnd {
    at: (LedgerId, Offset),
    undecided: Vec<Range<Offset>>,
}

/// The oldest is first.
#[derive(Debug, Default)]
pub struct MarkedEnds(VecDeque<MarkedEnd>);

impl MarkedEnds {
    pub fn note(&mut self, ledger: LedgerId, end: Offset, undecided: Vec<Range<Offset>>) {
        self.0.retain(|mark| mark.at != (ledger, end));
        let mut ranges: usize = self.0.iter().map(|mark| mark.undecided.len()).sum();
        while (self.0.len() >= MARKS_MAX || ranges > RANGES_MAX)
            && let Some(oldest) = self.0.pop_front()
        {
            ranges -= oldest.undecided.len();
        }
        self.0.push_back(MarkedEnd { at: (ledger, end), undecided });
    }

    /// `None` if that mark has been forgotten.
    pub fn undecided_at(&self, ledger: LedgerId, end: Offset) -> Option<Vec<Range<Offset>>> {
        self.0.iter().find(|mark| mark.at == (ledger, end)).map(|mark| mark.undecided.clone())
    }
}
