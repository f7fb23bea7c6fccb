//! A connection's producer on one partition.
//!
//! **A batch that may have been appended is never given a definite refusal.** Its application would take it for unsent.

use std::collections::{BTreeMap, VecDeque};

use lane::ClientId;
use ledger::Time;
use probe::Bug;
use records::TopicName;
use topics::{Access, Address, ProducerOptions, Request, Role, SendId, Target, Unplaced};

use crate::batches::{Incoming, Numbers};
use crate::context::{Cx, Order};
use crate::fault::Fault;
use crate::mailbox::News;

/// A client has no more batches on their way to one partition.
const UNKNOWN_KEPT: usize = 5;

/// The first index of each batch that is stored, or why it may not be, by its ticket.
pub type Outcomes = BTreeMap<u64, Result<u64, Fault>>;

pub struct Publisher {
    address: Address,
    /// What its topic has called it.
    name: String,
    /// Whether the topic's scale is durable, so that indices may be told.
    is_located: bool,
    /// The batches that wait for that, with their tickets.
    queued: VecDeque<(u64, Incoming)>,
    /// By their numbers.
    sent: BTreeMap<u64, Sent>,
    /// The last batches whose producers the topic did not know.
    unknown: VecDeque<Numbers>,
    next_number: u64,
    pub used_at: Time,
}

struct Sent {
    ticket: u64,
    numbers: Option<Numbers>,
    /// Its index, once that is known.
    index: Option<u64>,
}

impl Publisher {
    pub fn open(client: ClientId, id: u64, topic: &TopicName, cx: &mut Cx) -> Self {
        let options = ProducerOptions {
            name: None,
            encrypts: false,
            has_unmixed_batches: true,
            reconnections: 0,
            may_hide_reconnection: false,
            is_for_wills: false,
            only_asks: false,
            access: Access::Shared,
            exclusive_epoch: None,
            initial_subscription: None,
        };
        Self {
            address: cx.attach(client, id, topic, Role::Producer(options)),
            name: String::new(),
            is_located: false,
            queued: VecDeque::new(),
            sent: BTreeMap::new(),
            unknown: VecDeque::new(),
            next_number: 0,
            used_at: cx.now(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.sent.is_empty()
    }

    pub fn push(&mut self, ticket: u64, batch: Incoming, subject: &str, cx: &mut Cx) {
        self.used_at = cx.now();
        if !self.is_located {
            return self.queued.push_back((ticket, batch));
        }
        let first = self.next_number;
        self.next_number += u64::from(batch.count());
        self.sent.insert(first, Sent { ticket, numbers: batch.numbers(), index: None });
        let entry = batch.into_entry(&self.name, first, subject, cx.lane.now().wall);
        cx.order(Order::Request(
            self.address,
            Request::Send(SendId { first, last: self.next_number - 1 }, Ok(entry)),
        ));
    }

    /// An error means that it is attached no more, and must be [closed](Self::close) with that.
    pub fn on_news(
        &mut self,
        news: News,
        subject: &str,
        outcomes: &mut Outcomes,
        cx: &mut Cx,
    ) -> Result<(), Fault> {
        match news {
            News::Attached(name) => {
                self.name = name;
                cx.order(Order::Request(self.address, Request::Locate(0, Target::End)));
            }
            News::Located(_) => {
                self.is_located = true;
                for (ticket, batch) in std::mem::take(&mut self.queued) {
                    self.push(ticket, batch, subject, cx);
                }
            }
            News::Placed(number, Ok(index)) => {
                _ = self.sent.entry(number).and_modify(|sent| sent.index = Some(index))
            }
            News::Placed(number, Err(why)) => {
                let why = if why == Unplaced::UnknownProducer { self.explain_unknown(number) } else { why };
                self.answer(number, outcomes, |_| Err(why.into()))
            }
            // The topic has dropped one without an index by some rule for Pulsar's producers.
            News::Stored(number) => self.answer(number, outcomes, |index| index.ok_or_else(Fault::elsewhere)),
            News::SendRefused(number, fault) => {
                self.answer(number, outcomes, |_| Err(fault));
                return Err(Fault::elsewhere());
            }
            News::Detached(fault) => return Err(fault),
            News::Delivery(..) => unreachable!("a producer is sent nothing"),
        }
        Ok(())
    }

    /// Ends it. The batches that it has not sent fail with `fault`.
    pub fn close(self, fault: &Fault, outcomes: &mut Outcomes, cx: &mut Cx) {
        outcomes.extend(self.queued.into_iter().map(|(ticket, _)| (ticket, Err(fault.clone()))));
        let unknown = if probe::planted(Bug::AppendedBatchIsRefused) {
            kafka_protocol::ResponseError::PolicyViolation.into()
        } else {
            Fault::unknown_outcome()
        };
        outcomes.extend(self.sent.into_values().map(|sent| (sent.ticket, Err(unknown.clone()))));
        cx.order(Order::Request(self.address, Request::Close(0)));
    }

    /// What to say of a batch whose producer's earlier ones the topic does not know.
    ///
    /// Only the client knows whether those have had their receipts. If so it may begin again under a new epoch, and if not
    /// that could store one twice. librdkafka makes this test at `UNKNOWN_PRODUCER_ID`, unless the batch is a resend. Java
    /// resends at that, and makes the test at `OUT_OF_ORDER_SEQUENCE_NUMBER`. So a resend gets the second.
    fn explain_unknown(&mut self, number: u64) -> Unplaced {
        let numbers = self.sent.get(&number).and_then(|sent| sent.numbers);
        if numbers.is_some_and(|it| self.unknown.contains(&it))
            && !probe::planted(Bug::UnknownProducerStaysUnknown)
        {
            return Unplaced::OutOfOrder;
        }
        self.unknown.extend(numbers);
        self.unknown.drain(..self.unknown.len().saturating_sub(UNKNOWN_KEPT));
        Unplaced::UnknownProducer
    }

    fn answer(
        &mut self,
        number: u64,
        outcomes: &mut Outcomes,
        outcome: impl FnOnce(Option<u64>) -> Result<u64, Fault>,
    ) {
        outcomes.extend(self.sent.remove(&number).map(|sent| (sent.ticket, outcome(sent.index))));
    }
}
