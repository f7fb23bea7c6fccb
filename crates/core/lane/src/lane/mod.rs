//! One thread's worth of a broker. This file holds its parts, and passes each input from the cluster to the right one.
//!
//! A lane shares nothing with the broker's other lanes, so the path of a message takes no lock. Inputs only mark
//! shards as touched. [`Lane::flush`] then does each shard's work once and sends each storage node one frame, which
//! is how the cost of a message gets shared across topics.

mod admin;
mod beats;
mod clients;
mod devices;
mod indexed;
mod letters;
mod moves;
mod stats;

use std::time::Duration;

use std::mem;

use ledger::meta::{MetaId, MetaReply, Move};
use ledger::protocol::Reply;
use ledger::{Level, NodeName, Now, ShardId, Time};
use records::Change;
use rustc_hash::FxHashMap;
use topics::admin::{Request, RequestId, Verb};
use topics::devices::DeviceNote;
use topics::transactions::LaneId;
use topics::{ClientId, Errand, RelayedRequests};

pub use self::devices::NoStore;
pub use self::indexed::LaneAddress;
pub use self::stats::LaneStats;
use crate::attaching::Attaching;
use crate::balancer::Balancer;
use crate::beat::Beats;
use crate::calls::Calls;
use crate::catalogue::{Catalogue, ForAttaches, PlainTopics};
use crate::clock::AwakeClock;
use crate::cluster::Cluster;
use crate::config::{LaneConfig, Tuning};
use crate::failover::{Failover, Reason};
use crate::lease_renewal::LimitsCheck;
use crate::links::Links;
use crate::lookups::{Doors, Lookups, Passage};
use crate::neighbours::Neighbours;
use crate::port::{Input, Peers, Protocol};
use crate::pulse::Pulse;
use crate::relayed_requests;
use crate::shards::{BATCH_MAX, Shards, UnreadableShards, isolation, seats};

/// A new owner or new seats are watched this soon. A takeover changes many records, and they share the work.
const WATCH_DELAY: Duration = Duration::from_millis(40);

/// The shards that one thread of a broker owns, with its links to storage and its clients' routes.
///
/// Call [`Lane::set_time`] before each batch of other calls, and [`Lane::flush`] after it.
pub struct Lane {
    tuning: Tuning,
    clock: AwakeClock,
    pulse: Pulse,
    cluster: Cluster,
    shards: Shards,
    links: Links,
    neighbours: Neighbours,
    calls: Calls,
    beats: Beats,
    failover: Failover,
    balancer: Balancer,
    /// The shards that are about to move and whose claim has not been invited yet, each with when its quiet began.
    unoffered: FxHashMap<ShardId, Time>,
    unreadable: UnreadableShards,
    catalogue: Catalogue,
    lookups: Lookups,
    limits: LimitsCheck,
    /// When a client last attached or followed a redirect here, or an attached one was heard.
    client_heard_at: Option<Time>,
    /// When to do the periodic work, which is once in each heartbeat.
    next_tick: Time,
    /// When to tell the storage nodes which shards this lane is a successor for, so that they report those owners'
    /// failures to it.
    next_watch: Time,
    /// Who waits for each reply of the metadata store, and since when: a shard, or else the balancer.
    meta_waiters: FxHashMap<MetaId, (Option<ShardId>, Time)>,
    /// The connections that the last flush has closed.
    closed: Vec<ClientId>,
    /// The relayed requests that the driver has yet to take to other brokers.
    relays: Vec<(RequestId, Request)>,
    /// What the protocol for devices has yet to take.
    #[allow(clippy::vec_box, reason = "they come boxed, and are large")]
    device_notes: Vec<Box<DeviceNote>>,
    /// What owners have answered to the homes of consumer groups.
    followed: Vec<(u64, topics::groups::Followed)>,
    reminders: Vec<topics::groups::Reminder>,
    /// When a protocol's next timer is due.
    wanted_at: Time,
    /// Whether a protocol has left work for the next turn, which is then due at once.
    pub(crate) is_wanted_again: bool,
}

