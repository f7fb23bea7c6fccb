//! What a topic knows of the last batches of each idempotent producer of Kafka's.
//!
//! **A batch is called a resend only if it is stored, and is stored only if no earlier one of its producer's can still
//! come.** That holds for the next of its numbers, counting batches that are not confirmed yet. One that is further ahead
//! has, as far as the topic can know, only overtaken another. Where the topic may have lost or forgotten the earlier ones,
//! it takes the producer up again at the oldest batch that the producer has. It calls none before that a resend.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use budget::{Account, Charge};
use message::Series;
use probe::Bug;
use smallvec::SmallVec;

use crate::api::Unplaced;
use crate::stored::{KnownBatch, SavedBatch};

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
    batches: BTreeMap<u64, SmallVec<[KnownBatch; BATCHES_KEPT]>>,
    /// Those that the state ledger lacks, by their indices.
    unsaved: VecDeque<KnownBatch>,
    /// Where the confirmed indices ended at one time, and how long ago that was.
    ageing: (u64, Duration),
    charge: Option<Charge>,
}

impl Sequences {
    /// Judges a batch of so many messages. Batches may have been lost after any whose index is below `leapt_to`.
    pub fn judge(&self, series: Series, count: u32, leapt_to: u64) -> Judgement {
        let Series { producer, epoch, first, digest, is_oldest } = series;
        let Some(kept) = self.batches.get(&producer) else {
            let may_begin = first == 0 || is_oldest || probe::planted(Bug::UnknownProducerBeginsAnywhere);
            return if may_begin { Judgement::Next(true) } else { Judgement::Refused(Unplaced::Ahead) };
        };
        // Some clients give a batch the numbers of one that has failed, although that may be stored.
        let is_same = |known: &&KnownBatch| {
            (known.batch.epoch, known.batch.first, known.batch.count) == (epoch, first, count)
                && (known.digest == digest || known.digest == 0 || probe::planted(Bug::NumbersMakeAResend))
        };
        if let Some(same) = kept.iter().find(is_same) {
            return Judgement::Resend(same.batch.index);
        }
        let last = kept.last().expect("a producer is known by its batches").batch;
        let expected = if epoch == last.epoch { end_of(last) } else { 0 };
        if epoch < last.epoch {
            Judgement::Refused(Unplaced::OldEpoch)
        } else if first == expected {
            Judgement::Next(false)
        } else if epoch == last.epoch && distance(expected, first) >= NUMBERS / 2 {
            if is_in_run(first, count, kept) {
                Judgement::OldResend
            } else {
                Judgement::Refused(Unplaced::OutOfOrder)
            }
        } else if !is_oldest {
            Judgement::Refused(Unplaced::Ahead)
        } else if last.index < leapt_to {
            Judgement::Next(false)
        } else {
            Judgement::Refused(Unplaced::OutOfOrder)
        }
    }

    /// Takes a batch of so many messages that is appended or replayed at `index`. Those below `confirmed` are confirmed.
    pub fn note(&mut self, series: Series, count: u32, index: u64, confirmed: u64) {
        let Series { producer, epoch, first, digest, .. } = series;
        let last = self.batches.get(&producer).and_then(|kept| kept.last());
        let run = last
            .filter(|last| (last.batch.epoch, end_of(last.batch)) == (epoch, first))
            .map_or(0, |last| last.run.saturating_add(last.batch.count));
        let known = KnownBatch { batch: SavedBatch { producer, epoch, first, count, index }, digest, run };
        self.unsaved.push_back(known);
        self.load(known, confirmed);
    }

    /// The same, for one that the state ledger has.
    pub fn load(&mut self, known: KnownBatch, confirmed: u64) {
        let kept = self.batches.entry(known.batch.producer).or_default();
        kept.push(known);
        let surplus = kept.partition_point(|it| it.batch.index < confirmed).saturating_sub(BATCHES_KEPT);
        kept.drain(..surplus);
    }

