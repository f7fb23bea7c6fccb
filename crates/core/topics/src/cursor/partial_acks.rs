//! The batches of which only some messages are acked, and the memory that their bits take.

use std::collections::BTreeMap;
use std::ops::Range;

use super::costs::ack_set_bytes;
use crate::entries::Offset;

/// The messages of a batch that are still unacked, one bit each, as clients send it.
pub type AckSet = Vec<i64>;

/// One bit for each message of a batch, but for those that are set in `except`.
pub fn all_but(except: &[i64], messages: u32) -> Vec<i64> {
    let word = |index: u32| {
        let all = (u64::MAX >> 64u32.saturating_sub(messages - 64 * index)).cast_signed();
        all & !except.get(index as usize).unwrap_or(&0)
    };
    (0..messages.div_ceil(64)).map(word).collect()
}

/// The unacked messages of each partly acked entry. No set is empty.
#[derive(Debug, Default)]
pub struct PartialAcks {
    sets: BTreeMap<Offset, AckSet>,
    footprint: usize,
}

impl PartialAcks {
    pub const NONE: Self = Self { sets: BTreeMap::new(), footprint: 0 };

    /// What the sets cost in its namespace's budget.
    pub fn footprint(&self) -> usize {
        self.footprint
    }

    /// The set of one entry.
    pub fn get(&self, offset: Offset) -> Option<&AckSet> {
        self.sets.get(&offset)
    }

    /// The newest entry that has a set.
    pub fn last(&self) -> Option<Offset> {
        self.sets.last_key_value().map(|(&offset, _)| offset)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Offset, &AckSet)> {
        self.sets.iter().map(|(&offset, set)| (offset, set))
    }

    /// Keeps a set for an entry that has none.
    pub fn insert(&mut self, offset: Offset, mut unacked: AckSet) {
        // It may have been cut down from a much longer one.
        unacked.shrink_to_fit();
        self.footprint += ack_set_bytes(unacked.len());
        assert!(self.sets.insert(offset, unacked).is_none(), "the earlier set was taken out first");
    }

    /// Takes out an entry's set.
    pub fn remove(&mut self, offset: Offset) -> Option<AckSet> {
        let unacked = self.sets.remove(&offset)?;
        self.footprint -= ack_set_bytes(unacked.len());
        Some(unacked)
    }

    /// Drops the sets of entries that are now wholly acked.
    #[inline]
    pub fn remove_range(&mut self, offsets: Range<Offset>) {
        while !self.sets.is_empty()
            && let Some((&offset, _)) = self.sets.range(offsets.clone()).next()
        {
            self.remove(offset);
        }
    }

    /// Panics if the footprint differs from a recount.
    pub fn check_invariants(&self) {
        assert_eq!(self.footprint, self.sets.values().map(|set| ack_set_bytes(set.len())).sum::<usize>());
    }
}