impl Lane {
    /// A lane that owns nothing, and knows nothing of the cluster yet.
    pub fn new(config: LaneConfig, now: Now) -> Self {
        let LaneConfig { settings, tuning, .. } = &config;
        let mut shards = Shards::new(&config);
        shards.shared.policies.lease.revoke();
        if !probe::planted(probe::Bug::WriteBeforeFinalize) {
            shards.shared.level = Level::ONE;
        }
        Self {
            clock: AwakeClock::new(now.time, tuning.timeouts.pause_gap()),
            pulse: Pulse::new(now.time),
            cluster: Cluster::new(&config, now),
            shards,
            links: Links::new(settings.id),
            neighbours: Neighbours::new(
                settings.id,
                LaneId { broker: config.me.incarnation, lane: config.lane },
            ),
            calls: Calls::default(),
            beats: Beats::default(),
            failover: Failover::new(tuning.timeouts, settings.replication),
            balancer: Balancer::new(now),
            unoffered: FxHashMap::default(),
            unreadable: UnreadableShards::default(),
            catalogue: Catalogue::new(tuning),
            lookups: Lookups::default(),
            limits: LimitsCheck::default(),
            client_heard_at: None,
            next_tick: now.time + tuning.timeouts.heartbeat(),
            next_watch: Time::NEVER,
            meta_waiters: FxHashMap::default(),
            closed: Vec::new(),
            relays: Vec::new(),
            device_notes: Vec::new(),
            followed: Vec::new(),
            reminders: Vec::new(),
            wanted_at: Time::NEVER,
            is_wanted_again: false,
            tuning: config.tuning,
        }
    }

    /// Takes the driver's time, and returns the lane's own, which stands still while the process is paused.
    #[inline]
    pub fn set_time(&mut self, now: Now) -> Time {
        self.cluster.env.now = self.clock.read(now);
        self.cluster.env.now.time
    }

    /// Takes one input from the cluster.
    pub fn handle(&mut self, input: Input, out: &mut impl Protocol) {
        match input {
            Input::Storage(link, reply) => {
                if let Some((node, reply)) =
                    self.links.receive(link, reply, &mut self.cluster.env, out.peers())
                {
                    self.on_storage(node, reply, out);
                }
            }
            Input::LinkProgressed(link) => self.links.progressed(link, self.cluster.env.now.time),
            Input::Mail(mail) => self.on_mail(mail, out),
            Input::Seal(is_sealed) => self.seal(is_sealed),
            Input::Mandate(until) => self.on_mandate(until),
            Input::HasTime(has_time) => (self.cluster.has_time, self.cluster.has_news) = (has_time, true),
            Input::Beat(step) => self.on_beat(step, out),
            Input::Enclosed(counts) => self.on_enclosed(&counts),
            Input::LinkClosed(link) if self.neighbours.closed(link) => {}
            Input::LinkClosed(link) => self.links.closed(link, &mut self.cluster.env),
            Input::Meta(id, reply) => self.on_meta(id, reply, out),
            Input::Archive(shard, id, reply) => {
                self.shards.with_log(shard, &mut self.cluster, out, |log, env, events| {
                    log.on_archive(id, reply, env, events);
                    Ok(())
                })
            }
            Input::Catalogue(id, answer) => {
                self.review_catalogue_lease();
                match self.catalogue.on_answer(id, answer, &mut self.cluster, out) {
                    Some(ForAttaches::Admission(shard, id, answer)) => {
                        self.attaching(out).on_admission(shard, id, answer)
                    }
                    Some(ForAttaches::Recognition(id, found)) => {
                        self.attaching(out).on_recognition(id, &found)
                    }
                    None => {}
                }
            }
            Input::Change(change) => {
                let may_announce_moves = matches!(change, Change::Broker(..) | Change::Moves(_));
                let invites =
                    matches!(&change, Change::Moves(steps) if steps.iter().any(Move::is_invitation));
                self.on_change(change, out);
                if may_announce_moves && self.review_moves(out) {
                    self.steer_moves(out);
                }
                if invites {
                    self.claim_due_shards();
                }
            }
            Input::Relayed(id, outcome) if RelayedRequests::is_own(id) => {
                self.shards.shared.relayed_requests.finish(id, outcome, out)
            }
            Input::Relayed(id, outcome) if Doors::has_asked(id) => {
                self.lookups.doors.on_answer(id, &outcome, self.cluster.env.now.time);
                self.cluster.has_news = true;
            }
            Input::Relayed(id, outcome) if PlainTopics::has_asked(id) => {
                self.catalogue.plain_topics.on_answer(id, &outcome, out)
            }
            Input::DoorLost(door) => self.hang_up_on(Passage::Door(door)),
            Input::DoorShut(is_shut) => self.shut_door(is_shut),
            Input::GatewayLost(gateway) => self.hang_up_on(Passage::Gateway(gateway)),
            Input::Relayed(id, outcome) => self.attaching(out).on_bookmarks(id, &outcome),
            Input::Administered(client, id, status, body) => {
                out.respond(client, crate::Response::Administered(id, status, body))
            }
            Input::Doubted => {
                self.shards.routes.attached_clients().into_iter().for_each(|client| self.ping(client, out))
            }
            Input::Admin(id, request) => {
                if matches!(request.verb.bare(), Verb::Hold { .. } | Verb::ForgetSchemas) {
                    let shard = self.cluster.shard_of(&request.topic);
                    self.attaching(out).forget_admissions(shard, &request.topic);
                } else if matches!(request.verb, Verb::HoldAll { .. }) {
                    let shard = self.cluster.shard_of(&request.topic);
                    self.attaching(out).forget_admissions_in(shard, request.topic.namespace());
                }
                admin::administer(id, request, &mut self.shards, &mut self.cluster, out)
            }
        }
    }

