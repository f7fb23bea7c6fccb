//! What a lane reports about itself.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{Now, Revision, ShardId, WallTime};
use topics::admin::{Outcome, RequestId};
use topics::{BudgetStats, Censuses, DropCounts, Latencies, TopTen, TopicStats};

use super::Lane;
use crate::links::Crossings;
use crate::pulse::Promptness;
use crate::shards::{Counters, Fatal, OUT_OF_ROOM, Timeline};

/// A lane's gauges and counters.
#[derive(Clone, Debug, Default)]
pub struct LaneStats {
    /// The evicted readers that would get their queues a second time if their connections ended now.
    pub unreported_queues: usize,
    /// The cluster's level, as far as it has heard.
    pub level: ledger::Level,
    /// It takes no shard, because too few nodes have vouched for the time.
    pub lacks_time: bool,
    /// Whether its [mandate](crate::Input::Mandate) has run out.
    pub lacks_mandate: bool,
    /// The shards that it has claimed.
    pub owned_shards: usize,
    /// Those of them that are not served yet.
    pub starting_shards: usize,
    /// Those for which it reaches neither storage nor the metadata store.
    pub isolated_shards: usize,
    /// Those that are stopped because the metadata store has forgotten part of their history.
    pub forked_shards: usize,
    /// The namespaces and topics whose limits are from before a restore, and drop nothing.
    pub unconfirmed_limits: usize,
    /// The storage nodes for which a roll call has long been waiting.
    pub absent_nodes: Vec<ledger::NodeName>,
    /// Why a storage node last refused this broker, unless one has welcomed it since.
    pub refusal: Option<String>,
    /// Its open client connections.
    pub clients: usize,
    /// How long ago a client last attached or followed a redirect, or an attached one was heard.
    pub client_heard: Option<Duration>,
    /// The brokers to which it has sent a client within [`REFERRAL_LASTS`](crate::REFERRAL_LASTS).
    pub referred_to: Vec<ledger::NodeName>,
    /// The storage nodes that it reaches.
    pub storage_nodes_up: usize,
    /// Those that it does not reach.
    pub storage_nodes_down: Vec<ledger::NodeName>,
    /// Those of them without which some read cannot go on.
    pub storage_nodes_awaited: BTreeSet<ledger::NodeName>,
    /// The storage nodes that it avoids, because they are much slower than the others.
    pub storage_nodes_sick: usize,
    /// Those that have lately not been sent some entries, because they could not keep up.
    pub storage_nodes_left_out: usize,
    /// The shards whose open generation has a seat that is empty, or may lack entries.
    pub shards_with_holes: usize,
    /// How promptly it runs.
    pub promptness: Promptness,
    /// What it has appended and not had confirmed.
    pub unconfirmed_bytes: usize,
    /// Whether its view of the metadata is current.
    pub following: bool,
    /// How much longer than usual it waits before a takeover, because the metadata store has been slow.
    pub failover_delay: Duration,
    /// Its takeovers, losses and rolls.
    pub counters: Counters,
    /// Its traffic with storage nodes in other racks.
    pub crossings: Crossings,
    /// Its topics' traffic and memory.
    pub topics: TopicStats,
    /// The transactions that have entries or acks here, counted once in each shard.
    pub undecided_transactions: usize,
    /// For how long the oldest of them has.
    pub longest_undecided: Duration,
    /// What clients have made it keep.
    pub budgets: BudgetStats,
    /// How long its publishes have taken.
    pub latencies: Latencies,
    /// Its busiest topics and largest backlogs.
    pub leaders: TopTen,
    /// What its shards' topics amount to.
    pub censuses: Censuses,
    /// The unacked messages that it has dropped on purpose.
    pub dropped: DropCounts,
    /// One sentence for each shard that is stuck, saying what to do.
    pub alerts: Vec<String>,
    /// Set for good once the lane has met a shard whose state this build cannot read.
    pub unreadable: Option<String>,
    /// Its shards' closed generations that await their upload.
    pub unarchived_generations: usize,
    /// How long the oldest of them has been closed.
    pub unarchived_for: Duration,
    /// The worst [standings](ledger::owner::ScrubStanding) of its shards' scrubs.
    pub scrub_age: Duration,
    /// Likewise.
    pub scrub_late: Duration,
    /// Its shards whose scrub has stopped at damage.
    pub damaged_archives: usize,
    /// Why some upload does not get on.
    pub upload_obstacle: Option<String>,
}

