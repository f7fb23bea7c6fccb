//! A consumer of any subscription type, or a reader. It forgets all that it holds whenever it
//! attaches or asks for redelivery, so a message that it has not acked comes back only if the broker
//! keeps its promise.

use std::collections::{BTreeSet, VecDeque};

use ledger::Position;
use message::Body;
use pulsar_wire::{
    Ack, AckId, AckType, Command, ErrorResponse, Flow, GetLastMessageId, InitialPosition, KeySharedMeta,
    Message, MessageId, Redeliver, Seek, ServerError, SubType, Subscribe, Unsubscribe,
};

use super::{Kind, Session, Wish};
use crate::check::Shape;
use crate::check::{DRAWN_NAME, ensure, is_early_chunk, position_of};
use crate::env::Env;

#[derive(Clone, Debug)]
pub struct ConsumerPlan {
    pub topic: usize,
    /// `None` makes it a reader.
    pub subscription: Option<String>,
    pub kind: SubType,
    pub starts_at: InitialPosition,
    pub queue_size: u32,
    pub priority: i32,
    pub keys: Option<KeySharedMeta>,
    /// Seeking by time has one right answer only where publish times never fall.
    pub may_seek_by_time: bool,
    /// Where a subscription that is made again is just like one that has sought to the start.
    pub may_unsubscribe: bool,
    /// A reader as pulsar-rs makes it by default: it draws its name, repeats its first subscribe, and answers an eviction with a close.
    pub is_forgetful: bool,
    /// It reads a partition of the feed, and `topic` means nothing.
    pub is_of_feed: bool,
    /// The schema with which it reads.
    pub shape: Option<Shape>,
    pub client_quirks: ClientQuirks,
}

/// Chances: the first three for each ack, the others at each tick.
#[derive(Clone, Copy, Debug)]
pub struct ClientQuirks {
    pub receipt: f64,
    pub cumulative: f64,
    pub partial: f64,
    pub skip: f64,
    pub work: f64,
    pub redeliver: f64,
    pub last_message_id: f64,
    pub seek: f64,
    /// It acks what it was given long ago, perhaps by another broker.
    pub stale_ack: f64,
    pub restlessness: f64,
}

#[derive(Clone, Copy)]
struct Held {
    id: MessageId,
    messages: u32,
    /// A bit for each message that is not acked yet.
    unacked: u64,
    publish_time: u64,
}

pub struct Consumer {
    plan: ConsumerPlan,
    /// The name that a broker has given it.
    name: Option<String>,
    epoch: u64,
    queue: VecDeque<Held>,
    /// Taken from the queue and not acked.
    neglected: Vec<Held>,
    permits_owed: u32,
    /// Where a reader goes on, and the furthest entry that it has had since it last sought.
    start: MessageId,
    reached: Option<Position>,
    /// An entry to seek to some day.
    bookmark: Option<Held>,
    /// Its last cumulative ack on this attachment, unless it has asked for redelivery.
    acked_through: (i64, i64),
    is_seeking: bool,
    /// The cumulative ack for which Java's client has dropped a chunk of the message that is arriving.
    chunk_dropped_below: Option<(i64, i64)>,
    /// The messages of which C++'s client has the first chunk and not the last. It keeps those across reconnections.
    begun_uuids: BTreeSet<Vec<u8>>,
    /// The seek of a reader, which is owed the message that it names only once it hears of success.
    unconfirmed_seek: Option<u64>,
    is_winding_down: bool,
}

impl ClientQuirks {
    pub const DILIGENT: Self = Self {
        receipt: 1.0,
        cumulative: 0.0,
        partial: 0.0,
        skip: 0.0,
        work: 1.0,
        redeliver: 0.0,
        last_message_id: 0.0,
        seek: 0.0,
        stale_ack: 0.0,
        restlessness: 0.0,
    };
}

impl Consumer {
    pub fn new(plan: ConsumerPlan) -> Self {
        let at_latest = plan.starts_at == InitialPosition::Latest;
        Self {
            plan,
            name: None,
            epoch: 0,
            queue: VecDeque::new(),
            neglected: Vec::new(),
            permits_owed: 0,
            start: if at_latest { MessageId::LATEST } else { MessageId::EARLIEST },
            reached: None,
            bookmark: None,
            acked_through: (-1, -1),
            is_seeking: false,
            chunk_dropped_below: None,
            begun_uuids: BTreeSet::new(),
            unconfirmed_seek: None,
            is_winding_down: false,
        }
    }

