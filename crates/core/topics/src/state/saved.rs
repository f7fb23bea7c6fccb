//! The parts of a topic that change with the traffic, as the state ledger's writer sees them.
//!
//! A rare change is one record, which its operation hands to the writer as it makes the change. For these parts an operation
//! only marks its topic as unsaved, and the next commit asks each part what is new.

use ledger::LedgerId;

use crate::stored::Record;

/// A part of a topic that keeps track of what the state ledger lacks of it.
pub(super) trait Saved {
    /// Whether what has changed may wait for a commit that has another reason, so that nobody need mark its topic. A
    /// successor must be right without that change.
    fn is_lazy(&self) -> bool {
        false
    }

    /// Writes what has changed since the last call.
    fn changes(self, out: &mut Records);

    /// Writes all of it. Its changes have just been written.
    fn snapshot(self, out: &mut Records);
}

/// Where one topic's records go.
pub(super) struct Records<'a> {
    ledger: LedgerId,
    bytes: &'a mut Vec<u8>,
}

impl<'a> Records<'a> {
    #[inline]
    pub fn new(ledger: LedgerId, bytes: &'a mut Vec<u8>) -> Self {
        Self { ledger, bytes }
    }

    #[inline]
    pub fn push(&mut self, record: &Record) {
        record.write(self.ledger, self.bytes);
    }

    #[inline]
    pub fn extend(&mut self, records: impl IntoIterator<Item = Record>) {
        records.into_iter().for_each(|record| self.push(&record));
    }
}
