//! A client that behaves like the stock ones: it looks topics up, shares one connection to each
//! lane, keeps it alive, backs off, and attaches its producers and consumers again whenever it must.

mod consumer;
mod kind;
mod links;
mod producer;

use std::time::Duration;

use ledger::Time;
use pulsar_wire::{
    CloseConsumer, CloseProducer, Command, GetLastMessageId, Lookup, LookupOutcome, LookupResponse,
    ServerError,
};

pub use self::consumer::{ClientQuirks, Consumer, ConsumerPlan};
pub use self::kind::Kind;
pub use self::links::{Links, request_of};
pub use self::producer::{Numbering, Producer, ProducerPlan};
use crate::check::ensure;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};

const BACKOFF_MIN: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Temper {
    pub kind: Kind,
    pub tick_millis: u64,
    pub keep_alive: Duration,
    pub operation_timeout: Duration,
}

#[allow(clippy::large_enum_variant, reason = "a world has a few dozen")]
pub enum Role {
    Producer(Producer),
    Consumer(Consumer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Waiting { until: Time },
    LookingUp { socket: Socket, request_id: u64, until: Time },
    Attaching { socket: Socket, request_id: u64, until: Time },
    Attached { socket: Socket },
    Closing { socket: Socket, request_id: u64, until: Time },
}

/// A producer or consumer, and where it stands with the brokers.
struct Handler {
    /// Unique in the whole simulation.
    id: u64,
    topic: String,
    role: Role,
    phase: Phase,
    backoff: Duration,
    /// Whether it was closed while its attach was unanswered, and will attach again for that.
    owes_attach: bool,
    has_attached: bool,
}

/// What a role may do while it is attached.
pub struct Session<'a> {
    id: u64,
    socket: Socket,
    dice: &'a mut Dice,
    env: &'a mut Env,
    links: &'a mut Links,
}

/// What a role wants done with its attachment.
#[derive(PartialEq, Eq)]
enum Wish {
    Stay,
    Reattach,
    /// The connection breaks, without a word to the broker.
    Disconnect,
}

pub struct Client {
    host: Host,
    dice: Dice,
    temper: Temper,
    service_url: Vec<Address>,
    links: Links,
    handlers: Vec<Handler>,
}

fn is_temporary(error: ServerError) -> bool {
    matches!(error, ServerError::ServiceNotReady | ServerError::TooManyRequests)
}

impl Session<'_> {
    fn send(&mut self, frame: impl Into<pulsar_wire::Frame>) {
        self.links.send(self.env, self.socket, frame.into());
    }

    fn request_id(&mut self) -> u64 {
        self.links.request_id(self.id)
    }
}

impl Handler {
    fn is_forgetful(&self) -> bool {
        matches!(&self.role, Role::Consumer(consumer) if consumer.is_forgetful())
    }
}

impl Phase {
    fn socket(self) -> Option<Socket> {
        match self {
            Self::Waiting { .. } => None,
            Self::LookingUp { socket, .. }
            | Self::Attaching { socket, .. }
            | Self::Attached { socket }
            | Self::Closing { socket, .. } => Some(socket),
        }
    }
}

impl Client {
    pub fn new(
        number: usize,
        mut dice: Dice,
        temper: Temper,
        service_url: Vec<Address>,
        env: &mut Env,
    ) -> Self {
        let host = Host::Client(number);
        env.soon(&mut dice, 100_000, Event::Wake(Address { host, port: 0 }));
        Self {
            host,
            dice,
            temper,
            service_url,
            links: Links::new(host, temper.keep_alive, temper.kind),
            handlers: Vec::new(),
        }
    }

    /// When the oldest send of any of its producers left that has no receipt.
    pub fn waits_since(&self) -> Option<Time> {
        let of = |handler: &Handler| match &handler.role {
            Role::Producer(producer) => producer.waits_since(),
            Role::Consumer(_) => None,
        };
        self.handlers.iter().filter_map(of).min()
    }

    pub fn add(&mut self, id: u64, topic: String, role: Role, from: Time) {
        self.handlers.push(Handler {
            id,
            topic,
            role,
            phase: Phase::Waiting { until: from },
            backoff: BACKOFF_MIN,
            owes_attach: false,
            has_attached: false,
        });
    }

