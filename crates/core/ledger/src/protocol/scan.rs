//! A read of a whole generation in the order in which a node has it on its disk, as a repair needs. It is of level 2.

use serde::{Deserialize, Serialize};

use super::ReadId;
use crate::{Entry, Key};

/// A place on one node's disk. It means nothing to any other node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanPlace {
    /// The number of a chunk.
    pub chunk: u64,
    /// The place in that chunk.
    pub offset: u64,
}

/// Asks for the next entries of a generation, whatever their ledgers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// Echoed in the answer.
    pub id: ReadId,
    /// The generation.
    pub key: Key,
    /// Whether it goes from the newest entries to the oldest.
    pub is_backward: bool,
    /// Where the last answer ended, unless this is the first question.
    pub after: Option<ScanPlace>,
    /// The answer stops once it has about this many bytes.
    pub bytes_max: u32,
}

/// The answer to a [`Scan`]. A whole scan may repeat entries and miss others, and may bring some that were never confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanned {
    /// Copied from the question.
    pub id: ReadId,
    /// Copied from the question.
    pub key: Key,
    /// In no order.
    pub entries: Vec<Entry>,
    /// Where this answer ends, unless nothing follows.
    pub last: Option<ScanPlace>,
}
