//! A worker, which bills a few scans in each transaction. It goes on with what it has been sent however stale that is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledger::Time;
use message::{Body, TransactionId};
use pulsar_wire::TransactionAction::{self as Ending, Abort, Commit};
use pulsar_wire::{
    Ack, AddPartitions, AddSubscriptions, Command, EndTransaction, Message, MessageId, NewTransaction,
    Redeliver, ServerError, SubType, SubscriptionName, TransactionResponse,
};

use super::audit::Audit;
use super::committed_acks::CommittedAcks;
use super::endpoints::{Endpoints, Form, News};
use super::paper::{FIRST_HOST, INVOICES, Paper, SCANS, Scan};
use super::trackers::{Slot, Trackers};
use crate::client::Kind;
use crate::dice::Dice;
use crate::env::{Env, Moment};
use crate::host::Host;
use crate::network::Socket;
use crate::scenario::Scenario;

/// The endpoints are a producer for each book, and then this consumer.
const CONSUMER: usize = 2;
pub const SUBSCRIPTION: &str = "billing";
const CALL_PATIENCE: Duration = Duration::from_millis(1_500);

pub struct Worker {
    pub endpoints: Endpoints,
    pub kind: Kind,
    inbox: VecDeque<Item>,
    trackers: Trackers,
    job: Option<Job>,
    /// Under Pulsar's rule it uses the sequence ids of an aborted transaction again.
    repeats_numbers: bool,
    sequence_id: u64,
    first_ack: FirstAck,
}

/// The fate of a worker's acks in transactions. Below level 2 an owner learns only from those that Go uses transactions, and
/// until then believes its plain acks, which is a known issue of that level.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstAck {
    Unsent,
    Unconfirmed,
    Confirmed,
}

#[derive(Clone, Copy)]
struct Item(Scan, Slot);

struct Job {
    items: Vec<Item>,
    id: TransactionId,
    timeout: Duration,
    first_sequence_id: u64,
    stage: Stage,
    /// When the stage began, or its call was last made.
    since: Time,
    /// The request ids of the stage's calls, with when each was made.
    calls: BTreeMap<u64, Time>,
    /// The acks that are not known to be held, by their request ids.
    acks: BTreeMap<u64, Slot>,
    /// Those that are, each with the broker's end of its connection.
    held: Vec<(Slot, Socket)>,
    unanswered: usize,
    has_failed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Beginning,
    /// Go names each endpoint's topic to the coordinator, and waits for the answer. This is the endpoint's index.
    Announcing(usize),
    Working,
    Ending(Ending),
}

impl Worker {
    pub fn new(number: usize, kind: Kind, sharing: SubType, scenario: &Scenario, dice: Dice) -> Self {
        let mut endpoints = Endpoints::new(Host::Client(FIRST_HOST + number), kind, scenario.brokers, dice);
        endpoints.has_unmixed_batches = endpoints.dice.chance(0.3);
        for topic in INVOICES {
            endpoints.add(topic, None);
        }
        endpoints.add(SCANS, Some((SUBSCRIPTION, sharing)));
        Self {
            endpoints,
            kind,
            inbox: VecDeque::new(),
            trackers: Trackers::default(),
            job: None,
            repeats_numbers: scenario.is_by_number,
            sequence_id: 0,
            first_ack: FirstAck::Unsent,
        }
    }

    pub fn tick(&mut self, env: &mut Env, audit: &mut Audit) {
        self.endpoints.tick(env);
        let Some(job) = &self.job else { return self.begin(env, audit) };
        let (waited, dice) = (env.now() - job.since, &mut self.endpoints.dice);
        let mut misbehaves = |chance| !audit.is_winding_down && dice.chance(chance);
        match job.stage {
            Stage::Working if job.unanswered > 0 && waited < job.timeout => {
                if misbehaves(0.01) {
                    let index = self.endpoints.dice.index(CONSUMER + 1);
                    self.endpoints.reconnect(env, index);
                }
            }
            Stage::Working if misbehaves(0.7) => {}
            Stage::Working if misbehaves(0.05) => self.finish(env),
            Stage::Working if job.unanswered > 0 || job.has_failed || misbehaves(0.2) => {
                self.end(env, Abort, audit)
            }
            Stage::Working => self.end(env, Commit, audit),
            // It loses patience with a commit, and tries to take it back.
            Stage::Ending(Commit) if misbehaves(0.3) => self.end(env, Abort, audit),
            _ if waited > CALL_PATIENCE => self.call(env),
            Stage::Beginning | Stage::Announcing(_) | Stage::Ending(_) => {}
        }
    }

