//! Topic names. Every spelling of a topic parses to the same full name, or two clients could
//! believe that they share a topic while hashing to different owners.

use std::borrow::{Borrow, Cow};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use ledger::{LedgerId, ShardId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

const SCHEME: &str = "persistent://";
const NON_PERSISTENT: &str = "non-persistent://";
/// Begins the last part of a non-persistent topic's path. No topic's own name begins with a space.
const NON_PERSISTENT_MARK: &str = " non-persistent:";
/// The namespace of a topic whose name gives none. It always exists.
pub const DEFAULT_NAMESPACE: &str = "public/default";
/// What stands between a topic's name and the index of its partition.
pub const PARTITION_INFIX: &str = "-partition-";
const MAX_LENGTH: usize = 1024;
/// Clients look for a coordinator of transactions at each partition of this topic.
const COORDINATORS_TOPIC: &str = "persistent://pulsar/system/transaction_coordinator_assign";
/// How many coordinators of transactions a cluster has.
pub const COORDINATORS: u64 = 16;
/// Each partition of this topic stands for a home, whose shard keeps some of the devices' sessions.
const HOMES_TOPIC: &str = "persistent://pulsar/system/mqtt_sessions";
/// How many such homes a cluster has.
pub const HOMES: u32 = 64;

/// A topic's name as `tenant/namespace/topic`.
pub type TopicPath = SmolStr;

/// The `tenant/namespace` with which a topic's path begins.
pub fn namespace_of(topic: &str) -> &str {
    topic.rsplit_once('/').map_or(topic, |(namespace, _)| namespace)
}

/// Whether a path or a full name is a persistent topic's.
pub(crate) fn is_persistent(name: &str) -> bool {
    let local = name.rsplit_once('/').map_or(name, |(_, local)| local);
    !name.starts_with(NON_PERSISTENT) && !local.starts_with(NON_PERSISTENT_MARK)
}

/// A valid, full name: `persistent://tenant/namespace/topic`, or `non-persistent://` likewise. Cloning shares the text.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TopicName(Arc<str>);

/// Why a string does not name a topic.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TopicNameError {
    /// The full name is longer than [`TopicName::BYTES_MAX`].
    #[error("a topic name has at most {MAX_LENGTH} bytes; choose a shorter one")]
    TooLong,
    /// It begins with an unknown scheme.
    #[error("{0:?} is no known kind of topic; start its name with {SCHEME} or {NON_PERSISTENT}")]
    Scheme(String),
    /// It has too many parts or too few.
    #[error(
        "{0:?} is not a topic name; write topic, tenant/namespace/topic or {SCHEME}tenant/namespace/topic"
    )]
    Shape(String),
    /// Its tenant or its namespace has a character that is not allowed.
    #[error("{0:?} has an invalid tenant or namespace; use only letters, digits and - _ = : .")]
    Namespace(String),
    /// Its last part has control characters, or spaces at an end.
    #[error("{0:?} has control characters, or spaces at an end; remove them")]
    Characters(String),
}

impl TopicName {
    /// The length of the longest full name.
    pub const BYTES_MAX: usize = MAX_LENGTH;

    /// Accepts `topic`, `tenant/namespace/topic` and the full form.
    pub fn parse(name: &str) -> Result<Self, TopicNameError> {
        if name.len() > MAX_LENGTH {
            return Err(TopicNameError::TooLong);
        }
        let full: Arc<str> = match name.split_once("://") {
            Some(_) if name.starts_with(SCHEME) || name.starts_with(NON_PERSISTENT) => name.into(),
            Some(_) => return Err(TopicNameError::Scheme(name.into())),
            None if name.contains('/') => format!("{SCHEME}{name}").into(),
            None => format!("{SCHEME}{DEFAULT_NAMESPACE}/{name}").into(),
        };
        let full = Self(full);
        let mut parts = full.without_scheme().split('/');
        let (Some(tenant), Some(namespace), Some(local), None) =
            (parts.next(), parts.next(), parts.next(), parts.next())
        else {
            return Err(TopicNameError::Shape(name.into()));
        };
        if full.0.len() > MAX_LENGTH {
            Err(TopicNameError::TooLong)
        } else if local.is_empty() {
            Err(TopicNameError::Shape(name.into()))
        } else if !is_identifier(tenant) || !is_identifier(namespace) {
            Err(TopicNameError::Namespace(name.into()))
        } else if local.trim() != local || local.contains(char::is_control) {
            Err(TopicNameError::Characters(name.into()))
        } else {
            Ok(full)
        }
    }

    /// The full name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether the topic's messages are stored.
    pub fn is_persistent(&self) -> bool {
        self.0.starts_with(SCHEME)
    }

    /// `persistent` or `non-persistent`
    pub fn domain(&self) -> &str {
        self.0.split_once("://").expect("checked by parse").0
    }

