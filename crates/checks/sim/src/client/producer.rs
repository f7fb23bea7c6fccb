//! A producer. It keeps every send until its receipt, and repeats them all each time it attaches.
//!
//! Its application may number its messages in any way, publish the very same bytes again, forward other
//! producers' messages, start again, or run as two instances that take turns under one name.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Time;
use message::{Body, Chunk, Metadata};
use pulsar_wire::{AccessMode, Command, ErrorResponse, Frame, SendMessage, ServerError};

use super::{Kind, Session, Wish};
use crate::check::{Label, SenderId, Serial, Shape, ensure, is_early_chunk, violated};
use crate::clock::START;
use crate::env::Env;

const KEYS: u8 = 4;

/// Where sequence ids come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbering {
    /// The client counts on from what the broker says.
    Counted,
    /// It counts from zero at every start.
    FromZero,
    Clock,
    /// Any number up to this one.
    Random(u64),
}

#[derive(Clone, Debug)]
pub struct ProducerPlan {
    pub topic: usize,
    /// `None` leaves the choice to the broker.
    pub name: Option<String>,
    pub numbering: Numbering,
    pub shape: Option<Shape>,
    /// The names under which it forwards messages, and whether those are marked as replicated.
    pub origins: Vec<(String, bool)>,
    pub access: AccessMode,
    pub entries: u32,
    /// The chance of a burst at each tick, and its greatest size.
    pub eagerness: f64,
    pub burst_max: u64,
    pub batch_max: u32,
    pub payload_bytes_max: u64,
    pub pending_max: usize,
    /// After this long, all that is pending fails and is never sent again.
    pub send_timeout: Option<Duration>,
    /// The chance that a send is damaged on its way.
    pub damage: f64,
    pub restlessness: f64,
    /// By how many milliseconds its clock is wrong.
    pub clock_error: i64,
    /// The chance that a message asks to be delivered later.
    pub delay: f64,
    /// The chance that a sequence id is taken now and sent later, unless the client is Java's.
    pub disorder: f64,
    /// Whether a producer of Go's takes up the broker's count at each reconnection, as C++'s does until it has a last number.
    pub recounts: bool,
    /// The chance that a message is sent in chunks.
    pub chunking: f64,
    /// The chance that a new message has the very bytes of the one before it.
    pub repetition: f64,
    /// The chance, at each tick, that its application starts again.
    pub amnesia: f64,
    /// The chance, at each tick, that it loses its connection and another instance takes its name.
    pub rivalry: f64,
    /// Whether that may happen while it has sends to repeat, which are then older than what precedes them.
    pub is_interrupted: bool,
}

#[derive(Clone)]
struct Pending {
    send: SendMessage,
    body: Body,
    since: Time,
    times_forgotten: u32,
}

/// What all the chunks of a message have in common.
#[derive(Clone, Copy)]
struct Draft {
    send: SendMessage,
    chunks: u32,
    /// That of its first chunk.
    serial: Serial,
    key: u8,
    /// Whether it claims to be larger than its chunks.
    overstates: bool,
    /// An index into the plan's origins.
    origin: Option<usize>,
    millis: u64,
    deliver_at: Option<i64>,
}

/// One run of the application.
#[derive(Default)]
struct Instance {
    /// Given when it first attaches.
    sender: Option<SenderId>,
    name: Option<String>,
    attachments: u64,
    /// What its last attach called its schema. A resend keeps the version that it was composed with.
    schema_version: bytes::Bytes,
    topic_epoch: Option<u64>,
    /// An epoch that it was told although it is shared, and repeats.
    shared_epoch: Option<u64>,
    next_sequence_id: u64,
    /// Whether it has had a receipt, or has been told a number other than -1.
    has_last_number: bool,
    overtaken_ids: Vec<u64>,
    next_serial: Serial,
    /// Chunks that other messages may pass, as when several threads send, each with its index.
    unsent_chunks: VecDeque<(Draft, u32)>,
    pending: VecDeque<Pending>,
    /// The last message, if it may be published again.
    latest: Option<Pending>,
}

pub struct Producer {
    plan: ProducerPlan,
    instance: Instance,
    /// An instance with the same name, which is only paused.
    namesake: Option<Instance>,
    has_asked_for_exclusive: bool,
    /// Its topic is terminated. It tries again all the same, which must be in vain.
    is_turned_away: bool,
    /// How many sends have timed out on this attachment, and may still get their receipts.
    expired: usize,
}