    fn begin(&mut self, env: &mut Env, audit: &mut Audit) {
        let is_unnoticed =
            self.kind.is_go() && env.checker.began_at_level_1 && self.first_ack == FirstAck::Unconfirmed;
        if !is_unnoticed && !audit.is_winding_down && self.endpoints.dice.chance(0.1) {
            return self.set_aside(env, audit);
        }
        let dice = &mut self.endpoints.dice;
        let count = self.inbox.len().min(if audit.is_winding_down { 8 } else { dice.within(1..=3) });
        if count == 0 {
            return;
        }
        self.job = Some(Job {
            items: self.inbox.drain(..count).collect(),
            id: TransactionId { coordinator: dice.within(0..=2), number: 0 },
            timeout: if audit.is_winding_down { Duration::from_secs(15) } else { dice.millis(300..=8_000) },
            first_sequence_id: self.sequence_id,
            stage: Stage::Beginning,
            since: env.now(),
            calls: BTreeMap::new(),
            acks: BTreeMap::new(),
            held: Vec::new(),
            unanswered: 0,
            has_failed: false,
        });
        self.call(env);
    }

    /// Acks the next scan outside any transaction. If that is refused, the scan comes again and is billed after all.
    fn set_aside(&mut self, env: &mut Env, audit: &mut Audit) {
        let Some(Item(scan, slot)) = self.inbox.pop_front() else { return };
        audit.on_set_aside(scan);
        let (consumer_id, ids) =
            (CONSUMER as u64, [self.trackers.ack(self.kind, slot)].into_iter().collect());
        self.endpoints.tell(env, CONSUMER, Ack { consumer_id, ids, ..Default::default() });
        let ids = vec![MessageId::new(slot.place.0, slot.place.1)];
        self.endpoints.tell(env, CONSUMER, Redeliver { consumer_id, ids, consumer_epoch: None });
    }

    /// Makes the call of the job's stage, for the first time or again.
    fn call(&mut self, env: &mut Env) {
        let (job, request_id) = (self.job.as_mut().expect("only a job calls"), self.endpoints.request_id());
        job.since = env.now();
        job.calls.insert(request_id, env.now());
        let TransactionId { coordinator, number } = job.id;
        if let Stage::Ending(ending) = job.stage {
            let end = EndTransaction {
                request_id,
                txn_id_high: coordinator,
                txn_id_low: number,
                action: ending.into(),
            };
            self.endpoints.call(env, end)
        } else if let Stage::Announcing(index) = job.stage {
            let (txn_id_high, txn_id_low, topic) = (coordinator, number, self.endpoints.topic_of(index));
            if index == CONSUMER {
                let subscriptions = vec![SubscriptionName { topic, subscription: SUBSCRIPTION.into() }];
                self.endpoints
                    .call(env, AddSubscriptions { request_id, txn_id_high, txn_id_low, subscriptions })
            } else {
                self.endpoints
                    .call(env, AddPartitions { request_id, txn_id_high, txn_id_low, topics: vec![topic] })
            }
        } else {
            let timeout_millis = job.timeout.as_millis() as u64 + 1;
            self.endpoints.call(env, NewTransaction { request_id, coordinator, timeout_millis })
        }
    }

    /// Announces the topic of the endpoint with this index, or begins the work if there is none.
    fn announce(&mut self, env: &mut Env, index: usize, audit: &Audit) {
        let job = self.job.as_mut().expect("only a job announces");
        job.calls.clear();
        job.stage = Stage::Announcing(index);
        if index <= CONSUMER { self.call(env) } else { self.work(env, audit) }
    }

