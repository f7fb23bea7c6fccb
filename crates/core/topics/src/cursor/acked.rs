//! The offsets above a cursor's floor that are acked.
//!
//! A long run of acks is one range. But delayed messages, or a consumer of some keys only, leave millions of small
//! holes, and a range for each would outweigh the messages. So the offsets are cut into words of 64. Words that are
//! wholly acked are kept as runs, and those that are acked in part as one bit for each offset.

use std::collections::BTreeMap;
use std::ops::Range;

use super::costs::RANGE_BYTES;
use crate::entries::Offset;
use crate::stored::SavedSet;

const WORD: u64 = u64::BITS as u64;
/// No chain gets this far. Damaged state may name any offset, and is cut off here so that nothing overflows.
const WORDS_MAX: u64 = Offset::MAX / WORD - 1;

/// A set of offsets.
#[derive(Debug, Default)]
pub struct Acked {
    /// Full words, by their numbers from start to end. No two runs touch.
    runs: BTreeMap<u64, u64>,
    /// The words that are neither full nor empty.
    words: BTreeMap<u64, u64>,
    len: u64,
}

impl Acked {
    pub const NONE: Self = Self { runs: BTreeMap::new(), words: BTreeMap::new(), len: 0 };

    /// How many offsets it holds.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// What it costs in its namespace's budget. A word takes as much memory as a run.
    pub fn footprint(&self) -> usize {
        (self.runs.len() + self.words.len()) * RANGE_BYTES
    }

    /// The first offset from `offset` on that it does not hold.
    pub fn next_absent(&self, mut offset: Offset) -> Offset {
        loop {
            if let Some(end) = self.run_over(offset / WORD) {
                offset = end * WORD;
            }
            let bits = self.words.get(&(offset / WORD)).copied().unwrap_or(0);
            let held = u64::from((bits >> (offset % WORD)).trailing_ones());
            offset += held;
            if held == 0 || !offset.is_multiple_of(WORD) {
                return offset;
            }
        }
    }

    /// Whether it holds this offset.
    pub fn contains(&self, offset: Offset) -> bool {
        self.word(offset / WORD) >> (offset % WORD) & 1 == 1
    }

    /// All of it, for the state ledger.
    pub fn save(&self) -> SavedSet {
        SavedSet { ranges: self.runs().collect(), words: self.words().collect() }
    }

    /// Adds what was saved.
    pub fn load(&mut self, saved: &SavedSet) {
        for range in &saved.ranges {
            self.insert(range);
        }
        for &(word, bits) in &saved.words {
            self.insert_word(word, bits);
        }
    }

    /// How many offsets before `end` it holds.
    pub fn count_before(&self, end: Offset) -> u64 {
        self.count_in(&(0..end))
    }

    /// How many of these offsets it holds.
    pub fn count_in(&self, offsets: &Range<Offset>) -> u64 {
        let (first, last) = (offsets.start / WORD, offsets.end / WORD);
        let runs = self.runs.range(..=last).rev().take_while(|&(_, &end)| end > first);
        let in_runs = runs.map(|(start, end)| {
            (end * WORD).min(offsets.end).saturating_sub((start * WORD).max(offsets.start))
        });
        let words = self.words.range(first..=last);
        in_runs.chain(words.map(|(&word, bits)| u64::from((bits & mask(word, offsets)).count_ones()))).sum()
    }

    /// The bits of the word with this number.
    pub fn word(&self, word: u64) -> u64 {
        if self.run_over(word).is_some() { u64::MAX } else { self.words.get(&word).copied().unwrap_or(0) }
    }

    /// The offset after the last one that it holds.
    pub fn end(&self) -> Offset {
        let in_runs = self.runs.last_key_value().map(|(_, end)| end * WORD);
        let in_words =
            self.words.last_key_value().map(|(word, bits)| word * WORD + u64::from(bits.ilog2()) + 1);
        in_runs.max(in_words).unwrap_or(0)
    }

    /// How many separate ranges its offsets make.
    pub fn ranges(&self) -> usize {
        let follows_one = |word: u64| word > 0 && self.next_absent(word * WORD - 1) >= word * WORD;
        let starts_in =
            |(word, bits): (u64, u64)| (bits & !(bits << 1 | u64::from(follows_one(word)))).count_ones();
        let in_runs = self.runs.keys().filter(|&&word| !follows_one(word)).count();
        in_runs + self.words().map(|word| starts_in(word) as usize).sum::<usize>()
    }

    /// The offsets of the full words.
    pub fn runs(&self) -> impl Iterator<Item = Range<Offset>> {
        self.runs.iter().map(|(start, end)| start * WORD..end * WORD)
    }

    /// The other words: each one's number and its bits, of which the lowest is the first offset.
    pub fn words(&self) -> impl Iterator<Item = (u64, u64)> {
        self.words.iter().map(|(&word, &bits)| (word, bits))
    }