impl Producer {
    pub fn new(plan: ProducerPlan) -> Self {
        Self {
            instance: Instance { name: plan.name.clone(), ..Instance::default() },
            plan,
            namesake: None,
            has_asked_for_exclusive: false,
            is_turned_away: false,
            expired: 0,
        }
    }

    /// It gives up exclusive access, so that the others can finish too.
    pub fn wind_down(&mut self) {
        let plan = &mut self.plan;
        (plan.entries, plan.eagerness, plan.send_timeout) = (1, 1.0, None);
        (plan.damage, plan.restlessness, plan.amnesia, plan.rivalry) = (0.0, 0.0, 0.0, 0.0);
        if std::mem::replace(&mut plan.access, AccessMode::Shared) != AccessMode::Shared {
            self.start_again();
        }
    }

    fn new_instance(&self) -> Instance {
        Instance { name: self.plan.name.clone(), ..Instance::default() }
    }

    /// The new instance may begin with the bytes that the old one ended with.
    fn start_again(&mut self) {
        let may_repeat = self.plan.name.is_some() && self.instance.topic_epoch.is_none();
        let latest = self.instance.latest.take().filter(|_| may_repeat);
        self.instance = Instance { latest, ..self.new_instance() };
    }

    fn give_way(&mut self) {
        let next = self.namesake.take().unwrap_or_else(|| self.new_instance());
        if !next.pending.is_empty() {
            probe::reached("client: a replaced producer comes back with sends to repeat");
        }
        self.namesake = Some(std::mem::replace(&mut self.instance, next));
    }

    /// When the oldest send left that has no receipt.
    pub fn waits_since(&self) -> Option<Time> {
        self.instance.pending.front().map(|oldest| oldest.since)
    }

    pub fn unfinished(&self) -> Option<String> {
        match self.instance.pending.front() {
            _ if self.is_turned_away => None,
            Some(oldest) => Some(format!("has no receipt for {}", oldest.send.sequence_id)),
            None => (self.plan.entries > 0).then(|| "cannot publish".into()),
        }
    }

    pub fn request(&mut self, kind: Kind, producer_id: u64, request_id: u64, topic: String) -> Command {
        let epoch = if kind.counts_reconnections() { self.instance.attachments } else { 0 };
        self.instance.attachments += 1;
        self.has_asked_for_exclusive = self.plan.access != AccessMode::Shared;
        let request = pulsar_wire::Producer {
            topic,
            producer_id,
            request_id,
            producer_name: self.instance.name.clone(),
            user_provided_name: Some(self.plan.name.is_some()),
            epoch,
            access_mode: self.plan.access.into(),
            topic_epoch: self.instance.topic_epoch.or(self.instance.shared_epoch),
            schema: self.plan.shape.map(Shape::schema),
            ..Default::default()
        };
        request.into()
    }

    /// Once exclusive access is lost, the application makes a new producer.
    pub fn on_refused(&mut self, env: &mut Env, refusal: &ErrorResponse) {
        self.is_turned_away = refusal.error() == ServerError::TopicTerminated;
        ensure!(
            !self.is_turned_away || env.checker.may_be_terminated(self.plan.topic),
            RightAnswer,
            "{refusal:?} is not true"
        );
        if refusal.error() == ServerError::ProducerBlockedByQuota {
            probe::reached("client: a producer is held back by a backlog");
        }
        if refusal.error() == ServerError::ProducerFenced {
            ensure!(self.has_asked_for_exclusive, RightAnswer, "a producer is refused for good: {refusal:?}");
            if self.instance.topic_epoch.is_some() {
                probe::reached("client: an exclusive producer is fenced");
            }
            self.start_again();
        }
    }

