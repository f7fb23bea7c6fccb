//! The names by which clients know entries.

use serde::{Deserialize, Serialize};

/// No ledger has so many entries.
const STAND_IN: i64 = 1 << 48;

/// Names an entry of a topic. Clients compare ids as signed numbers, so they are signed here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Id")]
pub struct MessageId {
    /// The topic's tag and the entry's generation.
    pub ledger: i64,
    /// The entry's number in that ledger.
    pub entry: i64,
}

impl MessageId {
    /// Before every entry. It is also the last id of a topic that has no entries.
    pub const EARLIEST: Self = Self { ledger: -1, entry: -1 };
    /// After every entry.
    pub const LATEST: Self = Self { ledger: i64::MAX, entry: i64::MAX };

    /// An id for the earlier chunks of the message with this id. It is higher than this one, and names no entry.
    pub fn stand_in(self) -> Self {
        Self { entry: self.entry | STAND_IN, ..self }
    }

    /// If this is a [stand-in](Self::stand_in), the id of its message.
    pub fn stands_in_for(self) -> Option<Self> {
        (STAND_IN..2 * STAND_IN)
            .contains(&self.entry)
            .then_some(Self { entry: self.entry & !STAND_IN, ..self })
    }
}

impl std::fmt::Display for MessageId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.ledger, self.entry)
    }
}
