//! What a protocol needs of a lane if its clients go by indices, are told of all lanes at once, and form groups.

use std::mem;

use ledger::log::Log;
use records::TopicName;
use topics::groups::{Follow, Followed, Reminder};
use topics::transactions::Letter;
use topics::{Address, GroupStore, Progress, Request};

use super::Lane;
use crate::lookups::broker_for;
use crate::port::Protocol;

/// Where clients reach a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneAddress<'a> {
    /// Its broker's host.
    pub host: &'a str,
    /// Its own port.
    pub port: u16,
}

impl Lane {
    /// Every lane of every running broker, with that broker's rack.
    pub fn all_lanes(&self) -> impl Iterator<Item = (LaneAddress<'_>, Option<&str>)> {
        self.cluster.directory.members().map(|member| &member.record).flat_map(|broker| {
            let address = |lane| LaneAddress { host: &broker.host, port: broker.port + lane };
            (0..broker.lanes).map(move |lane| (address(lane), broker.rack.as_deref()))
        })
    }

    /// This lane, if its broker is registered.
    pub fn own_address(&self) -> Option<LaneAddress<'_>> {
        let broker = &self.cluster.directory.member(self.cluster.directory.me())?.record;
        Some(LaneAddress { host: &broker.host, port: broker.port + self.cluster.lane })
    }

    /// The lane that serves a topic, or would. There is none while its shard is between owners.
    pub fn lane_for(&self, topic: &TopicName) -> Option<LaneAddress<'_>> {
        let shard = self.cluster.shard_of(topic);
        let broker = &broker_for(shard, &self.shards, &self.cluster)?.record;
        Some(LaneAddress { host: &broker.host, port: broker.port + shard.lane(broker.lanes) })
    }

    /// How many partitions a topic had when this lane last heard, if it was partitioned.
    pub fn partitions_seen(&self, path: &str) -> Option<u32> {
        self.catalogue.partitions_seen(path)
    }

    /// The same, or zero, unless other lanes may be telling more.
    pub fn partitions_for_sure(&mut self, path: &str) -> Option<u32> {
        self.review_catalogue_lease();
        self.catalogue.partitions_for_sure(path)
    }

    /// Carries out a request without waiting for others of its turn.
    pub fn request_at_once(&mut self, address: Address, request: Request, out: &mut impl Protocol) {
        self.request(address, request, out);
        self.run_gathered(out);
    }

    /// How far a reader that goes by indices is, while it is attached.
    pub fn progress(&self, address: Address) -> Option<Progress> {
        let route = self.shards.routes.get(address)?;
        let open = self.shards.table.get(route.shard).filter(|owned| owned.is_ready())?.open()?;
        open.topics.progress(route.handle, &self.shards.shared)
    }

    /// Whether this lane serves the topic's shard now. It claims one that nobody has used yet, if that falls to it.
    pub fn claim_for(&mut self, topic: &TopicName) -> bool {
        let shard = self.cluster.shard_of(topic);
        let is_ready = self.shards.table.is_ready(shard);
        if !is_ready && self.lane_for(topic).is_some_and(|lane| Some(lane) == self.own_address()) {
            self.shards.claim_if_unused(shard, &mut self.cluster);
        }
        is_ready
    }

    /// The consumer groups of a home, if its shard is ready here and it has been [created](Self::create_home).
    pub fn group_store(&mut self, home: &TopicName) -> Option<GroupStore<'_>> {
        let shard = self.cluster.shard_of(home);
        self.shards.table.is_ready(shard).then_some(())?;
        let open = self.shards.table.touch(shard)?.open_mut()?;
        open.topics.group_store(home, open.log.open_generation(), self.cluster.env.now)
    }

    /// Whether this lane has a home, and that has consumer groups.
    pub fn has_groups(&self, home: &TopicName) -> bool {
        let owned = self.shards.table.get(self.cluster.shard_of(home)).filter(|owned| owned.is_ready());
        owned.and_then(|owned| owned.open()).is_some_and(|open| open.topics.has_groups(home))
    }

    /// Writes to the owner of a topic about a group's subscription.
    pub fn post_follow(&mut self, follow: Follow) {
        self.post(Letter::Follow(self.cluster.shard_of(&follow.topic), Box::new(follow)));
    }

    /// Whether [`Self::take_followed`] or [`Self::take_reminders`] has any.
    #[inline]
    pub fn has_followed_news(&self) -> bool {
        !self.followed.is_empty() || !self.reminders.is_empty()
    }

    /// The owners' answers, each with the number of its question.
    pub fn take_followed(&mut self) -> Vec<(u64, Followed)> {
        mem::take(&mut self.followed)
    }

    /// What owners have asked of the homes that this lane serves.
    pub fn take_reminders(&mut self) -> Vec<Reminder> {
        mem::take(&mut self.reminders)
    }

    /// Has the lane flushed again by this time of its own. Each call replaces the last.
    pub fn wake_by(&mut self, time: ledger::Time) {
        self.wanted_at = time;
    }
}
