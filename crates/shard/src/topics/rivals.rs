//! Attaching and detaching, and what to do when someone else is in the way.
//!
//! The rival is often the newcomer's own ghost: a connection that died without this broker noticing.
//! Some clients give up for good on "busy", so the rival's connection is pinged first. If it answers,
//! the newcomer is refused; if it closes or stays silent, the newcomer takes its place.

use std::time::Duration;

use bytes::Bytes;
use ledger::log::Log;
use ledger::{LedgerId, Time};
use pulsar_wire::{AccessMode, Command, ErrorResponse, ServerError, Subscribe, TopicName};

use super::state::Record;
use super::turns::Step;
use super::{Attachment, Context, Route, Topics, handover};
use crate::port::{ClientId, Clients};

const POLL: Duration = Duration::from_millis(20);
/// More attaches than this are refused instead of held.
const HELD_MAX: usize = 65_536;
pub const NAME_BYTES_MAX: usize = 1024;

#[derive(Debug)]
pub enum Request {
    /// With the version of its schema.
    Producer(Box<pulsar_wire::Producer>, Bytes),
    Consumer(Box<Subscribe>),
}

impl Request {
    pub fn request_id(&self) -> u64 {
        match self {
            Self::Producer(request, _) => request.request_id,
            Self::Consumer(request) => request.request_id,
        }
    }

    pub fn topic(&self) -> &str {
        match self {
            Self::Producer(request, _) => &request.topic,
            Self::Consumer(request) => &request.topic,
        }
    }

    pub fn attachment(&self) -> Attachment {
        match self {
            Self::Producer(request, _) => Attachment::Producer(request.producer_id),
            Self::Consumer(request) => Attachment::Consumer(request.consumer_id),
        }
    }
}

#[derive(Debug)]
pub struct Held {
    pub client: ClientId,
    pub request: Request,
    /// Whether it has been held before.
    again: bool,
}

/// Why an attach did not succeed.
#[derive(Debug)]
pub enum Obstacle {
    Refused(ServerError, String),
    /// Refused if any of these connections is alive.
    Rivals(Vec<ClientId>, ServerError, String),
    /// The producer has asked to wait until the topic has no other.
    Queued,
}

impl Obstacle {
    pub fn refused(error: ServerError, message: impl Into<String>) -> Self {
        Self::Refused(error, message.into())
    }
}

impl Topics {
    /// Takes a `Producer` or a `Subscribe`, and creates its topic if that is new. A producer is told
    /// `schema_version`. The shard must be ready.
    pub fn attach(
        &mut self,
        client: ClientId,
        command: Command,
        schema_version: Bytes,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        let request = match command {
            Command::Producer(request) => Request::Producer(request, schema_version),
            Command::Subscribe(request) => Request::Consumer(request),
            other => unreachable!("{other:?} is not an attach"),
        };
        if self.has_room_for(client, cx) {
            self.drop_held(client, request.attachment(), cx.clients);
            self.try_attach(Held { client, request, again: false }, cx);
        }
    }

    /// Ends an attachment, or the wait for one.
    pub fn withdraw(
        &mut self,
        client: ClientId,
        attachment: Attachment,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        self.drop_held(client, attachment, cx.clients);
        self.detach(client, attachment, cx);
    }

    fn drop_held(&mut self, client: ClientId, attachment: Attachment, clients: &mut impl Clients) {
        for held in
            self.held.extract_if(.., |held| (held.client, held.request.attachment()) == (client, attachment))
        {
            clients.send(client, &overtaken(held.request.request_id()), None);
        }
    }

    pub(super) fn retry_held(&mut self, cx: &mut Context<impl Log, impl Clients>) {
        for held in std::mem::take(&mut self.held) {
            if !cx.shared.hang_up.contains(&held.client) {
                self.try_attach(held, cx);
            }
        }
    }

    fn try_attach(&mut self, held: Held, cx: &mut Context<impl Log, impl Clients>) {
        let outcome = match &held.request {
            Request::Producer(request, version) => {
                self.attach_producer(held.client, request, version.clone(), cx)
            }
            Request::Consumer(request) => self.attach_consumer(held.client, request, cx),
        };
        let (error, message) = match outcome {
            Ok(()) => return,
            Err(Obstacle::Refused(error, message)) => (error, message),
            Err(_) if self.held.len() >= HELD_MAX => {
                (ServerError::ServiceNotReady, "too many clients are waiting to attach; try again".into())
            }
            Err(Obstacle::Queued) => {
                if !held.again {
                    cx.clients.send(held.client, &super::producers::queued(held.request.request_id()), None);
                }
                return self.held.push(Held { again: true, ..held });
            }
            Err(Obstacle::Rivals(rivals, error, message)) => {
                if !self.is_any_alive(&rivals, &held, cx) {
                    self.agenda.retry_held_by(cx.now.time + POLL);
                    return self.held.push(Held { again: true, ..held });
                }
                (error, message)
            }
        };
        self.refuse_held(&held, error, message, cx);
    }

