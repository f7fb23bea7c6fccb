//! Taking a frame of appends, which is nearly all that a busy node does.

use ledger::protocol::{AppendRef, Appended, Appends, FrameError, Refusal, Reply, Room};
use ledger::{EntryId, EntryRef, Extent, Incarnation, LedgerId};
use probe::Bug;

use super::{AfterSave, Node};
use crate::store::Arena;
use crate::{ConnectionId, Key, Output};

impl Node {
    pub(super) fn append(&mut self, from: ConnectionId, incarnation: Incarnation, appends: &Appends) {
        let appends = match appends.read() {
            Ok(appends) => appends,
            Err(error) => return self.reply(from, Reply::Unwelcome(FrameError::from(error).to_string())),
        };
        // Each append is for another shard, whose state has left the cache since its last. In short loops of their own
        // the processor waits for many of those misses at once.
        for append in &appends {
            self.witness.heard(from, append.key.shard, append.heading.epoch);
        }
        let admit =
            |append: &AppendRef| self.replica.admit(incarnation, append.key, append.heading.roll_call);
        let admissions: Vec<_> = appends.iter().map(admit).collect();

        let mut at_once = Vec::new();
        let mut once_synced = Vec::with_capacity(appends.len());
        for (append, admitted) in appends.iter().zip(admissions) {
            let outcome = admitted.and_then(|_| self.check(&append.entries));
            match outcome {
                Ok(()) => self.take(append),
                Err(_) => self.stats.appends_refused += 1,
            }
            let Key { shard, generation, tenure } = append.key;
            let answer =
                Appended { shard, generation, tenure, tickets: append.heading.tickets.clone(), outcome };
            let must_wait =
                outcome.is_ok() && !append.entries.is_empty() && !probe::planted(Bug::AckBeforeFsync);
            match admitted {
                _ if must_wait => once_synced.push(answer),
                // A barrier leaves nothing in the journal, and yet clients are served on the strength of it.
                Ok(changes)
                    if !self.watermarks.covers(changes)
                        && !answer.tickets.is_empty()
                        && !probe::planted(Bug::BarrierBeforeWatermark) =>
                {
                    self.once_saved(changes, AfterSave::Reply(from, Reply::Appended(vec![answer])))
                }
                _ => at_once.push(answer),
            }
        }
        if !at_once.is_empty() {
            self.reply(from, Reply::Appended(at_once));
        }
        if !once_synced.is_empty() {
            self.once_synced(Output::Reply(from, Reply::Appended(once_synced)));
        }
    }

    fn check(&self, entries: &[EntryRef]) -> Result<(), Refusal> {
        if !entries.is_empty() && self.status().room == Room::None {
            probe::reached("store: append refused by a full node");
            return Err(Refusal::Full);
        }
        entries.iter().all(is_sound).then_some(()).ok_or(Refusal::Damaged)
    }

    fn take(&mut self, append: &AppendRef) {
        let AppendRef { key, entries, confirmed_ends, .. } = append;
        if entries.is_empty() && confirmed_ends.is_empty() {
            return;
        }
        // On a full disk, what room the journal has left is kept for recoveries' copies.
        if !entries.is_empty() || !self.space.is_exhausted() {
            self.journal.record_append(append);
        }
        self.stats.entries_appended += entries.len() as u64;
        self.stats.bytes_appended += entries.iter().map(|entry| entry.bytes.len() as u64).sum::<u64>();
        self.keep(*key, entries, confirmed_ends);
    }

    /// Hands the store what has just been put in the journal.
    pub(super) fn keep(&mut self, key: Key, entries: &[EntryRef], confirmed_ends: &[(LedgerId, Extent)]) {
        let batch = self.journal.wanted();
        self.unsynced.extend(entries.iter().map(|entry| (batch, key, (entry.ledger, entry.id))));
        self.space.consume(entries.iter().map(Arena::cost).sum());
        self.store.insert(key, entries, confirmed_ends, self.journal.pin(), batch);
    }
}

/// The highest ID is refused because no half-open range could contain it.
pub(super) fn is_sound(entry: &EntryRef) -> bool {
    entry.id < EntryId::MAX && entry.is_intact()
}
