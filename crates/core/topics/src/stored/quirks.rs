//! The state ledger's records of workarounds for clients. A variant's place in its list is its number.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::subscription_id::SubscriptionId;
use crate::api::Host;

/// What a workaround needs the next owner to know.
#[derive(Debug, Serialize, Deserialize)]
pub enum QuirkRecord {
    /// Follows `Counted`, for the name with this id.
    PossibleZero(u64, PossibleZero),
    /// The ledger and the entry of the id to which a consumer of Go's has sought, if the subscription has such a consumer.
    KeptStart(SubscriptionId, Option<(i64, i64)>),
    /// It replaces the subscription's last.
    SkipRisk(SubscriptionId, SkipRisk),
    /// Follows the `Place` with this key. The ledger and the entry of a seek that the reader's client may have made by itself.
    OwnSeek(u64, i64, i64),
    /// Whether a consumer of Go's may have acked in a transaction.
    MixesAcks(SubscriptionId, bool),
    /// A use by Go's transactions of the topic whose namespace and name have these hashes. It is written about the first
    /// topic, and outlives it.
    FormerUse(u64, u64, FormerUse),
    /// An operator has lifted all such uses of that name.
    FormerUsesLifted(u64, u64),
}

/// What Go's transactions did with a topic or a subscription that has since been deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormerUse {
    /// Clients with this subject sent in them.
    Sends(SmolStr),
    /// They acked on the subscription whose name has this hash.
    Acks(u64),
}

/// Whether a subscription's consumer could lose messages, if it reconnected at once after a crash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SkipRisk {
    /// It is not Java's, or is not served alone.
    #[default]
    None,
    /// It has yet to show how it acks.
    BeforeFirstAck(Host),
    /// What it skips stays unacked, and comes again.
    IndividualAcks,
    /// It would ack what it skips.
    CumulativeAcks(Host),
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
