//! Identifiers. Each is its own type, so that one cannot be passed for another.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($(#[$encoding:meta])* $inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name($(#[$encoding])* pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

pub(crate) use identifier;

identifier! {
    /// Random, made when a cluster is created.
    ClusterId(u64), "{:016x}"
}
identifier! {
    /// The topics whose names hash alike; the unit of ownership.
    ShardId(u32), "{}"
}
identifier! {
    /// Rises with each claim of a shard. The first claim makes it 1.
    Epoch(u64), "{}"
}
identifier! {
    /// Numbers a shard's generations from 1. A loss that is accepted or risked leaves a gap, and so does a cold start of
    /// the metadata store.
    GenerationId(u64), "{}"
}
identifier! {
    /// Names a chain of ledgers within a shard: a topic's, or the state ledger's.
    LedgerId(u32), "{}"
}
identifier! {
    /// Random, made when an empty data directory is first used.
    DiskId(u64), "{:016x}"
}
identifier! {
    /// Random, made at every start of a process.
    Incarnation(u64), "{:016x}"
}
identifier! {
    /// The metadata store's version of a record. Zero means that the record does not exist.
    Revision(u64), "{}"
}
identifier! {
    /// Random, written by a swap so that its author can recognise it after a lost reply.
    SwapId(u64), "{:016x}"
}

identifier! {
    /// Orders roll calls. The high half counts them, and the low half is random, since two copies of the store count
    /// alike.
    RollCallId(u64), "{:016x}"
}

/// Numbers a shard's appends and barriers. They are confirmed in this order, across all its ledgers.
/// Recovery, though, goes ledger by ledger: it may keep an unconfirmed entry and drop an earlier one
/// of another ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// Numbers a ledger's entries from 0.
pub type EntryId = u64;

/// The name that an operator gave to a broker or storage node. It outlives disks and processes.
pub type NodeName = SmolStr;

impl ShardId {
    /// The shard of the topic with this full name. Changing the function would strand every topic.
    ///
    /// A feed has a partition in each shard, under that shard's number.
    pub fn of_topic(name: &str, shards: u32) -> Self {
        if let Some((_, digits)) =
            name.rsplit_once("*-partition-").filter(|_| name.starts_with("persistent:"))
            && let Some(index) =
                digits.parse().ok().filter(|&index: &u32| index < shards && index.to_string() == digits)
        {
            return Self(index);
        }
        Self::by_hash(name, shards)
    }

    /// The same for a topic that is known to be no feed's partition.
    pub fn by_hash(name: &str, shards: u32) -> Self {
        // CRC32C is linear, so names that differ in a counter would fall into a pattern without the mix.
        let mixed = u64::from(crc32c::crc32c(name.as_bytes())).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        Self(((mixed * u64::from(shards)) >> 32) as u32)
    }

    /// Which of a broker's `lanes` threads serves this shard.
    pub fn lane(self, lanes: u16) -> u16 {
        (self.0 % u32::from(lanes)) as u16
    }
}

impl Epoch {
    /// The epoch that the next claim gets.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl GenerationId {
    /// How many numbers an accepted loss skips. A shard that rolls every ten seconds takes 21 years to use as many.
    const SKIPPED: u64 = 1 << 26;

    /// The [skips](Self::skips) that a message ID has room for, besides none. The lower ones were used by earlier builds,
    /// whose IDs had another layout.
    pub const SKIPS: Range<u64> = 512..768;
    /// This many of them are kept for numbers that merely count on.
    const SKIPS_RESERVED: u64 = 16;

    /// The generation with this [count](Self::count) after so many skips.
    pub fn new(skips: u64, count: u64) -> Self {
        Self(skips * Self::SKIPPED + count)
    }

    /// The number at which a shard goes on once an operator has accepted a loss. What was lost may have included later
    /// generations, whose message IDs must not be used again.
    pub fn after_loss(self) -> Self {
        Self(self.0 + Self::SKIPPED + 1).usable()
    }

    /// The same for a restored cluster. The original may have skipped too since its last restore point, so this lies well
    /// between the numbers that its skips lead to.
    pub fn after_restore(self) -> Self {
        Self(self.after_loss().0 + Self::SKIPPED / 4)
    }

    /// A number of 1,024 at most, which every accepted loss and every restore raises, and each by another amount.
    pub fn leaps(self) -> u64 {
        let skipped = self.0.checked_sub(Self::new(Self::SKIPS.start, 0).0);
        skipped.map_or(0, |skipped| skipped / (Self::SKIPPED / 4) + 1)
    }

    /// Whether message IDs have room for [another skip](Self::after_loss).
    pub fn may_skip(self) -> bool {
        self.after_loss().skips() < Self::SKIPS.end - Self::SKIPS_RESERVED
    }

    /// How many more times the numbers can skip ahead.
    pub fn skips_left(self) -> usize {
        std::iter::successors(Some(self), |number| number.may_skip().then(|| number.after_loss())).count() - 1
    }

    /// This number, unless it is among those that only earlier builds used. The order is kept.
    pub fn usable(self) -> Self {
        let is_retired = (1..Self::SKIPS.start).contains(&self.skips());
        if is_retired { Self::new(self.skips() + Self::SKIPS.start - 1, self.count()) } else { self }
    }

    /// This number, or a higher one if the cluster's `first_free` has passed it. That goes for a shard that has made
    /// skips of its own too.
    pub fn kept_up_with(self, first_free: Self) -> Self {
        let own_skips = self.skips_beyond(first_free);
        let floor = if self.skips() == 0 { first_free } else { Self::new(own_skips, first_free.0) };
        self.max(floor).usable()
    }

    /// By about how many skips this number is ahead of the cluster's `first_free`.
    pub fn skips_beyond(self, first_free: Self) -> u64 {
        (self.0.saturating_sub(first_free.0) + Self::SKIPPED / 2) / Self::SKIPPED
    }

    /// What is left of the number without its skips.
    pub fn count(self) -> u64 {
        self.0 % Self::SKIPPED
    }

    /// How many times the numbering has skipped ahead before this generation.
    pub fn skips(self) -> u64 {
        self.0 / Self::SKIPPED
    }

    /// The number of the generation that a roll or a takeover opens after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl RollCallId {
    /// What an empty disk has signed.
    pub const NONE: Self = Self(0);

    /// The ID of a later roll call.
    pub fn next(self, random: u32) -> Self {
        Self(((self.0 >> 32) + 1) << 32 | u64::from(random))
    }
}

impl Incarnation {
    /// No run has it. A rebuild gives it to a seat whose node has only a part of what a lost one had.
    pub const SUBSTITUTE: Self = Self(u64::MAX);
}

impl LedgerId {
    /// The ledger that holds a shard's topic names, cursors and deduplication state.
    pub const STATE: Self = Self(0);
    /// The lowest that a topic can have.
    pub const FIRST_TOPIC: Self = Self(1);
    /// The ledger in which a generation [describes its shard](crate::contents).
    pub const CONTENTS: Self = Self(u32::MAX);

    /// The ledger of a [volume](crate::volume) that holds its pages.
    pub const INDEX: Self = Self(u32::MAX - 1);

    /// Whether it holds messages.
    pub fn is_topic(self) -> bool {
        self != Self::STATE && self < Self::INDEX
    }
}

impl Revision {
    /// What a compare-and-swap expects when it creates a record.
    pub const ABSENT: Self = Self(0);
}
