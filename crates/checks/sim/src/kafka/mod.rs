//! Kafka's clients, beside a seed's usual ones.
//!
//! Idempotent producers write one topic, whose last partition is quiet. Groups read it, while their members come and go
//! and their admins delete and reset offsets. An [`Audit`] holds what each is told against the promises, together with
//! what an [`Inspector`] sees of the groups' holds.

mod admin;
mod audit;
mod codes;
mod coordinator;
mod inspector;
mod line;
mod member;
mod offsets;
mod producer;
mod reader;
mod records;

use std::time::Duration;

use bytes::Bytes;
use ledger::{ClusterSettings, Level, Time};
use message::Metadata;
use metadata_core::{MemoryStore, catalogue};
use topics::TopicTuning;
use topics::admin::{Outcome, RequestId};
use topics::groups::SUBSCRIPTION_PREFIX;

use self::admin::Admin;
use self::audit::{Audit, Phase};
use self::inspector::Inspector;
pub use self::inspector::is_inspection;
use self::line::{Goal, Line};
use self::member::Member;
use self::producer::Producer;
use self::reader::Reader;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::network::Socket;
use crate::outage::Outage;
use crate::scenario::{NAMESPACE, Scenario};
use crate::world::World;

/// The number of the first one's host.
pub const FIRST_KAFKA: usize = 3_000;
const TOPIC: &str = "kafka-scans";
const PRODUCERS: usize = 2;
const GROUPS: usize = 2;

/// Whether an entry has come by Kafka's protocol, and so is none of the usual checker's business.
pub fn is_from_kafka(entry: &Bytes) -> bool {
    Metadata::of_body(entry).is_ok_and(|metadata| metadata.series().is_some())
}

/// What runs on one host.
enum Client {
    /// One for each partition.
    Producer(Vec<Producer>),
    Member(Box<Member>),
    Admin(Box<Admin>),
    Inspector,
}

pub struct KafkaClients {
    dice: Dice,
    /// Zero for a plain topic, which the first request creates.
    partitions: u32,
    /// Whether nothing is produced until the first group holds the topic.
    waits_for_hold: bool,
    /// Until when the producers go on after the groups have wound down.
    produces_until: Time,
    audit: Audit,
    inspector: Inspector,
    clients: Vec<Client>,
}

impl KafkaClients {
    /// Adds them to a scenario, unless that loses disks or topics on purpose or is a drill.
    pub fn draw(scenario: &mut Scenario, mut dice: Dice) -> Option<Self> {
        if scenario.drill.is_some()
            || scenario.is_doomed
            || scenario.has_turnover
            || scenario.script.is_some()
        {
            return None;
        }
        scenario.level = Level::NEWEST;
        scenario.settings = ClusterSettings { shards: dice.pick(&[1, 4, 4, 8]), ..scenario.settings };
        scenario.brokers = scenario.brokers.max(2);
        scenario.duration = scenario.duration.max(Duration::from_secs(8));
        scenario.tuning.topics.producer_memory_seconds = TopicTuning::default().producer_memory_seconds;

        // Without etcd a lane asks a plain topic's owner about it, and simulated brokers relay nothing.
        let partitions = dice.pick(&[0, 2, 3, 4][usize::from(scenario.outage == Some(Outage::Metadata))..]);
        let (audit, mut clients) = (Audit::new(scenario, partitions, GROUPS), vec![Client::Inspector]);
        let next_host = |clients: &[Client]| Host::Client(FIRST_KAFKA + clients.len());
        for number in 0..PRODUCERS {
            let host = next_host(&clients);
            clients.push(Client::Producer(Vec::from_iter((0..audit.partitions.len()).map(|index| {
                Producer::new(number, index, Line::new(host, Goal::Leader(index), scenario, dice.fork()))
            }))));
        }
        for (group, offsets) in audit.groups.iter().enumerate() {
            let goal = Goal::Coordinator(offsets.group.clone());
            let line = Line::new(next_host(&clients), goal.clone(), scenario, dice.fork());
            clients.push(Client::Admin(Admin::new(group, line).into()));
            for _ in 0..dice.within(1..=3) {
                let host = next_host(&clients);
                let readers = Vec::from_iter((0..audit.partitions.len()).map(|index| {
                    Reader::new(group, index, Line::new(host, Goal::Leader(index), scenario, dice.fork()))
                }));
                let line = Line::new(host, goal.clone(), scenario, dice.fork());
                clients.push(Client::Member(Member::new(group, &host.name(), line, readers).into()));
            }
        }
        let waits_for_hold = dice.chance(0.3);
        Some(Self {
            dice,
            partitions,
            waits_for_hold,
            produces_until: Time(0),
            audit,
            inspector: Inspector::default(),
            clients,
        })
    }

