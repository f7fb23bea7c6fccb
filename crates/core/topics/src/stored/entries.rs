//! The state ledger's records about where a topic's entries are, and when they were stored.

use std::ops::Range;

use ledger::roll_call::Era;
use ledger::{GenerationId, WallTime};
use serde::{Deserialize, Serialize};

use crate::api::Scale;

/// A record's place in this list is its number.
#[derive(Debug, Serialize, Deserialize)]
pub enum EntriesRecord {
    /// The deleted ledgers whose entries may yet be resent. It replaces the last such list.
    Bygone(Vec<SavedLedger>),
    /// The own times of entries that `Stored` dates by a takeover. Only release 0.1.0 writes this, and it is ignored.
    Recovered {
        /// The offset of the first that the latest such takeover found.
        first: u64,
        /// The entries before each offset were appended by that time.
        marks: Vec<(u64, WallTime)>,
    },
    /// Retention has let go of the entries before this offset, although their ledger stays.
    StartsAt(u64),
    /// No chunk lies before this offset, unless in a ledger of format 2.
    ChunksFrom(u64),
    /// The topic is deleted, and no generation of the state after this one has its name.
    NamedUntil(GenerationId),
    /// The entries of `Recovered` that a time to live has dropped. Only release 0.1.0 writes this, and it is ignored.
    RecoveredDropped(Range<u64>),
    /// No message of `Crossings` that has another's end between its chunks ends beyond this offset.
    StraddlesUntil(u64),
    /// Fingerprints that stay while producers wait for names that others hold.
    Spared {
        /// Those of the entries before this offset.
        end: u64,
        /// Whether any has asked since fingerprints last expired.
        is_contested: bool,
    },
    /// For each message of the `Uploads` just before this, the stored size of its chunks so far.
    UploadedBytes(Vec<u32>),
    /// The entries before this offset may follow sends that Pulsar's deduplication has dropped.
    DropsUntil(u64),
    /// The topic counts its messages one by one. This follows a checkpoint that has reached all the offsets in it.
    Indexed(Scale),
    /// The index of the message at the checkpoint.
    NextIndex(u64),
    /// A batch before the checkpoint, from an idempotent producer of Kafka's. `Sequenced` has replaced this.
    Batch(SavedBatch),
    /// The shard's topics were last gathered from a broken state at this many leaps of the generations. `Leaps` has
    /// replaced this.
    SalvagedIn(u16),
    /// A batch before the checkpoint, from an idempotent producer of Kafka's.
    Sequenced(KnownBatch),
    /// How far the shard's indices have leapt. It is written about the first topic, and outlives it.
    Leaps(Leaps),
    /// The topic's count has taken in so much of its shard's lead, and last leapt to this index.
    Leapt {
        /// See [`Leaps::lead`].
        lead: u64,
        /// No later message has a lower index.
        to: u64,
    },
    /// It replaces the last such record.
    FarAhead(FarAhead),
}

/// The entries of a topic that counts its messages whose publish times are too far ahead for its timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarAhead {
    /// From the first of them to the last.
    pub offsets: Range<u64>,
    /// The latest of their times.
    pub latest: WallTime,
}

/// How far a shard's indices have leapt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaps {
    /// The last that they allow for.
    pub era: Era,
    /// No new message of any topic has a lower index.
    pub floor: u64,
    /// How far beyond that every topic has leapt.
    pub lead: u64,
    /// The indices below this may be from before a salvage, which can lose topics' names and ordinals.
    pub salvaged_below: u64,
    /// When the topics began to count on from the floor.
    pub since: WallTime,
}

/// What tells the resends of a batch, and of those before it, from new ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBatch {
    /// Its numbers.
    pub batch: SavedBatch,
    /// That of its series.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u32,
    /// At least so many messages of its producer's epoch are stored just before it, without a gap in their numbers.
    pub run: u32,
}

impl From<SavedBatch> for KnownBatch {
    /// Those records were written when every producer began at 0. None has sent more messages than its topic has indices.
    fn from(batch: SavedBatch) -> Self {
        Self { batch, digest: 0, run: batch.index.try_into().unwrap_or(u32::MAX) }
    }
}

/// A batch, with its [series](message::Series).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBatch {
    /// Who has sent it.
    #[serde(with = "postcard::fixint::le")]
    pub producer: u64,
    /// That producer's epoch.
    pub epoch: u16,
    /// Its number for the first message.
    pub first: u32,
    /// How many messages there are.
    pub count: u32,
    /// The index of the first.
    pub index: u64,
}

/// All that the ids of one ledger's entries are made from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedLedger {
    /// Where it is in its topic.
    pub offsets: Range<u64>,
    /// The ledger number in its ids.
    pub number: i64,
    /// How it numbers its entries.
    pub spacing: Spacing,
}

/// How one ledger numbers its entries in message ids. That never changes, since applications keep ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spacing {
    /// One by one, as in a generation of format 2.
    Dense,
    /// In steps of four.
    Spaced,
}
