//! A map from offsets that costs next to nothing while entries are lent and acked in order.

use std::collections::{BTreeMap, VecDeque};

use crate::entries::Offset;
use crate::prefetch::{prefetch, prefetch_back, rewind_if_empty};

#[derive(Debug)]
pub struct Loans<T> {
    /// The oldest of the queue, if it was lent while the queue was empty. A quiet topic never has a second, and so
    /// needs no further memory.
    head: Option<(Offset, T)>,
    /// Ascending, and all beyond the stragglers.
    queue: VecDeque<(Offset, T)>,
    /// Those that a later one has overtaken.
    stragglers: BTreeMap<Offset, T>,
}

impl<T> Default for Loans<T> {
    fn default() -> Self {
        Self { head: None, queue: VecDeque::new(), stragglers: BTreeMap::new() }
    }
}

impl<T> Loans<T> {
    /// Asks for the oldest, and for the newest.
    #[inline]
    pub fn prefetch_ends(&self) {
        if self.queued() > 0 && self.queue.capacity() > 0 {
            prefetch(self.queue.as_slices().0.as_ptr());
            prefetch_back(&self.queue);
        }
    }

    /// The highest offset.
    #[inline]
    pub fn last(&self) -> Option<Offset> {
        let newest = self.queue.back().or(self.head.as_ref());
        newest.map(|(last, _)| last).or_else(|| self.stragglers.keys().next_back()).copied()
    }

    #[inline]
    pub fn insert(&mut self, offset: Offset, loan: T) {
        if self.last().is_some_and(|last| offset <= last) {
            self.remove(offset);
            self.stragglers.insert(offset, loan);
        } else if self.queued() == 0 {
            self.head = Some((offset, loan));
        } else {
            self.queue.push_back((offset, loan));
        }
    }

    pub fn remove(&mut self, offset: Offset) -> Option<T> {
        while self.head.as_ref().or(self.queue.front()).is_some_and(|&(first, _)| first <= offset) {
            let (first, loan) = self.head.take().or_else(|| self.queue.pop_front())?;
            rewind_if_empty(&mut self.queue);
            if first == offset {
                return Some(loan);
            }
            self.stragglers.insert(first, loan);
        }
        self.stragglers.remove(&offset)
    }

    pub fn get(&self, offset: Offset) -> Option<&T> {
        if let Some((_, loan)) = self.head.as_ref().filter(|(first, _)| *first == offset) {
            return Some(loan);
        }
        let index = self.queue.binary_search_by_key(&offset, |&(offset, _)| offset);
        index.map_or_else(|_| self.stragglers.get(&offset), |index| Some(&self.queue[index].1))
    }

    pub fn len(&self) -> usize {
        self.queued() + self.stragglers.len()
    }

    #[inline]
    fn queued(&self) -> usize {
        usize::from(self.head.is_some()) + self.queue.len()
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.queue.shrink_to(self.queue.len() * 2);
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (&Offset, &T)> {
        self.stragglers.iter().chain(self.head.iter().chain(&self.queue).map(|(offset, loan)| (offset, loan)))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn one_loan_at_a_time_needs_no_allocation() {
        let mut loans = Loans::default();
        for offset in 0..9 {
            loans.insert(offset, offset);
            assert_eq!(loans.remove(offset), Some(offset));
        }
        assert_eq!(loans.queue.capacity(), 0);
    }

    #[test]
    fn it_behaves_like_a_sorted_map() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut loans, mut map) = (Loans::default(), BTreeMap::new());
        for step in 0..4000 {
            let offset = step / 4 + rng.random_range(0..12);
            if rng.random() {
                loans.insert(offset, step);
                map.insert(offset, step);
            } else {
                assert_eq!(loans.remove(offset - offset.min(6)), map.remove(&(offset - offset.min(6))));
            }
            assert_eq!(loans.get(step / 4 + 3), map.get(&(step / 4 + 3)));
            assert!(loans.iter().eq(map.iter()));
            assert_eq!((loans.len(), loans.last()), (map.len(), map.keys().next_back().copied()));
        }
    }
}
