//! A *feed*, such as `freight/eu/vehicle-*`, is every later message of all topics whose names begin so, its *sources*.
//!
//! Clients and the catalogue know it as a partitioned topic, with a partition in each shard. The functions here take
//! either paths or full names.

use serde::{Deserialize, Serialize};

use crate::catalogue::Refusal;
use crate::partitions::{partition_of, whole_of};
use crate::topic_name::{PARTITION_INFIX, TopicName, TopicPath, is_persistent};

/// Clients put here what their applications could not handle. In the feed it would come round for ever.
const SET_ASIDE_SUFFIXES: [&str; 2] = ["-DLQ", "-RETRY"];

/// Whether only a feed may be given this name.
pub fn is_feed(name: &str) -> bool {
    name.ends_with('*') && is_persistent(name)
}

/// The feed that this is named as a partition of.
pub fn of_partition(name: &str) -> Option<&str> {
    partition_of(name).map(|(whole, _)| whole).filter(|whole| is_feed(whole))
}

/// What the names of a feed's sources begin with.
pub fn prefix(feed: &str) -> &str {
    feed.strip_suffix('*').unwrap_or(feed)
}

/// Whether a topic, or a partition of one, is a source of the feed.
pub fn covers(feed: &str, topic: &str) -> bool {
    let whole = whole_of(topic).unwrap_or(topic);
    whole.starts_with(prefix(feed))
        && of_partition(topic).is_none()
        && is_persistent(whole)
        && !is_feed(whole)
        && !SET_ASIDE_SUFFIXES.iter().any(|suffix| whole.ends_with(suffix))
}

/// Whether every source of `narrow` is one of `wide` too.
pub fn includes(wide: &str, narrow: &str) -> bool {
    prefix(narrow).starts_with(prefix(wide))
}

/// Whether a topic could be a source of both.
pub fn overlap(one: &str, other: &str) -> bool {
    includes(one, other) || includes(other, one)
}

/// Refuses a name that no feed can have.
pub fn check_name(feed: &TopicName) -> Result<(), Refusal> {
    let own = prefix(feed.local_name());
    if !is_feed(feed.as_str()) || own.contains('*') || own.contains(PARTITION_INFIX) {
        return Err(Refusal::Conflict(format!(
            "{feed} cannot name a feed; write the start of some persistent topics' names, without * or \
             {PARTITION_INFIX}, and then one *"
        )));
    }
    Ok(())
}

/// The paths of a namespace's feeds, oldest first. A deleted one stays while its sources' messages may name its schemas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feeds(pub Vec<TopicPath>);

impl Feeds {
    /// The feed whose schemas this topic, feed or partition shares. A topic that has used one never gets another.
    pub fn family_of(&self, path: &str) -> Option<&TopicPath> {
        let whole = of_partition(path).unwrap_or(path);
        let is_declared = self.0.iter().any(|feed| feed == whole);
        self.0.iter().find(|feed| if is_declared { includes(feed, whole) } else { covers(feed, whole) })
    }
}

/// A topic that has had schemas of its own, and shares a feed's from now on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OlderTopic {
    /// Its name.
    pub path: TopicPath,
    /// Zero is not partitioned.
    pub partitions: u32,
    /// The feed's number for each of its own versions.
    pub translation: Vec<u32>,
}

/// Some of a feed's older topics, and the path from which to ask for more, if there may be any.
pub type OlderTopics = (Vec<OlderTopic>, Option<TopicPath>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_has_a_plain_topic_that_is_named_like_a_partition() {
        assert!(covers("a/b/v-*", "a/b/v-partition-20270109"), "the feed lacks it");
    }

    #[test]
    fn a_feed_covers_the_persistent_topics_whose_whole_names_begin_with_its_prefix() {
        let covered = |feed: &str, topic: &str| {
            let [feed, topic] = [feed, topic].map(|name| TopicName::parse(name).unwrap());
            assert_eq!(covers(feed.as_str(), topic.as_str()), covers(&feed.path(), &topic.path()));
            covers(feed.as_str(), topic.as_str())
        };
        for topic in ["vehicle-7", "vehicle-", "vehicle-7-partition-2"] {
            assert!(covered("vehicle-*", topic) && covered("*", topic), "{topic}");
        }
        assert!(!covered("vehicle-*", "vehicle-partition-2"));
        let others =
            ["vehicle-7-billing-DLQ", "vehicle-7-billing-RETRY-partition-0", "vehicle-*-partition-1"];
        for topic in others.into_iter().chain(["a/b/vehicle-7", "non-persistent://public/default/vehicle-7"])
        {
            assert!(!covered("vehicle-*", topic) && !covered("*", topic), "{topic}");
        }
    }
}
