//! What a shard remembers of the transactions in which it takes part, and the requests that wait for word of them.
//!
//! A participant never decides. It accepts a send or an ack only after the coordinator has said that the transaction is
//! open, which also tells the coordinator of it. None of this is stored: a successor finds the transactions in its
//! topics, and asks again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use budget::Charge;
use ledger::{GenerationId, LedgerId, Now, Time};
use message::{Metadata, TransactionId};
use smallvec::SmallVec;

use crate::api::admin::{self, RequestId};
use crate::api::transactions::Status;
use crate::api::{Ack, Address, Event, Events, Handle, RefusalKind, Request};
use crate::shared::Shared;

const UNHEARD: &str = "this broker has not heard from a transaction's coordinator; try again";

/// How often a shard looks at its transactions while it has any.
pub const TICK: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Participant {
    /// A generation that this owner has had open. It tells the answers to its own queries from an earlier owner's.
    pub owner: GenerationId,
    /// That of its next query.
    pub serial: u64,
    pub shares: BTreeMap<TransactionId, Share>,
    /// For some producers, a send that waits, and all that they have asked since.
    pub queues: BTreeMap<Address, VecDeque<Queued>>,
    /// The questions about a topic's end that wait for word of every transaction which could move it.
    pub questions: Vec<Question>,
    /// The index of each coordinator that the shard has, and the topic that stands for it.
    pub coordinators: Vec<(u64, LedgerId)>,
    pub tick_at: Time,
}

/// A shard's part in one transaction.
#[derive(Debug)]
pub struct Share {
    /// What the coordinator has said, if anything.
    pub status: Option<Status>,
    /// The serial of the first query that was sent when the transaction is known to have begun, or that could be sent.
    pub known_from: u64,
    /// The transaction was still open after every query before this one had been sent.
    pub proven_before: u64,
    /// The highest serial for which somebody needs that.
    pub proof_wanted: Option<u64>,
    pub since: Now,
    pub asked_at: Time,
    /// The topics that have its entries or its acks.
    pub ledgers: SmallVec<[LedgerId; 2]>,
    /// How many of its entries are appended and not confirmed.
    pub unconfirmed: u32,
    /// Whether the coordinator is to hear that its commit is saved.
    pub owes_report: bool,
    /// The producers whose queues begin with a send of it.
    pub producers: SmallVec<[Address; 1]>,
    pub acks: Vec<WaitingAck>,
}

/// What a request must know before it is carried out.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub id: TransactionId,
    /// If there is one, the transaction counts as open only on proof for the query with this serial.
    pub proof: Option<u64>,
}

#[derive(Debug)]
pub struct Queued {
    pub handle: Handle,
    pub request: Request,
    pub need: Option<Need>,
    pub since: Time,
    pub _charge: Charge,
}

#[derive(Debug)]
pub struct WaitingAck {
    pub address: Address,
    pub handle: Handle,
    pub ack: Ack,
    /// It is about the ack's own transaction, or else about one that is in its way.
    pub need: Need,
    pub since: Time,
    pub _charge: Charge,
}

#[derive(Debug)]
pub struct Question {
    pub asker: Asker,
    pub needs: Vec<Need>,
    pub since: Time,
    pub _charge: Charge,
}

#[derive(Debug)]
pub enum Asker {
    /// With the id of its request for the last message id.
    Consumer(Address, u64),
    Operator(RequestId, admin::Request),
}

/// A send's transaction.
#[derive(Clone, Copy, Debug)]
pub struct Membership {
    pub id: TransactionId,
    /// Whether it may be a plain message. A client that names the transaction only in the command of a batch may repeat
    /// that in every later batch, as Go's does.
    pub is_doubtful: bool,
}

impl Membership {
    #[inline]
    pub fn of(metadata: &Metadata) -> Option<Self> {
        let id = TransactionId::from_bytes(metadata.transaction?);
        Some(Self { id, is_doubtful: metadata.batch_size.is_some() && !metadata.in_transaction })
    }
}

