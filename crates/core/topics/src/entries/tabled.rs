//! The ids of the entries that a compacted topic's tables keep, also after their ledgers have gone.
//!
//! Only those who read compacted may lie before the chain's start, so only they translate with what is here. An id of a
//! table's row needs no page.

use std::collections::BTreeMap;

use ledger::GenerationId;

use super::chain::{Chain, Offset};
use crate::api::MessageId;
use crate::stored::{SavedLedger, SavedTable, Spacing};

impl SavedLedger {
    pub(crate) fn id_of(&self, offset: Offset) -> MessageId {
        MessageId { ledger: self.number, entry: self.spacing.number_of(offset - self.offsets.start) }
    }
}

impl Chain {
    /// Call it whenever the topic's tables have changed.
    pub fn follow_tables(&mut self, tables: &[SavedTable]) {
        let mut by_start = BTreeMap::new();
        for ledger in tables.iter().flat_map(|table| &table.ledgers) {
            let known = by_start.entry(ledger.offsets.start).or_insert_with(|| ledger.clone());
            known.offsets.end = known.offsets.end.max(ledger.offsets.end);
        }
        self.tabled = by_start.into_values().collect();
    }

    /// What the ids of the ledger with this entry are made from, up to that entry. It needs its page.
    pub fn ledger_up_to(&self, offset: Offset) -> SavedLedger {
        let position = self.position(offset);
        SavedLedger {
            offsets: offset - position.entry..offset + 1,
            number: self.numbering.ledger_number(position.generation),
            spacing: self.numbering.spacing(position.generation),
        }
    }

    /// No entry that the log or a table has lies before this, for one who `sees_tables`. Others have only the log.
    pub fn start_for(&self, sees_tables: bool) -> Offset {
        let first = self.tabled.first().filter(|_| sees_tables);
        first.map_or(self.start(), |first| first.offsets.start.min(self.start()))
    }

    /// How a generation's ledger numbers its entries. Once that ledger has gone, only a table remembers.
    pub(super) fn spacing_of(&self, generation: GenerationId) -> Spacing {
        let number = self.numbering.ledger_number(generation);
        match self.tabled.binary_search_by_key(&number, |ledger| ledger.number) {
            Ok(index) => self.tabled[index].spacing,
            Err(_) => self.numbering.spacing(generation),
        }
    }

    /// The id of a table's row.
    pub fn tabled_id(&self, offset: Offset) -> Option<MessageId> {
        let ledger = self.tabled.get(self.tabled.partition_point(|ledger| ledger.offsets.end <= offset))?;
        ledger.offsets.contains(&offset).then(|| ledger.id_of(offset))
    }

    /// [`Self::id_before`], for one who `sees_tables` or not.
    pub fn id_before_for(&self, sees_tables: bool, offset: Offset) -> MessageId {
        let tabled = if sees_tables { &self.tabled[..] } else { &[] };
        let earlier = &tabled[..tabled.partition_point(|ledger| ledger.offsets.start < offset)];
        match (earlier.last(), tabled.first()) {
            (Some(last), _) if offset <= last.offsets.end.max(self.start()) => {
                last.id_of(offset.min(last.offsets.end) - 1)
            }
            (None, Some(first)) if offset <= self.start() => MessageId { ledger: first.number, entry: -1 },
            _ => self.id_before(offset),
        }
    }

    /// [`Self::find`], for one who `sees_tables` or not.
    pub fn find_for(&self, sees_tables: bool, id: MessageId) -> Result<Offset, Offset> {
        let start = self.start_for(sees_tables);
        if start == self.start() {
            return self.find(id);
        }
        let generation = self.generation_of(id).ok_or(start)?;
        let found = if generation >= self.base().generation {
            self.find_in_ledgers(id)
        } else {
            self.find_in_tabled(self.numbering.ledger_number(generation), id.entry)
        };
        if found.unwrap_or_else(|next| next) < start { Err(start) } else { found }
    }

    /// [`Self::offset_from`], for one who `sees_tables` or not.
    pub fn offset_for(&self, sees_tables: bool, id: MessageId) -> Offset {
        match self.offset_from(id) {
            offset if offset > self.start() => offset,
            _ if self.names_another_topic(id) || self.is_stray(id) => self.start_for(sees_tables),
            start => self.find_for(sees_tables, id).unwrap_or_else(|next| next).min(start),
        }
    }

    fn find_in_tabled(&self, number: i64, entry: i64) -> Result<Offset, Offset> {
        let index = self.tabled.partition_point(|ledger| ledger.number < number);
        let start_of =
            |index| self.tabled.get(index).map_or(Offset::MAX, |ledger: &SavedLedger| ledger.offsets.start);
        let next = match self.tabled.get(index).filter(|ledger| ledger.number == number) {
            None => start_of(index),
            Some(SavedLedger { offsets, spacing, .. }) => match spacing.entry_of(entry) {
                Ok(entry) if entry < offsets.end - offsets.start => return Ok(offsets.start + entry),
                Ok(next) | Err(next) => offsets.start.saturating_add(next).min(offsets.end),
            },
        };
        Err(next.min(self.base().offset))
    }
}
