//! The ids of entries that retention has deleted, since a resend's receipt names the original.

use std::ops::Range;

use super::chain::{Chain, Offset};
use crate::api::MessageId;
use crate::stored::{EntriesRecord, Record, SavedLedger, Spacing};

/// A resend of an entry that lies more deleted ledgers back than this gets a receipt without an id.
const LEDGERS_MAX: usize = 16;

/// A topic's latest deleted ledgers.
#[derive(Debug, Default)]
pub struct Bygone(Vec<SavedLedger>);

impl Bygone {
    /// Adds the ledgers of `chain` that end by `start`, and keeps only those with entries from `wanted` on. Those from
    /// the first entry whose receipt is `owed` on stay, however many they are.
    pub fn keep(
        &mut self,
        chain: &Chain,
        start: Offset,
        wanted: Offset,
        owed: impl FnOnce() -> Option<Offset>,
    ) {
        self.0.extend(chain.numbered_ledgers().take_while(|ledger| ledger.offsets.end <= start));
        self.0.retain(|ledger| wanted < ledger.offsets.end);
        if let Some(excess @ 1..) = self.0.len().checked_sub(LEDGERS_MAX) {
            let owed = owed().unwrap_or(Offset::MAX);
            self.0.drain(..excess.min(self.0.partition_point(|ledger| ledger.offsets.end <= owed)));
        }
        self.0.shrink_to_fit();
    }

    pub fn id_of(&self, offset: Offset) -> Option<MessageId> {
        let ledger = self.0.iter().find(|ledger| ledger.offsets.contains(&offset))?;
        Some(ledger.id_of(offset))
    }

    /// The record of them, unless there are none.
    pub fn save(&self) -> Option<Record> {
        (!self.0.is_empty()).then(|| Record::Entries(EntriesRecord::Bygone(self.0.clone())))
    }

    pub fn load(ledgers: Vec<SavedLedger>) -> Self {
        Self(ledgers)
    }

    /// From a record of format 2.
    pub fn load_dense(ledgers: Vec<(Range<Offset>, i64)>) -> Self {
        let dense = |(offsets, number)| SavedLedger { offsets, number, spacing: Spacing::Dense };
        Self(ledgers.into_iter().map(dense).collect())
    }
}
