//! The state ledger's records of workarounds for clients. A variant's place in its list is its number.

use serde::{Deserialize, Serialize};

use super::subscription_id::SubscriptionId;

/// What a workaround needs the next owner to know.
#[derive(Debug, Serialize, Deserialize)]
pub enum QuirkRecord {
    /// Follows `Counted`, for the name with this id.
    PossibleZero(u64, PossibleZero),
    /// The ledger and the entry of the id to which a consumer of Go's has sought, if the subscription has such a consumer.
    KeptStart(SubscriptionId, Option<(i64, i64)>),
}

/// A message of Python's that may have been given its number in place of a 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleZero {
    /// Its sequence number.
    pub number: u64,
    /// The fingerprint of its properties, key and payload, under a key of zeros.
    #[serde(with = "postcard::fixint::le")]
    pub content: u64,
}
