//! The workarounds for stock clients that need only one connection's commands. Those that need a topic's state are in
//! the crate `topics`.
//!
//! `dialect.rs` says which client and release has which fault. Each other file is one workaround, and names its client,
//! its timers and its bug. A session reaches them only through the hooks of [`Quirks`], and Java's has none at all.

mod dialect;
mod drawn_names;
mod false_success;
mod forgotten_batch;
mod forgotten_consumer;
mod ignored_refusal;
mod marks;
mod missed_close;
mod padding;

use lane::Lane;
use pulsar_wire::{Command, Connect, ServerError};
use records::TopicName;
use topics::{Ack, Address, Attach, Attachment, EntryPart, Request};

pub use self::dialect::Dialect;
#[cfg(test)]
pub use self::dialect::client_quirks_of;
pub use self::dialect::size_and_quirks_of;
pub use self::drawn_names::{are_random_names, has_siblings, may_have_siblings};
use self::false_success::OpenRequests;
pub use self::forgotten_batch::LateCloses;
use self::forgotten_batch::RefusedProducers;
use self::forgotten_consumer::ClosedConsumers;
use self::ignored_refusal::OpenSubscribes;
pub use self::marks::{marked, unmarked};
use self::missed_close::MissedCloses;
pub use self::missed_close::Rounds;
pub use self::padding::{pad, pad_late};

/// One connection's workarounds. Each is present if its client needs it.
#[derive(Debug, Default, PartialEq)]
pub struct Quirks {
    /// Why its producers are refused, if they are.
    bar_to_publishing: Option<&'static str>,
    /// Whether its acks may bring back what a topic has added to a delivery's ack set.
    inherits_acks: bool,
    /// Whether nothing but its lookup guards against a second subscribe, because it does not say its release.
    has_only_its_lookup: bool,
    missed_closes: Option<MissedCloses>,
    closed_consumers: Option<ClosedConsumers>,
    refused_producers: Option<RefusedProducers>,
    open_subscribes: Option<OpenSubscribes>,
    open_requests: Option<OpenRequests>,
}

/// What the server must do instead of passing a command on.
#[derive(Debug)]
pub enum Reaction {
    /// Close the connection.
    HangUp,
    /// Refuse this attach, so that it is tried again.
    TryAgain { address: Address, request_id: u64, reason: &'static str },
    /// Give the close with this request id to [`LateCloses`].
    AnswerLate(u64),
}

/// What the client has sent.
impl Quirks {
    /// `None` if the client needs no workaround.
    pub fn of(connect: &Connect) -> Option<Box<Self>> {
        let dialect = Dialect::of(connect);
        let quirks = Self {
            bar_to_publishing: dialect::bar_to_publishing(connect),
            inherits_acks: dialect::client_quirks_of(connect).inherits_acks,
            has_only_its_lookup: dialect::hides_go_release(connect),
            missed_closes: dialect::listens_late(connect).then(MissedCloses::default),
            closed_consumers: (dialect == Dialect::Go).then(ClosedConsumers::default),
            refused_producers: (dialect == Dialect::Go).then(RefusedProducers::default),
            open_subscribes: dialect::ignores_try_again(connect).then(OpenSubscribes::default),
            open_requests: (dialect == Dialect::Cpp).then(OpenRequests::default),
        };
        (quirks != Self::default()).then(|| Box::new(quirks))
    }

    /// The answer to a command that this client may not send.
    pub fn refusal(&self, command: &Command) -> Option<Command> {
        let (Command::Producer(producer), Some(reason)) = (command, self.bar_to_publishing) else {
            return None;
        };
        Some(Command::error(producer.request_id, ServerError::NotAllowed, reason))
    }

    /// Sees each command before it is parsed. Returns the id of a consumer that must first be closed again.
    pub fn on_command(&mut self, command: &Command) -> Option<u64> {
        let missed_closes = self.missed_closes.as_mut()?;
        match command {
            Command::Subscribe(it) => missed_closes.on_subscribe(it.consumer_id, it.request_id),
            Command::CloseConsumer(it) => missed_closes.on_close(it.consumer_id),
            Command::Flow(it) if missed_closes.is_closed(it.consumer_id) => return Some(it.consumer_id),
            _ => {}
        }
        None
    }

    pub fn on_lookup(&mut self, request_id: u64, topic: &TopicName, is_redirected: bool) {
        if let Some(closed_consumers) = &mut self.closed_consumers {
            closed_consumers.on_lookup(request_id, topic, is_redirected);
        }
    }

    pub fn on_attach(&mut self, attach: &Attach, lane: &Lane) -> Option<Reaction> {
        let Attach { address, request_id, .. } = *attach;
        if let Some(open_subscribes) = &mut self.open_subscribes {
            open_subscribes.on_attach(attach, lane);
        }
        match address.attachment {
            Attachment::Producer(id) => {
                self.refused_producers.as_mut()?.take(id);
                None
            }
            Attachment::Consumer(id) => {
                let reason = "this consumer has only just been closed; try again";
                let may_be_forgotten = self.closed_consumers.as_mut()?.on_subscribe(id, &attach.topic);
                may_be_forgotten.then_some(Reaction::TryAgain { address, request_id, reason })
            }
        }
    }

