//! What a connection may use while it is looked after.
//!
//! Whatever may make the lane say something is not done at once, since the lane would need the connection's mailbox.
//! It becomes an order, which the server carries out right afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use budget::LogRate;
use kafka_protocol::ResponseError as Code;
use lane::{ClientId, Lane};
use ledger::Time;
use records::TopicName;
use records::catalogue::Question;
use smol_str::SmolStr;
use topics::{Address, Attach, Attachment, Request, Role};

use crate::fault::Fault;
use crate::port::Sockets;

/// Once so many bytes of a holder's requests have been begun in one turn, its others wait for the next.
const BEGUN_BYTES_MAX: usize = 256 << 10;

#[derive(Debug)]
pub enum Order {
    Attach(Box<Attach>),
    Request(Address, Request),
    Ask(ClientId, u64, Box<Question>),
    AskOwner(ClientId, u64, TopicName),
    /// The connection can take deliveries again.
    Drained(ClientId),
    /// It has acted on all that came before a ping.
    Pong(ClientId),
    CreateHome(TopicName),
    Close(ClientId),
}

/// What is still to be done.
#[derive(Debug, Default)]
pub struct Agenda {
    pub orders: Vec<Order>,
    /// The connections that have something to act on.
    pub stirred: BTreeSet<ClientId>,
    last_id: u64,
    /// When the present turn began, and the bytes of the requests that each holder has had begun in it.
    begun: (Time, BTreeMap<SmolStr, usize>),
    pub log_rate: LogRate,
}

pub struct Cx<'a> {
    pub lane: &'a mut Lane,
    pub sockets: &'a mut dyn Sockets,
    pub agenda: &'a mut Agenda,
    /// When the connection must next be looked after, even if nothing happens.
    pub wake_at: Time,
}

impl<'a> Cx<'a> {
    pub fn new(lane: &'a mut Lane, sockets: &'a mut dyn Sockets, agenda: &'a mut Agenda) -> Self {
        Self { lane, sockets, agenda, wake_at: Time::NEVER }
    }

    pub fn now(&self) -> Time {
        self.lane.now().time
    }

    pub fn order(&mut self, order: Order) {
        self.agenda.orders.push(order);
    }

    /// A number that this lane never gives again.
    pub fn fresh_id(&mut self) -> u64 {
        self.agenda.last_id += 1;
        self.agenda.last_id
    }

    /// A name that no lane ever gives again.
    pub fn fresh_name(&mut self) -> String {
        let lane = self.lane.id();
        format!("{}-{}-{}", lane.broker, lane.lane, self.fresh_id())
    }

    /// Whether a request of so many bytes may be begun now. If not, the connection is woken for the next turn.
    ///
    /// A request that has waited behind another is begun outside its connection's time slice, and so needs this bound.
    pub fn may_begin(&mut self, holder: &SmolStr, bytes: usize) -> bool {
        let (now, (since, begun)) = (self.now(), &mut self.agenda.begun);
        if std::mem::replace(since, now) != now {
            begun.clear();
        }
        let spent = begun.entry(holder.clone()).or_default();
        if *spent >= BEGUN_BYTES_MAX {
            self.wake_after(Duration::from_millis(1));
            return false;
        }
        *spent += bytes;
        true
    }

    pub fn wake_after(&mut self, wait: Duration) {
        self.wake_at = self.wake_at.min(self.now() + wait);
    }

    /// Whether a deadline has passed, which is `patience` after the first call. If not, the connection is woken then.
    pub fn is_overdue(&mut self, deadline: &mut Option<Time>, patience: Duration) -> bool {
        let deadline = *deadline.get_or_insert(self.now() + patience);
        if self.now() < deadline {
            self.wake_at = self.wake_at.min(deadline);
        }
        self.now() >= deadline
    }

    /// Logs why a partition has failed for good, since the answer has no room for a sentence.
    pub fn report(&mut self, fault: &Fault) {
        if !fault.is_retriable() && !fault.reason().is_empty() && self.agenda.log_rate.allows(self.now()) {
            tracing::warn!(
                code = fault.code(),
                "a request of one of Kafka's clients has failed: {}",
                fault.reason()
            );
        }
    }

    /// Logs that a group must wait for `what`, which may last. Returns the code that makes a client try again.
    pub fn report_shortage(&mut self, what: &str) -> Code {
        if self.agenda.log_rate.allows(self.now()) {
            tracing::warn!("one of Kafka's groups waits for {what}");
        }
        Code::CoordinatorLoadInProgress
    }

    /// Asks the catalogue, and returns the number under which the answer will come.
    pub fn ask(&mut self, client: ClientId, question: Question) -> u64 {
        let id = self.fresh_id();
        self.order(Order::Ask(client, id, Box::new(question)));
        id
    }

    /// The same for whether a plain topic exists, which its owner can tell without the catalogue.
    pub fn ask_owner(&mut self, client: ClientId, topic: TopicName) -> u64 {
        let id = self.fresh_id();
        self.order(Order::AskOwner(client, id, topic));
        id
    }

    /// Attaches a producer or a reader under this id. Only a call for metadata creates topics.
    pub fn attach(&mut self, client: ClientId, id: u64, topic: &TopicName, role: Role) -> Address {
        let attachment = match role {
            Role::Producer(_) => Attachment::Producer(id),
            Role::Consumer(_) => Attachment::Consumer(id),
        };
        let address = Address { client, attachment };
        self.order(Order::Attach(Box::new(Attach {
            address,
            request_id: id,
            topic: topic.clone(),
            may_create_topic: false,
            schema: None,
            reach: records::Reach::ALL,
            schema_version: None,
            labels: Default::default(),
            role,
        })));
        address
    }
}