    fn work(&mut self, env: &mut Env, audit: &Audit) {
        let job = self.job.as_mut().expect("it has just begun");
        let (id, items) = (job.id, job.items.clone());
        job.stage = Stage::Working;
        job.since = env.now();
        job.unanswered = items.len() * (INVOICES.len() + 1);
        if !self.kind.is_go() {
            let (request_id, topics) = (self.endpoints.request_id(), INVOICES.map(String::from).into());
            self.endpoints.call(
                env,
                AddPartitions { request_id, txn_id_high: id.coordinator, txn_id_low: id.number, topics },
            );
        }
        if self.first_ack == FirstAck::Unsent {
            self.first_ack = FirstAck::Unconfirmed;
        }
        for &Item(_, slot) in &items {
            let acked = self.trackers.ack(self.kind, slot);
            let request_id = self.endpoints.request_id();
            job.acks.insert(request_id, slot);
            let ack = Ack {
                consumer_id: CONSUMER as u64,
                ids: [acked].into_iter().collect(),
                txn_id_high: id.coordinator as u32,
                txn_id_low: Some(id.number),
                request_id: Some(request_id),
                ..Default::default()
            };
            self.endpoints.tell(env, CONSUMER, ack);
        }
        // Without the declaration, Go's batches are refused, so a worker that always used them would never finish.
        let may_mix = !self.endpoints.has_unmixed_batches && !audit.is_winding_down;
        let is_batch = self.endpoints.dice.chance(if may_mix && self.kind.is_go() { 0.1 } else { 0.3 })
            && (may_mix || self.endpoints.has_unmixed_batches || !self.kind.is_go());
        for Item(scan, ..) in items {
            self.publish(env, Paper::Invoice(scan, id), Form { transaction: Some(id), is_batch });
        }
        if may_mix && self.endpoints.dice.chance(0.15) {
            self.mix(env, id);
        }
    }

    /// Sends what a client with default batching does, if its application publishes plainly beside an open transaction.
    fn mix(&mut self, env: &mut Env, id: TransactionId) {
        probe::reached("billing: a batch mixes a plain message with a transaction's");
        let (papers, is_labelled) = match self.endpoints.dice.index(if self.kind.is_go() { 3 } else { 1 }) {
            0 => (&[Paper::Mixed(id); 2][..], true),
            1 => (&[Paper::Mixed(id); 2][..], false),
            _ => (&[Paper::Mislabelled(id)][..], true),
        };
        let form = Form { transaction: is_labelled.then_some(id), is_batch: true };
        let book = self.endpoints.dice.index(INVOICES.len());
        self.endpoints.publish(env, book, self.sequence_id, papers, form);
        self.sequence_id += papers.len() as u64;
    }

    fn publish(&mut self, env: &mut Env, paper: Paper, form: Form) {
        for book in 0..INVOICES.len() {
            self.endpoints.publish(env, book, self.sequence_id, &[paper], form);
        }
        self.sequence_id += 1;
    }

    fn end(&mut self, env: &mut Env, ending: Ending, audit: &mut Audit) {
        let job = self.job.as_mut().expect("only a job ends");
        job.stage = Stage::Ending(ending);
        job.calls.clear();
        audit.on_wish(job.id, ending);
        if ending == Commit {
            audit.on_committing(job.items.iter().map(|item| item.0));
        }
        self.call(env);
    }

    /// Drops the job. What is known to be held must come again by itself, if it is aborted.
    fn finish(&mut self, env: &mut Env) {
        let job = self.job.take().expect("only a job finishes");
        let ids: Vec<_> = job.acks.values().map(|slot| MessageId::new(slot.place.0, slot.place.1)).collect();
        if !ids.is_empty() {
            self.endpoints.tell(
                env,
                CONSUMER,
                Redeliver { consumer_id: CONSUMER as u64, ids, consumer_epoch: None },
            );
        }
    }

    /// Returns whether it has heard of a commit.
    pub fn on_arrival(
        &mut self,
        env: &mut Env,
        socket: Socket,
        audit: &mut Audit,
        committed: &mut CommittedAcks,
    ) -> bool {
        let mut has_committed = false;
        for news in self.endpoints.on_arrival(env, socket) {
            match news {
                News::Delivered(_, message, body) => self.on_delivery(&message, &body, audit),
                News::Sent(book, paper, place) => {
                    place
                        .filter(|_| audit.fed_book != Some(book))
                        .inspect(|&place| audit.on_stored(book, place, paper, env.now()));
                    if let Some(job) =
                        self.job.as_mut().filter(|job| matches!(paper, Paper::Invoice(_, id) if id == job.id))
                    {
                        job.unanswered -= 1;
                        job.has_failed |= place.is_none();
                    }
                }
                News::Answer(Command::AckResponse(answer)) => {
                    if let Some(job) =
                        self.job.as_mut().filter(|job| job.acks.contains_key(&answer.request_id))
                    {
                        job.unanswered -= 1;
                        job.has_failed |= answer.error.is_some();
                        if answer.error.is_none() {
                            self.first_ack = FirstAck::Confirmed;
                            job.held.extend(
                                job.acks.remove(&answer.request_id).map(|slot| (slot, socket.peer())),
                            );
                        }
                    }
                }
                News::Answer(Command::TransactionResponse(_, answer)) => {
                    let held = self.job.as_ref().map(|job| job.held.clone()).unwrap_or_default();
                    if self.on_response(env, &answer, audit) == Some(Commit) {
                        has_committed = true;
                        held.into_iter().for_each(|(slot, socket)| committed.on_commit(slot, socket));
                    }
                }
                News::Answer(_) => {}
            }
        }
        if has_committed {
            env.pass(Moment::AckAcknowledged, env.network.address(socket.peer()).host);
        }
        has_committed
    }

