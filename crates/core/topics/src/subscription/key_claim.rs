//! Which keys a Key_Shared consumer gets.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::key_ranges::KeyRanges;
use crate::api::ConsumerOptions;

/// What one consumer asks of the keys.
#[derive(Debug)]
pub struct KeyClaim {
    /// The key slots that it has asked for. Empty leaves the choice to the broker.
    ranges: KeyRanges,
    /// Whether it takes a key at once, while the key's former consumer still holds older messages.
    allows_disorder: bool,
    seed: u64,
}

impl KeyClaim {
    pub fn new(request: &ConsumerOptions, ranges: KeyRanges) -> Self {
        Self { ranges, allows_disorder: request.allows_disorder, seed: FxBuildHasher.hash_one(&request.name) }
    }

    pub fn ranges(&self) -> &KeyRanges {
        &self.ranges
    }

    pub fn allows_disorder(&self) -> bool {
        self.allows_disorder
    }

    /// Whether it has asked for some slots, and not for this one.
    pub fn excludes(&self, slot: impl FnOnce() -> u16) -> bool {
        !self.ranges.is_empty() && !self.ranges.contains(slot())
    }

    /// A consumer's keys follow from its name, so that it gets the same keys of several topics. This makes those of
    /// consumers with the same name differ, by the order of their arrival.
    pub fn stand_apart_from<'a>(&mut self, others: impl Iterator<Item = &'a Self>) {
        let taken: BTreeSet<u64> = others.map(|other| other.seed).collect();
        while taken.contains(&self.seed) {
            self.seed = self.seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
        }
    }

    /// The consumer with the highest claim gets a slot. A claim depends on no other consumer, so only a
    /// newcomer's or a leaver's slots move, and none does when the shard changes owner.
    ///
    /// A pair is the exception: it takes a half of the range each, as in Pulsar. Two consumers and a few
    /// keys are what people try first, and the keys would otherwise part differently in each run.
    pub fn on_slot(&self, slot: u16, consumers: usize) -> Option<u64> {
        if !self.ranges.is_empty() {
            self.ranges.contains(slot).then_some(0)
        } else if consumers == 2 {
            Some(if slot <= u16::MAX / 2 { self.seed } else { !self.seed })
        } else {
            let mixed = (self.seed ^ u64::from(slot)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            Some((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93))
        }
    }

    /// Whether it can share a Key_Shared subscription with the consumer that asks to join.
    pub fn tolerates(&self, request: &ConsumerOptions, ranges: &KeyRanges) -> bool {
        self.allows_disorder == request.allows_disorder
            && self.ranges.is_empty() == ranges.is_empty()
            && !self.ranges.overlaps(ranges)
    }
}
