//! What a topic knows of the last batches of each idempotent producer of Kafka's.
//!
//! **A batch is stored only if it is the next of its producer's**, counting those that are not confirmed yet. So what is
//! stored of a producer has no gap and no repeat. A producer that is not known must begin at 0: its first batch may have
//! been refused, and to take its second would have the first's resend mistaken for an old one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use budget::{Account, Charge};
use message::Series;
use probe::Bug;
use smallvec::SmallVec;

use crate::api::Unplaced;
use crate::stored::SavedBatch;

/// No client has more batches on their way to one partition.
const BATCHES_KEPT: usize = 5;
const NUMBERS: u32 = 1 << 31;
/// What one producer takes, in memory and in a snapshot.
pub const PRODUCER_BYTES: usize = 512;

/// What is to become of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    /// It is to be stored. The flag says whether its producer is new.
    Next(bool),
    /// It has been appended already, at this index.
    Resend(u64),
    /// It has been appended too, but before the batches whose indices are kept.
    OldResend,
    Refused(Unplaced),
}

#[derive(Debug, Default)]
pub struct Sequences {
    /// Each producer's last confirmed batches, and all that follow those. None is empty.
    batches: BTreeMap<u64, SmallVec<[SavedBatch; BATCHES_KEPT]>>,
    /// Those that the state ledger lacks, by their indices.
    unsaved: VecDeque<SavedBatch>,
    /// Where the confirmed indices ended at one time, and how long ago that was.
    ageing: (u64, Duration),
    charge: Option<Charge>,
}

impl Sequences {
    /// Judges a batch of so many messages. Batches may have been lost after any whose index is below `era`.
    pub fn judge(&self, series: Series, count: u32, era: u64) -> Judgement {
        let Series { producer, epoch, first } = series;
        let Some(batches) = self.batches.get(&producer) else {
            let may_begin = first == 0 || probe::planted(Bug::UnknownProducerBeginsAnywhere);
            return if may_begin {
                Judgement::Next(true)
            } else {
                Judgement::Refused(Unplaced::UnknownProducer)
            };
        };
        if let Some(same) = batches.iter().find(|it| (it.epoch, it.first, it.count) == (epoch, first, count))
        {
            return Judgement::Resend(same.index);
        }
        let last = batches.last().expect("a producer is known by its batches");
        let expected = if epoch == last.epoch { last.first.wrapping_add(last.count) % NUMBERS } else { 0 };
        if epoch < last.epoch {
            Judgement::Refused(Unplaced::OldEpoch)
        } else if first == expected {
            Judgement::Next(false)
        } else if epoch == last.epoch && is_behind(first, count, last) {
            Judgement::OldResend
        } else if last.index < era {
            Judgement::Refused(Unplaced::UnknownProducer)
        } else {
            Judgement::Refused(Unplaced::OutOfOrder)
        }
    }

    /// Takes a batch that is appended or replayed. Those with an index below `confirmed` are confirmed.
    pub fn note(&mut self, batch: SavedBatch, confirmed: u64) {
        self.unsaved.push_back(batch);
        self.load(batch, confirmed);
    }

    /// The same, for one that the state ledger has.
    pub fn load(&mut self, batch: SavedBatch, confirmed: u64) {
        let batches = self.batches.entry(batch.producer).or_default();
        batches.push(batch);
        let surplus = batches.partition_point(|it| it.index < confirmed).saturating_sub(BATCHES_KEPT);
        batches.drain(..surplus);
    }

    /// Forgets the producers that have sent nothing for once to twice `memory`. It adds up the time that has `passed`,
    /// since the wall clock may jump. A successor starts afresh.
    pub fn age(&mut self, passed: Duration, memory: Duration, confirmed: u64) {
        self.ageing.1 += passed;
        if self.ageing.1 >= memory {
            let (old_end, _) = std::mem::replace(&mut self.ageing, (confirmed, Duration::ZERO));
            self.batches.retain(|_, batches| batches.last().is_some_and(|it| it.index >= old_end));
        }
    }

    /// That through which its namespace pays, if it knows any producers.
    pub fn account(&self) -> Option<&Account> {
        self.charge.as_ref().map(Charge::account)
    }