    #[inline]
    pub fn on_request(&mut self, address: Address, request: &mut Request, lane: &Lane) -> Option<Reaction> {
        if let (true, Request::Ack(Ack { entries: Ok(parts), .. })) = (self.inherits_acks, &mut *request) {
            parts.iter_mut().for_each(EntryPart::disown_inherited_acks);
        }
        if let Some(open_requests) = &mut self.open_requests {
            open_requests.on_request(request);
        }
        let Request::Close(request_id) = *request else { return None };
        match address.attachment {
            Attachment::Consumer(id) => {
                self.open_subscribes.as_mut()?.on_close(id).then_some(Reaction::HangUp)
            }
            Attachment::Producer(id) => {
                // The refusal may be of an attach that the client has given up, and a later one may have succeeded.
                let gives_up = self.refused_producers.as_mut()?.take(id) && !lane.has_route(address);
                gives_up.then_some(Reaction::AnswerLate(request_id))
            }
        }
    }
}

/// What the client is about to be sent.
impl Quirks {
    /// Returns whether the client is to ask again at the address that it is given.
    pub fn on_lookup_answer(&mut self, request_id: u64, is_through_door: bool) -> bool {
        let is_first =
            self.closed_consumers.as_mut().is_some_and(|closed| closed.on_lookup_answer(request_id));
        is_first && (!is_through_door || self.has_only_its_lookup)
    }

    /// Whether only a plain error makes it ask another host for a count of partitions.
    pub fn counts_elsewhere_after_an_error(&self) -> bool {
        self.closed_consumers.is_some()
    }

    /// Any answer. Returns whether it is to the subscribe that a consumer waits for, and whose refusal it would ignore.
    pub fn on_answer(&mut self, to: Attachment, request_id: u64) -> bool {
        let Attachment::Consumer(id) = to else { return false };
        if let Some(open_requests) = &mut self.open_requests {
            open_requests.on_answer(request_id);
        }
        self.open_subscribes.as_mut().is_some_and(|open| open.on_answer(id, request_id))
    }

    /// A `Success`.
    pub fn on_success(&mut self, to: Attachment, request_id: u64) {
        self.on_answer(to, request_id);
        if let (Attachment::Consumer(id), Some(closed_consumers)) = (to, &mut self.closed_consumers) {
            closed_consumers.on_answer(id);
        }
        self.on_marked(to, request_id);
    }

    /// The answer to a subscribe that gives the consumer a mark.
    pub fn on_marked(&mut self, to: Attachment, request_id: u64) {
        if let (Attachment::Consumer(id), Some(missed_closes)) = (to, &mut self.missed_closes) {
            missed_closes.on_success(id, request_id);
        }
    }

    /// An `Error`. If it says to try again and would be ignored, this returns the address for a close that must go first.
    pub fn on_refusal(
        &mut self,
        to: Attachment,
        request_id: u64,
        error: ServerError,
        is_temporary: bool,
    ) -> Option<CloseFirst> {
        let would_be_ignored = self.on_answer(to, request_id) && is_temporary;
        match to {
            Attachment::Producer(id) => {
                self.refused_producers.as_mut()?.on_refusal(id, error);
                None
            }
            Attachment::Consumer(id) if would_be_ignored => {
                Some(CloseFirst(self.open_subscribes.as_mut()?.on_refusal(id)))
            }
            Attachment::Consumer(_) => None,
        }
    }

    pub fn on_eviction(&mut self, of: Attachment) {
        let Attachment::Consumer(id) = of else { return };
        if let Some(closed_consumers) = &mut self.closed_consumers {
            closed_consumers.on_eviction(id);
        }
        if let Some(missed_closes) = &mut self.missed_closes {
            missed_closes.on_eviction(id);
        }
    }

    /// The broker is closing the connection. Returns what must be sent first.
    pub fn on_hang_up(&mut self) -> impl Iterator<Item = Command> + use<> {
        self.open_requests.take().into_iter().flat_map(OpenRequests::refusals)
    }
}

/// The passing of time.
impl Quirks {
    /// Whether it must be added to the [`Rounds`].
    pub fn needs_rounds(&self) -> bool {
        self.missed_closes.is_some()
    }

    /// Calls `close_again` with the id of each consumer that is due another close.
    pub fn on_round(&mut self, close_again: impl FnMut(u64)) {
        if let Some(missed_closes) = &mut self.missed_closes {
            missed_closes.pass_round(close_again);
        }
    }
}

/// A `CloseConsumer` that names this `host:port`, if there is one.
#[derive(Debug)]
pub struct CloseFirst(pub Option<String>);
