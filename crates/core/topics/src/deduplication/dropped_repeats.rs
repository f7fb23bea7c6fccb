//! Resends that follow a send which Pulsar's rule has dropped, once that rule has ended.
//!
//! A send that is not in its name's history usually shows that the resends are over. But a dropped send is in no history,
//! and its client brings it again if it has not read the receipt. Once the rule is off it is stored, and the resends behind
//! it must still be recognised. From then on the history is not in the order of the sends either. So a topic remembers which
//! of its entries may follow a dropped send, and a producer that returns to any of them is matched in any order.

use ledger::Level;

use super::Rule;
use super::fingerprint::Fingerprint;
use super::history::{Entry, History};
use crate::entries::Offset;
use crate::stored::{EntriesRecord, Record};

/// The part of a topic in which entries may follow dropped sends.
#[derive(Debug, Default)]
pub struct DropSpan {
    /// It is `Offset::MAX` while the rule is on, and until the producers that it has dropped sends of have left.
    end: Offset,
    /// What the state ledger has been told.
    saved_end: Offset,
    /// How many records that open the span are not confirmed yet.
    saves_awaited: u32,
}

impl DropSpan {
    pub(super) fn end(&self) -> Offset {
        self.end
    }

    /// Call it before any send is judged by this `rule`.
    pub fn open(&mut self, rule: Rule) {
        if rule == Rule::BytesOrNumber {
            self.end = Offset::MAX;
        }
    }

    pub(super) fn is_open(&self) -> bool {
        self.end == Offset::MAX
    }

    pub(super) fn close_at(&mut self, end: Offset) {
        // Zero would not be saved.
        self.end = end.max(1);
    }

    /// Whether a successor would know that a send may have been dropped now. Level 1 has no way to tell it.
    pub fn allows_drops(&self) -> bool {
        self.saves_awaited == 0
    }

    /// The record to write at this `level`, if the span has changed. [`Self::on_saved`] must follow once that is confirmed.
    pub fn take_change(&mut self, level: Level) -> Option<Record> {
        if self.end == self.saved_end || level < Level::TWO {
            return None;
        }
        self.saved_end = self.end;
        self.saves_awaited += 1;
        self.save()
    }

    pub fn on_saved(&mut self) {
        // A deletion of the topic may have reset the count.
        self.saves_awaited = self.saves_awaited.saturating_sub(1);
    }

    /// The record for a snapshot.
    pub fn save(&self) -> Option<Record> {
        (self.saved_end > 0).then_some(Record::Entries(EntriesRecord::DropsUntil(self.saved_end)))
    }

    pub fn load(&mut self, end: Offset) {
        *self = Self { end, saved_end: end, saves_awaited: 0 };
    }
}

/// The entries that a returning producer may yet resend, in any order.
#[derive(Debug)]
pub struct Unmatched {
    /// By fingerprint, and then by offset. Each has whether a send has been matched with it.
    entries: Vec<(Entry, bool)>,
    left: usize,
}

impl Unmatched {
    /// The entries of `history` from `from` on.
    pub fn of(history: &History, from: Offset) -> Self {
        let mut entries = Vec::from_iter(history.since(from).map(|entry| (entry, false)));
        entries.sort_unstable_by_key(|(entry, _)| (entry.fingerprint.0, entry.offset));
        Self { left: entries.len(), entries }
    }

    /// Where the entries with this fingerprint are, in order.
    pub fn offsets_of(&self, fingerprint: Fingerprint) -> impl Iterator<Item = Offset> {
        let first = self.entries.partition_point(|(entry, _)| entry.fingerprint.0 < fingerprint.0);
        let own = self.entries[first..].iter().take_while(move |(entry, _)| entry.fingerprint == fingerprint);
        own.filter(|(_, is_matched)| !is_matched).map(|(entry, _)| entry.offset)
    }

    /// Notes that a send is the resend of this entry, which can excuse no other.
    pub fn strike_off(&mut self, Entry { offset, fingerprint }: Entry) {
        let key = |(entry, _): &(Entry, bool)| (entry.fingerprint.0, entry.offset);
        if let Ok(index) = self.entries.binary_search_by_key(&(fingerprint.0, offset), key) {
            self.left -= usize::from(!std::mem::replace(&mut self.entries[index].1, true));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.left == 0
    }

    /// What it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.entries[..])
    }
}