    pub(super) fn on_attached(&mut self, session: &mut Session, answer: &Command) -> Wish {
        let Command::ProducerSuccess(success) = answer else {
            violated!(RightAnswer, "a producer is let in with {answer:?}")
        };
        // A replicated chunk is never answered, so somebody must skip it at its origin.
        let is_stuck =
            |sent: &Pending| sent.body.metadata().is_ok_and(|it| it.is_replicated && it.chunk.is_some());
        if self.instance.pending.front().is_some_and(is_stuck) && session.dice.chance(0.5) {
            self.fail_pending(session.env);
        }
        let (kind, instance) = (session.links.kind, &mut self.instance);
        instance.name.get_or_insert_with(|| success.producer_name.clone());
        let is_shared = kind == Kind::Cpp && !self.has_asked_for_exclusive;
        *(if is_shared { &mut instance.shared_epoch } else { &mut instance.topic_epoch }) =
            success.topic_epoch;
        // It leaves out any token that follows the version, so that its resends are not known by that.
        instance.schema_version = success.schema_version.slice(..self.plan.shape.map_or(0, |_| 8));
        self.is_turned_away = false;
        self.expired = 0;
        let counts_on = self.plan.numbering == Numbering::Counted && kind != Kind::PulsarRs;
        let next_sequence_id = if counts_on { success.last_sequence_id.wrapping_add(1) as u64 } else { 0 };
        if instance.sender.is_none() {
            // Under a chosen name, nothing tells such a resend from a new run's message with the same payload.
            let may_be_doubled = kind == Kind::PulsarRs && self.plan.name.is_some();
            instance.sender = Some(session.env.checker.add_sender(
                self.plan.topic,
                session.id,
                self.plan.shape,
                may_be_doubled,
            ));
            instance.next_sequence_id = next_sequence_id;
            if next_sequence_id > 0 {
                probe::reached("client: a new producer counts on from its namesake");
            }
        } else if (self.plan.recounts && kind.is_go())
            || (kind == Kind::Cpp && counts_on && !instance.has_last_number)
        {
            probe::reached("client: counts on from the broker's number, over what it is about to resend");
            instance.next_sequence_id = next_sequence_id;
        }
        instance.has_last_number |= success.last_sequence_id != -1;
        self.transmit(session, 0);
        Wish::Stay
    }

    pub(super) fn tick(&mut self, session: &mut Session) -> Wish {
        let holds_too_much = self.instance.topic_epoch.is_some() && self.plan.access == AccessMode::Shared;
        if self.instance.sender.is_none() || holds_too_much || session.dice.chance(self.plan.amnesia) {
            self.start_again();
            return Wish::Reattach;
        }
        let may_give_way = self.plan.is_interrupted || self.instance.pending.is_empty();
        if may_give_way && session.dice.chance(self.plan.rivalry) {
            self.give_way();
            return Wish::Disconnect;
        }
        if session.dice.chance(self.plan.eagerness) {
            let first = self.instance.pending.len();
            let room = self.plan.pending_max.saturating_sub(first);
            let burst =
                session.dice.scale(1..=self.plan.burst_max).min(room as u64).min(self.plan.entries.into());
            (0..burst).for_each(|_| self.compose(session));
            self.transmit(session, first);
        }
        if !session.dice.chance(self.plan.restlessness) {
            Wish::Stay
        } else if self.instance.pending.is_empty() || session.links.kind.resends_after_closing() {
            Wish::Reattach
        } else {
            Wish::Disconnect
        }
    }

    pub fn expire(&mut self, env: &mut Env) {
        let instance = &mut self.instance;
        let (Some(oldest), Some(timeout)) = (instance.pending.front(), self.plan.send_timeout) else {
            return;
        };
        if oldest.since + timeout <= env.now() {
            probe::reached("client: sends time out");
            self.fail_pending(env);
        }
    }

    fn fail_pending(&mut self, env: &mut Env) {
        let instance = &mut self.instance;
        instance.unsent_chunks.clear();
        self.expired += instance.pending.drain(..).len();
        let sender = instance.sender.expect("it sends only once it has attached");
        env.checker.on_abandon(self.plan.topic, sender, instance.next_serial);
    }

