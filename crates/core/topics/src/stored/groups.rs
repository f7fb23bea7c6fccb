//! What a home keeps of Kafka's consumer groups.

use bytes::Bytes;
use records::TopicName;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::api::groups::Serial;

/// Each is about one group, whose namespace and name precede it. A record's place in this list is its number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupRecord {
    /// The group exists, and has these members. They replace all earlier ones.
    Settled(SavedGroup),
    /// It has committed an offset.
    Committed(GroupPartition, Commit),
    /// It has neither an offset nor a hold there any more.
    Uncommitted(GroupPartition),
    /// It is deleted with all its offsets.
    Deleted,
    /// It has no offset there, but may have a hold, which is to end unless it has others in that topic.
    Releasing(GroupPartition, Release),
    /// This member has gone, so the others must join again.
    Left(SmolStr),
}

/// A topic by its name in Kafka's protocol, and one of its partitions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupPartition(pub SmolStr, pub i32);

/// A hold that is to end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The plain topic or the partition that it is in.
    pub topic: TopicName,
    /// Only a letter with a later serial shows that it has ended.
    pub serial: Serial,
}

/// A committed offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The plain topic or the partition that it is in.
    pub topic: TopicName,
    /// Which of the topics that have had that name. There is none until its shard has it.
    pub ordinal: Option<u64>,
    /// The index of the next message that the group wants. A negative offset is kept as its bits.
    pub index: u64,
    /// What the application has stored with it.
    pub metadata: SmolStr,
    /// It orders the group's commits.
    pub serial: Serial,
}

impl Commit {
    /// The group uses the partition's topic, and has committed nothing in this partition. Clients know it as -1.
    pub const NO_INDEX: u64 = u64::MAX;

    /// The index from which its subscription holds the messages. Without one, that holds all of them.
    pub fn held_from(&self) -> Option<u64> {
        (self.index.cast_signed() >= 0).then_some(self.index)
    }

    /// Whether it only stands in for an offset, so that no client need hear of it.
    pub fn is_stand_in(&self) -> bool {
        self.index == Self::NO_INDEX && self.metadata.is_empty()
    }
}

/// A group between two rebalances.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedGroup {
    /// The subject of the token that has made it.
    pub subject: SmolStr,
    /// What kind of group it is, such as `consumer`.
    pub kind: SmolStr,
    /// Counts its rebalances.
    pub generation: i32,
    /// How its members share their work.
    pub protocol: SmolStr,
    /// The first is its leader.
    pub members: Vec<SavedMember>,
}

/// A member of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedMember {
    /// What its home has called it.
    pub id: SmolStr,
    /// What it calls itself, if it keeps its place through a restart.
    pub instance: Option<SmolStr>,
    /// The name of its client.
    pub client: SmolStr,
    /// For how long it may be silent.
    pub session_millis: u32,
    /// How long it may take to join again.
    pub rebalance_millis: u32,
    /// The ways of sharing that it knows, from its favourite on. Only its leader reads the bytes.
    pub protocols: Vec<(SmolStr, Bytes)>,
    /// What its leader has given it.
    pub assignment: Bytes,
}
