//! A read of a few entries from each of many ledgers, as a feed's backlog needs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{EntryKey, Read, Request, Span};
use crate::{EntryId, LedgerId};

/// Entries of the generation that a [`Span`] names. They are in the order of their ledgers and ids, and follow that span.
pub type MoreEntries = Vec<(LedgerId, Range<EntryId>)>;

/// Its [result](super::ReadResult) has a payload for each of its [entries](Span::with), which is empty if the node lacks
/// that entry or has no room for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gather {
    /// The first entries. Its limit on bytes is that of the whole answer.
    pub read: Read,
    /// The others.
    pub more: MoreEntries,
}

impl Gather {
    /// A node ignores any further entries.
    pub const ENTRIES_MAX: usize = 16_384;

    /// The requests for these, of which those with a single span are plain reads.
    pub fn into_requests(all: Vec<Self>) -> impl Iterator<Item = Request> {
        let (plain, gathers): (Vec<_>, Vec<_>) = all.into_iter().partition(|gather| gather.more.is_empty());
        let reads: Vec<_> = plain.into_iter().map(|gather| gather.read).collect();
        let reads = (!reads.is_empty()).then_some(Request::Read(reads));
        reads.into_iter().chain((!gathers.is_empty()).then_some(Request::Gather(gathers)))
    }
}

impl From<Read> for Gather {
    fn from(read: Read) -> Self {
        Self { read, more: Vec::new() }
    }
}

impl Span {
    /// Its own entries, and then `more`.
    pub fn with(&self, more: &MoreEntries) -> impl Iterator<Item = EntryKey> {
        let all = [(self.ledger, self.entries.clone())].into_iter().chain(more.iter().cloned());
        all.flat_map(|(ledger, ids)| ids.map(move |id| (ledger, id)))
    }
}
