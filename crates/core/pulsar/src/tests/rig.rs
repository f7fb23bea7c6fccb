//! Drives one shard's topics. Every client has one producer and one consumer, both with id 0.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::log::LogEvent;
use ledger::{LedgerId, Now, ShardId, Time, WallTime};
use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, AckType, Command, Flow, Frame, InitialPosition, Message, MessageId, Producer,
    ProducerSuccess, Redeliver, SendMessage, ServerError, SubType, Subscribe,
};

use super::log::MemoryLog;
pub use crate::events::Wire;
use crate::port::Clients;
use crate::quirks::{Dialect, client_quirks_of};
use crate::requests::{Parsed, parse};
use topics::ClientId;
pub use topics::{Address, Attachment};
use topics::{Attach, Context, Event, Events, Handle, Shared, TopicTuning, Topics, WaitingAttach, Waitlist};

pub const TOPIC: &str = "persistent://public/default/freight";
pub const LEDGER: LedgerId = LedgerId(1);
pub const A: ClientId = ClientId(1);
pub const B: ClientId = ClientId(2);
pub const C: ClientId = ClientId(3);
/// The connection of [`Rig::fill`].
pub const FILLER: ClientId = ClientId(99);

#[derive(Default)]
pub struct Outbox {
    frames: BTreeMap<ClientId, Vec<Frame>>,
    pub congested: BTreeSet<ClientId>,
    /// These have room for small messages only.
    pub cramped: BTreeSet<ClientId>,
}

impl Clients for Outbox {
    fn send(&mut self, client: ClientId, command: &Command, body: Option<&Body>) {
        self.frames.entry(client).or_default().push(Frame { command: command.clone(), body: body.cloned() });
    }

    fn is_congested(&mut self, client: ClientId) -> bool {
        self.congested.contains(&client)
    }

    fn make_room(&mut self, client: ClientId, _: usize) -> bool {
        !self.cramped.contains(&client)
    }

    fn close(&mut self, _: ClientId) {
        unreachable!("only the lane closes connections");
    }
}

pub struct Rig {
    pub topics: Topics,
    pub log: MemoryLog,
    pub outbox: Outbox,
    pub shared: Shared,
    pub now: Now,
    /// What a lane's sessions would know of each producer and consumer.
    pub handles: BTreeMap<Address, Handle>,
    /// Those whose routes a lane would have dropped.
    pub detached: Vec<(ClientId, Attachment)>,
    pub waitlist: Waitlist,
    /// Until when a lane would hold an attach.
    pub holds_until: Time,
    filled: u64,
    /// Of all clients together.
    commands: u64,
    greetings: BTreeMap<ClientId, pulsar_wire::Connect>,
}

impl Rig {
    pub fn new() -> Self {
        Self::tuned(|_| {})
    }

    pub fn tuned(tune: impl FnOnce(&mut TopicTuning)) -> Self {
        probe::audit_state();
        // The tests of forgetting wait this out. `churn.rs` has the default of a week.
        let mut tuning = TopicTuning { producer_memory_seconds: 6 * 3600, ..TopicTuning::default() };
        tune(&mut tuning);
        let (mut log, mut outbox, mut shared) =
            (MemoryLog::default(), Outbox::default(), Shared::new(tuning, 1024, [0; 32]));
        let now = Now { time: Time(0), wall: WallTime(1_000_000), ..Now::default() };
        let mut waitlist = Waitlist::default();
        let cx = &mut Context {
            now,
            log: &mut log,
            events: &mut Wire(&mut outbox, &mut Default::default()),
            waitlist: &mut waitlist,
            shared: &mut shared,
        };
        let topics = Topics::open(ShardId(0), cx);
        Self {
            topics,
            log,
            outbox,
            shared,
            now,
            handles: BTreeMap::new(),
            detached: Vec::new(),
            waitlist,
            holds_until: Time::NEVER,
            filled: 0,
            commands: 0,
            greetings: BTreeMap::new(),
        }
    }

    /// Does something to the topics, then flushes them.
    pub fn with(&mut self, act: impl FnOnce(&mut Topics, &mut Context<MemoryLog, Wire<Outbox>>)) {
        self.log.time = ledger::AppendTime(self.now.wall.0);
        let cx = &mut Context {
            now: self.now,
            log: &mut self.log,
            events: &mut Wire(&mut self.outbox, &mut Default::default()),
            waitlist: &mut self.waitlist,
            shared: &mut self.shared,
        };
        act(&mut self.topics, cx);
        self.topics.flush(cx);
        for (address, handle) in self.shared.take_route_changes() {
            match handle {
                Some(handle) => drop(self.handles.insert(address, handle)),
                None => self.detached.push((address.client, address.attachment)),
            }
        }
    }

