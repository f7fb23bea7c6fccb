//! The names by which clients know entries.

use serde::{Deserialize, Serialize};

/// Names an entry of a topic. Clients compare ids as signed numbers, so they are signed here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Id")]
pub struct MessageId {
    /// The topic's tag and the entry's generation.
    pub ledger: i64,
    /// The entry's number in that ledger. Not every number names an entry (`entries/spacing.rs`).
    pub entry: i64,
}

impl MessageId {
    /// Before every entry. It is also the last id of a topic that has no entries.
    pub const EARLIEST: Self = Self { ledger: -1, entry: -1 };
    /// After every entry.
    pub const LATEST: Self = Self { ledger: i64::MAX, entry: i64::MAX };
}

impl std::fmt::Display for MessageId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.ledger, self.entry)
    }
}