impl Participant {
    pub fn new(owner: GenerationId) -> Self {
        let (shares, queues, questions, coordinators) = Default::default();
        Self { owner, serial: 0, shares, queues, questions, coordinators, tick_at: Time::NEVER }
    }

    /// The shard's part in a transaction, which begins now if it has none.
    pub fn share(&mut self, id: TransactionId, now: Now) -> &mut Share {
        self.tick_at = self.tick_at.min(now.time + TICK);
        self.shares.entry(id).or_insert_with(|| Share {
            status: None,
            known_from: self.serial,
            proven_before: 0,
            proof_wanted: None,
            since: now,
            asked_at: now.time,
            ledgers: SmallVec::new(),
            unconfirmed: 0,
            owes_report: false,
            producers: SmallVec::new(),
            acks: Vec::new(),
        })
    }

    /// What the coordinator has said of a transaction.
    pub fn status(&self, id: TransactionId) -> Option<&Status> {
        self.shares.get(&id)?.status.as_ref()
    }

    /// Takes the first request of a producer's queue. No queue is ever empty.
    pub fn pop_queued(&mut self, address: Address) -> Queued {
        let queue = self.queues.get_mut(&address).expect("the producer has a queue");
        let first = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&address);
        }
        first
    }

    /// Treats what a producer has queued as if it had come after the producer was detached.
    pub fn drop_queue(&mut self, address: Address, events: &mut impl Events, shared: &mut Shared) {
        for queued in self.queues.remove(&address).unwrap_or_default() {
            shared.on_stray(address, queued.request, events);
        }
    }

    /// Answers all that waits, because the shard is lost. A producer resends what it has no answer to.
    pub fn abandon(self, events: &mut impl Events, shared: &mut Shared) {
        for (address, queue) in self.queues {
            for answer in queue.iter().filter_map(|queued| queued.request.answer_unattached()) {
                events.emit(address, answer);
            }
        }
        for waiting in self.shares.into_values().flat_map(|share| share.acks) {
            waiting.turn_away(events, shared);
        }
        for question in self.questions {
            match question.asker {
                Asker::Consumer(address, request_id) => {
                    shared.on_stray(address, Request::LastId(request_id), events)
                }
                operator => operator.turn_away(events, shared),
            }
        }
    }

    pub fn is_met(&self, need: Need) -> bool {
        self.shares.get(&need.id).is_some_and(|share| share.meets(need.proof))
    }
}

impl Share {
    pub fn has_ended(&self) -> bool {
        matches!(self.status, Some(Status::Ended(_) | Status::Unknown))
    }

    pub fn meets(&self, proof: Option<u64>) -> bool {
        self.has_ended() || (self.status.is_some() && proof.is_none_or(|serial| serial < self.proven_before))
    }

    pub fn await_by(&mut self, producer: Address) {
        if !self.producers.contains(&producer) {
            self.producers.push(producer);
        }
    }

    pub fn add_ledger(&mut self, ledger: LedgerId) {
        if let Err(index) = self.ledgers.binary_search(&ledger) {
            self.ledgers.insert(index, ledger);
        }
    }
}

impl WaitingAck {
    pub fn turn_away(self, events: &mut impl Events, shared: &mut Shared) {
        if let Some(transaction) = self.ack.transaction {
            shared.note_failed_ack(self.address, transaction.id);
        }
        if let Some(request_id) = self.ack.request_id {
            events.emit(self.address, Event::Acked(request_id, Err(RefusalKind::TryAgain.because(UNHEARD))));
        }
    }
}

impl Asker {
    pub fn turn_away(self, events: &mut impl Events, shared: &mut Shared) {
        match self {
            Self::Consumer(address, request_id) => {
                events.emit(address, Event::Refused(request_id, RefusalKind::ConsumerBusy.because(UNHEARD)))
            }
            Self::Operator(id, _) => shared.outcomes.push((id, admin::Outcome::NotNow)),
        }
    }
}
