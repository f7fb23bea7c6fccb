//! A chain's ledgers, of which all but the newest are [packed](ledger::packed).
//!
//! A topic has one in nearly every record of its shard. They are seldom read once they are closed, and take a third of their
//! size this way. Those that a publish touches stay as they are.

use std::ops::Range;

use ledger::log::Log;
use ledger::packed::{self, Rows};
use ledger::{GenerationId, LedgerId, WallTime};

use super::growth::reserve_sparingly;
use super::offset::Offset;
use crate::prefetch::prefetch_end;

/// A publish needs the last link, and where the one before it ends.
const UNPACKED: usize = 2;
/// Fewer take more room packed.
const PACKED_MIN: u32 = if probe::ENABLED { 1 } else { 3 };

/// Where a ledger begins, or where the first one from that generation on would.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerStart {
    pub generation: GenerationId,
    pub offset: Offset,
}

impl LedgerStart {
    /// Has storage delete the chain's earlier ledgers.
    pub fn delete_before(self, ledger: LedgerId, log: &mut impl Log) {
        log.trim(ledger, self.generation);
    }
}

/// One ledger of the chain. It is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// If it is a volume's, the last generation that the volume stands for.
    pub(super) generation: GenerationId,
    /// The generation to read it from, which differs only for a volume.
    pub(super) stored_in: GenerationId,
    pub end: Offset,
    pub bytes: u64,
    /// No entry in it is younger.
    pub newest: WallTime,
}

impl Link {
    #[inline]
    pub(super) fn is_volume(&self) -> bool {
        self.stored_in != self.generation
    }

    /// Whether it may still grow, and so cannot be deleted yet.
    pub fn is_open(&self, log: &impl Log) -> bool {
        self.generation >= log.open_generation()
    }

    /// Where the chain would begin without this ledger and the earlier ones.
    pub fn next_start(&self) -> LedgerStart {
        LedgerStart { generation: self.generation.next(), offset: self.end }
    }

    fn row(self) -> [u64; 5] {
        [
            self.generation.0,
            self.stored_in.0.wrapping_sub(self.generation.0),
            self.end,
            self.bytes,
            self.newest.0,
        ]
    }

    fn of([generation, distance, end, bytes, newest]: [u64; 5]) -> Self {
        let stored_in = GenerationId(generation.wrapping_add(distance));
        Self { generation: GenerationId(generation), stored_in, end, bytes, newest: WallTime(newest) }
    }
}

/// Links in their order.
#[derive(Default)]
pub struct Links {
    /// It is empty only if there are none at all.
    newer: Vec<Link>,
    older: Box<[u8]>,
    older_count: u32,
}

impl Links {
    #[inline]
    pub fn len(&self) -> usize {
        self.older_count as usize + self.newer.len()
    }

    pub fn is_empty(&self) -> bool {
        self.newer.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<Link> {
        match index.checked_sub(self.older_count as usize) {
            Some(index) => self.newer.get(index).copied(),
            None => Some(self.unpack(index)),
        }
    }

    /// The same, for an index that must be there.
    #[inline]
    pub fn at(&self, index: usize) -> Link {
        self.get(index).expect("the chain has that link")
    }

    #[inline]
    pub fn last(&self) -> Option<Link> {
        self.newer.last().copied()
    }

    #[inline]
    pub(super) fn last_mut(&mut self) -> Option<&mut Link> {
        self.newer.last_mut()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Link> + ExactSizeIterator + Clone {
        self.within(0..self.len())
    }

    /// Those with these indices.
    pub fn within(
        &self,
        indices: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Link> + ExactSizeIterator + Clone {
        let mut rows = None;
        indices.map(move |index| match index.checked_sub(self.older_count as usize) {
            Some(index) => self.newer[index],
            None => Link::of(rows.get_or_insert_with(|| Rows::of(&self.older)).row(index)),
        })
    }

    /// The index of the first that is not before something.
    pub fn partition_point(&self, mut is_before: impl FnMut(&Link) -> bool) -> usize {
        let newer = self.newer.partition_point(&mut is_before);
        if newer > 0 || self.older_count == 0 {
            return self.older_count as usize + newer;
        }
        let rows = Rows::of(&self.older);
        rows.partition_point(|row| is_before(&Link::of(rows.row(row))))
    }

    #[inline]
    pub fn prefetch_newest(&self) {
        prefetch_end(&self.newer);
    }

    pub(super) fn push(&mut self, link: Link) {
        reserve_sparingly(&mut self.newer);
        self.newer.push(link);
    }

    /// Puts these in the place of the links with those indices.
    pub(super) fn replace(&mut self, indices: Range<usize>, others: Option<Link>) {
        if !indices.is_empty() || others.is_some() {
            let (before, after) = (self.within(0..indices.start), self.within(indices.end..self.len()));
            *self = Self::of(&Vec::from_iter(before.chain(others).chain(after)));
        }
    }

    /// Packs those that have been closed since the last time.
    pub(super) fn shrink(&mut self) {
        if self.newer.len() > UNPACKED && self.len() >= UNPACKED + PACKED_MIN as usize {
            *self = Self::of(&Vec::from_iter(self.iter()));
        }
    }

    fn of(links: &[Link]) -> Self {
        let count = Some(links.len().saturating_sub(UNPACKED) as u32).filter(|&count| count >= PACKED_MIN);
        let older_count = count.unwrap_or(0);
        let (older, newer) = links.split_at(older_count as usize);
        let older = packed::boxed(&Vec::from_iter(older.iter().copied().map(Link::row)));
        Self { newer: newer.to_vec(), older, older_count }
    }

    #[cold]
    fn unpack(&self, index: usize) -> Link {
        Link::of(Rows::of(&self.older).row(index))
    }
}

impl std::fmt::Debug for Links {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nth of 14 volumes, which each stand for half as much as the one before, and of 9 generations after them.
    fn of_half_a_year(nth: u64) -> Link {
        let rolls = |nth| if nth < 14 { 44_000_u64 >> nth } else { 1 };
        let generation = GenerationId((0..=nth).map(rolls).sum());
        let stored_in = GenerationId(generation.0 + if nth < 14 { 10 + rolls(nth) / 4 } else { 0 });
        let newest = WallTime(1_800_000_000_000 + generation.0 * 180_000);
        Link { generation, stored_in, end: generation.0 * 270, bytes: rolls(nth) * 69_000, newest }
    }

    #[test]
    fn packed_links_answer_as_plain_ones_in_half_their_size() {
        let (mut links, mut plain) = (Links::default(), Vec::new());
        let check = |links: &Links, plain: &[Link]| {
            assert_eq!((Vec::from_iter(links.iter()), links.last()), (plain.to_vec(), plain.last().copied()));
            for (index, link) in plain.iter().enumerate() {
                assert_eq!((links.at(index), links.partition_point(|it| it.end < link.end)), (*link, index));
            }
            assert_eq!((links.get(plain.len()), links.partition_point(|_| true)), (None, plain.len()));
        };
        for nth in 0..23 {
            links.push(of_half_a_year(nth));
            plain.push(of_half_a_year(nth));
            if nth % 2 == 0 {
                links.shrink();
            }
            check(&links, &plain);
        }
        let bytes = links.older.len() + links.newer.capacity() * size_of::<Link>();
        println!("23 links take {bytes} bytes");
        assert!(bytes < size_of_val(&plain[..]) / 2);
        for (indices, other) in
            [(20..23, Some(plain[22])), (3..9, Some(plain[8])), (0..15, None), (0..1, None)]
        {
            links.replace(indices.clone(), other);
            plain.splice(indices, other);
            check(&links, &plain);
        }
    }
}
