//! Counting a topic's messages one by one, for clients that cannot use message IDs.
//!
//! **An index never names two messages, and indices rise with the offsets.** Applications keep them in their own databases.
//! So each entry carries its index, and every owner reads the same. Where messages may have been lost with their indices,
//! the count [leaps](super::leaps). See `journal/kafka-offsets.md`.

use std::time::Duration;

use budget::{Account, Charge};
use ledger::{Time, WallTime};
use message::{Metadata, Series};
use probe::Bug;

use super::leaps::{LEAP_MIN, Pace};
use super::offset::Offset;
use super::sequences::{Judgement, Sequences};
use crate::api::{BATCH_BITS, Scale};
use crate::stored::{EntriesRecord, FarAhead, KnownBatch, Leaps, Record};

/// So many of the entries from before the counting began get indices.
const SPACED_ENTRIES_MAX: u64 = 1 << (51 - BATCH_BITS);
/// A lane cannot take enough entries of so few messages to come near the pace.
const UNPACED_MAX: u32 = 2;

/// The count of one topic.
#[derive(Debug)]
pub struct Indices {
    scale: Scale,
    /// The index after the last confirmed entry.
    confirmed: u64,
    /// The index of the next entry to be appended.
    appended: u64,
    /// Where it has last leapt to, and how much of its shard's lead that includes.
    floor: u64,
    lead: u64,
    /// Whether the state ledger lacks those two.
    has_leapt: bool,
    pace: Pace,
    /// With whether the state ledger lacks it.
    far_ahead: Option<Box<(FarAhead, bool)>>,
    /// What the state ledger has for `confirmed`, once it has the scale.
    saved: Option<u64>,
    sequences: Sequences,
}

impl Indices {
    /// Begins to count a topic that keeps the entries from `start` on, and whose next append will be at `next`. The
    /// `origin` is asked for with the number of indices that those entries take.
    pub fn begin(start: Offset, next: Offset, leaps: &Leaps, origin: impl FnOnce(u64) -> u64) -> Box<Self> {
        let first = start.max(next.saturating_sub(SPACED_ENTRIES_MAX));
        let scale = Scale { first, origin: origin((next - first) << BATCH_BITS), written_from: next };
        let (floor, lead) = (scale.origin, leaps.lead);
        Box::new(Self { saved: None, floor, lead, has_leapt: lead > 0, ..*Self::load(scale) })
    }

    /// It must then be [taken over](Self::take_over).
    pub fn load(scale: Scale) -> Box<Self> {
        let next = scale.spaced_index(scale.written_from);
        Box::new(Self {
            scale,
            confirmed: next,
            appended: next,
            floor: 0,
            lead: 0,
            has_leapt: false,
            pace: Pace::default(),
            far_ahead: None,
            saved: Some(next),
            sequences: Sequences::default(),
        })
    }

    /// Whether a scale that has been read can be one that [`Self::begin`] has made.
    pub fn is_sound(scale: Scale) -> bool {
        scale.written_from.checked_sub(scale.first).is_some_and(|entries| entries <= SPACED_ENTRIES_MAX)
            && scale.origin <= 1 << 62
    }

    /// Takes the index at the checkpoint.
    pub fn load_next(&mut self, next: u64) {
        (self.confirmed, self.saved) = (next, Some(next));
    }

    pub fn load_leap(&mut self, lead: u64, to: u64) {
        (self.lead, self.floor) = (lead, to);
    }

    /// Makes the leaps that it has yet to make. Call it before the entries beyond the checkpoint are replayed, since those
    /// may have made them already. Every owner comes to the same from the same state, so this need not be saved at once.
    pub fn take_over(&mut self, leaps: &Leaps) {
        if probe::planted(Bug::IndexSurvivesLoss) {
            return;
        }
        self.floor = self.floor.max(leaps.floor);
        if leaps.lead > self.lead {
            let Scale { first, origin, written_from } = self.scale;
            let spaced = (written_from - first) << BATCH_BITS;
            // A count that has begun beyond its shard's can only go on from where it is.
            let own = if spaced > 0 && origin > leaps.floor { leaps.lead - self.lead } else { LEAP_MIN };
            self.floor = self.end().saturating_add(own).max(leaps.floor + leaps.lead + spaced);
            (self.lead, self.has_leapt) = (leaps.lead, true);
        }
    }

    /// Notes that so many indices are about to be given out. Returns until when their producer must wait, if it must.
    #[inline]
    pub fn keep_pace(&mut self, indices: u32, now: Time) -> Option<Time> {
        if indices > UNPACED_MAX { self.pace.count(indices, now) } else { None }
    }

    /// Counts an entry that a takeover has found beyond the checkpoint.
    pub fn replay(&mut self, metadata: &Metadata) {
        if probe::planted(Bug::ReplayForgetsIndex) {
            return;
        }
        self.confirmed = match metadata.index() {
            Some(index) => index + u64::from(metadata.indices()),
            // It is lost, and may have been the largest batch.
            None => self.end() + (1 << BATCH_BITS),
        };
        if let Some(index) = metadata.index().filter(|_| !probe::planted(Bug::ReplayForgetsSeries)) {
            self.note_series(index, metadata);
        }
    }

