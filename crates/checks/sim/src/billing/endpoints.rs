//! The producers and consumers of one host of billing or routing. They attach again, and resend, until they succeed.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::{ShardId, Time};
use message::{Body, Metadata, TransactionId, append_to_batch};
use pulsar_wire::{
    Command, Flow, Frame, InitialPosition, KeyValue, Lookup, LookupOutcome, Message, MessageId, Producer,
    SendMessage, ServerError, SubType, Subscribe,
};

use super::audit::Place;
use super::paper::{FEEDS, PRODUCER_PREFIX, Paper};
use crate::client::{Kind, Links, request_of};
use crate::dice::Dice;
use crate::env::Env;
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};

const PATIENCE: Duration = Duration::from_secs(3);
/// An attach may have to wait until the broker has given up on the same client's earlier connection.
const ATTACH_PATIENCE: Duration = Duration::from_secs(15);
const PERMITS: u32 = 8;

/// The answer to a send names it by a `T`.
pub struct Endpoints<T = Paper> {
    links: Links,
    pub name: String,
    brokers: usize,
    pub dice: Dice,
    /// How many partitions a feed has, if consumers are to read those topics through feeds that have one.
    pub feed_partitions: Option<u32>,
    /// What else its consumers ask for when they attach, and how their subscriptions' names end. Those that
    /// read compacted grant their own permits.
    pub options: Subscribe,
    /// Whether its producers say that they put no plain message into a transaction's batch.
    pub has_unmixed_batches: bool,
    all: Vec<Endpoint<T>>,
}

/// Its index is its id.
struct Endpoint<T> {
    topic: &'static str,
    /// A consumer's subscription. Without one it is a producer.
    subscription: Option<(&'static str, SubType)>,
    phase: Phase,
    attaches: u64,
    has_attached: bool,
    pending: VecDeque<(u64, T, Frame)>,
}

#[derive(Clone, Copy)]
enum Phase {
    Waiting(Time),
    /// For the answer to a lookup or an attach, with this request id.
    Asking(Socket, u64, Time),
    Attached(Socket),
}

/// What the application hears.
pub enum News<T = Paper> {
    /// With its place, unless it was refused.
    Sent(usize, T, Option<Place>),
    Delivered(usize, Message, Body),
    Answer(Command),
}

/// How a send names its transaction, and whether it is laid out as a batch.
#[derive(Clone, Copy, Default)]
pub struct Form {
    pub transaction: Option<TransactionId>,
    pub is_batch: bool,
}

impl Endpoints {
    pub fn publish(&mut self, env: &mut Env, index: usize, sequence_id: u64, papers: &[Paper], form: Form) {
        let mut payload = Vec::new();
        for paper in papers {
            if form.is_batch {
                append_to_batch(&paper.to_bytes(), &mut payload)
            } else {
                payload = paper.to_bytes()
            }
        }
        let metadata = Metadata {
            sequence_id,
            batch_size: form.is_batch.then_some(papers.len() as u32),
            partition_key: Some(&[b'a' + sequence_id as u8 % 5]),
            ..Metadata::default()
        };
        self.send(env, index, papers[0], metadata, &payload, form.transaction);
    }
}

impl<T> Endpoints<T> {
    pub fn new(host: Host, kind: Kind, brokers: usize, dice: Dice) -> Self {
        let name = format!("{PRODUCER_PREFIX}{host}");
        Self {
            links: Links::new(host, Duration::from_secs(2), kind),
            name,
            brokers,
            dice,
            feed_partitions: None,
            options: Subscribe::default(),
            has_unmixed_batches: false,
            all: Vec::new(),
        }
    }

    pub fn add(&mut self, topic: &'static str, subscription: Option<(&'static str, SubType)>) {
        let (phase, pending) = (Phase::Waiting(Time(0)), VecDeque::new());
        self.all.push(Endpoint { topic, subscription, phase, attaches: 0, has_attached: false, pending });
    }

    pub fn have_all_attached(&self) -> bool {
        self.all.iter().all(|endpoint| endpoint.has_attached)
    }

    pub fn has_pending(&self) -> bool {
        self.all.iter().any(|endpoint| !endpoint.pending.is_empty())
    }

    /// The name by which the endpoint attaches.
    pub fn topic_of(&self, index: usize) -> String {
        let endpoint = &self.all[index];
        let feed = FEEDS
            .into_iter()
            .find(|feed| feed.starts_with(endpoint.topic) && endpoint.subscription.is_some());
        match feed.zip(self.feed_partitions) {
            Some((feed, shards)) => {
                format!("{feed}-partition-{}", ShardId::of_topic(endpoint.topic, shards).0)
            }
            None => endpoint.topic.into(),
        }
    }

