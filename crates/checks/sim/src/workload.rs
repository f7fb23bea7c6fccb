//! Who publishes and who consumes in a seed's world.

use ledger::Time;
use message::KEY_SLOTS;
use pulsar_wire::{AccessMode, HashRange, InitialPosition, KeySharedMeta, KeySharedMode, SubType};

use crate::check::Shape;
use crate::client::{
    Client, ClientQuirks, Consumer, ConsumerPlan, Kind, Numbering, Producer, ProducerPlan, Role, Temper,
};
use crate::dice::Dice;
use crate::env::Env;
use crate::growth::{STEADY_INTERVAL_MILLIS, STEADY_PRODUCERS};
use crate::host::{Address, Host};
use crate::scenario::Scenario;

const KINDS: [SubType; 4] = [SubType::Exclusive, SubType::Failover, SubType::Shared, SubType::KeyShared];
const CLIENTS: [Kind; 8] = [
    Kind::Java,
    Kind::Java,
    Kind::Go,
    Kind::NewerGo,
    Kind::Cpp,
    Kind::Unknown,
    Kind::Uncounting,
    Kind::PulsarRs,
];
const NUMBERINGS: [Numbering; 8] = [
    Numbering::Counted,
    Numbering::Counted,
    Numbering::Counted,
    Numbering::FromZero,
    Numbering::Clock,
    Numbering::Random(0),
    Numbering::Random(5),
    // Half of these are negative to a client. There is room to count through a batch.
    Numbering::Random(u64::MAX - 1_000),
];
const ACCESS_MODES: [AccessMode; 4] = [
    AccessMode::Shared,
    AccessMode::Exclusive,
    AccessMode::WaitForExclusive,
    AccessMode::ExclusiveWithFencing,
];
const KEY_MODES: [KeySharedMode; 3] =
    [KeySharedMode::AutoSplit, KeySharedMode::AutoSplit, KeySharedMode::Sticky];
/// By how many milliseconds a producer's clock may be wrong.
const CLOCK_ERRORS: [i64; 6] = [0, 0, -700, 700, -7_200_000, 7_200_000];
/// About how many times a client looks at its work while the faults last.
const TICKS: u64 = 80;

pub struct Workload {
    dice: Dice,
    handlers: u64,
    /// Whether consumers may bring a schema.
    has_schemas: bool,
}

impl Workload {
    pub fn new(dice: Dice) -> Self {
        Self { dice, handlers: 0, has_schemas: false }
    }

    pub fn populate(&mut self, env: &mut Env, scenario: &Scenario) -> Vec<Client> {
        self.has_schemas = scenario.has_schemas;
        let count = self.dice.within(1..=3);
        let mut clients: Vec<_> = (0..count).map(|number| self.client(number, env, scenario)).collect();
        for topic in 0..scenario.steady_topics().start {
            let begins_at = if scenario.has_turnover {
                scenario.duration.as_micros() as u64 * topic as u64 / 3
            } else {
                0
            };
            let (producers, is_contested) = (self.dice.pick(&[1, 1, 2, 3]), self.dice.chance(0.1));
            let plans: Vec<_> =
                (0..producers).map(|number| self.producer(topic, number, is_contested, scenario)).collect();
            let do_times_rise = producers == 1 && !plans[0].is_interrupted && !scenario.is_forgetful();
            let mut roles: Vec<_> =
                plans.into_iter().map(|plan| Role::Producer(Producer::new(plan))).collect();
            // The checker cannot tell where a seek among unordered times lands, if its first match may be trimmed.
            let may_seek_by_time = do_times_rise || scenario.retention.is_none();
            for number in 0..self.dice.pick(&[0, 1, 1, 2, 3]) {
                let mut plan = self.consumer_plan(topic, Some(format!("sub-{number}")), may_seek_by_time);
                plan.may_unsubscribe =
                    plan.starts_at == InitialPosition::Earliest && scenario.retention.is_none();
                roles.extend(self.consumers(&plan));
            }
            if scenario.evicts() {
                // It leaves a few old messages among many that are surely acked, and those must not count.
                let client_quirks = ClientQuirks { skip: 0.1, ..ClientQuirks::DILIGENT };
                let plan = self.consumer_plan(topic, Some("diligent".into()), false);
                roles.extend(self.consumers(&ConsumerPlan { client_quirks, ..plan }));
            }
            if self.dice.chance(0.5) || scenario.seekers.is_some() {
                let mut plan = self.consumer_plan(topic, None, false);
                if scenario.seekers.is_some() {
                    plan.client_quirks.seek = 0.2;
                }
                roles.push(Role::Consumer(Consumer::new(plan)));
            }
            for mut role in roles {
                let from = if self.dice.chance(0.2) {
                    self.dice.within(0..=scenario.duration.as_micros() as u64)
                } else {
                    0
                };
                let from = from.max(begins_at);
                let client = self.dice.index(count);
                if let (Role::Consumer(consumer), Kind::PulsarRs) = (&mut role, clients[client].kind())
                    && self.dice.chance(0.6)
                {
                    consumer.make_forgetful();
                }
                clients[client].add(self.next_id(), scenario.topics[topic].clone(), role, Time(from));
            }
        }
        clients
    }

