//! A lane's view of the cluster, which most of its parts need.

use ledger::owner::Env;
use ledger::{Level, Now, ShardId, WallTime};
use records::{Sharding, TopicName};

use crate::config::LaneConfig;
use crate::directory::Directory;

pub struct Cluster {
    /// The time, the storage nodes, and the requests that are on their way out.
    pub env: Env,
    /// The brokers, and who owns what.
    pub directory: Directory,
    /// Which of its broker's lanes this is.
    pub lane: u16,
    /// Set whenever a shard may have got another owner, so that the lookups that wait are tried again.
    pub has_news: bool,
    /// Whether the wall time may be used to date anything.
    pub has_time: bool,
    /// Until when the lane may serve, if that is limited.
    pub mandate: Option<WallTime>,
    pub sharding: Sharding,
    shards: u32,
}

impl Cluster {
    pub fn new(config: &LaneConfig, now: Now) -> Self {
        let LaneConfig { settings, tuning, .. } = config;
        let mut env = Env::new(now, settings.replication, tuning.log, tuning.timeouts, config.seed);
        env.cluster = settings.id;
        env.level = Level::ONE;
        env.far_rack.clone_from(&tuning.far_rack);
        Self {
            env,
            directory: Directory::new(config.me.clone(), settings.shards, tuning.timeouts.shun())
                .with_home(tuning.home.clone()),
            lane: config.lane,
            has_news: false,
            has_time: true,
            mandate: tuning.far_rack.as_ref().map(|_| WallTime(0)),
            sharding: Sharding::new(settings.shards),
            shards: settings.shards,
        }
    }

    #[inline]
    pub fn lacks_mandate(&self) -> bool {
        self.mandate.is_some_and(|until| until <= self.env.now.wall)
    }

    pub fn shard_of(&self, topic: &TopicName) -> ShardId {
        self.sharding.shard_of(topic)
    }

    /// Whether this lane could serve the shard but for a roll call, its time, its links to storage, or its broker's joining.
    pub fn may_soon_serve(&self, shard: ShardId) -> bool {
        self.directory.member(self.directory.me()).is_none()
            || self.directory.claimant().is_some_and(|me| shard.lane(me.record.lanes) == self.lane)
    }

    /// Whether this lane is the one of its broker that would serve the shard, and could write it. A broker that
    /// could not leaves it to others.
    pub fn could_serve(&self, shard: ShardId) -> bool {
        shard.0 < self.shards
            && self.directory.claimant().is_some_and(|me| shard.lane(me.record.lanes) == self.lane)
            && self.env.nodes.connected() >= self.env.replication.ack_quorum()
            && self.env.roll_call.is_over
            && self.has_time
            && !self.lacks_mandate()
    }
}
