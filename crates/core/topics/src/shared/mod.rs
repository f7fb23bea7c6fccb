//! What all the shards of a lane have in common: limits, budgets, counters and what is known of
//! the clients. The budgets are the lane's, so that memory does not grow with the number of shards.

mod attachments;
mod background;
mod budgets;
mod censuses;
mod commit_buffers;
mod context;
mod disk_room;
mod dropped;
mod effort;
mod feed_turns;
mod latencies;
mod limits_lease;
mod passes;
mod policies;
mod relayed_requests;
mod rests;
mod stats;
mod top_ten;
mod waitlist;

use budget::Budget;
use ledger::{LedgerId, Level, ShardId, Time};
use rand::RngExt;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::attachments::Attachments;
pub use self::attachments::{Attached, Party, Producer, Roster, SubscriptionKey};
pub use self::background::{Admission, BacklogRead, weight};
use self::background::{Background, Publishes};
pub use self::budgets::{BudgetStats, Budgets, Demand};
pub use self::censuses::Censuses;
use self::commit_buffers::CommitBuffers;
pub use self::context::Context;
pub use self::disk_room::DiskRoom;
pub use self::dropped::{DropCounts, DropTotals, Service};
use self::effort::Effort;
pub use self::effort::{BYTES_PER_STEP, VISITS_PER_STEP};
use self::feed_turns::FeedTurns;
pub use self::latencies::Latencies;
pub use self::policies::Policies;
pub use self::relayed_requests::{Identity, RelayedRequest, RelayedRequests};
pub use self::rests::Rests;
pub use self::stats::TopicStats;
pub use self::top_ten::{BusyTopic, HotProducer, Laggard, TopTen};
pub use self::waitlist::{Wait, WaitingAttach, Waitlist};
use crate::api::admin::{Outcome, RequestId};
use crate::api::transactions::{Announcer, Call, Letter, Note, TransactionId};
use crate::api::{Ack, Address, Attach, ClientId, Event, Events, Handle, Request, Role};
use crate::connections::Connections;
use crate::deduplication::Leftovers;
use crate::quirks::{Outgrown, UnheededAnswers};
use crate::settings::{READ_BUDGET_POLL, TopicTuning};

/// When others have taken all of a turn's steps, a shard still gets this part of them, so small ones need not wait.
const ASSURED_SHARE: usize = 256;

/// The parts that all of a lane's shards use. Each keeps its own state.
pub struct Shared {
    pub(crate) attachments: Attachments,
    /// Connections that the lane must close, because their clients cannot be told in any other way.
    pub hang_up: Vec<ClientId>,
    /// Connections whose publishes the lane must leave unread.
    pub rests: Rests,
    /// The answers to an operator's requests.
    pub outcomes: Vec<(RequestId, Outcome)>,
    /// What the lane must take to other shards, or to other lanes.
    pub letters: Vec<Letter>,
    /// Undecided transactions with lower numbers are from before a restore, and abort.
    pub aborted_below: u64,
    /// The cluster's, which skips ahead whenever the catalogue may have lost changes.
    pub first_free_number: ledger::GenerationId,
    /// The cluster's, or a lower one until this lane hears of it. Nothing newer may be written or sent.
    pub level: Level,
    /// What consumers have asked between two attachments.
    pub relayed_requests: RelayedRequests,
    /// How long publishes take.
    pub latencies: Latencies,
    /// The busiest topics and the largest backlogs.
    pub top_ten: TopTen,
    /// What each shard's topics amount to.
    pub censuses: Censuses,
    /// The unacked messages that have been dropped on purpose.
    pub dropped: DropCounts,
    /// What each namespace holds.
    pub budgets: Budgets,
    /// What the storage nodes have left.
    pub disk_room: DiskRoom,
    /// What operators have set.
    pub policies: Policies,
    /// What is known of each client.
    pub connections: Connections,
    pub(crate) tuning: TopicTuning,
    /// How many the cluster has.
    pub(crate) shards: u32,
    /// The shard of each coordinator of transactions.
    coordinators: Vec<ShardId>,
    /// Which of them has each topic.
    pub sharding: records::Sharding,
    pub(crate) stats: TopicStats,
    pub(crate) background: Background,
    pub(crate) feed_turns: FeedTurns,
    /// From when to when a read was last seen to have waited for the budget, and longer than any other.
    pub(crate) longest_read_wait: Option<std::ops::Range<Time>>,
    /// How much of the read budget is reserved by reads in flight. Windows hold the rest of what is in use.
    pub(crate) reserved_read_bytes: usize,
    /// What each shard has appended to its state ledger and not had confirmed.
    pub(crate) state_window: Budget<ShardId>,
    pub(crate) commit_buffers: CommitBuffers,
    /// The steps that shards have taken to load their state, or to review their names.
    upkeep: Effort,
    pub(crate) passes: passes::Passes,
    pub(crate) leftovers: Leftovers,
    pub(crate) unheeded: UnheededAnswers,
    outgrown: Outgrown,
    /// For what clients must not be able to guess.
    pub(crate) secrets: StdRng,
}

