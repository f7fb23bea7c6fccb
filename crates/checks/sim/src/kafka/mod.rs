//! Kafka's clients, beside a seed's usual ones.
//!
//! Idempotent producers write one topic, and consumers in groups of their own read it, commit, and now and then go back.
//! An [`Audit`] holds what each is told against the promises.

mod audit;
mod consumer;
mod line;
mod producer;

use std::time::Duration;

use bytes::Bytes;
use ledger::{ClusterSettings, Level};
use message::Metadata;
use topics::TopicTuning;

use self::audit::Audit;
use self::consumer::Consumer;
use self::line::Line;
use self::producer::Producer;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::network::Socket;
use crate::scenario::Scenario;

/// The number of the first one's host.
pub const FIRST_KAFKA: usize = 3_000;
const TOPIC: &str = "kafka-scans";
const PRODUCERS: usize = 2;
const CONSUMERS: usize = 2;

/// Whether an entry has come by Kafka's protocol, and so is none of the usual checker's business.
pub fn is_from_kafka(entry: &Bytes) -> bool {
    Metadata::of_body(entry).is_ok_and(|metadata| metadata.series().is_some())
}

pub struct KafkaClients {
    dice: Dice,
    audit: Audit,
    producers: Vec<Producer>,
    consumers: Vec<Consumer>,
}

impl KafkaClients {
    /// Adds them to a scenario, unless that loses data on purpose or has a script of its own.
    pub fn draw(scenario: &mut Scenario, mut dice: Dice) -> Option<Self> {
        if scenario.drill.is_some()
            || scenario.is_doomed
            || scenario.has_turnover
            || scenario.restores_metadata()
        {
            return None;
        }
        scenario.level = Level::NEWEST;
        scenario.settings = ClusterSettings { shards: dice.pick(&[1, 4, 4, 8]), ..scenario.settings };
        scenario.brokers = scenario.brokers.max(2);
        scenario.duration = scenario.duration.max(Duration::from_secs(8));
        scenario.retention.take_if(|retention| retention.ttl_seconds.or(retention.backlog_bytes).is_some());
        scenario.tuning.topics.producer_memory_seconds = TopicTuning::default().producer_memory_seconds;

        let mut line = |number| Line::new(Host::Client(FIRST_KAFKA + number), scenario, dice.fork());
        let producers = (0..PRODUCERS).map(|number| Producer::new(number, line(number))).collect();
        let consumers =
            (0..CONSUMERS).map(|number| Consumer::new(number, line(PRODUCERS + number))).collect();
        Some(Self { dice, audit: Audit::default(), producers, consumers })
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        (0..PRODUCERS + CONSUMERS).map(|number| Host::Client(FIRST_KAFKA + number))
    }

    pub fn tick(&mut self, env: &mut Env, host: Host) {
        // Until a group has committed, nothing holds messages for it.
        let may_send = self.consumers.iter().all(Consumer::has_committed);
        match (host.number() - FIRST_KAFKA).checked_sub(PRODUCERS) {
            Some(number) => self.consumers[number].tick(env, &self.audit),
            None => {
                self.producers[host.number() - FIRST_KAFKA].tick(env, may_send && !self.audit.is_winding_down)
            }
        }
        let pause = if self.audit.is_winding_down { 100..=300 } else { 1..=60 };
        env.agenda.after(self.dice.millis(pause), Event::Wake(Address { host, port: 0 }));
    }

    pub fn on_arrival(&mut self, env: &mut Env, host: Host, socket: Socket) {
        match (host.number() - FIRST_KAFKA).checked_sub(PRODUCERS) {
            Some(number) => self.consumers[number].on_arrival(env, socket, &mut self.audit),
            None => self.producers[host.number() - FIRST_KAFKA].on_arrival(env, socket, &mut self.audit),
        }
    }

    /// No more is produced, and the consumers read to the end.
    pub fn wind_down(&mut self) {
        self.audit.is_winding_down = true;
    }

    pub fn unfinished(&self) -> Option<String> {
        let producer = self.producers.iter().find_map(Producer::unfinished);
        producer.or_else(|| self.consumers.iter().find_map(|consumer| consumer.unfinished(&self.audit)))
    }
}
