//! Taking a frame of appends, which is nearly all that a busy node does.

use bytes::Bytes;
use ledger::protocol::{AppendRef, Appended, Frame, FrameError, Listing, Refusal, Reply};
use ledger::{EntryId, EntryRef, Incarnation, LedgerId, contents};
use probe::Bug;
use smallvec::SmallVec;

use super::{AfterSave, Node};
use crate::space::cost;
use crate::{ConnectionId, Key};

impl Node {
    pub(super) fn append(&mut self, from: ConnectionId, incarnation: Incarnation, frame: &Frame) {
        let mut appends = Listing::default();
        if let Err(error) = frame.appends.list(&mut appends) {
            return self.reply(from, Reply::Unwelcome(FrameError::from(error).to_string()));
        }
        // A driver that will use the frame's memory again keeps a reference to it.
        let memory = Some(frame.appends.as_bytes()).filter(|memory| memory.is_unique());
        let mut refused = Vec::new();
        let mut has_entries = false;
        let mut changes_to_save = 0;
        // In a short loop of their own, the processor waits for all the shards' admissions at once.
        let admit = |append: AppendRef| self.replica.admit(incarnation, append.key, Some(frame.roll_call));
        let admissions: SmallVec<[_; 64]> = appends.iter().map(admit).collect();
        for (append, admitted) in appends.iter().zip(admissions) {
            match admitted.and_then(|changes| self.check(append.entries).map(|()| changes)) {
                // A barrier leaves nothing in the journal, and yet clients are served on the strength of it.
                Ok(changes) if append.entries.is_empty() && append.confirmed_ends.is_empty() => {
                    changes_to_save = changes_to_save.max(changes)
                }
                Ok(_) => {
                    has_entries |= !append.entries.is_empty();
                    self.take(append, memory);
                }
                Err(refusal) => refused.push((append.key, refusal)),
            }
        }
        if has_entries {
            self.group_commit.on_frame(self.now, from, self.journal.backlog_bytes());
        }
        self.stats.appends_refused += refused.len() as u64;
        let reply = Reply::Appended(Appended { frame: frame.id, refused });
        let next = if has_entries && !probe::planted(Bug::AckBeforeFsync) {
            AfterSave::SyncAndReply(from, reply)
        } else {
            AfterSave::Reply(from, reply)
        };
        self.once_saved(if probe::planted(Bug::BarrierBeforeWatermark) { 0 } else { changes_to_save }, next);
    }

    fn check(&self, entries: &[EntryRef]) -> Result<(), Refusal> {
        if !self.space.admits(entries) {
            probe::reached("store: append refused by a full node");
            return Err(Refusal::Full);
        }
        entries.iter().all(is_sound).then_some(()).ok_or(Refusal::Damaged)
    }

    fn take(&mut self, append: AppendRef, memory: Option<&Bytes>) {
        let AppendRef { key, entries, confirmed_ends, .. } = append;
        // On a full disk, what room the journal has left is kept for recoveries' copies.
        if !entries.is_empty() && self.journal.is_in_bulk() {
            self.journal.record_in_bulk(append, |entry| self.store.archive.prefix_of(key, entry));
        } else if !entries.is_empty() || !self.space.is_exhausted() {
            self.journal.record_append(append);
        } else if self.store.is_overfull() {
            return;
        }
        for &entry in entries {
            self.stats.entries_appended += 1;
            self.stats.bytes_appended += entry.bytes.len() as u64;
            if entry.ledger == LedgerId::CONTENTS && entry.id == 0 {
                self.space.note_contents(key.shard, contents::whole_bytes(entry.bytes));
            }
            self.keep(key, entry, memory);
        }
        for &(ledger, end) in confirmed_ends {
            self.store.raise_confirmed_end(key, ledger, end);
        }
    }

    /// Hands the store what has just been put in the journal.
    #[inline]
    pub(super) fn keep(&mut self, key: Key, entry: EntryRef, memory: Option<&Bytes>) {
        self.unsynced.push_back((self.journal.wanted(), key, (entry.ledger, entry.id)));
        self.journal.note_entry(&entry);
        self.space.consume(cost(&entry));
        self.store.insert(key, entry, self.journal.pin(), memory);
    }
}

/// The highest ID is refused because no half-open range could contain it.
pub(super) fn is_sound(entry: &EntryRef) -> bool {
    entry.id < EntryId::MAX && entry.is_intact()
}