impl Shared {
    /// For a cluster of `shards` shards. Generated names and the keys of fingerprints come from `secret`.
    pub fn new(tuning: TopicTuning, shards: u32, secret: [u8; 32]) -> Self {
        let mut secrets = StdRng::from_seed(secret);
        Self {
            shards,
            sharding: records::Sharding::new(shards),
            attachments: Attachments::default(),
            hang_up: Vec::new(),
            rests: Rests::default(),
            outcomes: Vec::new(),
            letters: Vec::new(),
            aborted_below: 0,
            level: Level::NEWEST,
            first_free_number: Default::default(),
            coordinators: (0..)
                .map_while(records::TopicName::of_coordinator)
                .map(|name| ShardId::of_topic(name.as_str(), shards))
                .collect(),
            relayed_requests: RelayedRequests::default(),
            latencies: Latencies::default(),
            top_ten: TopTen::default(),
            censuses: Censuses::default(),
            dropped: DropCounts::default(),
            budgets: Budgets::new(&tuning.budgets),
            disk_room: DiskRoom::default(),
            policies: Policies::new(shards),
            connections: Connections::new(secrets.random()),
            secrets,
            state_window: Budget::new(tuning.state_window_bytes),
            commit_buffers: CommitBuffers::default(),
            upkeep: Effort::new(tuning.load_steps_per_turn),
            passes: passes::Passes::new(&tuning),
            leftovers: Leftovers::default(),
            unheeded: UnheededAnswers::default(),
            longest_read_wait: None,
            reserved_read_bytes: 0,
            background: Background::new(tuning.backlog_bytes_per_second),
            feed_turns: FeedTurns::new(tuning.read_budget_bytes as u64 / 2),
            tuning,
            stats: TopicStats::default(),
            outgrown: Default::default(),
        }
    }

    /// The attachments that have begun or ended since the last call, in order. One with a handle has begun, and its
    /// requests must bring that handle. One without has ended, or was refused. Call this after every call on a shard.
    pub fn take_route_changes(&mut self) -> impl Iterator<Item = (Address, Option<Handle>)> {
        self.attachments.take_changes()
    }

    /// The shard that has a coordinator of transactions. For an index that none has, it is one that will say so.
    pub fn shard_of_coordinator(&self, index: u64) -> ShardId {
        self.coordinators[(index % records::COORDINATORS) as usize]
    }

    /// A client's call as its coordinator is to have it. A topic's owner must hear of a send that may come unmarked.
    pub fn complete_call(&self, client: ClientId, request_id: u64, call: Call) -> Call {
        let client = self.connections.client(client);
        match call {
            Call::AddTopics(number, mut topics) if client.hides_transactions() && topics.len() == 1 => {
                let by = Announcer { subject: client.subject.clone(), request_id };
                Call::Announce(number, topics.remove(0), by)
            }
            Call::AddSubscriptions(number, mut pairs)
                if client.repeats_acks_of_a_batch()
                    && pairs.len() == 1
                    && self.level >= ledger::Level::TWO =>
            {
                let (topic, subscription) = pairs.remove(0);
                Call::AnnounceAcks(number, topic, subscription)
            }
            call => call,
        }
    }

    /// Call this several times a second.
    pub fn tick(&mut self, now: Time) {
        self.relayed_requests.tick(now);
        self.leftovers.free(2 * self.tuning.load_steps_per_turn);
    }

    /// The topics whose turn it is to read a backlog. Call it in every turn, and [wake](crate::Topics::wake) them at once.
    pub fn call_readers(&mut self, now: Time) -> Vec<(ShardId, LedgerId)> {
        self.background.call(now, || Publishes::of(&self.latencies))
    }

    /// When [`Self::call_readers`] is next needed.
    pub fn readers_deadline(&self) -> Time {
        self.background.deadline()
    }

    /// How many steps a shard may take `now` at work that grows with its state. It must then [spend](Self::spend) them.
    pub(crate) fn steps_left(&mut self, now: Time) -> usize {
        self.upkeep.left(|| "", now).max(self.tuning.load_steps_per_turn / ASSURED_SHARE + 1)
    }

    pub(crate) fn spend(&mut self, steps: usize) {
        self.upkeep.spend(|| "", steps);
    }

    /// Spends the steps of a piece of work that cannot be divided, unless the turn has none left.
    pub(crate) fn try_spend(&mut self, steps: usize, now: Time) -> bool {
        let has_steps = self.upkeep.left(|| "", now) > 0;
        if has_steps {
            self.spend(steps);
        }
        has_steps
    }

    /// Whether so much has been read that nobody should keep more than it is about to deliver.
    pub(crate) fn are_reads_tight(&self) -> bool {
        self.stats.read_bytes > self.tuning.read_budget_bytes / 4
    }

    /// Whether there is room for entries that nobody needs yet. They leave enough that reads do not become tight, and
    /// pass no read that waits for the budget.
    pub(crate) fn may_read_ahead(&self, now: Time) -> bool {
        self.stats.read_bytes < self.tuning.read_budget_bytes / 6 && self.read_wait(now).is_none()
    }

