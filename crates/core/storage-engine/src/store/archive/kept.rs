//! A chunk that was a segment of the journal, and whose large entries have stayed where the journal wrote them. It is of level 2.
//!
//! The flush adds the buffer's other entries and the headers to the segment's end, syncs it, and renames it. Until that rename
//! is durable the file is still a segment, whose batches are untouched. So a crash leaves one or the other, and both are whole.
//!
//! | bytes | the file |
//! |---|---|
//! | | the segment. Runs' offsets count from its start. |
//! | | the runs of the other entries |
//! | | zeros, so that the file ends with a block |
//! | | the header, as a record, with a [`Layout`] after its last field |
//! | | a block of zeros, so that one bad block cannot take both copies |
//! | | the header again |
//! | 4 | the header's length |

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use ledger::{EntryId, EntryRef, Key, LedgerId};

use super::binding::Binding;
use super::shared::Archive;
use super::slice::{Prefix, Run};
use crate::journal::{Offer, Placed};

/// How a chunk differs from one of level 1.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Layout {
    KeptSegment,
}

/// The runs that a segment already holds.
pub(super) struct Placements(FxHashMap<(Key, LedgerId, EntryId), Run>);

impl Placements {
    pub fn of(offer: &Offer) -> Self {
        let runs = offer.placed.iter().map(|&Placed { key, ledger, id, offset, bytes }| {
            ((key, ledger, id), Run { ledger, first: id, entries: 1, chunk: 0, offset, bytes })
        });
        Self(runs.collect())
    }

    pub fn run_of(&self, key: Key, entry: &EntryRef) -> Option<Run> {
        self.0.get(&(key, entry.ledger, entry.id)).copied()
    }

    /// Removes the entries that need not be written, and returns their runs.
    pub fn take_out(&self, key: Key, entries: &mut Vec<EntryRef>) -> Vec<Run> {
        let mut runs = Vec::new();
        entries.retain(|entry| self.run_of(key, entry).map(|run| runs.push(run)).is_none());
        runs
    }
}

impl Archive {
    /// What must precede the payload of an entry that has a time, if it is to be a run by itself.
    pub fn prefix_of(&self, key: Key, entry: &EntryRef) -> crate::journal::Prefix {
        let prefix = Prefix::of(entry, None);
        assert_eq!(
            prefix.bytes(),
            size_of::<crate::journal::Prefix>(),
            "an entry without a time is never large"
        );
        prefix.encode(Binding::of_generation(self.cluster, key), entry)
    }
}
