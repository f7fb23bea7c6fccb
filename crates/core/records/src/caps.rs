//! How many clients a topic takes, and how fast they may go. Unlike the other limits, these never drop a message.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// What an operator has set for a namespace or a topic. Each partition has the whole of each to itself.
/// `None` defers to the namespace, and a count of zero is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    /// How many may be attached.
    pub producers: Option<u32>,
    /// How many may be attached to all subscriptions together, with the readers.
    pub consumers: Option<u32>,
    /// How many may be attached to one subscription.
    pub consumers_per_subscription: Option<u32>,
    /// How many there may be, with the readers.
    pub subscriptions: Option<u32>,
    /// For all producers together.
    pub publish_rate: Option<RateCap>,
    /// For all subscriptions together.
    pub dispatch_rate: Option<RateCap>,
    /// For each subscription.
    pub subscription_dispatch_rate: Option<RateCap>,
    /// Whether a producer must name a schema once the topic has one.
    pub requires_schema: Option<bool>,
    // It lets a new table view read one message for each key: 120,000 in place of millions. It is off by default because
    // the latest message of every key is then kept for good. Set it where readers want only that. See journal/compaction.md.
    /// The topic is compacted when it has this many new bytes. Zero turns that off.
    pub compaction_threshold: Option<u64>,
}

impl Caps {
    /// The default.
    pub const UNSET: Self = Self {
        producers: None,
        consumers: None,
        consumers_per_subscription: None,
        subscriptions: None,
        publish_rate: None,
        dispatch_rate: None,
        subscription_dispatch_rate: None,
        requires_schema: None,
        compaction_threshold: None,
    };

    /// What is in force for a topic that has these.
    pub fn over(self, namespace: Self) -> Self {
        Self {
            producers: self.producers.or(namespace.producers),
            consumers: self.consumers.or(namespace.consumers),
            consumers_per_subscription: self
                .consumers_per_subscription
                .or(namespace.consumers_per_subscription),
            subscriptions: self.subscriptions.or(namespace.subscriptions),
            publish_rate: self.publish_rate.or(namespace.publish_rate),
            dispatch_rate: self.dispatch_rate.or(namespace.dispatch_rate),
            subscription_dispatch_rate: self
                .subscription_dispatch_rate
                .or(namespace.subscription_dispatch_rate),
            requires_schema: self.requires_schema.or(namespace.requires_schema),
            compaction_threshold: self.compaction_threshold.or(namespace.compaction_threshold),
        }
    }

    /// Whether a `cap` leaves no room beside so many.
    pub fn is_reached(cap: Option<u32>, count: impl FnOnce() -> usize) -> bool {
        cap.is_some_and(|cap| cap > 0 && count() >= cap as usize)
    }
}

/// So much in each period. An amount of zero or less is no limit, and is kept as it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateCap {
    /// Each message of a batch counts.
    pub messages: i64,
    /// As stored, so after compression.
    pub bytes: i64,
    /// The period.
    pub seconds: NonZeroU32,
}

impl RateCap {
    /// Whether it has any effect.
    pub fn limits_anything(&self) -> bool {
        self.messages > 0 || self.bytes > 0
    }
}