    pub fn tell(&mut self, client: ClientId, frame: impl Into<Frame>) {
        self.commands += 1;
        let until = self.holds_until;
        match parse(client, frame.into()) {
            Parsed::Request(address, request) => {
                let handle = self.handles.get(&address).copied().unwrap_or_default();
                self.with(|topics, cx| _ = topics.handle(address, handle, request, cx));
            }
            Parsed::Attach(attach) => self.with(|topics, cx| {
                let Attach { address, request_id, .. } = *attach;
                cx.shared.connections.on_attach(address, &attach.topic);
                cx.waitlist.overtake(address, cx.events);
                match WaitingAttach::new(*attach, until, &mut cx.shared.budgets) {
                    Ok(waiting) => topics.attach(waiting, cx),
                    Err(refusal) => cx.events.emit(address, Event::Refused(request_id, refusal)),
                }
            }),
            _ => panic!("the lane would answer this itself"),
        }
    }

    /// Has a send refused, as a lane does that has no room for it.
    pub fn refuse(&mut self, client: ClientId, send: impl Into<Frame>) {
        let Parsed::Request(address, topics::Request::Send(send, Ok(body))) = parse(client, send.into())
        else {
            panic!("only a send can be refused")
        };
        self.with(|topics, cx| topics.refuse_send(address, send, &body, cx));
    }

    /// The same for one that its client will never repeat, as if it had timed out.
    pub fn refuse_unknown_send(&mut self, producer: Address) {
        assert_eq!(producer.attachment, Attachment::Producer(0));
        self.refuse(producer.client, send("timed out", 1 << 40));
    }

    /// The client answers its oldest ping.
    pub fn pong(&mut self, client: ClientId) {
        if let Some(address) = self.shared.connections.on_pong(client, self.commands) {
            let handle = self.handles[&address];
            self.with(|topics, cx| _ = topics.handle(address, handle, topics::Request::Resume, cx));
        }
    }

    pub fn greet(&mut self, client: ClientId, connect: &pulsar_wire::Connect) {
        self.shared.connections.on_connected(client, &connect.client_version, client_quirks_of(connect));
        self.greetings.insert(client, connect.clone());
    }

    /// The usual topic, as an operator sees it.
    pub fn inspect(&self) -> topics::admin::TopicReport {
        self.topics.inspect(&records::TopicName::parse(TOPIC).unwrap(), &self.shared).unwrap()
    }

    /// What producers' names take, by a recount that also checks the lane's totals.
    pub fn name_bytes(&self) -> usize {
        let mut totals = topics::Totals::default();
        self.topics.check_invariants(&self.shared, &mut totals);
        totals.assert_kept_by(&self.shared);
        totals.name_bytes
    }

    pub fn disconnect(&mut self, client: ClientId) {
        self.with(|topics, cx| topics.client_closed(client, cx));
    }

    pub fn report(&mut self, event: Option<LogEvent>) -> bool {
        event.map(|event| self.with(|topics, cx| topics.on_log(event, cx))).is_some()
    }

    pub fn confirm_one(&mut self) -> bool {
        let event = self.log.confirm_one();
        self.report(event)
    }

    pub fn answer_one(&mut self) -> bool {
        let event = self.log.answer_one();
        self.report(event)
    }

    /// Confirms and answers until nothing is left.
    pub fn settle(&mut self) {
        while self.confirm_one() || self.answer_one() || self.load_some() {}
    }

    /// Gives a new owner that has read its state another turn to apply it, if it wants one.
    pub fn load_some(&mut self) -> bool {
        let wants_turn = !self.topics.is_ready() && self.topics.deadline() != Time::NEVER;
        if wants_turn {
            self.tick(1);
        }
        wants_turn
    }

    pub fn tick(&mut self, millis: u64) {
        self.now = Now {
            time: self.now.time + Duration::from_millis(millis),
            wall: WallTime(self.now.wall.0 + millis),
            ..self.now
        };
        if self.topics.deadline() <= self.now.time {
            self.with(|_, _| {});
        }
    }

    pub fn wait(&mut self, millis: u64) {
        self.tick(millis);
        self.settle();
    }