    fn on_delivery(&mut self, message: &Message, body: &Body, audit: &Audit) {
        let papers = Paper::all_in(body);
        let slots = self.trackers.on_delivery(self.kind, message, papers.len() as u32);
        for ((index, &paper), slot) in (0..).zip(&papers).zip(slots) {
            let Paper::Scan(scan) = paper else { unreachable!("only scans are published there") };
            let is_wanted = message.ack_set.first().is_none_or(|unacked| unacked >> index & 1 == 1);
            if !is_wanted {
                audit.on_hidden(scan);
            } else if !self.inbox.iter().any(|item| item.0 == scan) {
                self.inbox.push_back(Item(scan, slot));
            } else if self.kind.is_go() && papers.len() > 1 && audit.is_winding_down {
                // Go's ack of the stale copy may name a message that was aborted, and be refused. A worker that kept only
                // that copy would leave a gap in the fresh delivery too, and so in every later one, as no real queue does.
                self.inbox.retain(|item| item.0 != scan);
                self.inbox.push_back(Item(scan, slot));
            }
        }
    }

    fn on_response(
        &mut self,
        env: &mut Env,
        answer: &TransactionResponse,
        audit: &mut Audit,
    ) -> Option<Ending> {
        let job = self.job.as_mut()?;
        let asked_at = *job.calls.get(&answer.request_id)?;
        let ending = match (job.stage, answer.error.map(|_| answer.error())) {
            (Stage::Beginning, None) => {
                job.id.number = answer.txn_id_low;
                job.calls.clear();
                audit.on_begun(job.id, asked_at, job.timeout);
                self.announce(env, if self.kind.is_go() { 0 } else { CONSUMER + 1 }, audit);
                return None;
            }
            (Stage::Announcing(index), None) => {
                self.announce(env, index + 1, audit);
                return None;
            }
            (
                Stage::Announcing(_),
                Some(ServerError::InvalidTransactionStatus | ServerError::TransactionNotFound),
            ) => {
                // It has timed out before any scan was touched.
                let items = self.job.take().expect("it has called").items;
                items.into_iter().rev().for_each(|item| self.inbox.push_front(item));
                return None;
            }
            (Stage::Ending(wish), None) => Some(wish),
            (Stage::Ending(wish), Some(ServerError::InvalidTransactionStatus)) => {
                Some(if wish == Commit { Abort } else { Commit })
            }
            (Stage::Ending(_), Some(ServerError::TransactionNotFound)) => None,
            _ => return None,
        };
        match ending {
            Some(ending) => audit.learn(job.id, ending, "its coordinator", env.now()),
            None => audit.on_not_found(job.id, env.now(), Duration::from_millis(env.checker.leaps_millis)),
        }
        self.follow_up(env, ending, audit);
        ending
    }

    /// Now and then it ends the transaction again, or sends under its ID.
    fn follow_up(&mut self, env: &mut Env, ending: Option<Ending>, audit: &mut Audit) {
        let Job { id, first_sequence_id, .. } = *self.job.as_ref().expect("it has just ended");
        if self.repeats_numbers && ending == Some(Abort) && !self.endpoints.has_pending() {
            self.sequence_id = first_sequence_id;
        }
        match if audit.is_winding_down { usize::MAX } else { self.endpoints.dice.index(10) } {
            0 => return self.end(env, Commit, audit),
            1 => return self.end(env, Abort, audit),
            2 => self.publish(env, Paper::Late(id), Form { transaction: Some(id), is_batch: false }),
            3 | 4 if self.kind.is_go() => {
                self.publish(env, Paper::Mislabelled(id), Form { transaction: Some(id), is_batch: true })
            }
            _ => {}
        }
        self.finish(env);
    }
}