    /// Has its namespace pay for the producers that it knows now.
    pub fn settle(&mut self, new_charge: impl FnOnce() -> Charge) {
        if self.batches.is_empty() {
            self.charge = None;
        } else {
            self.charge.get_or_insert_with(new_charge).set(self.batches.len() * PRODUCER_BYTES);
        }
    }

    /// The next confirmed batch that the state ledger lacks.
    pub fn take_change(&mut self, confirmed: u64) -> Option<SavedBatch> {
        self.unsaved.pop_front_if(|batch| batch.index < confirmed)
    }

    /// The batches for a snapshot.
    pub fn save(&self, confirmed: u64) -> impl Iterator<Item = SavedBatch> {
        self.batches.values().flat_map(move |batches| {
            let end = batches.partition_point(|it| it.index < confirmed);
            batches[end.saturating_sub(BATCHES_KEPT)..end].iter().copied()
        })
    }
}

/// Whether a batch ends where the `last` one begins, or before. Numbers wrap, but no producer has sent more messages than its
/// topic has indices.
fn is_behind(first: u32, count: u32, last: &SavedBatch) -> bool {
    let distance = last.first.wrapping_sub(first) % NUMBERS;
    (count..NUMBERS / 2).contains(&distance)
        && u64::from(distance) <= last.index
        && !probe::planted(Bug::OldResendIsOutOfOrder)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn series(epoch: u16, first: u32) -> Series {
        Series { producer: 7, epoch, first }
    }

    fn after(first: u32, count: u32) -> Sequences {
        let mut sequences = Sequences::default();
        sequences.note(SavedBatch { producer: 7, epoch: 1, first, count, index: 40 }, 0);
        sequences
    }

    #[test]
    fn only_the_next_batch_is_stored() {
        let sequences = after(10, 3);
        assert_eq!(sequences.judge(series(1, 13), 2, 0), Judgement::Next(false));
        assert_eq!(sequences.judge(series(2, 0), 2, 0), Judgement::Next(false));
        assert_eq!(sequences.judge(series(1, 10), 3, 0), Judgement::Resend(40));
        for (epoch, first, why) in
            [(1, 14, Unplaced::OutOfOrder), (2, 13, Unplaced::OutOfOrder), (0, 13, Unplaced::OldEpoch)]
        {
            assert_eq!(sequences.judge(series(epoch, first), 2, 0), Judgement::Refused(why));
        }
        assert_eq!(after(NUMBERS - 2, 3).judge(series(1, 1), 1, 0), Judgement::Next(false));
    }

    #[test]
    fn only_a_batch_that_lies_wholly_behind_the_last_is_an_old_resend() {
        let out_of_order = Judgement::Refused(Unplaced::OutOfOrder);
        assert_eq!(after(10, 3).judge(series(1, 4), 6, 0), Judgement::OldResend);
        assert_eq!(after(10, 3).judge(series(1, 4), 7, 0), out_of_order);
        assert_eq!(after(10, 3).judge(series(2, 4), 6, 0), out_of_order);
        assert_eq!(after(10, 3).judge(series(1, NUMBERS - 5), 6, 0), Judgement::OldResend);
        assert_eq!(after(10, 3).judge(series(1, NUMBERS - 100), 6, 0), out_of_order);
        assert_eq!(after(NUMBERS - 9, 3).judge(series(1, 2), 1, 0), out_of_order);
    }

    #[test]
    fn a_gap_that_a_loss_explains_is_not_the_producers_fault() {
        assert_eq!(after(10, 3).judge(series(1, 20), 2, 41), Judgement::Refused(Unplaced::UnknownProducer));
    }

    #[test]
    fn a_producer_whose_batch_is_on_its_way_is_neither_forgotten_nor_saved() {
        let mut sequences = after(0, 3);
        let memory = Duration::from_secs(10);
        (0..3).for_each(|_| sequences.age(memory, memory, 40));
        assert_eq!((sequences.take_change(40), sequences.save(40).count()), (None, 0));
        assert_eq!(sequences.save(43).count(), 1);
        sequences.age(memory, memory, 43);
        sequences.age(memory / 2, memory, 43);
        assert_eq!(sequences.judge(series(1, 3), 1, 0), Judgement::Next(false));
        sequences.age(memory / 2, memory, 43);
        assert_eq!(sequences.judge(series(1, 3), 1, 0), Judgement::Refused(Unplaced::UnknownProducer));
    }
}