    pub fn request_id(&mut self) -> u64 {
        self.links.request_id(0)
    }

    fn socket_to(&mut self, env: &mut Env, to: Option<Address>) -> Socket {
        let any = Address { host: Host::Broker(self.dice.index(self.brokers)), port: 0 };
        let socket = self.links.socket_to(env, to.unwrap_or(any));
        env.checker.ignore(socket.peer());
        socket
    }

    /// Sends a command to any broker.
    pub fn call(&mut self, env: &mut Env, command: impl Into<Frame>) {
        let socket = self.socket_to(env, None);
        self.links.send(env, socket, command.into());
    }

    /// Sends a command on an endpoint's connection, if it is attached.
    pub fn tell(&mut self, env: &mut Env, index: usize, command: impl Into<Frame>) {
        if let Phase::Attached(socket) = self.all[index].phase {
            self.links.send(env, socket, command.into());
        }
    }

    /// Sends an entry, with this producer's name and the time added to its metadata.
    pub fn send(
        &mut self,
        env: &mut Env,
        index: usize,
        label: T,
        metadata: Metadata,
        payload: &[u8],
        transaction: Option<TransactionId>,
    ) {
        let metadata = Metadata {
            producer_name: &self.name,
            publish_time: crate::clock::START.0 + env.now().0 / 1000,
            in_transaction: transaction.is_some() && self.links.kind == Kind::Java,
            ..metadata
        };
        let sequence_id = metadata.sequence_id;
        let (txn_id_high, txn_id_low) = transaction.map(|id| (id.coordinator, id.number)).unzip();
        let send = SendMessage {
            producer_id: index as u64,
            sequence_id,
            txn_id_high,
            txn_id_low,
            ..Default::default()
        };
        let frame = Frame { command: send.into(), body: Some(Body::compose(&metadata, payload)) };
        self.all[index].pending.push_back((sequence_id, label, frame.clone()));
        self.tell(env, index, frame);
    }

    pub fn tick(&mut self, env: &mut Env) {
        for socket in self.links.keep_alive(env) {
            self.on_closed(env, socket);
        }
        for index in 0..self.all.len() {
            match self.all[index].phase {
                Phase::Waiting(until) if until <= env.now() => self.look_up(env, index, None, false),
                Phase::Asking(socket, _, until) if until <= env.now() => self.hang_up(env, socket),
                _ => {}
            }
        }
    }

    /// Closes an endpoint's connection, as a client does that has lost faith in it.
    pub fn reconnect(&mut self, env: &mut Env, index: usize) {
        if let Phase::Attached(socket) = self.all[index].phase {
            self.hang_up(env, socket);
        }
    }

    /// The same, also if it has yet to be answered.
    pub fn reconnect_even_if_attaching(&mut self, env: &mut Env, index: usize) {
        if let Phase::Attached(socket) | Phase::Asking(socket, ..) = self.all[index].phase {
            self.hang_up(env, socket);
        }
    }

    pub fn is_attached(&self, index: usize) -> bool {
        matches!(self.all[index].phase, Phase::Attached(_))
    }

    fn hang_up(&mut self, env: &mut Env, socket: Socket) {
        env.close(socket);
        self.on_closed(env, socket);
    }

    fn on_closed(&mut self, env: &Env, socket: Socket) {
        self.links.forget(socket);
        for index in 0..self.all.len() {
            if matches!(self.all[index].phase, Phase::Asking(used, ..) | Phase::Attached(used) if used == socket)
            {
                self.back_off(env, index);
            }
        }
    }

    fn back_off(&mut self, env: &Env, index: usize) {
        self.all[index].phase = Phase::Waiting(env.now() + self.dice.millis(10..=200));
    }

    fn look_up(&mut self, env: &mut Env, index: usize, at: Option<Address>, authoritative: bool) {
        let (socket, request_id) = (self.socket_to(env, at), self.links.request_id(index as u64));
        let lookup =
            Lookup { topic: self.all[index].topic.into(), request_id, authoritative, ..Default::default() };
        self.links.send(env, socket, lookup.into());
        self.all[index].phase = Phase::Asking(socket, request_id, env.now() + PATIENCE);
    }

