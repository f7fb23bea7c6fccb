//! A connection's producer on one partition.
//!
//! **A batch that may have been appended is never given a definite refusal.** Its application would take it for unsent.
//! So before a refused attach fails any batch, the topic is asked which of them are resends of stored ones.

use std::collections::{BTreeMap, VecDeque};

use lane::ClientId;
use ledger::Time;
use message::Series;
use probe::Bug;
use records::TopicName;
use topics::{Access, Address, Attachment, ProducerOptions, Request, Role, SendId, Target, Unplaced};

use crate::batches::Incoming;
use crate::context::{Cx, Order};
use crate::fault::Fault;
use crate::mailbox::News;
use crate::oldest_batch::OldestBatch;

/// The first index of each batch that is stored, or why it may not be, by its ticket.
pub type Outcomes = BTreeMap<u64, Result<u64, Fault>>;

pub struct Publisher {
    address: Address,
    topic: TopicName,
    /// What its topic has called it.
    name: String,
    stage: Stage,
    /// The batches that wait until it may send, with their tickets.
    queued: VecDeque<(u64, Incoming)>,
    /// By their numbers.
    sent: BTreeMap<u64, Sent>,
    oldest: OldestBatch,
    next_number: u64,
    pub used_at: Time,
}

enum Stage {
    /// It waits until it is attached and the topic's scale is durable, so that indices may be told.
    Starting,
    Sending,
    /// Its attach has been refused for this reason, and it has asked about the batches that count as sent.
    Asking(Fault),
}

struct Sent {
    ticket: u64,
    series: Series,
    /// Its index, once that is known.
    index: Option<u64>,
}

impl Publisher {
    pub fn open(client: ClientId, id: u64, topic: &TopicName, cx: &mut Cx) -> Self {
        Self {
            address: cx.attach(client, id, topic, role(Vec::new())),
            topic: topic.clone(),
            name: String::new(),
            stage: Stage::Starting,
            queued: VecDeque::new(),
            sent: BTreeMap::new(),
            oldest: OldestBatch::default(),
            next_number: 0,
            used_at: cx.now(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.sent.is_empty()
    }

    pub fn push(&mut self, ticket: u64, batch: Incoming, subject: &str, cx: &mut Cx) {
        self.used_at = cx.now();
        if !matches!(self.stage, Stage::Sending) {
            return self.queued.push_back((ticket, batch));
        }
        let (first, series) = (self.next_number, self.oldest.on_arrival(batch.series(subject)));
        self.next_number += u64::from(batch.count());
        self.sent.insert(first, Sent { ticket, series, index: None });
        let entry = batch.into_entry(&self.name, first, series, cx.lane.now().wall);
        cx.order(Order::Request(
            self.address,
            Request::Send(SendId { first, last: self.next_number - 1 }, Ok(entry)),
        ));
    }

    /// Notes that a batch for its partition has failed before it came here.
    pub fn on_unseen_batch(&mut self) {
        self.oldest = OldestBatch::default();
    }

    /// An error means that it is attached no more, and must be [closed](Self::close) with that.
    pub fn on_news(
        &mut self,
        news: News,
        subject: &str,
        outcomes: &mut Outcomes,
        cx: &mut Cx,
    ) -> Result<(), Fault> {
        match (news, &self.stage) {
            // The topic has answered for those that are stored. It has not been asked about any that has come since.
            (News::Attached(_), Stage::Asking(fault)) => {
                let unstored = std::mem::take(&mut self.sent).into_values();
                outcomes.extend(unstored.map(|sent| (sent.ticket, Err(fault.clone()))));
                return Err(Fault::elsewhere());
            }
            (News::Attached(name), _) => {
                self.name = name;
                cx.order(Order::Request(self.address, Request::Locate(0, Target::End)));
            }
            (News::Located(_), _) => {
                self.stage = Stage::Sending;
                for (ticket, batch) in std::mem::take(&mut self.queued) {
                    self.push(ticket, batch, subject, cx);
                }
            }
            (News::Placed(number, Ok(index)), _) => {
                _ = self.sent.entry(number).and_modify(|sent| sent.index = Some(index))
            }
            (News::Placed(number, Err(why)), _) => {
                self.answer(number, why == Unplaced::Ahead, outcomes, |_| Err(why.into()))
            }
            // The topic has dropped one without an index by some rule for Pulsar's producers.
            (News::Stored(number), _) => {
                self.answer(number, false, outcomes, |index| index.ok_or_else(Fault::elsewhere))
            }
            (News::SendRefused(number, fault), _) => {
                self.answer(number, false, outcomes, |_| Err(fault));
                return Err(Fault::elsewhere());
            }
            (News::Detached(fault), Stage::Starting) if fault.bars_producers() => {
                return self.ask_before_failing(fault, subject, outcomes, cx);
            }
            (News::Detached(_), Stage::Asking(_)) => return Err(Fault::elsewhere()),
            (News::Detached(fault), _) => return Err(fault),
            (News::Delivery(..), _) => unreachable!("a producer is sent nothing"),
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

    fn ask_before_failing(
        &mut self,
        fault: Fault,
        subject: &str,
        outcomes: &mut Outcomes,
        cx: &mut Cx,
    ) -> Result<(), Fault> {
        let mut batches = Vec::new();
        for (ticket, batch) in std::mem::take(&mut self.queued) {
            if batch.is_idempotent() && !probe::planted(Bug::RefusedAttachFailsResends) {
                let series = batch.series(subject);
                self.sent.insert(batches.len() as u64, Sent { ticket, series, index: None });
                batches.push((series, batch.count()));
            } else {
                outcomes.insert(ticket, Err(fault.clone()));
            }
        }
        if batches.is_empty() {
            return Err(fault);
        }
        let (Attachment::Producer(id) | Attachment::Consumer(id)) = self.address.attachment;
        cx.attach(self.address.client, id, &self.topic, role(batches));
        self.stage = Stage::Asking(fault);
        Ok(())
    }

    fn answer(
        &mut self,
        number: u64,
        is_ahead: bool,
        outcomes: &mut Outcomes,
        outcome: impl FnOnce(Option<u64>) -> Result<u64, Fault>,
    ) {
        let Some(sent) = self.sent.remove(&number) else { return };
        self.oldest.on_answer(sent.series, is_ahead);
        outcomes.insert(sent.ticket, outcome(sent.index));
    }
}

fn role(asks_about: Vec<(Series, u32)>) -> Role {
    Role::Producer(ProducerOptions {
        name: None,
        encrypts: false,
        has_unmixed_batches: true,
        reconnections: 0,
        may_hide_reconnection: false,
        is_for_wills: false,
        only_asks: false,
        asks_about,
        access: Access::Shared,
        exclusive_epoch: None,
        initial_subscription: None,
    })
}