    /// A drill's steady load: producers that each send one entry at every tick, until they wind down.
    pub fn steady_client(
        &mut self,
        number: usize,
        payload_bytes_max: u64,
        pending_max: usize,
        env: &mut Env,
        scenario: &Scenario,
    ) -> Client {
        let mut client = self.client(number, env, scenario);
        client.set_tick_millis(STEADY_INTERVAL_MILLIS);
        for (topic, producers) in scenario.steady_topics().zip(STEADY_PRODUCERS) {
            for number in 0..producers {
                let producer = Producer::new(ProducerPlan {
                    entries: u32::MAX,
                    eagerness: 1.0,
                    burst_max: 1,
                    payload_bytes_max,
                    pending_max,
                    send_timeout: None,
                    damage: 0.0,
                    restlessness: 0.0,
                    chunking: 0.0,
                    amnesia: 0.0,
                    rivalry: 0.0,
                    ..self.producer(topic, number, false, scenario)
                });
                client.add(self.next_id(), scenario.topics[topic].clone(), Role::Producer(producer), Time(0));
            }
        }
        client
    }

    /// The consumers of every partition of the feed. Only its readers seek.
    pub fn feed_client(&mut self, number: usize, env: &mut Env, scenario: &Scenario) -> Client {
        let mut client = self.client(number, env, scenario);
        for partition in records::partitions::members(crate::check::FEED, scenario.settings.shards) {
            let mut roles = Vec::new();
            for number in 0..self.dice.pick(&[0, 1, 1, 1, 2]) {
                let mut plan = self.consumer_plan(0, Some(format!("service-{number}")), false);
                plan.client_quirks.seek = 0.0;
                roles.extend(self.consumers(&ConsumerPlan { is_of_feed: true, ..plan }));
            }
            if self.dice.chance(0.3) {
                // Such a seek may land before the message whose time it names. Go must then call `HasNext`, which is not modelled.
                let by_time = !client.kind().is_go();
                let plan = ConsumerPlan { is_of_feed: true, ..self.consumer_plan(0, None, by_time) };
                roles.push(Role::Consumer(Consumer::new(plan)));
            }
            for role in roles {
                client.add(self.next_id(), partition.clone(), role, Time(0));
            }
        }
        client
    }

    /// A stranger who reads every topic from its beginning.
    pub fn auditor(&mut self, number: usize, env: &mut Env, scenario: &Scenario) -> Client {
        let mut client = self.client(number, env, scenario);
        for (topic, name) in scenario.topics.iter().enumerate() {
            let plan = ConsumerPlan {
                starts_at: InitialPosition::Earliest,
                ..self.consumer_plan(topic, None, false)
            };
            client.add(self.next_id(), name.clone(), Role::Consumer(Consumer::new(plan)), Time(0));
        }
        client
    }

    /// A stranger who comes late, and publishes a little in every topic.
    pub fn latecomer(&mut self, number: usize, env: &mut Env, scenario: &Scenario) -> Client {
        let mut client = self.client(number, env, scenario);
        for (topic, name) in scenario.topics.iter().enumerate() {
            let plan = self.producer(topic, 9, false, scenario);
            client.add(self.next_id(), name.clone(), Role::Producer(Producer::new(plan)), Time(0));
        }
        client
    }

    fn next_id(&mut self) -> u64 {
        self.handlers += 1;
        self.handlers
    }

    fn client(&mut self, number: usize, env: &mut Env, scenario: &Scenario) -> Client {
        let temper = Temper {
            kind: match scenario.is_by_number {
                true => Kind::Java,
                false => scenario.seekers.unwrap_or_else(|| self.dice.pick(&CLIENTS)),
            },
            tick_millis: (scenario.duration.as_millis() as u64 / TICKS).clamp(10, 100),
            keep_alive: self.dice.millis(500..=10_000),
            operation_timeout: self.dice.millis(1_000..=20_000),
        };
        let brokers = (0..scenario.brokers).map(|broker| Address { host: Host::Broker(broker), port: 0 });
        Client::new(number, self.dice.fork(), temper, brokers.collect(), env)
    }

