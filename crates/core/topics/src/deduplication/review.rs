//! How far housekeeping has come with a topic's names.

use std::ops::Range;
use std::time::Duration;

use super::name::NameId;
use crate::entries::Offset;

/// The time between two reviews of a topic's names.
#[derive(Clone, Copy, Debug)]
pub struct Elapsed {
    pub since_start: Duration,
    pub since_end: Duration,
}

/// A pass over a topic's names. There can be millions, so it may take many turns.
#[derive(Debug)]
pub(super) struct Review {
    pub left: Range<NameId>,
    pub elapsed: Elapsed,
    /// The fingerprints of these entries expire.
    pub expiring: Option<Range<Offset>>,
    /// Whether memory is so short that they may be younger than they should.
    pub is_expiring_early: bool,
    pub has_deserters: bool,
}

/// How many names and fingerprints a review has given up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expired {
    pub all: u64,
    /// Those that may have gone before their time.
    pub early: u64,
}

impl Expired {
    pub(super) fn add(&mut self, count: usize, is_early: bool) {
        self.all += count as u64;
        self.early += if is_early { count as u64 } else { 0 };
    }
}