    /// Charges the read budget for a read that is about to start.
    pub(crate) fn reserve_for_read(&mut self, bytes: u32) {
        self.stats.read_bytes += bytes as usize;
        self.reserved_read_bytes += bytes as usize;
    }

    /// Refunds that, once the read has been answered or given up.
    pub(crate) fn end_reservation(&mut self, bytes: u32) {
        self.stats.read_bytes -= bytes as usize;
        self.reserved_read_bytes -= bytes as usize;
    }

    /// Whether windows alone hold so much that no backlog can be read.
    #[inline]
    pub(crate) fn do_windows_block_reads(&self) -> bool {
        self.stats.read_bytes - self.reserved_read_bytes > self.backlog_read_budget()
    }

    /// A read of a backlog starts only while no more than this is in use.
    #[inline]
    pub(crate) fn backlog_read_budget(&self) -> usize {
        self.tuning.read_budget_bytes / 2
    }

    /// The longest wait for the read budget, unless that is over.
    pub(crate) fn read_wait(&self, now: Time) -> Option<std::ops::Range<Time>> {
        self.longest_read_wait.clone().filter(|wait| now <= wait.end + 2 * READ_BUDGET_POLL)
    }

    /// Notes who is asking to attach, since a consumer may send requests before it has been answered.
    pub fn note_attach(&mut self, attach: &Attach) {
        if let Role::Consumer(options) = &attach.role {
            let identity = Identity::new(
                &attach.topic,
                options.subscription.as_str().into(),
                &self.connections.quirks_of(attach, options),
                None,
            );
            self.relayed_requests.remember(attach.address, identity, &mut self.budgets);
        }
    }

    /// Whether the handle leads to an attachment at this address.
    pub fn is_attached(&self, address: Address, handle: Handle) -> bool {
        self.attachments.get(handle).is_some_and(|attached| attached.address == address)
    }

    /// The ledger of an attachment's topic.
    #[inline]
    pub fn ledger_of(&self, handle: Handle) -> Option<LedgerId> {
        Some(self.attachments.get(handle)?.ledger)
    }

    /// The shard of a consumer that is between two attachments.
    pub fn shard_of_absentee(&self, address: Address) -> Option<ShardId> {
        Some(self.sharding.shard_of(&self.relayed_requests.identity(address)?.topic))
    }

    /// Call it first for every close. It gives the request back, unless that has become a relayed request.
    pub fn on_close(&mut self, address: Address, close: Request) -> Option<Request> {
        self.relayed_requests.on_close(address, close, &self.connections, &mut self.budgets)
    }

    /// Takes a request whose sender is not attached. It becomes a relayed request if it can, and is answered at once if not.
    pub fn on_stray(&mut self, address: Address, request: Request, events: &mut impl Events) {
        match request {
            Request::Redeliver(_) => self.relayed_requests.on_redeliver(address),
            Request::Send(send, _) => self.connections.on_stray_send(address, send.first),
            Request::Flow(_) => self.unheeded.on_stray_grant(address),
            Request::Ack(Ack { transaction: Some(ref transaction), .. }) => {
                self.note_failed_ack(address, transaction.id)
            }
            _ => {}
        }
        let request = match self.relayed_requests.identity(address).cloned() {
            Some(identity) => self.relayed_requests.begin(address, identity, request, &mut self.budgets),
            None if self.connections.client(address.client).asks_before_attaching() => {
                self.relayed_requests.await_attach(address, request)
            }
            None => Some(request),
        };
        if let Some(answer) = request.and_then(|request| request.answer_unattached()) {
            events.emit(address, answer);
        }
    }

    /// An ack in this transaction is being refused.
    pub(crate) fn note_failed_ack(&mut self, address: Address, id: TransactionId) {
        if self.connections.client(address.client).cannot_end_failed_transactions() {
            let note = Note::Stranded(id, self.connections.subject(address.client));
            self.letters.push(Letter::ToShard(self.shard_of_coordinator(id.coordinator), note));
        }
    }

    /// Tells a client that it has to attach again.
    pub(crate) fn announce_eviction(
        &mut self,
        address: Address,
        next_address: Option<&str>,
        events: &mut impl Events,
    ) {
        if self.connections.client(address.client).ignores_eviction_of(address.attachment) {
            self.hang_up.push(address.client);
        } else {
            self.connections.on_eviction(address, events);
            events.emit(address, Event::Evicted(next_address));
        }
    }

    /// Has a connection closed, because it must be sent a message that is larger than it takes.
    pub(crate) fn outgrow(&mut self, client: ClientId, size: usize, now: Time) {
        self.outgrown.note(size, now);
        self.hang_up.push(client);
    }

    /// The size of the largest message for which a connection has lately been closed.
    pub fn outgrown_size(&self, now: Time) -> Option<usize> {
        self.outgrown.size(now)
    }

    /// For the metrics.
    pub fn stats(&self) -> TopicStats {
        self.stats
    }
}