    pub fn kind(&self) -> Kind {
        self.temper.kind
    }

    /// Sets the mean time between two looks at its work.
    pub fn set_tick_millis(&mut self, millis: u64) {
        self.temper.tick_millis = millis;
    }

    /// From now on it only finishes what it has begun, and each producer sends one last message.
    pub fn wind_down(&mut self) {
        for handler in &mut self.handlers {
            match &mut handler.role {
                Role::Producer(producer) => producer.wind_down(),
                Role::Consumer(consumer) => consumer.wind_down(),
            }
        }
    }

    /// Drops every connection, so that nothing waits for a keep-alive.
    pub fn hang_up(&mut self, env: &mut Env) {
        for socket in self.links.close_all(env) {
            self.on_closed(env, socket);
        }
    }

    pub fn is_attached_to(&self, env: &Env, broker: Host) -> bool {
        let leads_there = |socket: Socket| env.network.address(socket.peer()).host == broker;
        self.handlers
            .iter()
            .any(|handler| matches!(handler.phase, Phase::Attached { socket } if leads_there(socket)))
    }

    /// The topics on which it has a consumer of Java's that keeps an order.
    pub fn topics_that_java_sorts(&self) -> impl Iterator<Item = &str> {
        let sorts = |role: &Role| matches!(role, Role::Consumer(consumer) if consumer.keeps_an_order());
        let handlers =
            self.handlers.iter().filter(move |it| self.temper.kind == Kind::Java && sorts(&it.role));
        handlers.map(|handler| handler.topic.as_str())
    }

    /// What it is still waiting for.
    pub fn unfinished(&self, env: &Env) -> Option<String> {
        self.unfinished_among(env, |_| true)
    }

    /// The same, of the topics whose names `matter`.
    pub fn unfinished_among(&self, env: &Env, matter: impl Fn(&str) -> bool) -> Option<String> {
        self.handlers.iter().filter(|handler| matter(&handler.topic)).find_map(|handler| {
            let lack = match &handler.role {
                Role::Producer(producer) => producer.unfinished(),
                Role::Consumer(consumer) => {
                    consumer.unfinished(env, matches!(handler.phase, Phase::Attached { .. }))
                }
            };
            Some(format!(
                "{} of {} on {} {} ({:?})",
                handler.id, self.host, handler.topic, lack?, handler.phase
            ))
        })
    }

    /// The same, of its producers.
    pub fn unreceipted(&self) -> Option<String> {
        self.handlers.iter().find_map(|handler| {
            let Role::Producer(producer) = &handler.role else { return None };
            Some(format!("{} of {} on {} {}", handler.id, self.host, handler.topic, producer.unfinished()?))
        })
    }

    pub fn tick(&mut self, env: &mut Env) {
        for socket in self.links.keep_alive(env) {
            self.on_closed(env, socket);
        }
        let now = env.now();
        for index in 0..self.handlers.len() {
            match self.handlers[index].phase {
                Phase::Waiting { until } | Phase::Closing { until, .. } if until <= now => {
                    self.look_up(env, index, None)
                }
                Phase::LookingUp { until, .. } if until <= now => self.back_off(env, index),
                Phase::Attaching { until, .. } if until <= now && self.handlers[index].is_forgetful() => {
                    self.back_off(env, index)
                }
                Phase::Attaching { socket, until, .. } if until <= now => self.detach(env, index, socket),
                Phase::Attached { socket } => self.act(env, index, socket, |role, session| match role {
                    Role::Producer(producer) => producer.tick(session),
                    Role::Consumer(consumer) => consumer.tick(session),
                }),
                _ => {}
            }
            if let Role::Producer(producer) = &mut self.handlers[index].role {
                producer.expire(env);
            }
        }
        let pause = Duration::from_micros(self.dice.within(100..=self.temper.tick_millis * 2000));
        env.agenda.after(pause, Event::Wake(Address { host: self.host, port: 0 }));
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) {
        while let Some(packet) = env.receive(socket) {
            let Packet::Frame(frame) = packet else {
                self.links.forget(socket);
                self.on_closed(env, socket);
                continue;
            };
            let addressee = self.links.on_command(env, socket, &frame.command);
            let Some(index) = self.handlers.iter().position(|handler| Some(handler.id) == addressee) else {
                continue;
            };
            // A seek is answered after the broker's close, when its consumer has no socket.
            if let (Role::Consumer(consumer), Command::Success(success)) =
                (&mut self.handlers[index].role, &frame.command)
            {
                consumer.on_success(success.request_id);
            }
            if self.handlers[index].phase.socket() == Some(socket) {
                self.on_command(env, index, frame.command, frame.body);
            }
        }
    }

