//! Which shard has a topic.
//!
//! That follows from its name, with one exception. Before there were feeds, a partitioned topic's name could end in `*`.
//! Such a *lookalike* stays where its messages are. It is known by its number of partitions, which never becomes a feed's.

use std::collections::BTreeSet;

use ledger::ShardId;

use crate::intents::ANY_PARTITIONS;
use crate::{TopicName, TopicPath, feed};

/// See the module.
#[derive(Debug)]
pub struct Sharding {
    shards: u32,
    feeds: BTreeSet<TopicPath>,
    lookalikes: BTreeSet<TopicPath>,
    /// The feeds whose deletion is decided.
    doomed: BTreeSet<TopicPath>,
}

impl Sharding {
    /// For a cluster with so many shards.
    pub fn new(shards: u32) -> Self {
        Self { shards, feeds: BTreeSet::new(), lookalikes: BTreeSet::new(), doomed: BTreeSet::new() }
    }

    /// Takes a change to a topic's number of partitions.
    pub fn set_partitions(&mut self, topic: &TopicPath, partitions: Option<u32>) {
        self.feeds.remove(topic);
        self.lookalikes.remove(topic);
        if let Some(count) = partitions.filter(|_| feed::is_feed(topic)) {
            let kind = if count == self.shards { &mut self.feeds } else { &mut self.lookalikes };
            kind.insert(topic.clone());
        }
    }

    /// Takes a change to the number of partitions that a topic may have at any moment.
    pub fn set_growing(&mut self, topic: &TopicPath, partitions: Option<u32>) {
        if partitions == Some(ANY_PARTITIONS) && feed::is_feed(topic) {
            self.doomed.insert(topic.clone());
        } else {
            self.doomed.remove(topic);
        }
    }

    /// This shard's partition of each listed feed that is not being deleted.
    pub fn feeds_in(&self, shard: ShardId) -> impl Iterator<Item = TopicName> {
        self.feeds
            .difference(&self.doomed)
            .filter_map(move |feed| TopicName::from_path(feed).ok()?.partition(shard.0).ok())
    }

    /// Whether it is a feed's partition, if it exists.
    pub fn is_feeds(&self, topic: &TopicName) -> bool {
        feed::of_partition(topic.as_str()).is_some() && !self.is_lookalikes(topic)
    }

    /// The shard of a plain topic, or of a partition.
    pub fn shard_of(&self, topic: &TopicName) -> ShardId {
        let place = if self.is_lookalikes(topic) { ShardId::by_hash } else { ShardId::of_topic };
        place(topic.as_str(), self.shards)
    }

    fn is_lookalikes(&self, topic: &TopicName) -> bool {
        !self.lookalikes.is_empty()
            && feed::of_partition(&topic.path()).is_some_and(|whole| self.lookalikes.contains(whole))
    }
}