    pub fn roll(&mut self) {
        self.log.roll(self.now.wall);
        self.report(Some(LogEvent::Rolled));
    }

    /// The owner dies, and all that it and its predecessors have stored turns out to be of format 2.
    pub fn upgrade(&mut self) {
        self.log.recover(self.now.wall, |_| false);
        self.log.closed.iter_mut().for_each(|generation| generation.format = ledger::GenerationFormat::V2);
        self.log.ledgers.values_mut().flatten().for_each(|entry| entry.time = ledger::AppendTime::NONE);
        self.crash();
    }

    /// Puts a new owner in place, without letting it read yet. The old one is returned.
    pub fn claim(&mut self, survives: impl FnMut(LedgerId) -> bool) -> Topics {
        self.log.recover(self.now.wall, survives);
        self.waitlist = Waitlist::default();
        let cx = &mut Context {
            now: self.now,
            log: &mut self.log,
            events: &mut Wire(&mut self.outbox, &mut Default::default()),
            waitlist: &mut self.waitlist,
            shared: &mut self.shared,
        };
        std::mem::replace(&mut self.topics, Topics::open(ShardId(0), cx))
    }

    /// The owner dies without a word. `survives` says which of its unconfirmed entries are recovered.
    pub fn take_over(&mut self, survives: impl FnMut(LedgerId) -> bool) {
        self.claim(survives).abandon(
            None,
            &mut Wire(&mut Outbox::default(), &mut Default::default()),
            &mut self.shared,
        );
        self.outbox = Outbox::default();
        self.shared.relayed_requests = Default::default();
        // The successor has new connections. Only with Go's client does that make a difference.
        for (client, connect) in self.greetings.clone() {
            if Dialect::of(&connect) == Dialect::Go {
                self.shared.connections.on_closed(client);
                self.greet(client, &connect);
            }
        }
        self.settle();
        assert!(self.topics.is_ready(), "{:?}", self.topics.alerts().next());
    }

    pub fn crash(&mut self) {
        self.take_over(|_| false);
    }

    /// The same, and the successor is a broker with other settings.
    pub fn crash_to(&mut self, tune: impl FnOnce(&mut TopicTuning)) {
        self.shared = Self::tuned(tune).shared;
        self.outbox = Outbox::default();
        self.claim(|_| false);
        self.settle();
    }

    pub fn frames(&mut self, client: ClientId) -> Vec<Frame> {
        self.outbox.frames.remove(&client).unwrap_or_default()
    }

    /// What a client has been sent since it last looked.
    pub fn heard(&mut self, client: ClientId) -> Vec<Command> {
        self.frames(client).into_iter().map(|frame| frame.command).collect()
    }

    pub fn ask(&mut self, client: ClientId, request: impl Into<Frame>) -> Vec<Command> {
        self.tell(client, request);
        self.settle();
        self.heard(client)
    }

    pub fn produce(&mut self, client: ClientId, request: Producer) -> ProducerSuccess {
        let mut heard = self.ask(client, request);
        heard.retain(|command| *command != Command::Ping);
        match &heard[..] {
            [Command::ProducerSuccess(success)] => (**success).clone(),
            other => panic!("{other:?}"),
        }
    }

    /// Attaches a consumer, a second time if it is sent back with the answer, and grants permits for each answer.
    pub fn consume(&mut self, client: ClientId, request: Subscribe, permits: u32) {
        let mut heard = self.ask(client, request.clone());
        if let [Command::CloseConsumer(_), Command::Success(_)] = heard[..] {
            self.flow(client, permits);
            heard = self.ask(client, request);
        }
        assert!(matches!(heard[0], Command::Success(_) | Command::Renamed(_)), "{heard:?}");
        self.flow(client, permits);
    }

    pub fn flow(&mut self, client: ClientId, permits: u32) {
        self.tell(client, Flow { consumer_id: 0, permits });
        self.settle();
    }

    /// Publishes `count` more messages, numbered on from the last call's.
    pub fn fill(&mut self, count: u64) -> Vec<MessageId> {
        self.fill_with(count, |_, _| {})
    }

    pub fn fill_with(&mut self, count: u64, shape: impl Fn(u64, &mut Metadata)) -> Vec<MessageId> {
        self.produce(FILLER, producer("filler"));
        for number in self.filled..self.filled + count {
            let mut metadata = Metadata { publish_time: self.now.wall.0, ..metadata("filler", number) };
            shape(number, &mut metadata);
            self.tell(FILLER, send_with(&metadata, number));
        }
        self.filled += count;
        self.settle();
        self.receipts(FILLER)
    }