impl Lane {
    /// Counts up the lane. It walks every shard and connection, so it is for reports and not for each turn.
    pub fn stats(&self) -> LaneStats {
        let shards = &self.shards;
        let out_of_room = shards.room.is_out().then(|| OUT_OF_ROOM.to_owned());
        let env = &self.cluster.env;
        let names = env.nodes.iter().map(|(name, _)| name);
        let down: Vec<_> = names.filter(|name| !self.links.reaches(name, env)).cloned().collect();
        let undecided = || {
            shards
                .table
                .iter()
                .filter_map(|owned| owned.open())
                .flat_map(|open| open.topics.undecided_for(env.now.time))
        };
        let unarchived = || shards.table.iter().filter_map(|owned| owned.open()?.log.unarchived());
        let unarchived_since = unarchived().filter_map(|shard| shard.since).min().unwrap_or(env.now.wall);
        let scrubs =
            || shards.table.iter().filter_map(|owned| owned.open()?.log.scrub_standing(env.now.wall));
        LaneStats {
            scrub_age: scrubs().map(|scrub| scrub.age).max().unwrap_or_default(),
            scrub_late: scrubs().map(|scrub| scrub.late).max().unwrap_or_default(),
            damaged_archives: scrubs().filter(|scrub| scrub.is_damaged).count(),
            unarchived_generations: unarchived().map(|shard| shard.generations).sum(),
            unarchived_for: Duration::from_millis(env.now.wall.0.saturating_sub(unarchived_since.0)),
            upload_obstacle: shards.alerts.upload.clone(),
            unreported_queues: shards.shared.relayed_requests.unreported_queues(),
            owned_shards: shards.table.iter().count(),
            starting_shards: shards.table.iter().filter(|owned| !owned.is_ready()).count(),
            level: self.level(),
            isolated_shards: shards.table.iter().filter(|owned| owned.is_isolated).count(),
            lacks_time: !self.has_time(),
            lacks_mandate: self.cluster.lacks_mandate(),
            forked_shards: shards.table.iter().filter(|owned| owned.is_forked()).count(),
            unconfirmed_limits: shards.shared.policies.unconfirmed(),
            absent_nodes: shards.alerts.absent.clone(),
            refusal: self.links.refusal().map(str::to_owned),
            clients: shards.routes.clients(),
            client_heard: self.client_heard_at.map(|at| self.cluster.env.now.time - at),
            referred_to: self.lookups.referred_to(shards),
            storage_nodes_up: env.nodes.iter().len() - down.len(),
            storage_nodes_down: down,
            storage_nodes_awaited: shards.alerts.awaited.clone(),
            storage_nodes_left_out: self
                .cluster
                .env
                .nodes
                .iter()
                .filter(|(_, node)| node.is_left_out(self.cluster.env.now.time))
                .count(),
            storage_nodes_sick: self
                .cluster
                .env
                .nodes
                .iter()
                .filter(|(_, node)| node.is_sick(self.cluster.env.now.time))
                .count(),
            shards_with_holes: shards
                .table
                .iter()
                .filter_map(|it| it.open())
                .filter(|it| it.log.has_holes())
                .count(),
            promptness: self.pulse.promptness,
            unconfirmed_bytes: shards.room.unconfirmed_bytes(),
            following: self.cluster.directory.is_following(),
            failover_delay: self.failover.slowness.allowance(self.cluster.env.now.time),
            counters: shards.history.counters,
            crossings: self.links.crossings,
            topics: self.topic_stats(),
            undecided_transactions: undecided().count(),
            longest_undecided: undecided().max().unwrap_or_default(),
            budgets: shards.shared.budgets.stats(),
            latencies: shards.shared.latencies,
            leaders: shards.shared.top_ten.clone(),
            censuses: shards.shared.censuses.clone(),
            dropped: shards.shared.dropped.clone(),
            unreadable: self.unreadable.first().map(str::to_owned),
            alerts: shards.alerts.sentences().chain(out_of_room).collect(),
        }
    }

    /// The part of [`Lane::stats`] that is about topics.
    pub fn topic_stats(&self) -> TopicStats {
        self.shards.shared.stats()
    }

    /// The timelines of the takeovers that have finished since the last call.
    pub fn timelines(&mut self) -> impl Iterator<Item = Timeline> {
        self.shards.history.take_timelines()
    }

    /// The answers to [`Input::Admin`](crate::Input::Admin) since the last call. Each request gets one.
    /// The `broker_url` of a location is only `host:port` here, and the protocol adds its scheme.
    pub fn admin_outcomes(&mut self) -> impl Iterator<Item = (RequestId, Outcome)> {
        self.shards.shared.outcomes.drain(..)
    }

    /// When a limit was last written, as far as the lane has heard.
    pub fn limits_heard(&self) -> Revision {
        self.limits.heard
    }

    /// Whether it serves this shard, and could drop its messages by those limits if the wall clock showed `wall`.
    pub fn has_lease_for(&self, shard: ShardId, wall: WallTime) -> bool {
        self.shards.table.get(shard).is_some_and(|owned| owned.open().is_some())
            && self.shards.shared.policies.lease.allows(None, Now { wall, ..self.cluster.env.now })
    }

    /// A reason to stop the broker.
    pub fn fatal(&self) -> Option<&Fatal> {
        self.shards.fatal.as_ref()
    }

    /// Panics if a total or an index that is kept by hand differs from what it stands for. This walks all of the
    /// lane's state, so a broker never calls it. The simulator does, after every step.
    pub fn check_invariants(&self) {
        self.shards.check_invariants();
        self.catalogue.check_invariants();
    }
}