    /// Runs the timers and the touched shards, and sends what they have queued. Returns the connections that it has
    /// closed, of which the driver will say nothing more.
    pub fn flush(&mut self, out: &mut impl Protocol) -> Vec<ClientId> {
        self.obey_mandate();
        self.run_gathered(out);
        let now = self.cluster.env.now.time;
        self.cluster.env.review_links();
        if let Some(lateness) = self.pulse.take_if_due(self.clock.to_driver(now), &mut self.cluster.env) {
            self.failover.on_own_lateness(lateness, now);
            self.balancer.note_delay(lateness + self.cluster.env.nodes.shortest_trip(now));
        }
        if self.next_tick <= now {
            self.tick(out);
        }
        self.shards.pass_notices(&mut self.cluster, out);
        if self.next_watch <= now {
            self.next_watch = Time::NEVER;
            if let Some(wanted) = self.cluster.directory.wanted_witnesses(self.cluster.lane) {
                self.links.watch(wanted, out.peers());
            }
        }
        self.shards.pass_loads(&mut self.cluster, out);
        if self.cluster.env.nodes.take_changed() {
            self.shards.on_health_changed(&self.cluster.env);
        }
        self.limits.review(&mut self.shards, &self.cluster);
        if self.cluster.has_news {
            self.shards.review_unclaimed(&mut self.cluster, out);
        }
        for unasked in self.catalogue.ask_recognitions(now) {
            self.attaching(out).on_recognition(unasked, &Default::default());
        }
        self.dismiss_from_shut_door();
        self.shards.table.touch_due(now);
        for (shard, ledger) in self.shards.shared.call_readers(now) {
            self.shards.with_topics(shard, self.cluster.env.now, out, |topics, _| topics.wake(ledger));
        }
        loop {
            relayed_requests::run(
                &mut self.shards,
                &self.cluster,
                self.clock.awake_for(),
                &mut self.relays,
                out,
            );
            self.sort_letters(out);
            seats::give_turns(&mut self.shards.table, &mut self.cluster.env);
            if self.shards.table.touched().is_empty() && self.shards.shared.hang_up.is_empty() {
                break;
            }
            while let Some(client) = self.shards.shared.hang_up.pop() {
                self.close_client(client, out);
            }
            while !self.shards.table.touched().is_empty() {
                self.flush_batch(out);
            }
        }
        if mem::take(&mut self.cluster.has_news) {
            self.lookups.retry(&self.shards, &self.cluster, out);
        }
        self.lookups.release(&self.shards, &self.cluster, out);
        self.cluster.env.flush_streams();
        self.shards.room.follow_windows(&mut self.cluster.env);
        self.links.flush(&mut self.cluster.env, out.peers());
        self.neighbours.flush(&self.cluster);
        self.limits.ask(&mut self.shards, &mut self.cluster);
        for (id, waiter, request) in self.cluster.env.meta_requests.drain(..) {
            self.meta_waiters.insert(id, (waiter, now));
            out.peers().meta(id, request);
        }
        for (id, shard, request) in self.cluster.env.archive_requests.drain(..) {
            out.peers().archive(shard, id, request);
        }
        self.review_catalogue_lease();
        self.catalogue.flush(&mut self.cluster, out);
        mem::take(&mut self.closed)
    }