    fn attach(&mut self, env: &mut Env, index: usize, at: Address) {
        let (socket, request_id) = (self.socket_to(env, Some(at)), self.links.request_id(index as u64));
        let topic = self.topic_of(index);
        let (endpoint, id) = (&mut self.all[index], index as u64);
        let frame = match endpoint.subscription {
            None => {
                let (producer_name, epoch) = (Some(self.name.clone()), endpoint.attaches);
                let properties = vec![KeyValue {
                    key: "unmixed-batches".into(),
                    value: self.has_unmixed_batches.to_string(),
                }];
                Producer {
                    topic,
                    producer_id: id,
                    request_id,
                    producer_name,
                    epoch,
                    properties,
                    ..Default::default()
                }
                .into()
            }
            Some((subscription, kind)) => Subscribe {
                topic,
                subscription: format!("{subscription}{}", self.options.subscription),
                sub_type: kind.into(),
                consumer_id: id,
                request_id,
                consumer_name: self.name.clone(),
                initial_position: InitialPosition::Earliest.into(),
                ..self.options.clone()
            }
            .into(),
        };
        endpoint.attaches += 1;
        endpoint.phase = Phase::Asking(socket, request_id, env.now() + ATTACH_PATIENCE);
        self.links.send(env, socket, frame);
    }

    /// Reads a socket, and returns what the application is to hear.
    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) -> Vec<News<T>> {
        let mut news = Vec::new();
        while let Some(packet) = env.receive(socket) {
            match packet {
                Packet::Frame(frame) => {
                    if let Some(index) = self.must_fail_sends(&frame.command) {
                        probe::reached("billing: Go fails its pending sends");
                        let failed = self.all[index].pending.drain(..);
                        news.extend(failed.map(|(_, label, _)| News::Sent(index, label, None)));
                    }
                    news.extend(self.on_frame(env, socket, frame))
                }
                _ => self.on_closed(env, socket),
            }
        }
        news
    }

    /// The producer of Go's whose attach this refuses in the one way at which it fails its pending sends.
    fn must_fail_sends(&self, command: &Command) -> Option<usize> {
        let Command::Error(refusal) = command else { return None };
        let is_asking =
            |it: &Endpoint<T>| matches!(it.phase, Phase::Asking(_, id, _) if id == refusal.request_id);
        let fails = self.links.kind.is_go() && refusal.error() == ServerError::ProducerFailedByQuota;
        self.all.iter().position(is_asking).filter(|_| fails)
    }

    fn on_frame(&mut self, env: &mut Env, socket: Socket, Frame { command, body }: Frame) -> Option<News<T>> {
        let Some(index) = self.links.on_command(env, socket, &command).map(|id| id as usize) else {
            return Some(News::Answer(command));
        };
        let endpoint = &mut self.all[index];
        match (endpoint.phase, command) {
            (Phase::Asking(_, request_id, _), answer) if request_of(&answer) == Some(request_id) => {
                self.on_answer(env, index, socket, answer)
            }
            (Phase::Attached(used), command) if used == socket => match command {
                Command::CloseProducer(_) | Command::CloseConsumer(_) => self.back_off(env, index),
                Command::SendReceipt(receipt) => {
                    let (_, paper, _) =
                        endpoint.pending.pop_front_if(|(number, ..)| *number == receipt.sequence_id)?;
                    return Some(News::Sent(
                        index,
                        paper,
                        Some((receipt.message_id.ledger, receipt.message_id.entry)),
                    ));
                }
                Command::SendError(error) => {
                    let (_, paper, _) =
                        endpoint.pending.pop_front_if(|(number, ..)| *number == error.sequence_id)?;
                    return Some(News::Sent(index, paper, None));
                }
                Command::Message(message) => {
                    let body = body.expect("a delivery has a body");
                    let permits = body.metadata().map_or(1, |metadata| metadata.message_count());
                    if !self.options.read_compacted {
                        self.tell(env, index, Flow { consumer_id: index as u64, permits });
                    }
                    return (message.message_id != MessageId::NONE)
                        .then_some(News::Delivered(index, message, body));
                }
                other => return Some(News::Answer(other)),
            },
            (_, other) => return Some(News::Answer(other)),
        }
        None
    }

    fn on_answer(&mut self, env: &mut Env, index: usize, socket: Socket, answer: Command) {
        match answer {
            Command::LookupResponse(found) => {
                match (found.outcome(), found.broker_url.as_deref().map(Address::parse)) {
                    (LookupOutcome::Connect, Some(address)) => self.attach(env, index, address),
                    (LookupOutcome::Redirect, address) => {
                        self.look_up(env, index, address, found.authoritative)
                    }
                    _ => self.back_off(env, index),
                }
            }
            Command::Error(_) => self.back_off(env, index),
            _ => {
                let endpoint = &mut self.all[index];
                endpoint.phase = Phase::Attached(socket);
                endpoint.has_attached = true;
                let flow = endpoint
                    .subscription
                    .filter(|_| !self.options.read_compacted)
                    .map(|_| Flow { consumer_id: index as u64, permits: PERMITS }.into());
                for frame in endpoint.pending.iter().map(|(.., frame)| frame.clone()).chain(flow) {
                    self.links.send(env, socket, frame);
                }
            }
        }
    }
}
