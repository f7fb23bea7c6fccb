//! What is stored for feeds: records of the state ledger, and the entries of a feed's own ledger.

use ledger::LedgerId;
use records::TopicName;
use serde::{Deserialize, Serialize};

/// A record's place in this list is its number.
#[derive(Debug, Serialize, Deserialize)]
pub enum FeedRecord {
    /// Follows `Created`. The topic is a partition of a feed, and its entries are [`Pointer`]s.
    Partition,
    /// The topic is a source of a feed.
    Source {
        /// The ledger of that feed's partition.
        feed: LedgerId,
        /// The first entry that may lack its pointer, unless that is the one at the checkpoint.
        fed_end: Option<u64>,
    },
    /// Its feed has been deleted.
    NoSource,
    /// Follows `Vacant`. It is the name under which a feed still shows the deleted topic's messages.
    WasNamed(TopicName),
    /// For each version that the topic's schema had before it shared a feed's, the number that the feed has for it.
    Translation(Vec<u32>),
    /// The partition overlaps a listed feed, and may be newer than the catalogue. Only an operator deletes it.
    Spared,
}

/// Stands for an entry of another topic in the same shard. It follows the byte [`Pointer::KIND`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    /// That topic's ledger.
    pub source: LedgerId,
    /// The entry's offset. No other has it, even after the ledger has gone to a new topic.
    pub offset: u64,
    /// The entry's size.
    pub bytes: u32,
    /// Its checksum.
    #[serde(with = "postcard::fixint::le")]
    pub crc: u32,
}

impl Pointer {
    /// The first byte of a message is zero.
    pub const KIND: u8 = 1;
}

/// A pointer of a feed that counts its messages. It follows the byte [`IndexedPointer::KIND`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedPointer {
    /// What it stands for.
    pub pointer: Pointer,
    /// The index that its first message has in the feed.
    pub index: u64,
}

impl IndexedPointer {
    /// See [`Pointer::KIND`].
    pub const KIND: u8 = 2;
}