    fn compose(&mut self, session: &mut Session) {
        self.plan.entries -= 1;
        let is_pulsar_rs = session.links.kind == Kind::PulsarRs;
        if !is_pulsar_rs && session.dice.chance(self.plan.repetition) && self.repeat(session) {
            return;
        }
        let is_chunked = !is_pulsar_rs && session.dice.chance(self.plan.chunking);
        let chunks = if is_chunked { session.dice.within(2..=4) } else { 1 };
        let batch_size =
            (self.plan.batch_max > 1 && chunks == 1).then(|| session.dice.within(1..=self.plan.batch_max));
        let (sequence_id, highest_sequence_id) = self.number(session, batch_size);
        let (producer_id, num_messages) = (session.id, batch_size.map(|size| size as i32));
        let send = SendMessage {
            producer_id,
            sequence_id,
            highest_sequence_id,
            num_messages,
            is_chunk: chunks > 1,
            ..Default::default()
        };
        let (dice, millis, origins) = (&mut session.dice, wall_millis(session.env), self.plan.origins.len());
        let draft = Draft {
            send,
            chunks,
            serial: self.instance.next_serial,
            key: dice.within(0..=KEYS - 1),
            origin: (origins > 0 && !is_pulsar_rs).then(|| dice.index(origins)),
            overstates: chunks > 1 && dice.chance(0.03),
            millis,
            deliver_at: dice.chance(self.plan.delay).then(|| (millis + dice.scale(1..=2_000)) as i64),
        };
        self.enqueue(session, (draft, 0));
        self.instance.unsent_chunks.extend((1..chunks).map(|index| (draft, index)));
        // Go's client has one thread that sends.
        while (session.links.kind.is_go() || session.dice.chance(0.8))
            && let Some(chunk) = self.instance.unsent_chunks.pop_front()
        {
            self.enqueue(session, chunk);
        }
    }

    /// Publishes the last message again, as a new one. False if there is none.
    fn repeat(&mut self, session: &mut Session) -> bool {
        let Some(latest) = self.instance.latest.clone() else { return false };
        probe::reached("client: a new message has the bytes of an earlier one");
        let label = Label::of(&latest.body.bytes).expect("every send has a label");
        let checker = &mut session.env.checker;
        checker.on_repeat(&label);
        if Some(label.sender) != self.instance.sender {
            checker.on_abandon(label.topic, label.sender, label.serial);
        }
        let times_forgotten = checker.times_forgotten_by_owner(self.plan.topic);
        self.instance.pending.push_back(Pending { since: session.env.now(), times_forgotten, ..latest });
        true
    }

    fn enqueue(&mut self, session: &mut Session, (draft, index): (Draft, u32)) {
        let Session { dice, env, .. } = session;
        let instance = &mut self.instance;
        let Draft { send, chunks: count, deliver_at, .. } = draft;
        let sender = instance.sender.expect("it has attached");
        let origin = draft.origin.map(|origin| &self.plan.origins[origin]);
        let producer_name = origin.map(|(name, _)| name).or(instance.name.as_ref()).expect("it has attached");
        let (key, uuid) = ([draft.key], format!("{producer_name}-{}", send.sequence_id));
        let metadata = Metadata {
            producer_name,
            is_replicated: origin.is_some_and(|&(_, is_replicated)| is_replicated),
            sequence_id: send.sequence_id,
            highest_sequence_id: send.highest_sequence_id,
            publish_time: draft.millis.saturating_add_signed(self.plan.clock_error),
            deliver_at,
            batch_size: send.num_messages.map(|size| size as u32),
            partition_key: Some(&key),
            schema_version: &instance.schema_version,
            chunk: (count > 1).then_some(Chunk { uuid: uuid.as_bytes(), index, count }),
            chunked_bytes: if count > 1 { draft.claimed_bytes(sender) } else { 0 },
            uncompressed_size: if count > 1 {
                (u32::from(sender) + 1) << 16 | u32::from(draft.serial)
            } else {
                0
            },
            ..Default::default()
        };
        let length = dice.scale(1..=self.plan.payload_bytes_max) as usize;
        let label = Label::new(self.plan.topic, sender, instance.next_serial, instance.topic_epoch);
        let payload = lay_out(label.before(&dice.bytes(length)), metadata.batch_size);
        instance.next_serial += 1;
        let body = Body::compose(&metadata, &payload);
        let times_forgotten = match index {
            0 => env.checker.times_forgotten(self.plan.topic),
            _ => env.checker.times_forgotten_by_owner(self.plan.topic),
        };
        let pending = Pending { send, body, since: env.now(), times_forgotten };
        instance.latest = (count == 1).then(|| pending.clone());
        instance.pending.push_back(pending);
    }

