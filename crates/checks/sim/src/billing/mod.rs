//! A billing service that uses transactions, beside a seed's usual clients.
//!
//! An office publishes scans. Workers take them, and in one transaction ack each and publish an invoice to two topics.
//! They also abort, walk away, repeat themselves and send too late. The office reads the invoices, and an [`Audit`] holds
//! all that anybody is told against what the others have been.

mod audit;
mod committed_acks;
mod endpoints;
mod office;
mod paper;
mod tap;
mod trackers;
mod worker;

use std::time::Duration;

use ledger::ClusterSettings;
use pulsar_wire::{SubType, TransactionAction};
use topics::TopicTuning;

pub use self::audit::{Audit, Place};
use self::committed_acks::CommittedAcks;
pub use self::endpoints::{Endpoints, News};
use self::office::Office;
pub use self::paper::{FIRST_HOST, INVOICES, is_billing};
use self::tap::Seen;
pub use self::tap::Tap;
use self::worker::Worker;
use crate::client::Kind;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::network::Socket;
use crate::scenario::Scenario;

pub struct Billing {
    dice: Dice,
    pub audit: Audit,
    committed: CommittedAcks,
    sharing: SubType,
    office: Office,
    workers: Vec<Worker>,
    /// The feeds for which it waits before it begins.
    pub undeclared: Vec<&'static str>,
}

impl Billing {
    /// Adds billing to a scenario, unless that loses data on purpose or has a script of its own.
    pub fn draw(scenario: &mut Scenario, mut dice: Dice) -> Option<Self> {
        if scenario.drill.is_some()
            || scenario.is_doomed
            || scenario.has_turnover
            || scenario.restores_metadata()
        {
            return None;
        }
        scenario.settings = ClusterSettings { shards: dice.pick(&[1, 4, 4, 8]), ..scenario.settings };
        scenario.brokers = scenario.brokers.max(2);
        scenario.duration = scenario.duration.max(Duration::from_secs(5));
        scenario.retention.take_if(|retention| retention.ttl_seconds.or(retention.backlog_bytes).is_some());
        let (tuning, usual) = (&mut scenario.tuning.topics, TopicTuning::default());
        tuning.producer_memory_seconds = usual.producer_memory_seconds;
        tuning.transaction_block = dice.pick(&[1, 1, 3, usual.transaction_block]);
        tuning.transaction_memory_seconds = dice.pick(&[0, 0, 2, usual.transaction_memory_seconds]);

        let kind = dice.pick(&[Kind::Java, Kind::Java, Kind::Go, Kind::NewerGo]);
        let sharing = dice.pick(&[SubType::Shared, SubType::Shared, SubType::KeyShared, SubType::Failover]);
        let workers =
            (1..=dice.within(1..=3)).map(|number| Worker::new(number, kind, sharing, scenario, dice.fork()));
        Some(Self {
            workers: workers.collect(),
            office: Office::new(dice.chance(0.8), "accounts", scenario, dice.fork()),
            audit: Audit::new(scenario),
            undeclared: Vec::new(),
            committed: CommittedAcks::default(),
            sharing,
            dice,
        })
    }

    /// The service as it starts afresh on a cluster that is restored from this one's. It had been `told` this much when the
    /// point's beat began, and when that ended.
    pub fn after_restore(&self, told: [Audit; 2], scenario: &Scenario, mut dice: Dice) -> Self {
        let mut office = Office::after_restore(self.audit.wished_commits(), scenario, dice.fork());
        let mut worker = Worker::new(1, self.workers[0].kind, self.sharing, scenario, dice.fork());
        for endpoints in [&mut office.endpoints, &mut worker.endpoints] {
            endpoints.name += "-restored";
            endpoints.feed_partitions = self.office.endpoints.feed_partitions;
        }
        let audit = self.audit.after_restore(told);
        Self {
            dice,
            audit,
            committed: CommittedAcks::default(),
            sharing: self.sharing,
            office,
            workers: vec![worker],
            undeclared: Vec::new(),
        }
    }

    pub fn use_feeds(&mut self, shards: u32) {
        self.undeclared = paper::FEEDS.into();
        self.audit.fed_book = Some(1);
        for endpoints in
            self.workers.iter_mut().map(|worker| &mut worker.endpoints).chain([&mut self.office.endpoints])
        {
            endpoints.feed_partitions = Some(shards);
        }
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (FIRST_HOST..=FIRST_HOST + self.workers.len()).map(Host::Client)
    }

    /// Judges what brokers have done since any client last acted.
    fn read_tap(&mut self, env: &mut Env) {
        for seen in env.checker.billing_tap.take() {
            match seen {
                // A broker aborts Go's transaction when it refuses one of its acks.
                Seen::Refusal(id) if self.workers[0].kind.is_go() => {
                    self.audit.on_wish(id, TransactionAction::Abort)
                }
                Seen::Refusal(_) => {}
                Seen::Subscribe(socket) => self.committed.on_subscribe(socket),
                Seen::Delivery(socket, message) => self.committed.on_delivery(socket, &message),
            }
        }
    }

    pub fn tick(&mut self, env: &mut Env, host: Host) {
        self.read_tap(env);
        match host.number() - FIRST_HOST {
            _ if !self.undeclared.is_empty() => {}
            0 => {
                let is_subscribed = self.workers.iter().any(|worker| worker.endpoints.have_all_attached());
                self.office.tick(env, is_subscribed, &mut self.audit)
            }
            number => self.workers[number - 1].tick(env, &mut self.audit),
        }
        let pause = if self.audit.unfinished().is_some() { 1..=40 } else { 100..=300 };
        env.agenda.after(self.dice.millis(pause), Event::Wake(Address { host, port: 0 }));
    }

    pub fn on_arrival(&mut self, env: &mut Env, host: Host, socket: Socket) {
        self.read_tap(env);
        match host.number() - FIRST_HOST {
            0 => self.office.on_arrival(env, socket, &mut self.audit),
            number => {
                let worker = &mut self.workers[number - 1];
                if worker.on_arrival(env, socket, &mut self.audit, &mut self.committed)
                    && self.dice.chance(0.3)
                {
                    self.office.ask_for_end(env, &self.audit);
                }
            }
        }
    }

    /// No more scans are published, and the workers stop misbehaving.
    pub fn wind_down(&mut self) {
        self.audit.is_winding_down = true;
    }

    /// Has the office read the invoices again, under new subscriptions.
    pub fn read_back(&mut self, env: &mut Env) {
        self.office.read_back(env, &mut self.audit);
    }

    pub fn unfinished(&self) -> Option<String> {
        self.audit.unfinished().map(|lack| format!("billing lacks {lack:?}"))
    }
}