    fn on_command(&mut self, env: &mut Env, index: usize, command: Command, body: Option<message::Body>) {
        match (self.handlers[index].phase, command) {
            (Phase::LookingUp { request_id, .. }, Command::LookupResponse(response))
                if response.request_id == request_id =>
            {
                self.on_lookup(env, index, &response);
            }
            (Phase::Attaching { socket, request_id, .. }, command)
                if links::request_of(&command) == Some(request_id) =>
            {
                if matches!(&command, Command::ProducerSuccess(success) if !success.ready) {
                    return probe::reached("client: a producer waits for exclusive access");
                }
                if let Command::Error(refusal) = &command {
                    let Handler { role, has_attached, .. } = &self.handlers[index];
                    let is_first_subscribe = matches!(role, Role::Consumer(_)) && !has_attached;
                    ensure!(
                        !(self.temper.kind == Kind::Cpp
                            && is_first_subscribe
                            && is_temporary(refusal.error())),
                        RightAnswer,
                        "C++ takes itself for connected, and never tries again after {refusal:?}"
                    );
                    match &mut self.handlers[index].role {
                        Role::Producer(producer) => producer.on_refused(env, refusal),
                        Role::Consumer(consumer) => consumer.on_refused(refusal),
                    }
                    return self.back_off(env, index);
                }
                self.handlers[index].phase = Phase::Attached { socket };
                self.handlers[index].backoff = BACKOFF_MIN;
                self.handlers[index].has_attached = true;
                self.act(env, index, socket, |role, session| match role {
                    Role::Producer(producer) => producer.on_attached(session, &command),
                    Role::Consumer(consumer) => consumer.on_attached(session, &command),
                });
                if std::mem::take(&mut self.handlers[index].owes_attach) {
                    self.look_up(env, index, None);
                }
            }
            (Phase::Attaching { .. }, Command::CloseConsumer(_)) if self.temper.kind == Kind::Go => {
                self.handlers[index].owes_attach = true
            }
            (Phase::Attaching { .. }, Command::CloseConsumer(close)) if self.temper.kind == Kind::NewerGo => {
                self.move_on(env, index, close.assigned_broker_url)
            }
            // The refusal that follows restarts its timer, so it does not go where the close says.
            (Phase::Attaching { .. }, Command::CloseConsumer(_)) if self.temper.kind == Kind::Cpp => {
                probe::reached("client: a close makes it abandon its subscribe");
                self.back_off(env, index)
            }
            (Phase::Attached { .. }, Command::CloseProducer(close)) => {
                self.move_on(env, index, close.assigned_broker_url)
            }
            (Phase::Attached { socket }, Command::CloseConsumer(_))
                if self.handlers[index].is_forgetful() =>
            {
                let (request_id, until) =
                    (self.close(env, index, socket), env.now() + self.temper.operation_timeout);
                self.handlers[index].phase = Phase::Closing { socket, request_id, until };
            }
            (Phase::Closing { request_id, .. }, command)
                if links::request_of(&command) == Some(request_id) =>
            {
                self.look_up(env, index, None)
            }
            (Phase::Attached { .. }, Command::CloseConsumer(close)) => {
                self.move_on(env, index, close.assigned_broker_url)
            }
            (Phase::Attached { socket }, command) => {
                self.act(env, index, socket, |role, session| match role {
                    Role::Producer(producer) => producer.on_command(session, &command),
                    Role::Consumer(consumer) => consumer.on_command(session, &command, body.as_ref()),
                })
            }
            _ => {}
        }
    }

