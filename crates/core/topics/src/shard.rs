//! The parts that one shard's topics have in common. Each owns its state, and the operations combine them.

use budget::Charge;
use ledger::ShardId;
use ledger::log::Log;
use ledger::meta::LimitsVersion;

use crate::agenda::Agenda;
use crate::log::{PageWaiters, Pending, Reads, Receipts, WaitingCharges};
use crate::marked_ends::MarkedEnds;
use crate::participant::Participant;
use crate::quirks::LookupHolds;
use crate::settings::TopicTuning;
use crate::shared::Roster;
use crate::state::Writer;
use crate::topic::{Table, TopicBudget};

/// A shard's work since the balancer last asked.
#[derive(Debug, Default)]
pub struct Load {
    pub publishes: u64,
    pub deliveries: u64,
    /// The deliveries that those publishes call for. A shard whose consumers lag would otherwise look light.
    pub deliveries_owed: u64,
}

/// What an operation on one shard works with.
#[derive(Debug)]
pub struct Shard {
    pub id: ShardId,
    /// The epoch of this owner's claim.
    pub epoch: ledger::Epoch,
    /// Its topics.
    pub table: Table,
    /// Its room for more of them.
    pub topic_budget: TopicBudget,
    /// Its producers and consumers.
    pub roster: Roster,
    /// The changes that are yet to be written to its state ledger.
    pub writer: Writer,
    /// What waits for its log.
    pub pending: Pending,
    /// What the log has confirmed, and its producers may not be told yet.
    pub receipts: Receipts,
    /// Its reads in flight.
    pub reads: Reads,
    /// The requests that wait for pages.
    pub page_waiters: PageWaiters,
    /// Which of its topics need attention, and when.
    pub agenda: Agenda,
    /// Its part in transactions, once it has had any.
    pub participant: Option<Box<Participant>>,
    pub load: Load,
    /// Its busiest topics, as of the last look.
    pub busiest: Vec<records::TopicName>,
    /// What it was when this owner began to serve.
    pub history: crate::api::devices::History,
    /// Whether another broker is about to take it, by a planned move.
    pub is_moving: bool,
    /// A copy of [`Table::limits_seen`], once a flush has looked. It spares the next the way to the first topic.
    pub limits_noted: Option<Option<LimitsVersion>>,
    /// What tells a late request of an operator from one that is in time.
    pub changes: Changes,
    pub lookup_holds: LookupHolds,
    waiting_charges: WaitingCharges,
}

/// Counts the topics and subscriptions that this owner has made, and the changes that operators have.
#[derive(Debug, Default)]
pub struct Changes {
    pub count: u64,
    /// The count when a topic that the shard does not have was last deleted or held.
    pub absent_at: u64,
    pub marked_ends: MarkedEnds,
}

impl Changes {
    /// Counts one more, and returns the count.
    pub fn note(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}

impl Shard {
    /// A shard without topics.
    pub fn new(id: ShardId, epoch: ledger::Epoch, tuning: &TopicTuning) -> Self {
        Self {
            id,
            epoch,
            table: Table::default(),
            topic_budget: TopicBudget::new(tuning.budgets.topics_per_shard),
            roster: Roster::default(),
            writer: Writer::default(),
            pending: Pending::default(),
            receipts: Receipts::default(),
            reads: Reads::default(),
            page_waiters: PageWaiters::default(),
            agenda: Agenda::default(),
            participant: None,
            load: Load::default(),
            busiest: Vec::new(),
            changes: Changes::default(),
            history: Default::default(),
            is_moving: false,
            limits_noted: None,
            lookup_holds: LookupHolds::default(),
            waiting_charges: WaitingCharges::default(),
        }
    }

    /// How many actions wait for the log, other than publishes.
    pub fn waiting_requests(&self) -> usize {
        self.pending.requests() + self.writer.waiting()
    }

    /// Whether so many wait that no other shard may add to them.
    pub fn is_swamped(&self) -> bool {
        self.waiting_requests() > 1 << 16
    }

    /// Its part in transactions, which begins now if it has had none.
    pub fn participant(&mut self, log: &impl Log) -> &mut Participant {
        self.participant.get_or_insert_with(|| Box::new(Participant::new(log.open_generation())))
    }

    /// Keeps a charge until every request that waits now has been answered.
    pub fn keep_until_answered(&mut self, charge: Charge) {
        let number = self.pending.finished_requests() + self.waiting_requests() as u64;
        self.waiting_charges.keep(number, charge);
    }

    /// Gives back the charges of the requests that have been answered.
    pub fn refund_answered(&mut self) {
        self.waiting_charges.refund(self.pending.finished_requests());
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.pending.shrink();
        self.writer.shrink();
        self.waiting_charges.shrink();
    }
}