    /// Adds offsets.
    pub fn insert(&mut self, offsets: &Range<Offset>) {
        let full = offsets.start.div_ceil(WORD)..(offsets.end / WORD).min(WORDS_MAX);
        if !full.is_empty() {
            self.insert_run(full);
        }
        for word in [offsets.start / WORD, offsets.end / WORD] {
            self.insert_word(word, mask(word, offsets));
        }
    }

    /// Adds the offsets of one word whose bits are set.
    pub fn insert_word(&mut self, word: u64, bits: u64) {
        if bits == 0 || word >= WORDS_MAX || self.run_over(word).is_some() {
            return;
        }
        let held = self.words.entry(word).or_default();
        self.len += u64::from((bits & !*held).count_ones());
        *held |= bits;
        if *held == u64::MAX {
            self.insert_run(word..word + 1);
        }
    }

    /// Drops one offset.
    pub fn remove(&mut self, offset: Offset) {
        let word = offset / WORD;
        let run = self.runs.range(..=word).next_back().filter(|(_, end)| **end > word);
        let bits = if let Some((&start, &end)) = run {
            self.runs.remove(&start);
            self.runs.extend([(start, word), (word + 1, end)].into_iter().filter(|(start, end)| start < end));
            u64::MAX
        } else {
            self.words.remove(&word).unwrap_or(0)
        };
        self.len -= u64::from(bits.count_ones());
        self.insert_word(word, bits & !(1 << (offset % WORD)));
    }

    /// Drops the offsets before `end`, which it must not hold.
    pub fn remove_before(&mut self, end: Offset) {
        while let Some(run) = self.runs.first_entry().filter(|run| run.key() * WORD < end) {
            let (start, stop) = run.remove_entry();
            self.len -= (stop - start) * WORD;
        }
        while let Some(word) = self.words.first_entry().filter(|word| *word.key() < end / WORD) {
            self.len -= u64::from(word.remove().count_ones());
        }
        if let Some(bits) = self.words.remove(&(end / WORD)) {
            self.len -= u64::from(bits.count_ones());
            self.insert_word(end / WORD, bits & !mask(end / WORD, &(0..end)));
        }
    }

    /// Panics unless runs and words lie apart, and add up to their total.
    pub fn check_invariants(&self) {
        assert!(
            self.runs().is_sorted_by(|first, second| first.end < second.start),
            "runs are merged when they touch"
        );
        assert!(
            self.words().all(|(word, bits)| bits != 0 && bits != u64::MAX && self.run_over(word).is_none())
        );
        assert_eq!(self.len, self.count_before(Offset::MAX));
    }

    fn insert_run(&mut self, Range { mut start, mut end }: Range<u64>) {
        while let Some((&word, &bits)) = self.words.range(start..end).next() {
            self.words.remove(&word);
            self.len -= u64::from(bits.count_ones());
        }
        while let Some((&first, &stop)) =
            self.runs.range(..=end).next_back().filter(|(_, stop)| **stop >= start)
        {
            self.runs.remove(&first);
            self.len -= (stop - first) * WORD;
            start = start.min(first);
            end = end.max(stop);
        }
        self.runs.insert(start, end);
        self.len += (end - start) * WORD;
    }

    /// The end of the run that holds a word.
    fn run_over(&self, word: u64) -> Option<u64> {
        self.runs.range(..=word).next_back().map(|(_, &end)| end).filter(|&end| end > word)
    }
}

/// The bits of a word that stand for these offsets.
fn mask(word: u64, offsets: &Range<Offset>) -> u64 {
    let below = |offset: Offset| match offset.saturating_sub(word * WORD) {
        WORD.. => u64::MAX,
        bits => (1 << bits) - 1,
    };
    below(offsets.end) & !below(offsets.start)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_like_a_set() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut acked, mut set) = (Acked::default(), BTreeSet::new());
        for step in 0..5_000 {
            let start = step * 20 + rng.random_range(0..1_000);
            let length =
                if rng.random_ratio(1, 10) { rng.random_range(0..300) } else { rng.random_range(0..9) };
            acked.insert(&(start..start + length));
            set.extend(start..start + length);
            acked.remove(start + length / 2);
            set.remove(&(start + length / 2));
            let probe = step * 20 + rng.random_range(0..1_000);
            let absent = (probe..).find(|offset| !set.contains(offset)).unwrap();
            assert_eq!(acked.next_absent(probe), absent);
            assert_eq!(acked.count_before(probe), set.range(..probe).count() as u64);
            if rng.random_ratio(1, 50) {
                acked.remove_before(absent);
                set.retain(|&offset| offset >= absent);
            }
            assert_eq!(acked.end(), set.last().map_or(0, |last| last + 1));
            assert_eq!(acked.ranges(), set.iter().filter(|&&offset| !set.contains(&(offset + 1))).count());
            acked.check_invariants();
        }
    }
}