    /// The consumers of one subscription.
    fn consumers(&mut self, plan: &ConsumerPlan) -> Vec<Role> {
        let count = self.dice.pick(if plan.kind == SubType::Exclusive { &[1, 1, 2] } else { &[1, 2, 3] });
        let (mode, allow_out_of_order) = (self.dice.pick(&KEY_MODES), self.dice.chance(0.2));
        let edge = |nth| KEY_SLOTS as i32 * nth / count;
        let consumer = |nth| {
            let slots = (mode == KeySharedMode::Sticky)
                .then(|| HashRange { start: edge(nth), end: edge(nth + 1) - 1 });
            let keys = KeySharedMeta {
                mode: mode.into(),
                hash_ranges: slots.into_iter().collect(),
                allow_out_of_order,
            };
            let (keys, priority) =
                ((plan.kind == SubType::KeyShared).then_some(keys), self.dice.pick(&[0, 0, 0, 1]));
            Role::Consumer(Consumer::new(ConsumerPlan { keys, priority, ..plan.clone() }))
        };
        (0..count).map(consumer).collect()
    }

    fn producer(
        &mut self,
        topic: usize,
        number: usize,
        is_contested: bool,
        scenario: &Scenario,
    ) -> ProducerPlan {
        let dice = &mut self.dice;
        // Only a long ledger moves on to another write set.
        let is_flood = dice.chance(0.05);
        let is_shared_name = dice.chance(0.55);
        let name = match dice.index(8) {
            0 if is_shared_name => Some(format!("ll:p{topic}-{number} {}", "é".repeat(dice.within(0..=400)))),
            _ if is_shared_name => Some(format!("p{topic}-{number}")),
            // Another cluster has generated it.
            0 => Some(format!("ll:FromElsewhere{topic:02}{number}")),
            _ => None,
        };
        // Under Pulsar's rule an application has to keep its numbers rising, and its name to itself.
        let is_free = !scenario.is_by_number;
        let origins = [("far".into(), false), ("far".into(), true), (format!("p{topic}-0"), true)];
        let forwards = is_free && dice.chance(0.15);
        let rivalry = if is_free && is_shared_name { dice.rate(0.15) } else { 0.0 };
        ProducerPlan {
            topic,
            name,
            numbering: if is_free { dice.pick(&NUMBERINGS) } else { Numbering::Counted },
            shape: (scenario.has_schemas && dice.chance(0.8)).then(|| Shape(dice.within(0..=3))),
            origins: origins.into_iter().filter(|_| forwards && dice.chance(0.7)).collect(),
            repetition: if is_free { dice.rate(0.8) } else { 0.0 },
            rivalry,
            is_interrupted: rivalry > 0.0 && dice.chance(0.7),
            access: if is_contested { dice.pick(&ACCESS_MODES) } else { AccessMode::Shared },
            entries: if is_flood { 250 } else { dice.within(10..=80) },
            eagerness: dice.pick(&[0.1, 0.3, 0.6]),
            burst_max: if is_flood { 80 } else { dice.pick(&[1, 2, 6]) },
            batch_max: dice.pick(&[1, 1, 3, 8]),
            payload_bytes_max: dice.pick(&[8, 100, 100, 1_500]),
            pending_max: dice.pick(&[1, 8, 100, 100]),
            send_timeout: dice.chance(0.15).then(|| dice.millis(100..=3_000)),
            damage: dice.rate(0.05),
            clock_error: dice.pick(&CLOCK_ERRORS),
            delay: if scenario.has_true_clocks() { dice.rate(0.5) } else { 0.0 },
            disorder: dice.pick(&[0.0, 0.1, 0.4]),
            recounts: dice.chance(0.2),
            chunking: dice.rate(0.5),
            amnesia: dice.rate(0.1),
            restlessness: dice.rate(0.05),
        }
    }

    fn consumer_plan(
        &mut self,
        topic: usize,
        subscription: Option<String>,
        may_seek_by_time: bool,
    ) -> ConsumerPlan {
        let dice = &mut self.dice;
        ConsumerPlan {
            topic,
            kind: if subscription.is_some() { dice.pick(&KINDS) } else { SubType::Exclusive },
            subscription,
            starts_at: if dice.chance(0.2) { InitialPosition::Latest } else { InitialPosition::Earliest },
            queue_size: dice.pick(&[1, 4, 20, 1_000]),
            priority: 0,
            keys: None,
            may_seek_by_time,
            may_unsubscribe: false,
            is_forgetful: false,
            is_of_feed: false,
            shape: (self.has_schemas && dice.chance(0.6)).then(|| Shape(dice.within(0..=3))),
            client_quirks: ClientQuirks {
                receipt: dice.pick(&[0.0, 0.5, 1.0, 1.0]),
                cumulative: dice.pick(&[0.0, 0.2, 1.0]),
                partial: dice.rate(0.8),
                skip: dice.rate(0.5),
                work: dice.pick(&[0.05, 0.5, 1.0]),
                redeliver: dice.rate(0.15),
                last_message_id: dice.rate(0.3),
                seek: dice.rate(0.04),
                stale_ack: dice.rate(0.1),
                restlessness: dice.rate(0.08),
            },
        }
    }
}
