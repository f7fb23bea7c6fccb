//! What the catalogue records of a change that takes several steps, so that the change outlives the broker that began it.

use serde::{Deserialize, Serialize};

/// Tells one deletion or growth from every other. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentId(pub u64);

/// A deletion of a topic, or of a subscription from all its partitions. While it is recorded, no attach is admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The number under which the owners hold the partitions.
    pub id: IntentId,
    /// How many partitions may exist, counting those of an unfinished growth. Zero is not partitioned.
    pub partitions: u32,
    /// Until then nothing is deleted, and anyone may call it off. From then on anyone may finish it.
    pub is_decided: bool,
    /// The partitions that brokers have deleted since its author fell silent, in order.
    pub done: Vec<u32>,
}

/// A growth whose new partitions may still lack some of the subscriptions. It keeps no client waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    /// Growths of one topic that overlap share it.
    pub id: IntentId,
    /// The first partition that may lack a subscription.
    pub from: u32,
    /// How many partitions may exist at their owners, listed or not.
    pub to: u32,
}