    /// Makes a reader [forgetful](ConsumerPlan::is_forgetful). The real one gets another ID when it seeks.
    pub fn make_forgetful(&mut self) {
        if self.plan.subscription.is_none() {
            self.plan.is_forgetful = true;
            self.plan.client_quirks.seek = 0.0;
        }
    }

    pub fn wind_down(&mut self) {
        self.plan.client_quirks = ClientQuirks::DILIGENT;
        self.plan.queue_size = self.plan.queue_size.max(50);
        self.is_winding_down = true;
    }

    /// A subscription's progress is for the checker to judge, since its consumers share the work.
    pub fn unfinished(&self, env: &Env, is_attached: bool) -> Option<String> {
        if self.plan.subscription.is_some() || self.plan.is_of_feed {
            return (!is_attached && self.plan.kind != SubType::Exclusive).then(|| "cannot subscribe".into());
        }
        let end = env.checker.end_of(self.plan.topic);
        let has_a_place = self.reached.is_some() && env.checker.times_forgotten(self.plan.topic) == 0;
        let has_begun = self.start != MessageId::LATEST || has_a_place;
        (!is_attached || (has_begun && self.reached < end))
            .then(|| format!("has read {:?} of {end:?}", self.reached))
    }

    /// Whether it is promised any order, if only that of each key.
    pub fn keeps_an_order(&self) -> bool {
        self.plan.kind != SubType::Shared
    }

    pub fn is_forgetful(&self) -> bool {
        self.plan.is_forgetful
    }

    fn is_ordered(&self) -> bool {
        matches!(self.plan.kind, SubType::Exclusive | SubType::Failover)
    }

    pub fn request(&self, consumer_id: u64, request_id: u64, topic: String) -> Command {
        let is_reader = self.plan.subscription.is_none();
        let reader_name = || match self.plan.is_forgetful {
            true => format!("{DRAWN_NAME}{consumer_id:04}"),
            false => format!("reader-{consumer_id}"),
        };
        let request = Subscribe {
            topic,
            subscription: self.plan.subscription.clone().unwrap_or_else(reader_name),
            sub_type: self.plan.kind.into(),
            consumer_id,
            request_id,
            consumer_name: self.name.clone().unwrap_or_else(|| format!("consumer-{consumer_id}")),
            durable: Some(!is_reader),
            start_message_id: is_reader.then_some(self.start),
            initial_position: self.plan.starts_at.into(),
            consumer_epoch: Some(self.epoch),
            priority_level: self.plan.priority,
            key_shared: self.plan.keys.clone(),
            schema: self.plan.shape.map(Shape::schema),
            ..Default::default()
        };
        request.into()
    }

    pub(super) fn on_attached(&mut self, session: &mut Session, answer: &Command) -> Wish {
        if let Command::Renamed(stats) = answer {
            self.name = Some(stats.consumer_name.clone());
        }
        self.queue.clear();
        self.neglected.clear();
        self.acked_through = (-1, -1);
        (self.permits_owed, self.is_seeking, self.unconfirmed_seek) = (0, false, None);
        session.send(Flow { consumer_id: session.id, permits: self.plan.queue_size });
        Wish::Stay
    }

    /// A durable consumer that is ended for good is created anew by its application, and so loses its mark.
    pub(super) fn on_refused(&mut self, refusal: &ErrorResponse) {
        if self.plan.subscription.is_some() && refusal.error() == ServerError::NotAllowed {
            self.name = None;
        }
    }

    pub(super) fn on_command(
        &mut self,
        session: &mut Session,
        command: &Command,
        body: Option<&Body>,
    ) -> Wish {
        match (command, body) {
            (Command::Message(message), Some(body)) if !self.is_seeking => {
                self.on_message(session, message, body)
            }
            (Command::Error(_) | Command::Success(_), _) if self.is_seeking => return Wish::Reattach,
            _ => {}
        }
        Wish::Stay
    }