    pub fn create_topic(&self, store: &MemoryStore) {
        if self.partitions > 0 {
            let path = format!("{NAMESPACE}/{TOPIC}");
            let created =
                metadata_core::without_waiting(catalogue::topics::create(store, &path, self.partitions));
            assert!(created.is_ok(), "the catalogue is new");
        }
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.clients.len()).map(|number| Host::Client(FIRST_KAFKA + number))
    }

    /// The names of the subscriptions that are the groups' holds.
    pub fn subscriptions(&self) -> impl Iterator<Item = String> {
        self.audit.groups.iter().map(|offsets| format!("{SUBSCRIPTION_PREFIX}{}", offsets.group))
    }

    /// Returns whether the host is the inspector's.
    fn tick(&mut self, env: &mut Env, host: Host) -> bool {
        let audit = &mut self.audit;
        audit.note_losses(env);
        audit.advance(env.now());
        let pause = if audit.phase == Phase::Busy { 1..=60 } else { 100..=300 };
        env.agenda.after(self.dice.millis(pause), Event::Wake(Address { host, port: 0 }));
        match &mut self.clients[host.number() - FIRST_KAFKA] {
            Client::Producer(producers) => {
                self.waits_for_hold = self.waits_for_hold && audit.groups[0].holds_since(0).is_none();
                let is_busy = audit.phase == Phase::Busy || env.now() < self.produces_until;
                let (may_send, count) = (is_busy && !self.waits_for_hold, producers.len());
                for (index, producer) in producers.iter_mut().enumerate() {
                    let eagerness = if index > 0 && index + 1 == count { 0.001 } else { 0.3 / count as f64 };
                    producer.tick(env, if may_send { eagerness } else { 0.0 }, &mut audit.partitions[index]);
                }
            }
            Client::Member(member) => member.tick(env, audit),
            Client::Admin(admin) => admin.tick(env, audit),
            Client::Inspector => return true,
        }
        false
    }

    pub fn on_arrival(&mut self, env: &mut Env, host: Host, socket: Socket) {
        self.audit.note_losses(env);
        match &mut self.clients[host.number() - FIRST_KAFKA] {
            Client::Producer(producers) => {
                for (producer, records) in producers.iter_mut().zip(&mut self.audit.partitions) {
                    producer.on_arrival(env, socket, records);
                }
            }
            Client::Member(member) => member.on_arrival(env, socket, &mut self.audit),
            Client::Admin(admin) => admin.on_arrival(env, socket, &mut self.audit),
            Client::Inspector => unreachable!("it has no connection"),
        }
    }

    pub fn on_inspected(&mut self, env: &Env, id: RequestId, outcome: Outcome) {
        self.audit.note_losses(env);
        self.inspector.on_outcome(id, outcome, &mut self.audit, env.now());
    }

    /// No more is produced. The holds must settle, and then the members read to the end.
    pub fn wind_down(&mut self, now: Time) {
        self.audit.enter(Phase::Settling, now);
    }

    /// Has more produced, which the members read and commit without ever going back.
    pub fn produce_until(&mut self, time: Time) {
        self.produces_until = time;
    }

    pub fn unfinished(&self) -> Option<String> {
        self.audit.unfinished().or_else(|| {
            self.clients.iter().find_map(|client| match client {
                Client::Producer(producers) => producers.iter().find_map(Producer::unfinished),
                _ => None,
            })
        })
    }
}

impl World {
    pub fn tick_kafka(&mut self, host: Host) {
        let kafka = self.kafka.as_mut().expect("it has hosts");
        if !kafka.tick(&mut self.env, host) {
            return;
        }
        let partition = kafka.dice.index(kafka.audit.partitions.len());
        for (number, broker) in self.brokers.iter_mut().enumerate() {
            if !self.paused.contains_key(&Host::Broker(number)) && kafka.dice.chance(0.5) {
                let (id, request) = kafka.inspector.ask(partition, &kafka.audit, self.env.now());
                broker.ask_lane(&mut self.env, id, request, self.scenario.settings.shards);
            }
        }
    }
}