    /// A producer that takes a topic by force also ends the wait of those that were queued for it.
    pub(super) fn fence_queued(&mut self, ledger: LedgerId, cx: &mut Context<impl Log, impl Clients>) {
        let name = &self.table[ledger].name;
        let is_queued = |held: &mut Held| {
            matches!(&held.request, Request::Producer(request, _) if request.access_mode() == AccessMode::WaitForExclusive)
                && TopicName::parse(held.request.topic()).as_ref() == Ok(name)
        };
        for held in self.held.extract_if(.., is_queued).collect::<Vec<_>>() {
            self.refuse_held(
                &held,
                ServerError::ProducerFenced,
                "another producer has taken the topic by force".into(),
                cx,
            );
        }
    }

    fn refuse_held(
        &mut self,
        held: &Held,
        error: ServerError,
        message: String,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        // A deposed owner's refusal could be as wrong as its consent, and some refusals are final.
        let refusal = ErrorResponse { request_id: held.request.request_id(), error: error.into(), message };
        self.turns.after_barrier(cx.log, Step::Refuse { client: held.client, refusal });
        cx.shared.detached.push((held.client, held.request.attachment()));
    }

    /// Whether a rival has shown that it is alive. Pings them the first time, and drops the silent.
    fn is_any_alive(
        &mut self,
        rivals: &[ClientId],
        held: &Held,
        cx: &mut Context<impl Log, impl Clients>,
    ) -> bool {
        let patience = Duration::from_millis(cx.shared.tuning.probe_millis);
        for &rival in rivals {
            match cx.shared.unanswered_pings.get(&rival) {
                _ if rival == held.client => return true,
                None if held.again => return true,
                None => {
                    cx.shared.unanswered_pings.insert(rival, cx.now.time);
                    cx.clients.send(rival, &Command::Ping, None);
                }
                Some(&sent) if cx.now.time >= sent + patience => {
                    probe::reached("attach: a silent rival is dropped");
                    self.hang_up(rival, cx);
                }
                Some(_) => {}
            }
        }
        false
    }

    pub(super) fn hang_up(&mut self, client: ClientId, cx: &mut Context<impl Log, impl Clients>) {
        cx.shared.hang_up.push(client);
        self.client_closed(client, cx);
    }

    pub fn client_closed(&mut self, client: ClientId, cx: &mut Context<impl Log, impl Clients>) {
        let gone = self.held.extract_if(.., |held| held.client == client);
        cx.shared.detached.extend(gone.map(|held| (client, held.request.attachment())));
        let routes = Route { client, id: 0 }..=Route { client, id: u64::MAX };
        let producers = self.producers.range(routes.clone()).map(|(route, _)| Attachment::Producer(route.id));
        let consumers = self.consumers.range(routes).map(|(route, _)| Attachment::Consumer(route.id));
        for attachment in producers.chain(consumers).collect::<Vec<_>>() {
            self.detach(client, attachment, cx);
        }
    }

    /// A client's own close. It is answered after the receipts of its sends and acks.
    pub(super) fn close(
        &mut self,
        client: ClientId,
        attachment: Attachment,
        request_id: u64,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        self.withdraw(client, attachment, cx);
        self.writer.when_durable(Step::Closed { client, request_id });
    }

    /// Ends an attachment against its client's will.
    pub(super) fn evict(
        &mut self,
        client: ClientId,
        attachment: Attachment,
        cx: &mut Context<impl Log, impl Clients>,
    ) {
        if self.detach(client, attachment, cx) {
            handover::dismiss(client, attachment, None, cx.clients, cx.shared);
        }
    }

    /// Returns whether the client had been told that it is attached.
    pub(super) fn detach(
        &mut self,
        client: ClientId,
        attachment: Attachment,
        cx: &mut Context<impl Log, impl Clients>,
    ) -> bool {
        cx.shared.detached.push((client, attachment));
        if !self.held.is_empty() {
            self.agenda.retry_held_by(Time::default());
        }
        match attachment {
            Attachment::Producer(id) => self.remove_producer(Route { client, id }, cx),
            Attachment::Consumer(id) => self.remove_consumer(Route { client, id }, cx),
        }
    }

    /// The ledger of a topic, which is created if it is new. Nothing is appended to it before that is
    /// confirmed, since no attach is answered before.
    pub(super) fn topic_named(
        &mut self,
        name: &str,
        cx: &mut Context<impl Log, impl Clients>,
    ) -> Result<LedgerId, Obstacle> {
        let name = TopicName::parse(name)
            .map_err(|error| Obstacle::refused(ServerError::InvalidTopicName, error.to_string()))?;
        Ok(self.find_or_create(name, cx))
    }

    pub(super) fn find_or_create(
        &mut self,
        name: TopicName,
        cx: &mut Context<impl Log, impl Clients>,
    ) -> LedgerId {
        self.table.find(&name).unwrap_or_else(|| {
            let ledger = self.table.create(name.clone());
            let topic = &mut self.table[ledger];
            topic.chain.set_tag(topic.ordinal, self.shard, cx.shared.shards);
            self.writer.record(ledger, &Record::Created(name), cx.now);
            if let Some(record) = Record::ordinal_of(topic) {
                self.writer.record(ledger, &record, cx.now);
            }
            cx.shared.stats.topics += 1;
            ledger
        })
    }
}

/// The answer to an attach that ended before it was complete.
pub fn overtaken(request_id: u64) -> Command {
    Command::error(request_id, ServerError::ServiceNotReady, "closed while it was being attached; try again")
}