    fn on_message(&mut self, session: &mut Session, message: &Message, body: &Body) {
        let metadata = body.metadata().expect("the checker has compared it with what was sent");
        let (id, messages) = (message.message_id, metadata.message_count());
        if id == MessageId::NONE {
            probe::reached("client: passes over padding");
            return self.refund(session, messages);
        }
        let unacked = message.ack_set.first().map_or((1 << messages) - 1, |&bits| bits as u64);
        if session.links.kind.is_go() || session.links.kind == Kind::Cpp {
            // It gives back a permit for each message of a batch, even one that was acked already.
            self.refund(session, messages - unacked.count_ones());
        }
        if self.is_ordered() && message.consumer_epoch.is_some_and(|epoch| epoch < self.epoch) {
            probe::reached("client: discards a delivery from before its rewind");
            return self.refund(session, unacked.count_ones());
        }
        self.chunk_dropped_below.take_if(|_| metadata.chunk.is_none_or(|chunk| chunk.index == 0));
        if let Some(chunk) = metadata.chunk.filter(|_| session.links.kind == Kind::Cpp) {
            let is_begun = if chunk.is_last() {
                self.begun_uuids.remove(chunk.uuid)
            } else {
                !self.begun_uuids.insert(chunk.uuid.into())
            };
            ensure!(
                !(is_begun && chunk.index == 0),
                NeverLost,
                "C++'s client still has the first chunk of {id:?}, and would drop the message"
            );
        }
        if is_early_chunk(&metadata) {
            return self.on_early_chunk(session, id);
        }
        if let Some(acked) = self.chunk_dropped_below.take() {
            ensure!(
                (id.ledger, id.entry) <= acked,
                NeverLost,
                "Java's client would throw away a chunk of {id:?}, since it has acked {acked:?}"
            );
        }
        let held = Held { id, messages, unacked, publish_time: metadata.publish_time };
        self.queue.push_back(held);
        if !self.plan.is_forgetful {
            self.start = MessageId::new(id.ledger, id.entry);
        }
        self.reached = self.reached.max(position_of(id.ledger, id.entry));
        if self.bookmark.is_none() || session.dice.chance(0.1) {
            self.bookmark = Some(held);
        }
        if self.is_winding_down {
            self.work(session);
        }
    }

    /// Clients give its permit back at once, and ack it if the rest is long in coming.
    fn on_early_chunk(&mut self, session: &mut Session, id: MessageId) {
        if session.links.kind == Kind::Java && (id.ledger, id.entry) <= self.acked_through {
            self.chunk_dropped_below = Some(self.acked_through);
        }
        if self.plan.subscription.is_some() && session.dice.chance(self.plan.client_quirks.skip) {
            let ids = vec![AckId::new(id.ledger, id.entry)];
            session.send(Ack { consumer_id: session.id, ids, ..Default::default() });
        }
        self.refund(session, 1);
    }

    pub(super) fn tick(&mut self, session: &mut Session) -> Wish {
        let (client_quirks, consumer_id) = (self.plan.client_quirks, session.id);
        if self.is_seeking {
            return Wish::Stay;
        }
        if session.dice.chance(client_quirks.work) {
            self.work(session);
        }
        if session.dice.chance(client_quirks.redeliver)
            || (self.is_winding_down && !self.neglected.is_empty())
        {
            self.ask_again(session);
        }
        if session.dice.chance(client_quirks.last_message_id) {
            let request_id = session.request_id();
            session.send(GetLastMessageId { consumer_id, request_id });
        }
        if let Some(old) = self
            .bookmark
            .filter(|_| self.plan.subscription.is_some() && session.dice.chance(client_quirks.stale_ack))
        {
            probe::reached("client: acks an old delivery");
            let (ids, request_id) = (vec![Held { unacked: 0, ..old }.ack_id()], Some(session.request_id()));
            session.send(Ack { consumer_id, ids, request_id, ..Default::default() });
        }
        if let Some(bookmark) = self.bookmark.filter(|_| session.dice.chance(client_quirks.seek)) {
            self.seek(session, bookmark);
        } else if self.plan.may_unsubscribe && session.dice.chance(client_quirks.seek / 2.0) {
            let (request_id, force) = (session.request_id(), session.dice.chance(0.5));
            session.send(Unsubscribe { consumer_id, request_id, force });
            self.is_seeking = true;
        }
        if session.dice.chance(client_quirks.restlessness) { Wish::Reattach } else { Wish::Stay }
    }