    fn act(
        &mut self,
        env: &mut Env,
        index: usize,
        socket: Socket,
        act: impl FnOnce(&mut Role, &mut Session) -> Wish,
    ) {
        let handler = &mut self.handlers[index];
        let mut session =
            Session { id: handler.id, socket, dice: &mut self.dice, env, links: &mut self.links };
        match act(&mut handler.role, &mut session) {
            Wish::Stay => {}
            Wish::Reattach => self.detach(env, index, socket),
            Wish::Disconnect => {
                env.close(socket);
                self.links.forget(socket);
                self.on_closed(env, socket);
            }
        }
    }

    fn look_up(&mut self, env: &mut Env, index: usize, redirect: Option<(Address, bool)>) {
        let (at, authoritative) = redirect.unwrap_or_else(|| (self.dice.pick(&self.service_url), false));
        let socket = self.links.socket_to(env, at);
        let handler = &mut self.handlers[index];
        let request_id = self.links.request_id(handler.id);
        let lookup = Lookup { topic: handler.topic.clone(), request_id, authoritative, ..Lookup::default() };
        self.links.send(env, socket, lookup.into());
        handler.phase =
            Phase::LookingUp { socket, request_id, until: env.now() + self.temper.operation_timeout };
    }

    fn on_lookup(&mut self, env: &mut Env, index: usize, response: &LookupResponse) {
        match (response.outcome(), response.broker_url.as_deref().map(Address::parse)) {
            (LookupOutcome::Connect, Some(owner)) => self.attach(env, index, owner),
            (LookupOutcome::Redirect, Some(next)) => {
                self.look_up(env, index, Some((next, response.authoritative)))
            }
            _ => self.back_off(env, index),
        }
    }

    fn attach(&mut self, env: &mut Env, index: usize, owner: Address) {
        let socket = self.links.socket_to(env, owner);
        let handler = &mut self.handlers[index];
        let (id, topic) = (handler.id, handler.topic.clone());
        let is_returning_consumer = matches!(handler.role, Role::Consumer(_)) && handler.has_attached;
        if self.temper.kind == Kind::Cpp && is_returning_consumer && self.dice.chance(0.2) {
            probe::reached("client: asks for the last id just before it subscribes");
            let request_id = self.links.request_id(id);
            self.links.send(env, socket, GetLastMessageId { consumer_id: id, request_id }.into());
        }
        let request_id = self.links.request_id(id);
        let request = match &mut handler.role {
            Role::Producer(producer) => producer.request(self.temper.kind, id, request_id, topic),
            Role::Consumer(consumer) => consumer.request(id, request_id, topic),
        };
        self.links.send(env, socket, request.into());
        handler.phase =
            Phase::Attaching { socket, request_id, until: env.now() + self.temper.operation_timeout };
    }

    /// The broker has closed the handler, and may have said where to go.
    fn move_on(&mut self, env: &mut Env, index: usize, hint: Option<String>) {
        match hint {
            Some(url) => self.attach(env, index, Address::parse(&url)),
            None => self.back_off(env, index),
        }
    }

    fn detach(&mut self, env: &mut Env, index: usize, socket: Socket) {
        self.close(env, index, socket);
        self.back_off(env, index);
    }

    /// Returns the id of the request.
    fn close(&mut self, env: &mut Env, index: usize, socket: Socket) -> u64 {
        let handler = &self.handlers[index];
        let request_id = self.links.request_id(handler.id);
        let close = match handler.role {
            Role::Producer(_) => {
                CloseProducer { producer_id: handler.id, request_id, ..Default::default() }.into()
            }
            Role::Consumer(_) => {
                CloseConsumer { consumer_id: handler.id, request_id, ..Default::default() }.into()
            }
        };
        self.links.send(env, socket, close);
        request_id
    }

    fn back_off(&mut self, env: &Env, index: usize) {
        let handler = &mut self.handlers[index];
        handler.phase = Phase::Waiting { until: env.now() + handler.backoff };
        handler.backoff = (handler.backoff * 2).min(BACKOFF_MAX);
    }

    fn on_closed(&mut self, env: &Env, socket: Socket) {
        for index in 0..self.handlers.len() {
            if self.handlers[index].phase.socket() == Some(socket) {
                self.back_off(env, index);
            }
        }
    }
}
