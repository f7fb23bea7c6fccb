//! Making a snapshot a slice at a time, while the shard goes on changing.
//!
//! A shard's state can be too large to copy in one turn. So a snapshot copies the topics in order, and each topic's
//! names and sessions in order, and before each slice it adds what has changed in all that it has copied so far. Changes to
//! the rest are left out, since the copy will show them. Applied in order, its records give the state as of its last slice.

use ledger::LedgerId;
use probe::Bug;

use super::parts::write_names;
use super::saved::Records;
use super::write;
use crate::api::devices::SessionName;
use crate::ledger_list::LedgerList;
use crate::stored::Record;
use crate::topic::Table;

/// How far a snapshot has come.
#[derive(Debug)]
pub struct Snapshot {
    /// The last topic that it has begun. Only that one may have names or sessions left to copy.
    reached: LedgerId,
    /// The last session that it has copied, while that topic has more.
    last_session: Option<SessionName>,
    /// Whether it has several slices, or a topic's names in several records.
    is_divided: bool,
}

impl Snapshot {
    pub fn new() -> Self {
        Self { reached: LedgerId::STATE, last_session: None, is_divided: false }
    }

    /// Whether it has each topic once, and no change between them.
    pub fn is_in_one_piece(&self) -> bool {
        !self.is_divided
    }

    fn has_reached(&self, ledger: LedgerId) -> bool {
        ledger <= self.reached
    }

    /// Whether this change is to something that has been copied, and so must be written.
    pub fn needs(&self, ledger: LedgerId, change: &Record) -> bool {
        match (change, &self.last_session) {
            (Record::Devices(change), Some(last)) if ledger == self.reached => change
                .session()
                .is_none_or(|name| name <= last && !probe::planted(Bug::SnapshotMissesSessionChange)),
            _ => self.has_reached(ledger),
        }
    }

    /// Writes the progress of the `unsaved` topics, which must come before each slice.
    pub fn write_progress(&self, table: &mut Table, unsaved: &mut LedgerList, out: &mut Vec<u8>) {
        let mut unwanted = Vec::new();
        while let Some(ledger) = unsaved.pop() {
            unwanted.clear();
            write::progress(&mut table[ledger], if self.has_reached(ledger) { out } else { &mut unwanted });
        }
    }

    /// Writes about `bytes` of the copy. Returns whether that was all.
    pub fn write_slice(&mut self, table: &mut Table, bytes: usize, out: &mut Vec<u8>) -> bool {
        let mut unwanted = Vec::new();
        let full = out.len() + bytes;
        loop {
            let room = full.saturating_sub(out.len());
            let is_last = self.reached.0 as usize == table.len();
            match table.get_mut(self.reached).filter(|topic| topic.producers.names.has_uncopied()) {
                None if is_last && self.last_session.is_none() => return true,
                _ if room == 0 => {
                    self.is_divided = true;
                    return false;
                }
                Some(topic) => {
                    self.is_divided = true;
                    probe::reached("state: a topic's names take several slices of a snapshot");
                    write::progress(topic, out);
                    write_names(topic, room, &mut Records::new(self.reached, out));
                }
                None if self.last_session.is_some() => {
                    self.is_divided = true;
                    probe::reached("state: a home's sessions take several slices of a snapshot");
                    let after = self.last_session.as_ref();
                    self.last_session = write::sessions(&table[self.reached], after, full, out);
                }
                None => {
                    self.reached.0 += 1;
                    table.prefetch_for_walk(self.reached);
                    unwanted.clear();
                    write::progress(&mut table[self.reached], &mut unwanted);
                    table[self.reached].tidy_sizes(None);
                    write::all(&mut table[self.reached], room, out);
                    write::leaps(table.leaps, self.reached, out);
                    self.last_session = write::sessions(&table[self.reached], None, full, out);
                }
            }
        }
    }
}