    /// The sequence id of an entry, and its highest. Only Java tells the highest. Go and C++ take ids on
    /// other threads than the one that sends.
    fn number(&mut self, session: &mut Session, batch_size: Option<u32>) -> (u64, u64) {
        let (kind, instance) = (session.links.kind, &mut self.instance);
        match self.plan.numbering {
            _ if kind == Kind::PulsarRs => {}
            Numbering::Counted | Numbering::FromZero => {}
            Numbering::Clock => instance.next_sequence_id = wall_millis(session.env),
            Numbering::Random(highest) => instance.next_sequence_id = session.dice.within(0..=highest),
        }
        while !matches!(kind, Kind::Java | Kind::PulsarRs) && session.dice.chance(self.plan.disorder) {
            instance.overtaken_ids.push(instance.next_sequence_id);
            instance.next_sequence_id += 1;
        }
        if !instance.overtaken_ids.is_empty() && session.dice.chance(0.4) {
            return (instance.overtaken_ids.swap_remove(session.dice.index(instance.overtaken_ids.len())), 0);
        }
        let first = instance.next_sequence_id;
        instance.next_sequence_id += u64::from(batch_size.unwrap_or(1));
        (first, batch_size.filter(|_| kind == Kind::Java).map_or(0, |_| instance.next_sequence_id - 1))
    }

    fn transmit(&mut self, session: &mut Session, first: usize) {
        for Pending { send, body, .. } in self.instance.pending.range_mut(first..) {
            if session.links.kind == Kind::PulsarRs {
                *body = restamped(body, wall_millis(session.env));
            }
            if session.dice.chance(self.plan.damage) {
                probe::reached("fault: send damaged in transit");
                session.send(Command::DamagedSend(*send));
            } else {
                session.send(Frame { command: Command::Send(*send), body: Some(body.clone()) });
            }
        }
    }

    pub(super) fn on_command(&mut self, session: &mut Session, command: &Command) -> Wish {
        if matches!(command, Command::SendReceipt(_)) && self.expired > 0 {
            self.expired -= 1;
            return Wish::Stay;
        }
        let Some(oldest) = self.instance.pending.front().map(|oldest| oldest.send) else { return Wish::Stay };
        match command {
            Command::SendReceipt(receipt) => {
                ensure!(
                    (receipt.sequence_id, receipt.highest_sequence_id)
                        == (oldest.sequence_id, oldest.highest_sequence_id),
                    Order,
                    "{receipt:?} comes while {} has no receipt",
                    oldest.sequence_id
                );
                self.instance.has_last_number = true;
                let sent = self.instance.pending.pop_front().expect("it is the oldest");
                session.env.checker.on_receipt_heard(
                    self.plan.topic,
                    receipt.message_id,
                    &sent.body,
                    sent.times_forgotten,
                );
            }
            Command::SendError(error) if error.error() == ServerError::Checksum => self.transmit(session, 0),
            // Java's client fails the chunk at once. The others resend it until it times out.
            Command::SendError(error) if error.message.contains("chunk") && self.expired == 0 => {
                let pending = &mut self.instance.pending;
                let mut refused = pending.pop_front().expect("it is the oldest");
                // Go's client has had no receipts for the message's other chunks.
                while session.links.kind.is_go()
                    && refused.body.metadata().is_ok_and(|it| is_early_chunk(&it))
                {
                    refused = pending.pop_front().expect("it queues all of a message's chunks at once");
                }
                let label = Label::of(&refused.body.bytes).expect("every send has a label");
                session.env.checker.on_chunk_refused(self.plan.topic, &refused.body);
                session.env.checker.on_abandon(self.plan.topic, label.sender, label.serial + 1);
                return Wish::Reattach;
            }
            Command::SendError(_) => return Wish::Reattach,
            _ => {}
        }
        Wish::Stay
    }
}

impl Draft {
    /// An honest size is below that of any two chunks, and differs from that of most namesakes.
    fn claimed_bytes(&self, sender: SenderId) -> u32 {
        let size = 1 + (u32::from(sender) * 17 + u32::from(self.serial)) % 61;
        if self.overstates { size + (1 << 20) } else { size }
    }
}

fn wall_millis(env: &Env) -> u64 {
    START.0 + env.now().0 / 1000
}

fn restamped(body: &Body, publish_time: u64) -> Body {
    let metadata = body.metadata().expect("it was composed here");
    Body::compose(&Metadata { publish_time, ..metadata }, body.payload().expect("it was composed here"))
}

/// A batch has the payload as its first message, and the others are empty.
fn lay_out(payload: Vec<u8>, batch_size: Option<u32>) -> Vec<u8> {
    let Some(size) = batch_size else { return payload };
    let mut batch = Vec::new();
    message::append_to_batch(&payload, &mut batch);
    (1..size).for_each(|_| message::append_to_batch(&[], &mut batch));
    batch
}
