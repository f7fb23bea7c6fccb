//! What is stored for compaction: records of the state ledger, and the rows of a table's blocks.

use ledger::{LedgerId, WallTime};
use serde::{Deserialize, Serialize};

use super::acks::Acks;
use super::entries::SavedLedger;
use super::subscription_id::SubscriptionId;

/// A record's place in this list is its number.
#[derive(Debug, Serialize, Deserialize)]
pub enum CompactionRecord {
    /// Follows `Vacant`. The ledger is another topic's *shelf*, and its entries are the blocks of tables.
    Shelf,
    /// That topic has been deleted, so the ledger is like a deleted topic's.
    NoShelf,
    /// The topic is compacted.
    Wanted {
        /// Its first shelf.
        shelf: LedgerId,
        /// Passes go on until a table accounts for the entries before this.
        end: u64,
    },
    /// A new table on the first shelf, whose blocks are confirmed.
    Table(SavedTable),
    /// Nobody reads the table with this horizon any more.
    Retired(u64),
    /// How a subscription reads, unless it gets every message.
    SubscriptionView(SubscriptionId, Option<View>),
    /// Follows the `Place` of the reader with this key.
    ReaderView(#[serde(with = "postcard::fixint::le")] u64, View),
    /// Precedes each table that has changed them.
    Deletions(Deletions),
    /// What earlier builds wrote in place of `ViewStart`.
    Prepared(SubscriptionId, Option<Prepared>),
    /// Where a view would begin in a subscription that has none.
    ViewStart(SubscriptionId, Option<ViewStart>),
    /// The topic has one more shelf.
    FurtherShelf(LedgerId),
    /// Like `Table`, for such a shelf.
    TableOn(LedgerId, SavedTable),
    /// The acks that such a view would begin with, if there are any beyond its start, or the cursor has gaps.
    ViewAcks(SubscriptionId, Option<Acks>),
    /// Follows `Wanted`. The topic's deletions are known in full.
    Vouched,
    /// Why a subscription that has no view may not get one yet.
    ViewDoubt(SubscriptionId, Option<ViewDoubt>),
    /// Every subscription of the shard has its start or its doubt saved. It is written about the first topic, and
    /// outlives it.
    StartsVouched,
}

/// The tombstones that compaction has left out. Only the log can still tell a view of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    /// None of their keys had a value before this offset.
    pub first_value: Option<u64>,
    /// The latest of them.
    pub last: Option<Deletion>,
}

impl Deletions {
    /// These and the others.
    pub fn and(self, others: Self) -> Self {
        let first_value = self.first_value.into_iter().chain(others.first_value).min();
        Self { first_value, last: self.last.max(others.last) }
    }
}

/// Where a tombstone is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deletion {
    /// That of its entry.
    pub offset: u64,
    /// The ID of its entry.
    pub id: (i64, i64),
    /// Its index, if that is a batch.
    pub index: u32,
}

/// Where a subscription starts if its next consumer reads compacted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewStart {
    /// That consumer holds no key.
    Earliest,
    /// It may hold any up to this offset, which may lie before the log.
    At(u64),
    /// A seek to a time has led to this offset, or an abort has moved the earliest there. No earlier deletion is owed.
    Sought(u64),
}

impl ViewStart {
    /// The first entry that it may want.
    pub fn offset(self) -> u64 {
        match self {
            Self::Earliest => 0,
            Self::At(offset) | Self::Sought(offset) => offset,
        }
    }

    /// Whether it is owed the deletions of the keys before it.
    pub fn may_hold_keys(self) -> bool {
        matches!(self, Self::At(_))
    }
}

/// Why a view that began in a subscription now might not be exact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewDoubt {
    /// A build that saved no [`ViewStart`] may have prepared it. That matters once a limit has moved its cursor.
    Start,
    /// Its gaps end here, and the owner did not know which of their entries overwrite what a view would get.
    UnknownKeys(u64),
    /// Its gaps end here, and some of their entries do that. Only a view from its [`ViewStart`] would get those.
    Overwrites(u64),
}

/// A [`ViewStart`], as an earlier build saved it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    /// It may lie before the log.
    pub start: u64,
    /// If it is set, the start holds only while the acks end there.
    pub plain_floor: Option<u64>,
}

/// What a subscription or a reader that asks for compaction is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum View {
    /// It has been sent nothing since its start or its seek. Its next attach takes the newest table.
    Undecided,
    /// Only the log.
    Log,
    /// One table, and then the log.
    Table {
        /// That table's.
        horizon: u64,
        /// The offset after its last row.
        rows_end: u64,
    },
}

/// The latest message of each key, as of some offset.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedTable {
    /// It accounts for the topic's entries before this offset.
    pub horizon: u64,
    /// No message that ends at the horizon or later has a chunk before this.
    pub chunks_from: u64,
    /// The record that brings it says which.
    #[serde(skip)]
    pub shelf: LedgerId,
    /// The offset of its first block in the shelf. The others follow.
    pub first_block: u64,
    /// What each of them holds.
    pub blocks: Vec<SavedBlock>,
    /// The topic's ledgers that it has rows from, each up to the last such row. IDs are made from these.
    pub ledgers: Vec<SavedLedger>,
    /// How many messages it has.
    pub messages: u64,
    /// The size of its blocks.
    pub bytes: u64,
    /// Whether the delivery of any row must hide a part of it.
    pub hides_messages: bool,
}

/// What is known of a block without reading it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SavedBlock {
    /// The offset of its last row.
    pub last: u64,
    /// If that is a batch, the index after that of its last survivor.
    pub last_batch_size: Option<u32>,
    /// The latest publish time of its rows.
    pub published: WallTime,
}

impl SavedBlock {
    /// A block is laid out as a message with this `marker_type`, whose payload is its rows.
    pub const MARKER: u32 = 2000;
}

/// Precedes the bytes of each row.
#[derive(Debug, Serialize, Deserialize)]
pub struct RowHead {
    /// That of its entry in the topic. All the chunks of a message have that of the last.
    pub offset: u64,
    /// What the bytes are.
    pub form: RowForm,
    /// How many they are.
    pub bytes: u32,
}

/// What a row has of its entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowForm {
    /// All of it.
    Whole,
    /// All of a batch, of which only the messages with these indexes survive.
    Masked(Vec<u32>),
    /// Only the messages with these indexes, uncompressed.
    Thinned(Vec<u32>),
    /// All of a chunk that others follow.
    EarlyChunk {
        /// Its own ID.
        id: (i64, i64),
        /// Its stand-in, if other entries lay between its message's chunks.
        stand_in: Option<(i64, i64)>,
    },
}