    /// Forgets the producers that have sent nothing for once to twice `memory`. It adds up the time that has `passed`,
    /// since the wall clock may jump. A successor starts afresh.
    pub fn age(&mut self, passed: Duration, memory: Duration, confirmed: u64) {
        self.ageing.1 += passed;
        if self.ageing.1 >= memory {
            let (old_end, _) = std::mem::replace(&mut self.ageing, (confirmed, Duration::ZERO));
            self.batches.retain(|_, batches| batches.last().is_some_and(|it| it.batch.index >= old_end));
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
    pub fn take_change(&mut self, confirmed: u64) -> Option<KnownBatch> {
        self.unsaved.pop_front_if(|it| it.batch.index < confirmed)
    }

    /// The batches for a snapshot.
    pub fn save(&self, confirmed: u64) -> impl Iterator<Item = KnownBatch> {
        self.batches.values().flat_map(move |batches| {
            let end = batches.partition_point(|it| it.batch.index < confirmed);
            batches[end.saturating_sub(BATCHES_KEPT)..end].iter().copied()
        })
    }
}

/// The number that follows a batch.
fn end_of(batch: SavedBatch) -> u32 {
    batch.first.wrapping_add(batch.count) % NUMBERS
}

/// How far the second number lies ahead of the first. Numbers wrap.
fn distance(from: u32, to: u32) -> u32 {
    to.wrapping_sub(from) % NUMBERS
}

/// Whether a batch lies among the numbers that are stored without a gap, and wholly before the batches that are `kept`.
/// A resend of one of those would have its bounds and its digest.
fn is_in_run(first: u32, count: u32, kept: &[KnownBatch]) -> bool {
    let run = kept.iter().rposition(|it| it.run == 0).unwrap_or(0);
    let epoch = kept.last().map(|last| last.batch.epoch);
    kept[run..].iter().find(|it| Some(it.batch.epoch) == epoch).is_some_and(|oldest| {
        (count..=oldest.run.min(NUMBERS / 2)).contains(&distance(first, oldest.batch.first))
            && !probe::planted(Bug::OldResendIsOutOfOrder)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const AHEAD: Judgement = Judgement::Refused(Unplaced::Ahead);
    const OUT_OF_ORDER: Judgement = Judgement::Refused(Unplaced::OutOfOrder);

    fn series(epoch: u16, first: u32) -> Series {
        Series { producer: 7, epoch, first, digest: 9, is_oldest: false }
    }

    fn oldest(epoch: u16, first: u32) -> Series {
        Series { is_oldest: true, ..series(epoch, first) }
    }

    /// The producer has sent the 40 messages before this batch too.
    fn after(first: u32, count: u32) -> Sequences {
        let mut sequences = Sequences::default();
        let batch = SavedBatch { producer: 7, epoch: 1, first, count, index: 40 };
        sequences.load(KnownBatch { batch, digest: 9, run: 40 }, 0);
        sequences
    }

    #[test]
    fn only_the_next_batch_is_stored() {
        let sequences = after(10, 3);
        assert_eq!(sequences.judge(series(1, 13), 2, 0), Judgement::Next(false));
        assert_eq!(sequences.judge(series(2, 0), 2, 0), Judgement::Next(false));
        assert_eq!(sequences.judge(series(1, 10), 3, 0), Judgement::Resend(40));
        assert_eq!(sequences.judge(series(0, 13), 2, 0), Judgement::Refused(Unplaced::OldEpoch));
        for (epoch, first) in [(1, 14), (2, 13)] {
            assert_eq!(sequences.judge(series(epoch, first), 2, 0), AHEAD);
            assert_eq!(sequences.judge(oldest(epoch, first), 2, 0), OUT_OF_ORDER);
        }
        assert_eq!(after(NUMBERS - 2, 3).judge(series(1, 1), 1, 0), Judgement::Next(false));
    }

    #[test]
    fn only_a_batch_that_lies_wholly_behind_the_last_is_an_old_resend() {
        assert_eq!(after(10, 3).judge(series(1, 4), 6, 0), Judgement::OldResend);
        assert_eq!(after(10, 3).judge(series(1, 4), 7, 0), OUT_OF_ORDER);
        assert_eq!(after(10, 3).judge(oldest(2, 4), 6, 0), OUT_OF_ORDER);
        assert_eq!(after(10, 3).judge(series(1, NUMBERS - 5), 6, 0), Judgement::OldResend);
        assert_eq!(after(10, 3).judge(series(1, NUMBERS - 100), 6, 0), OUT_OF_ORDER);
        assert_eq!(after(NUMBERS - 9, 3).judge(oldest(1, 2), 1, 0), OUT_OF_ORDER);
    }

    #[test]
    fn other_records_under_the_numbers_of_kept_batches_are_no_resend() {
        let mut sequences = after(10, 3);
        sequences.note(series(1, 13), 1, 43, 0);
        assert_eq!(sequences.judge(Series { digest: 8, ..series(1, 10) }, 3, 0), OUT_OF_ORDER);
        assert_eq!(sequences.judge(series(1, 10), 2, 0), OUT_OF_ORDER);
    }

    #[test]
    fn a_gap_that_a_loss_explains_is_not_the_producers_fault() {
        assert_eq!(after(10, 3).judge(series(1, 20), 2, 41), AHEAD);
        assert_eq!(after(10, 3).judge(oldest(1, 20), 2, 41), Judgement::Next(false));
    }

    #[test]
    fn nothing_from_before_a_producer_was_taken_up_is_a_resend() {
        for mut sequences in [Sequences::default(), after(10, 3)] {
            for first in 20..40 {
                sequences.note(series(1, first), 1, u64::from(first) + 100, u64::MAX);
                let mut successor = Sequences::default();
                sequences.save(u64::MAX).for_each(|known| successor.load(known, u64::MAX));
                assert_eq!(successor.judge(oldest(1, 19), 1, 41), OUT_OF_ORDER);
                assert!(matches!(
                    successor.judge(series(1, 20), 1, 41),
                    Judgement::Resend(120) | Judgement::OldResend
                ));
            }
        }
    }

    #[test]
    fn a_producer_whose_batch_is_on_its_way_is_neither_forgotten_nor_saved() {
        let mut sequences = Sequences::default();
        sequences.note(series(1, 0), 3, 40, 0);
        let memory = Duration::from_secs(10);
        (0..3).for_each(|_| sequences.age(memory, memory, 40));
        assert_eq!((sequences.take_change(40), sequences.save(40).count()), (None, 0));
        assert_eq!(sequences.save(43).count(), 1);
        sequences.age(memory, memory, 43);
        sequences.age(memory / 2, memory, 43);
        assert_eq!(sequences.judge(series(1, 3), 1, 0), Judgement::Next(false));
        sequences.age(memory / 2, memory, 43);
        assert_eq!(sequences.judge(series(1, 3), 1, 0), AHEAD);
    }
}