    fn review_catalogue_lease(&mut self) {
        self.catalogue.is_current = self.shards.shared.policies.lease.allows(None, self.cluster.env.now);
    }

    /// The shards that it has lost since the last call, and not claimed again. Their old seats no longer speak for the store.
    pub fn lost_shards(&mut self) -> impl Iterator<Item = ShardId> {
        mem::take(&mut self.shards.lost).into_iter().filter(|&shard| self.shards.table.get(shard).is_none())
    }

    /// What is to be asked of other brokers, on behalf of this lane's clients. The driver asks each topic's owner, as
    /// it would for an operator, and answers with [`Input::Relayed`].
    pub fn relays(&mut self) -> impl Iterator<Item = (RequestId, Request)> {
        self.relays
            .drain(..)
            .chain(self.catalogue.bookmarks.unsent.drain(..))
            .chain(self.catalogue.plain_topics.unsent.drain(..))
            .chain(self.lookups.doors.unsent.drain(..))
    }

    /// The part of a flush that delivers what has been confirmed. A flush must still follow.
    pub fn deliver(&mut self, out: &mut impl Protocol) {
        for index in 0..self.shards.table.touched().len() {
            let shard = self.shards.table.touched()[index];
            self.shards.with_topics(shard, self.cluster.env.now, out, |topics, cx| topics.deliver(cx));
        }
    }

    /// When [`Lane::flush`] must next be called even without input, by the driver's clock.
    pub fn deadline(&self) -> Time {
        if self.shards.has_loads() || self.is_wanted_again {
            return self.clock.to_driver(self.cluster.env.now.time);
        }
        let timers = self.shards.table.deadline().min(self.links.deadline()).min(self.limits.deadline());
        let timers = timers.min(self.shards.shared.readers_deadline()).min(self.lookups.deadline());
        let timers = timers.min(self.catalogue.recognitions.deadline()).min(self.wanted_at);
        let timers = timers.min(self.shards.shared.rests.deadline()).min(self.next_tick).min(self.next_watch);
        self.clock.to_driver(timers).min(self.pulse.due)
    }

    /// The cluster's level, as far as this lane has heard. Nothing newer may be written or sent.
    pub fn level(&self) -> Level {
        self.shards.shared.level
    }

    /// Whether the wall time may be used to date anything.
    pub fn has_time(&self) -> bool {
        self.cluster.has_time
    }

    /// How many storage nodes must answer before an entry is confirmed.
    pub fn ack_quorum(&self) -> usize {
        self.cluster.env.replication.ack_quorum()
    }

    /// Whether any entry is still unconfirmed.
    pub fn awaits_storage(&self) -> bool {
        self.shards.room.unconfirmed_bytes() > 0
    }

    /// While this is false, the driver should read no more publishes.
    #[inline]
    pub fn accepts_publishes(&self) -> bool {
        self.shards.room.accepts_publishes()
    }

    /// Whether a client's next publish must wait, because one of its topics has had what its rate allows.
    #[inline]
    pub(crate) fn is_resting(&self, client: ClientId) -> bool {
        self.shards.shared.rests.holds(client)
    }

    /// The clients for which that has ended.
    pub(crate) fn take_rested(&mut self) -> Vec<ClientId> {
        let shared = &mut self.shards.shared;
        shared.rests.take_ended(self.cluster.env.now.time, &shared.policies)
    }

