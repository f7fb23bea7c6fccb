//! Sending the clients of busy topics and feeds to a new owner before the crowd.
//!
//! When a lane gains thousands of topics, their clients queue for seconds, and it cannot tell them apart before their
//! handshakes. But a lookup names the topic earlier. So owners say which of a large shard's topics are busiest, and just after
//! a change of owner every lane puts the lookups of the others off. That changes when a lookup is answered, and never how.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::meta::{BusyTopics, MetaRequest};
use ledger::{ShardId, Time};
use records::TopicName;
use smol_str::SmolStr;

use crate::cluster::Cluster;
use crate::shards::ShardTable;

/// About as long as the takeover and a few hundred handshakes take.
const HEAD_START: Duration = Duration::from_millis(150);
const PUBLISH_EVERY: Duration = Duration::from_secs(10);
/// Every broker hears every lane. So a large cluster's lanes speak less often, and a broker hears one in this time.
const HEARD_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct BusyFirst {
    /// The lane that has last spoken of each large shard, and its hashes.
    by_shard: BTreeMap<ShardId, (SmolStr, Vec<u32>)>,
    publish_at: Time,
    has_published: bool,
}

impl BusyFirst {
    /// Replaces all that a lane has said.
    pub fn hear(&mut self, lane: &SmolStr, busy: Vec<BusyTopics>) {
        self.by_shard.retain(|_, (speaker, _)| speaker != lane);
        self.by_shard.extend(busy.into_iter().map(|busy| (busy.shard, (lane.clone(), busy.hashes))));
    }

    /// Speaks of this lane's shards with `topics_min` or more, if it is time to.
    pub fn publish(&mut self, table: &ShardTable, topics_min: usize, cluster: &mut Cluster) {
        if cluster.env.now.time < self.publish_at {
            return;
        }
        self.publish_at = cluster.env.now.time + PUBLISH_EVERY;
        let large = table.iter().filter_map(|owned| {
            let topics =
                owned.open().map(|open| &open.topics).filter(|topics| topics.count() >= topics_min)?;
            let hashes = topics.busiest().iter().map(|name| BusyTopics::hash_of(name.as_str()));
            Some(BusyTopics { shard: owned.id, hashes: hashes.collect() })
        });
        let busy: Vec<_> = large.collect();
        if std::mem::replace(&mut self.has_published, !busy.is_empty()) || !busy.is_empty() {
            let lanes = cluster.env.rank.lanes as u32;
            self.publish_at = cluster.env.now.time + PUBLISH_EVERY.max(HEARD_EVERY * lanes);
            cluster.env.ask_meta(None, MetaRequest::PublishBusyTopics(cluster.lane, busy));
        }
    }

    /// Until when a lookup of this topic must wait, if it must.
    pub fn put_off_until(&self, topic: &TopicName, shard: ShardId, cluster: &Cluster) -> Option<Time> {
        let until = cluster.directory.shard(shard)?.epoch_since + HEAD_START;
        let (_, hashes) = self.by_shard.get(&shard).filter(|_| cluster.env.now.time < until)?;
        let goes_first = hashes.contains(&BusyTopics::hash_of(topic.as_str()))
            || records::feed::of_partition(topic.as_str()).is_some();
        (!goes_first).then_some(until)
    }
}