    /// Takes what is queued, and acks most of it in one command.
    fn work(&mut self, session: &mut Session) {
        let client_quirks = self.plan.client_quirks;
        let is_reader = self.plan.subscription.is_none();
        let is_cumulative = is_reader || (self.is_ordered() && session.dice.chance(client_quirks.cumulative));
        let mut ids = Vec::new();
        let mut permits = 0;
        while let Some(mut held) = self.queue.pop_front() {
            permits += held.unacked.count_ones();
            if is_reader || !session.dice.chance(client_quirks.skip) {
                held.unacked &=
                    if session.dice.chance(client_quirks.partial) { session.dice.any() } else { 0 };
                ids.push(held.ack_id());
            }
            if held.unacked != 0 && !is_reader {
                self.neglected.push(held);
            }
        }
        if is_cumulative {
            ids.drain(..ids.len().saturating_sub(1));
            // A part of a single message is none of it, so its chunks may rightly come again.
            let acked = ids.first().filter(|id| id.batch_size != Some(1));
            self.acked_through = acked.map_or(self.acked_through, |id| (id.ledger, id.entry));
        }
        if !ids.is_empty() {
            let ack_type = if is_cumulative { AckType::Cumulative } else { AckType::Individual }.into();
            let request_id =
                (!is_reader && session.dice.chance(client_quirks.receipt)).then(|| session.request_id());
            session.send(Ack { consumer_id: session.id, ack_type, ids, request_id, ..Default::default() });
        }
        self.refund(session, permits);
    }

    fn refund(&mut self, session: &mut Session, permits: u32) {
        self.permits_owed += permits;
        if self.permits_owed > 0 && (self.is_winding_down || self.permits_owed >= self.plan.queue_size / 2) {
            session.send(Flow { consumer_id: session.id, permits: std::mem::take(&mut self.permits_owed) });
        }
    }

    fn ask_again(&mut self, session: &mut Session) {
        let consumer_id = session.id;
        let ids: Vec<_> = self.neglected.drain(..).map(|held| held.id).collect();
        if self.is_ordered() && self.plan.subscription.is_some() {
            self.epoch += 1;
            self.acked_through = (-1, -1);
            session.send(Redeliver { consumer_id, ids: Vec::new(), consumer_epoch: Some(self.epoch) });
            let dropped = self.queue.drain(..).map(|held| held.unacked.count_ones()).sum();
            self.refund(session, dropped);
        } else if !ids.is_empty() {
            session.send(Redeliver { consumer_id, ids, consumer_epoch: None });
        }
    }

    /// The broker answers by closing the consumer, which then attaches again.
    fn seek(&mut self, session: &mut Session, Held { id, publish_time, messages, .. }: Held) {
        let by_time = self.plan.may_seek_by_time && session.dice.chance(0.5);
        let request_id = session.request_id();
        session.send(Seek {
            consumer_id: session.id,
            request_id,
            message_id: (!by_time).then(|| AckId::new(id.ledger, id.entry)),
            publish_time: by_time.then_some(publish_time),
        });
        (self.is_seeking, self.start, self.reached) = (true, MessageId::new(id.ledger, id.entry), None);
        if self.plan.subscription.is_none() && messages == 1 {
            (self.unconfirmed_seek, self.reached) = (Some(request_id), position_of(id.ledger, id.entry));
        }
    }

    /// The answer to a seek may follow the broker's close.
    pub(super) fn on_success(&mut self, request_id: u64) {
        if self.unconfirmed_seek.take_if(|seek| *seek == request_id).is_some() {
            self.reached = None;
        }
    }
}

impl Held {
    fn ack_id(&self) -> AckId {
        let whole = AckId::new(self.id.ledger, self.id.entry);
        match self.unacked {
            0 => whole,
            unacked => {
                AckId { ack_set: vec![unacked as i64], batch_size: Some(self.messages as i32), ..whole }
            }
        }
    }
}
