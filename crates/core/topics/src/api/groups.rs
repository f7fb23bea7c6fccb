//! The letters by which a subscription follows a consumer group's committed offset. Any may be lost, late or repeated.

use ledger::GenerationId;
use records::TopicName;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::lane_id::LaneId;
use super::mark::Mark;

/// What the name of such a subscription begins with.
pub const SUBSCRIPTION_PREFIX: &str = "kafka:";

/// The generation in which a home was taken over, and a count. It rises through takeovers and losses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub GenerationId, pub u64);

/// What a group's home asks of a topic's owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    /// A plain topic, or one partition.
    pub topic: TopicName,
    /// If given, the topic must be the one that has this ordinal.
    pub ordinal: Option<u64>,
    /// The group's name within its namespace.
    pub group: SmolStr,
    /// What is to become of its subscription.
    pub hold: Hold,
    /// That of the commit.
    pub serial: Serial,
    /// The lane that asks, and its number for the question.
    pub asker: (LaneId, u64),
}

/// What a subscription is to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// At least the messages from this index on, which the group is about to commit.
    AtLeast(u64),
    /// Just the messages from this index on, which it has committed.
    Exactly(u64),
    /// Nothing, since its offset is deleted.
    Nothing,
    /// Nothing yet. The topic is to be made, since the catalogue has listed it after this mark.
    Later(Mark),
}

/// The owner's answer, which is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Followed {
    /// It is done, or a later commit has been. The topic has this ordinal.
    Done(u64),
    /// The shard has no such topic yet, at this mark.
    NoTopic(Mark),
    /// The topic that was meant has been deleted.
    Gone,
    /// The topic has no room for the subscription, or a consumer of another kind has its name.
    Refused,
    /// It is no owner's answer. The home's own shard tells its lane that some commits are durable.
    Saved,
}
