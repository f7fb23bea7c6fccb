//! The ID of the transaction in which a message was sent.
//!
//! Some clients name it only in the command that carries the message. So the broker adds it to the metadata, in a field
//! of its own, and only that field counts: a takeover must learn from the entry alone whether it may be shown.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Body;
use crate::fields::{put_bytes, without};
use crate::metadata::{TRANSACTION, split};

/// Names a transaction. No coordinator gives a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// The index of the coordinator that decides it.
    pub coordinator: u64,
    /// Its number there.
    pub number: u64,
}

impl TransactionId {
    /// As a message's metadata has it.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.coordinator) << 64 | u128::from(self.number)).to_le_bytes()
    }

    /// The reverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; 16]) -> Self {
        let both = u128::from_le_bytes(*bytes);
        Self { coordinator: (both >> 64) as u64, number: both as u64 }
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "({},{})", self.coordinator, self.number)
    }
}

impl Body {
    /// The same message, as a part of this transaction. A malformed one stays as it is.
    pub fn in_transaction(self, id: TransactionId) -> Self {
        let Ok((metadata, payload)) = split(&self.bytes) else { return self };
        // A field that is cut short could swallow the new one.
        if self.metadata().is_err() {
            return self;
        }
        let mut field = Vec::new();
        put_bytes(TRANSACTION, &id.to_bytes(), &mut field);
        Self::join(&[metadata, &field], payload)
    }

    /// The same message, as a part of none. Its metadata must be well formed.
    pub fn without_transaction(&self) -> Self {
        let (metadata, payload) = split(&self.bytes).unwrap_or_default();
        Self::join(&[&without(TRANSACTION, metadata)], payload)
    }
}