    pub fn receipts(&mut self, client: ClientId) -> Vec<MessageId> {
        let id = |command| {
            if let Command::SendReceipt(receipt) = command {
                receipt.message_id
            } else {
                panic!("{command:?}")
            }
        };
        self.heard(client).into_iter().filter(|command| *command != Command::Ping).map(id).collect()
    }

    pub fn messages(&mut self, client: ClientId) -> Vec<(u64, Message)> {
        let message = |frame: Frame| match frame.command {
            Command::Message(message) => Some((number_in(&frame.body?), message)),
            _ => None,
        };
        self.frames(client).into_iter().filter_map(message).collect()
    }

    /// The numbers in the messages that a client has been sent since it last looked.
    pub fn received(&mut self, client: ClientId) -> Vec<u64> {
        self.messages(client).into_iter().map(|(number, _)| number).collect()
    }

    /// The numbers in the topic's entries.
    pub fn stored(&self) -> Vec<u64> {
        self.log.entries(LEDGER).map(|payload| number_in(&Body::new(payload.bytes.clone()))).collect()
    }

    /// What a new consumer of the usual subscription gets.
    pub fn unacked(&mut self) -> Vec<u64> {
        self.consume(C, subscribe(SubType::Exclusive), u32::MAX);
        self.disconnect(C);
        self.received(C)
    }
}

/// An id of the shard's first topic, with its tag. `entry` counts from 0, and -1 is the place before the ledger.
pub fn id_of(generation: i64, entry: i64) -> MessageId {
    MessageId::new(1 << 36 | generation, (4 * entry).max(-1))
}

pub fn number_in(body: &Body) -> u64 {
    u64::from_le_bytes(*body.payload().unwrap().last_chunk().unwrap())
}

pub fn producer(name: &str) -> Producer {
    Producer { topic: TOPIC.into(), producer_name: Some(name.into()), ..Producer::default() }
}

pub fn subscribe(kind: SubType) -> Subscribe {
    Subscribe {
        topic: TOPIC.into(),
        subscription: "billing".into(),
        sub_type: kind.into(),
        initial_position: InitialPosition::Earliest.into(),
        ..Subscribe::default()
    }
}

pub fn reader(start: MessageId) -> Subscribe {
    Subscribe {
        subscription: "reader".into(),
        durable: Some(false),
        start_message_id: Some(start),
        ..subscribe(SubType::Exclusive)
    }
}

pub fn metadata(producer_name: &str, sequence_id: u64) -> Metadata<'_> {
    Metadata { producer_name, sequence_id, ..Metadata::default() }
}

/// A send whose payload is its sequence number.
pub fn send(name: &str, sequence_id: u64) -> Frame {
    send_with(&metadata(name, sequence_id), sequence_id)
}

pub fn send_with(metadata: &Metadata, number: u64) -> Frame {
    let Metadata { sequence_id, highest_sequence_id, .. } = *metadata;
    let send = SendMessage { sequence_id, highest_sequence_id, ..SendMessage::default() };
    let mut payload = Vec::new();
    match metadata.batch_size {
        Some(size) => (0..size).for_each(|_| message::append_to_batch(&number.to_le_bytes(), &mut payload)),
        None => payload.extend(number.to_le_bytes()),
    }
    Frame { command: send.into(), body: Some(Body::compose(metadata, &payload)) }
}

/// An individual ack that asks for a receipt.
pub fn ack(ids: &[MessageId]) -> Ack {
    let ids = ids.iter().map(|id| AckId::new(id.ledger, id.entry)).collect();
    Ack { ids, ack_type: AckType::Individual.into(), request_id: Some(0), ..Ack::default() }
}

pub fn cumulative(id: MessageId) -> Ack {
    Ack { ack_type: AckType::Cumulative.into(), ..ack(&[id]) }
}

pub fn redeliver(ids: &[MessageId]) -> Redeliver {
    Redeliver { ids: ids.to_vec(), ..Redeliver::default() }
}

/// The error, if that is all that was heard.
pub fn error_in(heard: &[Command]) -> Option<ServerError> {
    match heard {
        [Command::Error(response)] => Some(response.error()),
        [Command::AckResponse(response)] => response.error.map(|_| response.error()),
        _ => None,
    }
}

pub fn is_receipt(heard: &[Command]) -> bool {
    matches!(heard, [Command::AckResponse(response)] if response.error.is_none())
}
