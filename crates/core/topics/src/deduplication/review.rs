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
    pub has_deserters: bool,
}
