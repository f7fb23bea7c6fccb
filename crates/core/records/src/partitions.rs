//! The partitions of a topic. Each is a topic of its own, named after the whole.

use crate::catalogue::Refusal;
use crate::topic_name::{PARTITION_INFIX, TopicName};

/// The most partitions that a topic may have.
pub const PARTITIONS_MAX: u32 = 10_000;

/// A topic's partitions, or itself if it has none. It takes a path or a full name.
pub fn members(topic: &str, partitions: u32) -> impl Iterator<Item = String> {
    let plain = (partitions == 0).then(|| topic.to_owned());
    plain.into_iter().chain((0..partitions).map(move |index| format!("{topic}{PARTITION_INFIX}{index}")))
}

/// The topic that this is named as a partition of, and the index.
pub fn partition_of(topic: &str) -> Option<(&str, u32)> {
    let (parent, digits) = topic.rsplit_once(PARTITION_INFIX).filter(|(_, digits)| !digits.contains('/'))?;
    digits.parse().ok().filter(|index: &u32| index.to_string() == digits).map(|index| (parent, index))
}

/// The topic that this can be a partition of. No partition has a number as high as a date, so `orders-partition-20270109`
/// is a topic of its own, which shares neither rights nor schemas with `orders`.
pub fn whole_of(topic: &str) -> Option<&str> {
    partition_of(topic).filter(|&(_, index)| index < PARTITIONS_MAX).map(|(whole, _)| whole)
}

impl TopicName {
    /// The topic that this [can be a partition of](whole_of).
    pub fn whole(&self) -> Option<Self> {
        Self::parse(whole_of(self.as_str())?).ok()
    }
}

/// Refuses a number of partitions that is too large.
pub fn check_count(partitions: u32) -> Result<(), Refusal> {
    let too_many = || Refusal::Conflict(format!("a topic has {PARTITIONS_MAX} partitions at most"));
    (partitions <= PARTITIONS_MAX).then_some(()).ok_or_else(too_many)
}
