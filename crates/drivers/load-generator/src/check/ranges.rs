//! A set whose size follows the number of its holes, and not of its members.

use std::ops::Range;

use pulsar_client::Id;
use smallvec::SmallVec;

/// Sorted ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default)]
pub struct Ranges(SmallVec<[Range<u128>; 1]>);

impl Ranges {
    pub fn contains(&self, member: u128) -> bool {
        let index = self.0.partition_point(|range| range.end <= member);
        self.0.get(index).is_some_and(|range| range.start <= member)
    }

    pub fn insert(&mut self, new: Range<u128>) {
        if let Some(last) = self.0.last_mut().filter(|last| last.end == new.start) {
            last.end = new.end;
            return;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let beyond = self.0.partition_point(|range| range.start <= new.end);
        let merged = self.0.drain(first..beyond).fold(new, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.insert(first, merged);
    }

    /// The lowest number that is not a member.
    pub fn first_absent(&self) -> u128 {
        self.0.first().filter(|range| range.start == 0).map_or(0, |range| range.end)
    }
}

/// A set of message IDs. Ledgerline numbers a ledger's entries 0, 4, 8, ..., which as they are would take a range each.
#[derive(Clone, Default)]
pub struct Ids {
    ranges: Ranges,
    highest: Option<Id>,
}

impl Ids {
    pub fn contains(&self, id: Id) -> bool {
        self.ranges.contains(Self::member(id))
    }

    pub fn insert(&mut self, id: Id) {
        self.ranges.insert(Self::member(id)..Self::member(id) + 1);
        self.highest = self.highest.max(Some(id));
    }

    pub fn highest(&self) -> Option<Id> {
        self.highest
    }

    /// Makes neighbours of entries that are four apart. No two IDs get the same number.
    fn member(id: Id) -> u128 {
        id.0 >> 64 << 64 | u128::from((id.0 as u64).rotate_right(2))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_a_bitmap_and_keeps_one_range_for_each_run() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut ranges, mut bitmap) = (Ranges::default(), 0u128);
            for _ in 0..60 {
                let (start, length) = (rng.random_range(0..100), rng.random_range(1..5));
                ranges.insert(start..start + length);
                bitmap |= ((1 << length) - 1) << start;
                assert!((0..128).all(|bit| ranges.contains(bit) == (bitmap >> bit & 1 == 1)));
                assert_eq!(ranges.0.len() as u32, (bitmap & !(bitmap << 1)).count_ones());
                assert_eq!(ranges.first_absent(), bitmap.trailing_ones().into());
            }
        }
    }

    #[test]
    fn ids_take_few_ranges_whether_they_are_dense_or_spaced() {
        let id = |entry: u128| Id(7 << 64 | entry);
        for spacing in [1, 4] {
            let mut ids = Ids::default();
            (0..1000).for_each(|entry| ids.insert(id(entry * spacing)));
            assert!(ids.ranges.0.len() <= 4);
            let is_member = |entry| entry % spacing == 0 && entry < 1000 * spacing;
            assert!((0..5000).all(|entry| ids.contains(id(entry)) == is_member(entry)));
            assert_eq!(ids.highest(), Some(id(999 * spacing)));
        }
    }
}
