//! The names of topics in Kafka's protocol, which are local to a connection's namespace.
//!
//! **A partition has one name**: its topic's, with its index. Clients number their batches and commit their offsets for
//! each name, so under a second one a batch would pass for a resend, and a commit would release unread records.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::protocol::StrBytes;
use lane::Lane;
use records::partitions::whole_of;
use records::{DEFAULT_NAMESPACE, TopicName};
use smol_str::SmolStr;

use crate::fault::Fault;

/// It stands for the `*` that ends a feed's name, which some clients refuse.
const FEED_ENDING: &str = "__feed";
const NAME_BYTES_MAX: usize = 249;

/// The namespace that a user name stands for.
pub fn namespace_of(user: &str) -> Result<SmolStr, Fault> {
    if !user.contains('/') {
        return Ok(DEFAULT_NAMESPACE.into());
    }
    match TopicName::parse(&format!("{user}/any")) {
        Ok(topic) if topic.namespace() == user => Ok(user.into()),
        _ => {
            let reason = "a user name with a slash must be a namespace, written as TENANT/NAMESPACE";
            Err(Fault::new(Code::SaslAuthenticationFailed, reason))
        }
    }
}

/// The plain topic, the partitioned topic or the feed that has this name.
pub fn whole_topic(namespace: &str, name: &str) -> Result<TopicName, Fault> {
    let local = name.strip_suffix(FEED_ENDING).map_or_else(|| name.into(), |prefix| format!("{prefix}*"));
    let topic = TopicName::parse(&format!("{namespace}/{local}")).ok().filter(|_| is_valid(name));
    let reason = match topic {
        Some(topic) if whole_of(name).is_none() => return Ok(topic),
        Some(_) => "such a name is a partition's; use its topic's name and the partition's number",
        None => "a topic's name must have from 1 to 249 letters, digits, dots, hyphens and underscores",
    };
    Err(Fault::new(Code::InvalidTopicException, reason))
}

/// The reverse, unless Kafka's clients cannot name the topic.
pub fn name_of(whole: &TopicName) -> Option<String> {
    let local = whole.local_name();
    let name =
        local.strip_suffix('*').map_or_else(|| local.into(), |prefix| format!("{prefix}{FEED_ENDING}"));
    (is_valid(&name) && whole_of(&name).is_none() && !local.ends_with(FEED_ENDING)).then_some(name)
}

/// One partition of a topic that has so many. A plain topic, which has none, is its own partition 0.
pub fn partition_of(whole: &TopicName, partitions: u32, index: i32) -> Result<TopicName, Fault> {
    match u32::try_from(index) {
        Ok(0) if partitions == 0 => Ok(whole.clone()),
        // The catalogue refuses one that does not exist, and may know of more than the lane does.
        Ok(index) => whole.partition(index).map_err(|_| Code::InvalidTopicException.into()),
        Err(_) => Err(Code::UnknownTopicOrPartition.into()),
    }
}

/// The same, by what the lane has last heard of the topic.
pub fn partition_named(namespace: &str, name: &str, index: i32, lane: &Lane) -> Result<TopicName, Fault> {
    let whole = whole_topic(namespace, name)?;
    partition_of(&whole, lane.partitions_seen(&whole.path()).unwrap_or(0), index)
}

/// The numbers of a topic's partitions, by what the lane has last heard of it.
pub fn indices_of(whole: &TopicName, lane: &Lane) -> std::ops::Range<i32> {
    0..lane.partitions_seen(&whole.path()).unwrap_or(1).max(1).cast_signed()
}

/// A string of the protocol.
pub fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.into())
}

fn is_valid(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len())
        && !matches!(name, "." | "..")
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_has_a_name_without_a_star_and_no_name_leaves_its_namespace() {
        let feed = whole_topic("fleet/eu", "vehicle-__feed").unwrap();
        assert_eq!(feed.as_str(), "persistent://fleet/eu/vehicle-*");
        assert_eq!(name_of(&feed).unwrap(), "vehicle-__feed");
        for name in ["", "..", "other/ns/topic", "vehicle-*", "größe"] {
            assert!(whole_topic("fleet/eu", name).is_err(), "{name}");
        }
        assert_eq!(name_of(&TopicName::parse("plain__feed").unwrap()), None);
    }

    #[test]
    fn a_partition_has_no_second_name() {
        let own = partition_of(&whole_topic("fleet/eu", "scans").unwrap(), 2, 1).unwrap();
        let refusal = whole_topic("fleet/eu", own.local_name()).unwrap_err();
        assert_eq!((refusal.code(), name_of(&own)), (Code::InvalidTopicException.code(), None));
        // No partition has such a number.
        let dated = whole_topic("fleet/eu", "scans-partition-20270109").unwrap();
        assert_eq!(name_of(&dated).unwrap(), dated.local_name());
    }
}