    /// The index of the entry that is about to be appended.
    pub fn assign(&mut self, metadata: &Metadata) -> u64 {
        let index = self.appended.max(self.end());
        self.appended = index + u64::from(metadata.indices());
        index
    }

    /// Counts an entry that has just been confirmed, and takes so many indices.
    pub fn confirm(&mut self, offset: Offset, indices: u32) {
        if offset >= self.scale.written_from {
            self.confirmed = self.end() + u64::from(indices);
            assert!(self.confirmed <= self.appended, "every entry from there on is assigned its index");
        }
    }

    pub fn scale(&self) -> Scale {
        self.scale
    }

    /// The index after every message that has ever been confirmed.
    pub fn end(&self) -> u64 {
        self.confirmed.max(self.floor)
    }

    /// Whether its scale has been written to the state ledger. No client may learn an index before that is confirmed.
    pub fn is_saved(&self) -> bool {
        self.saved.is_some()
    }

    /// The records that must go with a checkpoint. The scale waits until all the entries that it names are confirmed.
    pub fn take_changes(&mut self, checkpoint: Offset) -> impl Iterator<Item = Record> {
        let is_due = checkpoint >= self.scale.written_from && self.saved != Some(self.confirmed);
        let [scale, next] = self.records();
        let scale = (is_due && self.saved.is_none()).then_some(scale);
        if is_due {
            self.saved = Some(self.confirmed);
        }
        let leap = (is_due && std::mem::take(&mut self.has_leapt)).then(|| self.leap());
        let far = self.far_ahead.as_deref_mut().filter(|(_, is_unsaved)| *is_unsaved && self.saved.is_some());
        let far = far.map(|(far, is_unsaved)| {
            *is_unsaved = false;
            Record::Entries(EntriesRecord::FarAhead(far.clone()))
        });
        let batches = std::iter::from_fn(|| self.sequences.take_change(self.saved?));
        scale.into_iter().chain(is_due.then_some(next)).chain(leap).chain(far).chain(batches.map(record_of))
    }

    /// The records for a snapshot. Its changes must have just been taken.
    pub fn save(&self) -> impl Iterator<Item = Record> {
        let all = |next| {
            let leap = (self.lead > 0).then(|| self.leap());
            let far = self.far_ahead().map(|far| Record::Entries(EntriesRecord::FarAhead(far.clone())));
            self.records().into_iter().chain(leap).chain(far).chain(self.sequences.save(next).map(record_of))
        };
        self.saved.into_iter().flat_map(all)
    }

    fn leap(&self) -> Record {
        Record::Entries(EntriesRecord::Leapt { lead: self.lead, to: self.floor })
    }

    fn records(&self) -> [Record; 2] {
        [EntriesRecord::Indexed(self.scale), EntriesRecord::NextIndex(self.confirmed)].map(Record::Entries)
    }
}

/// The entries whose times the timeline does not believe. A record of Kafka's may carry any date, and must be found by it.
impl Indices {
    #[cold]
    pub fn note_far_ahead(&mut self, offset: Offset, time: WallTime) {
        let (start, latest) =
            self.far_ahead().map_or((offset, time), |far| (far.offsets.start, far.latest.max(time)));
        self.far_ahead = Some(Box::new((FarAhead { offsets: start..offset + 1, latest }, true)));
    }

    pub fn load_far_ahead(&mut self, far: FarAhead) {
        self.far_ahead = Some(Box::new((far, false)));
    }

    pub fn far_ahead(&self) -> Option<&FarAhead> {
        self.far_ahead.as_deref().map(|(far, _)| far)
    }
}

/// The batches of idempotent producers.
impl Indices {
    /// What is to become of a batch of so many messages.
    pub fn judge(&self, series: Series, count: u32) -> Judgement {
        self.sequences.judge(series, count, self.floor)
    }

    /// Notes the entry at `index`, if it is such a batch.
    pub fn note_series(&mut self, index: u64, metadata: &Metadata) {
        if let Some(series) = metadata.series().filter(|series| series.producer != 0) {
            self.sequences.note(series, metadata.message_count(), index, self.confirmed);
        }
    }

    pub fn load_batch(&mut self, known: KnownBatch) {
        self.sequences.load(known, self.confirmed);
    }

    /// That through which the topic's namespace pays for them, if there are any.
    pub fn account(&self) -> Option<&Account> {
        self.sequences.account()
    }

    /// Forgets the producers that have sent nothing for at least `memory`, of which some more has `passed`.
    pub fn age(&mut self, passed: Duration, memory: Duration) {
        self.sequences.age(passed, memory, self.confirmed);
    }

    /// Has the topic's namespace pay for those that it knows now.
    pub fn settle(&mut self, new_charge: impl FnOnce() -> Charge) {
        self.sequences.settle(new_charge);
    }
}

fn record_of(known: KnownBatch) -> Record {
    Record::Entries(EntriesRecord::Sequenced(known))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_history_leaves_most_of_the_indices() {
        let indices = Indices::begin(0, u64::MAX, &Leaps::default(), |_| 0);
        assert_eq!(indices.end(), 1 << 51);
        assert!(Indices::is_sound(indices.scale()));
    }
}
