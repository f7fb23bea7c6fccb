//! Closed generations in a bucket, and what a shard's owner asks of the threads that speak to it.
//!
//! 1. The owner reads a closed generation from its seats, and has it written in *packs*. Last comes the *head*, which says
//!    where each entry is. The generation is not trimmed until then, so that a restore point finds all of it.
//! 2. Once the head has been read back, the owner marks the record as [`Archived`].
//! 3. When a later generation's confirmed [contents](crate::contents) show that mark, the record may
//!    [leave the disks](ClosedGeneration::leave_disks). A rebuild of the metadata then knows where it has gone. Every byte is
//!    read back before that, and uploaded again if it is damaged.
//!
//! So every entry is on its seats or under a head, throughout. Storage nodes know nothing of the bucket. See
//! `journal/archive.md`.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::protocol::{MoreEntries, Span};
use crate::reconcile::Gap;
pub use crate::record::Archived;
use crate::{
    ClosedGeneration, ClusterId, Entry, EntryId, GenerationId, Key, LedgerId, Payload, Ranges, ShardId,
    WallTime, scrub,
};

/// Says which objects are those of one closed generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    /// The cluster that uploaded it.
    pub home: ClusterId,
    /// The generation.
    pub key: Key,
    /// The last generation that it [stands for](ClosedGeneration::stands_for).
    pub last: GenerationId,
    /// See [`Archived::is_index`].
    pub is_index: bool,
}

/// What one object of entries holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// They lie end to end. There is at least one.
    pub blocks: Vec<Block>,
}

/// Entries that are compressed, checked and fetched together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// In their order within it.
    pub entries: Vec<(LedgerId, Range<EntryId>)>,
    /// Which bytes of its pack it is.
    pub place: Range<u64>,
    /// Their size once they are decompressed.
    pub unpacked_bytes: u64,
    /// Their CRC32C before that.
    pub crc: u32,
}

/// The order in which a shard's old entries are likely to be read. Packs are laid out to suit it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Order {
    /// Only along each ledger.
    #[default]
    Ledgers,
    /// Also across the ledgers by time, as a feed is.
    Time,
}

/// A job for the bucket's threads. Each gets one [`ArchiveReply`], and any may get [`ArchiveReply::Failed`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveRequest {
    /// Asks whether the bucket has all of this record already.
    Check(Name, Box<ClosedGeneration>),
    /// Writes these entries, which may be in any order. Answered with [`ArchiveReply::Packed`].
    Pack(Name, Order, Vec<Vec<Entry>>),
    /// Writes the head, unless a rival's is as good, and then checks it.
    Seal(Name, Box<ClosedGeneration>, Vec<Pack>),
    /// Writes and checks the index of a [draft](crate::volume), whose sources have these names.
    Merge(Name, Box<ClosedGeneration>, Vec<Name>),
    /// Answered with [`ArchiveReply::Read`].
    Read(ArchiveRead),
    /// Answered with [`ArchiveReply::Swept`].
    Sweep(Sweep),
    /// Answered with [`ArchiveReply::Scrubbed`].
    Scrub(Box<scrub::Step>),
}

/// The outcome of an [`ArchiveRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveReply {
    /// The bucket did not answer, or an object that must be there is missing or damaged. A write may have applied.
    Failed(String),
    /// The head is there, lists every entry of the record, and names only whole packs.
    Whole,
    /// That is not so.
    Incomplete,
    /// The pack is written.
    Packed(Pack),
    /// As a storage node's [answer](crate::protocol::ReadResult).
    Read(Vec<Payload>),
    /// A sweep has ended.
    Swept {
        /// Some objects wait to be deleted by a later one.
        has_more: bool,
    },
    /// A step of the scrub has ended.
    Scrubbed(Box<scrub::Progress>),
}

/// Asks for some entries of an archived generation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveRead {
    /// That of the span's generation.
    pub name: Name,
    /// The entries.
    pub span: Span,
    /// Only a gather has them.
    pub more: Option<MoreEntries>,
    /// Present if the reader is likely to go on: the next generations that have this ledger, and are only in the bucket.
    /// A gather names none.
    pub ahead: Option<Vec<Name>>,
}

/// Deletes a shard's objects that no record has needed for some time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sweep {
    /// Only this cluster's objects are deleted, and those of clusters whose place it has taken.
    pub home: ClusterId,
    /// The shard.
    pub shard: ShardId,
    /// The owner's open generation. It may have been deposed, and knows nothing of this one or any later.
    pub open: GenerationId,
    /// The numbers of all the records that it has, in order.
    pub records: Vec<GenerationId>,
    /// What those that are only an index stand for.
    pub merged: Vec<RangeInclusive<GenerationId>>,
    /// By the owner's clock.
    pub now: WallTime,
    /// How long an object outlasts its record.
    pub keep: Duration,
}

impl ArchiveRead {
    /// How many generations are fetched ahead of a reader.
    pub const AHEAD_MAX: usize = 32;
}

impl Name {
    /// That of a generation which is no volume.
    pub fn of(home: ClusterId, key: Key) -> Self {
        Self { home, key, last: key.generation, is_index: false }
    }
}

impl Archived {
    /// The mark of a record whose own packs hold its entries.
    pub fn whole(home: ClusterId) -> Self {
        Self { home, is_index: false }
    }

    /// The mark of a volume of which only the index is written.
    pub fn index(home: ClusterId) -> Self {
        Self { home, is_index: true }
    }

    /// The name of `record`, if it has this mark.
    pub fn name(self, shard: ShardId, record: &ClosedGeneration) -> Name {
        Name { home: self.home, key: record.key(shard), last: record.last(), is_index: self.is_index }
    }
}

impl ClosedGeneration {
    /// Where it is in the bucket, if it is archived.
    pub fn archive_name(&self, shard: ShardId) -> Option<Name> {
        Some(self.archived?.name(shard, self))
    }

    /// About how much of the bucket's cache a feed needs while it reads here: two of a generation's 32 rows, and its head.
    pub fn held_by_a_feed(&self) -> u64 {
        self.bytes() / self.originals().max(1) / 14
    }

    /// Whether an owner that has a bucket must yet upload it. Its contents never are, since later ones replace them.
    pub fn awaits_upload(&self) -> bool {
        self.archived.is_none() && self.ledgers.ids().any(|ledger| ledger != LedgerId::CONTENTS)
    }

    /// What must be uploaded, and is in none of `packs`.
    pub fn unpacked(&self, packs: &[Pack]) -> Vec<Gap> {
        let mut packed = Ranges::new();
        for (ledger, entries) in packs.iter().flat_map(|pack| &pack.blocks).flat_map(|block| &block.entries) {
            packed.entry(*ledger).or_default().push(entries.clone());
        }
        for ranges in packed.values_mut() {
            ranges.sort_by_key(|range| range.start);
        }
        self.lacking(&packed).filter(|gap| gap.ledger != LedgerId::CONTENTS).collect()
    }
}
