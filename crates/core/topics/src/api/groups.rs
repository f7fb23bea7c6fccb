//! The letters by which a subscription follows a consumer group's committed offset. Any may be lost, late or repeated.

use std::collections::BTreeMap;

use ledger::GenerationId;
use records::{HOMES, TopicName};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::lane_id::LaneId;
use super::mark::Mark;

/// What the name of such a subscription begins with.
pub const SUBSCRIPTION_PREFIX: &str = "kafka:";
/// The names of its properties, which keep its [`Standing`].
const OFFSET: &str = "kafka-offset";
const SERIAL: &str = "kafka-commit";
const AWAITED: &str = "kafka-commit-awaited";
const EMPTY_AT: &str = "kafka-empty-at";
const NO_OFFSET: &str = "none";

/// The topic that stands for the home of the group with this key, which is its namespace, a slash and its name.
pub fn home_of(key: &str) -> TopicName {
    TopicName::of_home(message::key_hash(key.as_bytes()) % HOMES)
}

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
    /// That of a commit that waits for it, or a fresh one if none of the partition does.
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
    /// All that the partition has, since the group has no offset there.
    Whole,
    /// The same, for a stand-in that is about to be written.
    AtLeastWhole,
}

impl Hold {
    /// What a record needs before it is written, if it holds from this index or else everything.
    pub fn at_least(index: Option<u64>) -> Self {
        index.map_or(Self::AtLeastWhole, Self::AtLeast)
    }

    /// What it needs once it is durable.
    pub fn exactly(index: Option<u64>) -> Self {
        index.map_or(Self::Whole, Self::Exactly)
    }
}

/// An owner's request that a home say what a group is to hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reminder {
    /// The group's namespace, a slash and its name.
    pub key: SmolStr,
    /// A plain topic, or one partition.
    pub topic: TopicName,
}

/// What such a subscription has last been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// The index from which it holds. Without one it holds everything.
    pub held: Option<u64>,
    /// If it holds everything, an index at which it has seen the partition empty.
    pub empty_at: Option<u64>,
    /// The highest that it has heard of.
    pub serial: Serial,
    /// Whether the home has yet to say what is saved. The hold may be that of a commit which has failed.
    pub is_awaited: bool,
}

impl Standing {
    /// That of the subscription with this name and these properties, if it follows a group.
    pub fn of(name: &str, properties: impl FnOnce() -> Vec<(String, String)>) -> Option<Self> {
        let properties = BTreeMap::from_iter(name.starts_with(SUBSCRIPTION_PREFIX).then(properties)?);
        let (generation, count) = properties.get(SERIAL)?.split_once(':')?;
        let held = match properties.get(OFFSET)?.as_str() {
            NO_OFFSET => None,
            index => Some(index.parse().ok()?),
        };
        let serial = Serial(GenerationId(generation.parse().ok()?), count.parse().ok()?);
        let empty_at = properties.get(EMPTY_AT).and_then(|index| index.parse().ok());
        Some(Self { held, empty_at, serial, is_awaited: properties.contains_key(AWAITED) })
    }

    /// The properties that keep it.
    pub fn properties(self) -> BTreeMap<String, String> {
        let Serial(generation, count) = self.serial;
        let held = self.held.map_or(NO_OFFSET.into(), |index| index.to_string());
        let always = [(OFFSET.into(), held), (SERIAL.into(), format!("{}:{count}", generation.0))];
        let empty_at = self.empty_at.map(|index| (EMPTY_AT.into(), index.to_string()));
        always
            .into_iter()
            .chain(empty_at)
            .chain(self.is_awaited.then(|| (AWAITED.into(), "true".into())))
            .collect()
    }

    /// The properties of a subscription's copy on an added partition, where another partition's offset means nothing.
    pub fn bequeath(name: &str, properties: BTreeMap<String, String>) -> BTreeMap<String, String> {
        let own = Self::of(name, || properties.clone().into_iter().collect());
        own.map_or(properties, |own| {
            Self { held: None, empty_at: Some(0), is_awaited: true, ..own }.properties()
        })
    }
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
    /// As `Done`, with the index at which the partition was empty while it was held whole.
    WasEmpty(u64, u64),
}