    /// `tenant/namespace/topic`, as the catalogue knows it. Both kinds sort under their namespace.
    pub fn path(&self) -> Cow<'_, str> {
        if self.is_persistent() {
            self.without_scheme().into()
        } else {
            format!("{}/{NON_PERSISTENT_MARK}{}", self.namespace(), self.local_name()).into()
        }
    }

    /// The reverse of [`Self::path`].
    pub fn from_path(path: &str) -> Result<Self, TopicNameError> {
        match path.split_once(&format!("/{NON_PERSISTENT_MARK}")) {
            Some((namespace, local)) => Self::parse(&format!("{NON_PERSISTENT}{namespace}/{local}")),
            None => Self::parse(path),
        }
    }

    /// The first part of its namespace.
    pub fn tenant(&self) -> &str {
        self.namespace().split_once('/').expect("checked by parse").0
    }

    /// `tenant/namespace`
    pub fn namespace(&self) -> &str {
        self.split().0
    }

    /// What follows the namespace.
    pub fn local_name(&self) -> &str {
        self.split().1
    }

    /// N, if the name ends in `-partition-N`.
    pub fn partition_index(&self) -> Option<u32> {
        let digits = self.local_name().rsplit_once(PARTITION_INFIX)?.1;
        let canonical = digits == "0" || digits.starts_with(|first| matches!(first, '1'..='9'));
        let index: i32 = digits.parse().ok().filter(|_| canonical)?;
        Some(index as u32)
    }

    /// The name of one partition of this topic.
    pub fn partition(&self, index: u32) -> Result<Self, TopicNameError> {
        Self::parse(&format!("{self}{PARTITION_INFIX}{index}"))
    }

    /// The partitioned topic that this is a partition of.
    pub fn parent(&self) -> Option<Self> {
        self.partition_index()?;
        Self::parse(self.0.rsplit_once(PARTITION_INFIX)?.0).ok()
    }

    /// The name that a salvage gives to a ledger whose topic's name is lost. The last number is the first that makes lookups
    /// lead to its shard.
    pub fn of_salvaged(shard: ShardId, ledger: LedgerId, shards: u32) -> Self {
        let mut names = (0u64..).map(|nth| format!("{}{shard}-{ledger}-{nth}", Self::SALVAGED_PREFIX));
        let name = names.find(|name| ShardId::of_topic(name, shards) == shard);
        Self::parse(&name.expect("the numbers do not end")).expect("the name is well formed")
    }

    /// Whether it has the form of such a name, and lies in the shard that it names.
    pub fn is_salvaged(&self, shards: u32) -> bool {
        let Some(numbers) = self.0.strip_prefix(Self::SALVAGED_PREFIX) else { return false };
        let numbers: Vec<_> = numbers.split('-').map(str::parse::<u32>).collect();
        matches!(numbers[..], [Ok(shard), Ok(_), Ok(_)] if ShardId(shard) == ShardId::of_topic(&self.0, shards))
    }

    /// What such a name begins with.
    pub const SALVAGED_PREFIX: &str = "persistent://public/default/lost-";

    /// The topic that stands for the coordinator of transactions with this index. Its shard keeps that one's state.
    pub fn of_coordinator(index: u64) -> Option<Self> {
        (index < COORDINATORS).then(|| Self(format!("{COORDINATORS_TOPIC}{PARTITION_INFIX}{index}").into()))
    }

    /// Whether it is such a topic, or their parent. The catalogue lists none of them.
    pub fn is_of_coordinators(&self) -> bool {
        self.0.starts_with(COORDINATORS_TOPIC)
            && self.parent().as_ref().unwrap_or(self).as_str() == COORDINATORS_TOPIC
    }

    /// How many partitions it has, if it [is of the coordinators](Self::is_of_coordinators).
    pub fn coordinators(&self) -> Option<u32> {
        self.is_of_coordinators()
            .then(|| if self.partition_index().is_none() { COORDINATORS as u32 } else { 0 })
    }

    /// The topic that stands for the home of sessions with this index. The catalogue does not list it.
    pub fn of_home(index: u32) -> Self {
        Self(format!("{HOMES_TOPIC}{PARTITION_INFIX}{index}").into())
    }

    fn split(&self) -> (&str, &str) {
        self.without_scheme().rsplit_once('/').expect("checked by parse")
    }

    fn without_scheme(&self) -> &str {
        &self.0[if self.is_persistent() { SCHEME.len() } else { NON_PERSISTENT.len() }..]
    }
}

fn is_identifier(part: &str) -> bool {
    !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_=:.".contains(&byte))
}

impl FromStr for TopicName {
    type Err = TopicNameError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::parse(name)
    }
}

impl Borrow<str> for TopicName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for TopicName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl fmt::Debug for TopicName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

impl Serialize for TopicName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for TopicName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