    /// Tells the balancer whether the driver has had to leave input unread in this turn.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.balancer.is_behind = is_behind;
    }

    /// Detaches all that a connection had. The driver has closed it.
    pub fn client_closed(&mut self, client: ClientId, out: &mut impl Protocol) {
        self.run_gathered(out);
        self.shards.shared.rests.forget(client);
        let shards = self.shards.routes.shards_of(client);
        self.shards.routes.close(client);
        let came_through_door = self.lookups.doors.remove(client);
        for shard in shards {
            // Any other client's are dropped when their turn comes, since its id is never used again.
            if client == ClientId::DEVICES {
                self.shards.forget_attaches(shard, client);
            }
            self.shards.with_topics(shard, self.cluster.env.now, out, |topics, cx| {
                if came_through_door {
                    topics.note_lost_door(client, cx);
                }
                topics.client_closed(client, cx)
            });
        }
        self.catalogue.client_closed(client);
        self.shards.shared.relayed_requests.forget_client(client);
        self.shards.shared.connections.on_closed(client);
    }

    fn close_client(&mut self, client: ClientId, out: &mut impl Protocol) {
        if self.shards.routes.is_open(client) {
            out.close(client);
            self.closed.push(client);
            self.client_closed(client, out);
        }
    }

    fn attaching<'a, P>(&'a mut self, out: &'a mut P) -> Attaching<'a, P> {
        Attaching { shards: &mut self.shards, catalogue: &mut self.catalogue, now: self.cluster.env.now, out }
    }

    /// Flushes the shards that were touched last.
    fn flush_batch(&mut self, out: &mut impl Protocol) {
        let flush = Errand::Flush(self.cluster.env.now.time);
        self.shards.prefetch(self.shards.table.touched().iter().rev().map(|&shard| (shard, flush)), out);
        for _ in 0..BATCH_MAX {
            let Some(shard) = self.shards.table.next_touched() else { return };
            self.flush_shard(shard, out);
        }
    }

    fn flush_shard(&mut self, shard: ShardId, out: &mut impl Protocol) {
        loop {
            if let Some(attaches) = self.shards.serve_if_loaded(shard, &self.cluster) {
                // Some lookups have waited for the load.
                self.cluster.has_news = true;
                self.catalogue.forget_all_admissions();
                self.attaching(out).release(shard, attaches);
                self.attaching(out).list_salvaged(shard);
            }
            if self.shards.flush(shard, &mut self.cluster.env, out) {
                return;
            }
        }
    }

    /// The work that needs no precise time.
    fn tick(&mut self, out: &mut impl Protocol) {
        let now = self.cluster.env.now.time;
        self.next_tick = now + self.tuning.timeouts.heartbeat();
        if mem::take(&mut self.cluster.directory.watch_changed) | mem::take(&mut self.links.has_new) {
            self.next_watch = now;
        }
        if mem::take(&mut self.shards.have_moved) {
            seats::recount(&self.shards.table, &mut self.cluster.env);
        }
        self.links.tick(&mut self.cluster.env, out.peers());
        self.cluster.env.tick_streams();
        self.shards.table.tick(&mut self.cluster.env);
        for client in isolation::review(&mut self.shards.table, &self.shards.routes, &self.cluster) {
            self.close_client(client, out);
        }
        seats::spread(&mut self.shards.table, &mut self.cluster.env);
        seats::gather(&mut self.shards.table, &mut self.cluster.env);
        self.shards.review_room(&self.cluster.env);
        self.shards.alerts.review(&self.shards.table, &self.cluster.env);
        self.unreadable.hand_over(&self.shards.table, &mut self.cluster);
        self.attaching(out).tick();
        self.catalogue.tick(&mut self.cluster, out);
        self.lookups.busy_first.publish(
            &self.shards.table,
            self.tuning.large_shard_topics,
            &mut self.cluster,
        );
        self.cluster.directory.tick(now);
        self.review_moves(out);
        self.steer_moves(out);
        self.shards.shared.tick(now);
        self.end_overdue_hold(out);
        self.neighbours.tick(now);
        self.calls.tick(self.neighbours.me, now, &mut self.shards.shared.letters, out);

        self.claim_due_shards();
        if self.tuning.balance {
            self.balancer.tick(&mut self.shards.table, &mut self.cluster);
        }
        self.cluster.has_news = true;
    }

    fn on_storage(&mut self, node: NodeName, reply: Reply, out: &mut impl Protocol) {
        let Self { shards, cluster, failover, .. } = self;
        match reply {
            Reply::Appended(reply) => {
                cluster.env.on_appended(&node, reply);
                shards.pass_notices(cluster, out);
            }
            Reply::Read(results) => {
                for result in results {
                    shards.on_read(&node, result, cluster, out);
                }
            }
            Reply::FencedPart(reply) => {
                shards.with_takeover(reply.fenced.fence.shard, &node, &cluster.env, |takeover, seat| {
                    takeover.on_fenced(seat, reply)
                });
            }
            Reply::CopiedPart(part, reply) => {
                shards.with_takeover(reply.fence.shard, &node, &cluster.env, |takeover, seat| {
                    takeover.on_copied(seat, part, reply)
                });
            }
            Reply::Suspicions(suspicions) => {
                let now = cluster.env.now.time;
                for shard in failover.on_report(node, suspicions, now) {
                    if shards.can_claim(shard, cluster)
                        && failover.weigh_reports(shard, &mut cluster.directory, now)
                    {
                        shards.claim(shard, Reason::OwnerFailed, cluster);
                    }
                }
            }
            Reply::Welcome(_)
            | Reply::Unwelcome(_)
            | Reply::Status(_)
            | Reply::Behind
            | Reply::Load(_)
            | Reply::Scanned(_)
            | Reply::Pong { .. } => {
                unreachable!("the links keep these")
            }
        }
    }

    fn on_meta(&mut self, id: MetaId, reply: MetaReply, out: &mut impl Protocol) {
        let Some((waiter, asked)) = self.meta_waiters.remove(&id) else { return };
        let now = self.cluster.env.now.time;
        if self.limits.on_reply(id, &reply, now) {
            return;
        }
        // The catalogue's answers are not timed. Clients decide how long those take, and must not slow failover.
        self.failover.slowness.answered(asked, now);
        match waiter {
            Some(shard) => self.shards.on_meta(shard, id, reply, &mut self.cluster, out),
            None => self.balancer.on_reply(reply, now),
        }
    }

    fn on_change(&mut self, change: Change, out: &mut impl Protocol) {
        let Self { shards, cluster, .. } = self;
        let now = cluster.env.now.time;
        cluster.has_news = true;
        match change {
            Change::Shard(shard, record) => {
                self.next_watch = self.next_watch.min(now + WATCH_DELAY);
                shards.on_record(shard, record, cluster, out);
            }
            Change::Broker(name, record) => {
                cluster.directory.set_broker(name, record, now);
                cluster.env.rank = cluster.directory.rank_of_lane(cluster.lane);
                if let Some(me) = cluster.directory.member(cluster.directory.me()) {
                    cluster.env.rack.clone_from(&me.record.rack);
                }
            }
            Change::Storage(name, record) => {
                self.links.set_record(name, record, &mut cluster.env, out.peers())
            }
            Change::RollCall(call) => {
                if call.id != cluster.env.roll_call.id {
                    shards.shared.policies.lease.revoke();
                }
                shards.shared.first_free_number = call.first_free_number;
                cluster.env.roll_call = call;
                shards.on_health_changed(&cluster.env);
            }
            Change::Level(level) => {
                shards.shared.level.raise_to(level);
                cluster.env.level.raise_to(level);
            }
            Change::Moves(moves) => cluster.directory.set_moves(moves, now),
            Change::Retention(namespace, retention) => {
                shards.shared.policies.hear_retention(namespace, retention)
            }
            Change::Unconfirmed(scope, kinds) => shards.shared.policies.set_unconfirmed(scope, kinds),
            Change::Restored(revision) => shards.shared.policies.set_restored(revision),
            Change::LimitsChanged(revision) => self.limits.heard = revision,
            Change::Policies(namespace, policies) => {
                let policies = policies.unwrap_or_default();
                shards.shared.policies.set_device_levels(&namespace, policies.mqtt_levels);
                shards.shared.policies.set_unmixed_batches(&namespace, policies.has_unmixed_batches);
                shards.shared.policies.require_encryption(&namespace, policies.encryption_required);
                shards
                    .shared
                    .policies
                    .set_skip_protection(&namespace, policies.skip_protection != Some(false));
                shards.shared.policies.set_deduplication(namespace, policies.deduplication == Some(true));
            }
            Change::Partitions(topic, partitions) => {
                cluster.sharding.set_partitions(&topic, partitions);
                shards.shared.sharding.set_partitions(&topic, partitions);
                shards.shared.policies.set_partitions(topic.clone(), partitions);
                self.catalogue.set_partitions(topic, partitions);
            }
            Change::Growing(topic, partitions) => {
                shards.shared.sharding.set_growing(&topic, partitions);
                self.catalogue.set_growing(topic, partitions);
            }
            Change::BusyTopics(lane, busy) => self.lookups.busy_first.hear(&lane, busy),
            Change::Roster(..) => {}
            Change::AbortedBelow(number) => shards.shared.aborted_below = number,
            Change::Following(following) => cluster.directory.set_following(following, now),
        }
    }
}
