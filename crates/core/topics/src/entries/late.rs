//! The ledger numbers of *late* topics, which are those that a shard makes once it has used up its tags.
//!
//! A tag reserves a number for every generation, so a shard has few. A late topic's number is instead the sum of its
//! ordinal and a multiple of the generation's count. Both only rise, so a topic that is made anew is above its namesake.
//! Topics that exist together have ordinals with different remainders, their *slots*, so they share no number.
//!
//! An *era* is the generations with one number of skips. Each has a range above that of its tags and below the next era,
//! and each shard has an equal part of that.

use ledger::{GenerationId, ShardId};

/// The ordinal of a shard's first late topic.
pub const FIRST_LATE: u64 = 1 << 32;
/// How many ledger numbers an era has, and how many of those are for late topics.
const ERA: u64 = 1 << 53;
const LATE_PART: u64 = ERA / 4;
/// The lowest late number of the generations without skips.
pub const LATE_FROM: u64 = (3 << 61) - LATE_PART;
const COUNTS: u64 = 1 << 26;
/// With more, the bits that Java's helper keeps would soon repeat.
const SLOTS_MAX: u64 = 1 << 16;

/// How one late topic numbers its ledgers.
#[derive(Clone, Copy, Debug)]
pub struct Late {
    first: u64,
    slots: u64,
}

impl Late {
    /// `None` unless the ordinal is a late one.
    pub fn new(ordinal: u64, shard: ShardId, shards: u32) -> Option<Self> {
        let first = LATE_FROM + u64::from(shard.0) * part(shards) + ordinal.checked_sub(FIRST_LATE)?;
        Some(Self { first, slots: slots(shards) })
    }

    /// The lowest late ordinal from this one on whose slot none of the `live` topics has.
    pub fn free_ordinal(from: u64, live: impl Iterator<Item = u64>, shards: u32) -> Option<u64> {
        let (from, slots) = (from.max(FIRST_LATE), slots(shards));
        let mut taken: Vec<_> = live.filter(|&it| it >= FIRST_LATE).map(|it| it % slots).collect();
        taken.sort_unstable();
        let end = (from + slots).min(FIRST_LATE + part(shards) / 2);
        (from..end).find(|ordinal| taken.binary_search(&(ordinal % slots)).is_err())
    }

    pub fn ledger_number(self, generation: GenerationId) -> u64 {
        let era = (generation.skips() + 1).saturating_sub(GenerationId::SKIPS.start);
        self.first + era * ERA + generation.count() * self.slots
    }

    /// Whether a ledger number, or as much of it as Java's helper keeps, is in this topic's slot.
    pub fn has_slot_of(self, ledger: u64) -> bool {
        ledger % self.slots == self.first % self.slots
    }

    /// The generation with this ledger number, or else the next in its era.
    pub fn generation_from(self, ledger: u64) -> GenerationId {
        let era = ledger.saturating_sub(LATE_FROM + LATE_PART - ERA) / ERA;
        let count = ledger.saturating_sub(self.first + era * ERA).div_ceil(self.slots).min(COUNTS - 1);
        GenerationId::new(if era == 0 { 0 } else { GenerationId::SKIPS.start + era - 1 }, count)
    }
}

/// How many numbers a shard has in each era. Half are for the ordinals, and half for the counts.
fn part(shards: u32) -> u64 {
    LATE_PART / u64::from(shards).next_power_of_two()
}

fn slots(shards: u32) -> u64 {
    (part(shards) / 2 / COUNTS).clamp(1, SLOTS_MAX)
}
