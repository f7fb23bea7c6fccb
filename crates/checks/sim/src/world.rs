//! One simulated cluster with its clients: who gets each event, and the life of each process.

use std::collections::{BTreeMap, BTreeSet};

use std::time::Duration;

use ledger::{ShardId, StorageState};
use records::{Policies, Retention};

use crate::backup::{self, Backup};
use crate::billing::{Billing, FIRST_HOST, INVOICES};
use crate::broker::Broker;
use crate::bucket::FaultyBucket;
use crate::changes::Changes;
use crate::check::{Checker, Promise, Violation, ensure};
use crate::client::Client;
use crate::clock::START;
use crate::devices::{FIRST_DEVICE, Fleet};
use crate::dice::Dice;
use crate::env::{Env, Event, Moment};
use crate::fault::{Act, Nemesis};
use crate::host::{Address, Host};
use crate::kafka::{FIRST_KAFKA, KafkaClients};
use crate::lease::Leases;
use crate::limits_lease::LimitsLease;
use crate::metadata::{Answer, Finding, Metadata, Rewritten, is_in_touch};
use crate::network::Network;
use crate::operator::Scrutiny;
use crate::routing::{DEPOT, POSITIONS, Routing};
use crate::scenario::{NAMESPACE, Scenario};
use crate::storage::{DiskFailed, Storage};
use crate::trace::note;
use crate::workload::Workload;

/// How long a healed cluster may take to serve everyone. It covers a silent client's keep-alive.
const PATIENCE: Duration = Duration::from_secs(120);
/// A reader that never returns after a takeover keeps its place for two minutes. Retention then needs a few more looks.
const PATIENCE_FOR_RETENTION: Duration = Duration::from_secs(120 + 20);
/// Far more than any run needs: something is going round in circles.
const EVENTS_MAX: u64 = 5_000_000;

pub struct World {
    pub scenario: Scenario,
    pub env: Env,
    pub metadata: Metadata,
    pub brokers: Vec<Broker>,
    pub storage: Vec<Storage>,
    pub nemesis: Nemesis,
    /// Each paused process, with the events that wait for it.
    pub paused: BTreeMap<Host, Vec<Event>>,
    pub events: u64,
    pub events_max: u64,
    pub clients: Vec<Client>,
    pub workload: Workload,
    pub billing: Option<Billing>,
    pub routing: Option<Routing>,
    pub backup: Option<Backup>,
    pub fleet: Option<Fleet>,
    pub kafka: Option<KafkaClients>,
    pub leases: Leases,
    pub changes: Changes,
    pub limits_lease: LimitsLease,
    pub under_scrutiny: Vec<Scrutiny>,
    /// The shards of whose state the operator has given up a part.
    pub salvaged: BTreeSet<ShardId>,
    /// The salvaged topics to which the operator has given a retention.
    pub given_retention: BTreeSet<records::TopicName>,
}

impl World {
    pub fn new(scenario: Scenario, dice: &mut Dice, in_words: bool) -> Self {
        let checker = Checker::new(&scenario);
        let mut env = Env::new(Network::new(dice.fork(), scenario.weather), checker, in_words);
        note!(env, "{scenario:#?}");
        let metadata =
            Metadata::new(scenario.settings, scenario.level, dice.fork(), scenario.metadata_flakiness);
        metadata.store.set_retention(NAMESPACE, scenario.retention);
        for topic in scenario.topics.iter().filter(|_| scenario.is_by_number) {
            deduplicate_by_number(&metadata, topic);
        }
        let mut workload = Workload::new(dice.fork());
        Self {
            brokers: (0..scenario.brokers)
                .map(|number| Broker::new(number, dice.fork(), &scenario))
                .collect(),
            storage: (0..scenario.all_storage_nodes())
                .map(|number| Storage::new(number, dice.fork(), &scenario))
                .collect(),
            nemesis: Nemesis::new(dice.fork()),
            clients: workload.populate(&mut env, &scenario),
            billing: None,
            routing: None,
            backup: None,
            fleet: None,
            kafka: None,
            paused: BTreeMap::new(),
            events: 0,
            events_max: EVENTS_MAX,
            leases: Leases::default(),
            changes: Changes::default(),
            limits_lease: LimitsLease::default(),
            under_scrutiny: Vec::new(),
            salvaged: BTreeSet::new(),
            given_retention: BTreeSet::new(),
            scenario,
            env,
            metadata,
            workload,
        }
    }

    /// Faults; then healing, after which everyone must be served; then a power cut, after which
    /// everything must still be there.
    pub fn live(&mut self) {
        if let Some(routing) = &self.routing {
            self.metadata
                .store
                .set_retention(POSITIONS.trim_start_matches("persistent://"), Some(routing.retention));
        }
        self.kafka.iter().for_each(|kafka| kafka.create_topic(&self.metadata.store));
        if self.scenario.restores_metadata() {
            self.prepare_restore();
        }
        for host in self.nodes() {
            if self.nemesis.dice.chance(self.scenario.lateness) {
                probe::reached("fault: a node joins late");
                let delay = self.scenario.duration.mul_f64(self.nemesis.dice.within(0.0..=1.0));
                self.env.agenda.after(delay, Event::Start(host));
            } else {
                self.start(host);
            }
        }
        for topic in INVOICES.iter().filter(|_| self.billing.is_some() && self.scenario.is_by_number) {
            deduplicate_by_number(&self.metadata, topic);
        }
        if let Some(Fleet { levels, .. }) = self.fleet {
            self.metadata
                .store
                .set_policies(NAMESPACE, Policies { mqtt_levels: levels, ..Policies::default() });
        }
        for host in self
            .billing
            .iter()
            .flat_map(Billing::hosts)
            .chain(self.fleet.iter().flat_map(Fleet::hosts))
            .chain(self.kafka.iter().flat_map(KafkaClients::hosts))
            .chain(self.routing.iter().flat_map(Routing::hosts))
        {
            self.env.agenda.after(Duration::ZERO, Event::Wake(Address { host, port: 0 }));
        }
        if self.backup.is_some() {
            self.env.agenda.after(Duration::ZERO, Event::Backup(Box::new(backup::Step::Begin)));
        }
        self.move_far_rack_away();
        self.begin_rack_promise();
        self.renew_leases();
        if let Some(drill) = self.scenario.drill {
            self.drill(drill);
        }
        self.begin_outage();
        self.schedule_strike();
        self.nemesis.rage_until(self.env.now() + self.scenario.duration);
        if self.scenario.full_reserve.is_some() {
            self.run_for(self.scenario.duration / 2);
            self.fill_disks();
        }
        while self.env.now() < self.nemesis.calm_at {
            self.run_for(self.nemesis.calm_at - self.env.now());
        }
        if std::mem::take(&mut self.scenario.is_crowded) {
            probe::reached("operator: restarts the brokers with more memory");
            for host in (0..self.brokers.len()).map(Host::Broker) {
                self.stop(host, false);
                self.start(host);
            }
        }
        if self.scenario.full_reserve.is_some() {
            self.demand_trims_on_full_disks();
        }
        if self.scenario.is_doomed {
            self.lose_too_much();
        }
        self.restore_metadata();
        self.heal();
        self.env.bucket.iter().for_each(FaultyBucket::heal);
        self.outlive_a_rack();
        self.wind_down();
        self.demand("after healing", Self::unserved);
        self.ask_for_drops();
        self.judge_changes();
        self.demand_backup();

        note!(self.env, "READ-BACK");
        for host in self.nodes() {
            self.stop(host, true);
            self.env.soon(&mut self.nemesis.dice, 100_000, Event::Start(host));
        }
        self.clients.iter_mut().for_each(|client| client.hang_up(&mut self.env));
        self.clients.push(self.workload.auditor(self.clients.len(), &mut self.env, &self.scenario));
        self.wind_down();
        if let Some(billing) = &mut self.billing {
            billing.read_back(&mut self.env);
        }
        if let Some(routing) = &mut self.routing {
            routing.read_back(&mut self.env);
        }
        self.demand("after the last power cut", Self::unserved);
        self.ask_for_drops();
        self.demand_as(Promise::NeverLost, "at the end", |world| world.env.checker.first_unfed());
        self.end_outage();
        self.demand_within(PATIENCE_FOR_RETENTION, Promise::Progress, "with all acked", Self::untrimmed);
        self.demand("while draining", Self::undrained);
        self.demand("at the end", Self::unrepaired);
        self.demand("at the end", Self::unarchived);
        self.env.checker.check_bucket();
        self.check_level();
        self.demand_as(Promise::Racks, "at the end", Self::unspread);
        self.demand("at the end", |world| {
            Some(format!("accept-loss waits for shard {}", world.env.checker.unheeded.first()?))
        });
    }

    pub fn wind_down(&mut self) {
        self.clients.iter_mut().for_each(Client::wind_down);
        self.billing.iter_mut().for_each(Billing::wind_down);
        self.fleet.iter_mut().for_each(Fleet::wind_down);
        self.kafka.iter_mut().for_each(|kafka| kafka.wind_down(self.env.now()));
        self.routing.iter_mut().for_each(Routing::wind_down);
    }

    pub fn demand(&mut self, when: &str, lack: impl Fn(&mut Self) -> Option<String>) {
        self.demand_as(Promise::Progress, when, lack);
    }

    /// Runs on until nothing lacks. If that takes too long, `promise` is broken.
    pub fn demand_as(&mut self, promise: Promise, when: &str, lack: impl Fn(&mut Self) -> Option<String>) {
        self.demand_within(PATIENCE, promise, when, lack);
    }

    fn demand_within(
        &mut self,
        patience: Duration,
        promise: Promise,
        when: &str,
        lack: impl Fn(&mut Self) -> Option<String>,
    ) {
        let deadline = self.env.now() + patience;
        let mut pause = Duration::from_millis(50);
        while let Some(lack) = lack(self) {
            if self.env.now() > deadline {
                let alerts: Vec<_> = self.brokers.iter().flat_map(Broker::alerts).collect();
                Violation { promise, evidence: format!("{when}, {lack}; alerts: {alerts:?}") }.raise();
            }
            self.run_for(pause);
            self.attend_to_alerts();
            pause += pause / 8;
        }
    }

    pub fn unserved(&mut self) -> Option<String> {
        self.clients
            .iter()
            .find_map(|client| client.unfinished(&self.env))
            .or_else(|| self.env.checker.first_owed())
            .or_else(|| self.billing.as_ref()?.unfinished())
            .or_else(|| self.fleet.as_ref()?.unfinished())
            .or_else(|| self.kafka.as_ref()?.unfinished())
            .or_else(|| self.routing.as_ref()?.unfinished())
            .or_else(|| self.unfed())
    }

    pub fn run_for(&mut self, duration: Duration) {
        let limit = self.env.now() + duration;
        while let Some(event) = self.env.agenda.next_by(limit) {
            self.events += 1;
            self.env.checker.on_time(START.0 + self.env.now().0 / 1000);
            ensure!(self.events < self.events_max, Progress, "{} events have not been enough", self.events);
            let addressee = self.addressee(&event);
            match addressee.and_then(|host| self.paused.get_mut(&host)) {
                Some(waiting) => waiting.push(event),
                None => self.dispatch(event),
            }
            if let Some(mirrors) = &self.metadata.mirrors {
                self.env.checker.check_versions(&self.metadata.store, mirrors);
            }
            if let Some(author) = self.metadata.interruptions.take_victim() {
                self.crash(author, false);
            }
            self.tend_mirrors();
            if addressee.is_some() && addressee == self.nemesis.bad_disk.map(Host::Storage) {
                self.renew_budget();
            }
        }
    }

    fn addressee(&self, event: &Event) -> Option<Host> {
        match event {
            Event::Arrive(socket) => Some(self.env.network.address(*socket).host),
            Event::Wake(address) => Some(address.host),
            Event::Answer(answer) => Some(answer.caller.address.host),
            Event::Lease(step) => step.addressee(),
            Event::Change(step) => step.addressee(),
            Event::Look(look) => Some(Host::Broker(look.broker)),
            Event::Bucket(broker) | Event::Mirror(broker) => Some(Host::Broker(*broker)),
            Event::Work(node, _) => Some(Host::Storage(*node)),
            _ => None,
        }
    }

    fn dispatch(&mut self, event: Event) {
        let event = match event {
            Event::Question(it) if it.signer().is_some_and(|node| !self.reinstate_catalogue(node)) => {
                return it.turn_away(&mut self.env);
            }
            Event::Question(it) if self.metadata.turns_probes_away && it.is_probe() => {
                return it.turn_away(&mut self.env);
            }
            event => event,
        };
        let env = &mut self.env;
        match event {
            Event::Arrive(socket) => match env.network.address(socket).host {
                Host::Broker(broker) => self.brokers[broker].on_arrival(env, socket),
                Host::Storage(node) => self.storage[node].on_arrival(env, socket),
                host @ Host::Client(FIRST_KAFKA..) => {
                    self.kafka.as_mut().expect("it has hosts").on_arrival(env, host, socket)
                }
                host @ Host::Client(FIRST_DEVICE..) => {
                    self.fleet.as_mut().expect("it has hosts").on_arrival(env, host, socket)
                }
                host @ Host::Client(FIRST_HOST..) => {
                    self.billing.as_mut().expect("it has hosts").on_arrival(env, host, socket)
                }
                host @ Host::Client(DEPOT..) => {
                    self.routing.as_mut().expect("it has hosts").on_arrival(env, host, socket)
                }
                Host::Client(client) => self.clients[client].on_arrival(env, socket),
                Host::Metadata => self.metadata.on_arrival(env, socket),
            },
            Event::Straggler(socket, packet) => env.network.admit_straggler(&mut env.agenda, socket, packet),
            Event::Wake(Address { host, port }) => match host {
                Host::Broker(broker) => self.brokers[broker].on_wake(env, port),
                Host::Storage(node) => self.storage[node].on_wake(env, port),
                Host::Client(FIRST_KAFKA..) => self.tick_kafka(host),
                Host::Client(FIRST_DEVICE..) => self.fleet.as_mut().expect("it has hosts").tick(env, host),
                Host::Client(FIRST_HOST..) => self.billing.as_mut().expect("it has hosts").tick(env, host),
                Host::Client(DEPOT..) => self.routing.as_mut().expect("it has hosts").tick(env, host),
                Host::Client(client) => self.clients[client].tick(env),
                Host::Metadata => self.renew_leases(),
            },
            Event::Bucket(broker) => self.brokers[broker].on_bucket(env),
            Event::Mirror(broker) => self.advance_mirror(broker),
            Event::Start(host) => self.start(host),
            Event::Lease(step) => self.on_lease_step(*step),
            Event::Change(step) => self.on_change_step(*step),
            Event::Backup(step) => self.on_backup_step(*step),
            Event::Look(look) => self.end_look(*look),
            Event::Inspected(id, outcome) => {
                self.kafka.as_mut().expect("it has asked").on_inspected(env, id, *outcome)
            }
            Event::Question(question) => {
                if let Some(Rewritten { key, before, after }) = self.metadata.on_question(env, question) {
                    self.check_release(key, &before, &after);
                    self.env.checker.on_vouching(key, &before, &after);
                }
            }
            Event::Answer(answer) => {
                let Answer { caller, finding } = *answer;
                let number = caller.address.host.number();
                match finding {
                    Finding::Broker(id, reply) => {
                        self.brokers[number].on_answer(env, caller, lane::Input::Meta(id, reply))
                    }
                    Finding::Catalogue(id, answer) => {
                        self.brokers[number].on_answer(env, caller, lane::Input::Catalogue(id, answer))
                    }
                    Finding::Storage(answer) => {
                        self.storage[number].on_answer(env, caller.incarnation, answer)
                    }
                }
            }
            Event::Work(node, work) => {
                if let Err(DiskFailed) = self.storage[node].on_work(env, *work) {
                    self.on_disk_failed(node);
                }
            }

            Event::Act(act) => self.apply(act),
        }
    }

    fn on_disk_failed(&mut self, node: usize) {
        probe::reached("fault: a node dies in the middle of disk work");
        let loses_power = self.nemesis.dice.chance(0.7);
        self.crash(Host::Storage(node), loses_power);
    }

    pub fn nodes(&self) -> Vec<Host> {
        (0..self.brokers.len()).map(Host::Broker).chain((0..self.storage.len()).map(Host::Storage)).collect()
    }

    pub fn hosts(&self) -> Vec<Host> {
        self.nodes()
            .into_iter()
            .chain((0..self.clients.len()).map(Host::Client))
            .chain(self.billing.iter().flat_map(Billing::hosts))
            .chain(self.fleet.iter().flat_map(Fleet::hosts))
            .chain(self.kafka.iter().flat_map(KafkaClients::hosts))
            .chain(self.routing.iter().flat_map(Routing::hosts))
            .chain([Host::Metadata])
            .collect()
    }

    pub fn is_running(&self, host: Host) -> bool {
        match host {
            Host::Broker(broker) => self.brokers[broker].record.is_some(),
            Host::Storage(node) => self.storage[node].is_running(),
            Host::Client(_) | Host::Metadata => true,
        }
    }

    /// A node announces itself before it serves, so it waits for the metadata store.
    pub fn start(&mut self, host: Host) {
        let is_dead = self.nemesis.lost_is_dead && self.nemesis.lost.map(Host::Storage) == Some(host);
        if is_dead || self.nemesis.unbuilt.contains(&host) || self.is_running(host) {
            return;
        }
        self.env.network.plug_in(&mut self.env.agenda, host);
        if !is_in_touch(&self.env, host) {
            return self.env.agenda.after(self.metadata.retry_after(), Event::Start(host));
        }
        if let Host::Broker(broker) = host {
            self.brokers[broker].start(&mut self.env, &self.scenario);
            self.begin_look(broker, 0);
        } else if let Host::Storage(node) = host {
            match self.storage[node].start(&mut self.env, &self.scenario) {
                Ok(record) => drop(self.metadata.store.register_storage(&host.name(), record)),
                Err(DiskFailed) => return self.on_disk_failed(node),
            }
            if self.nemesis.lost == Some(node) {
                self.apply(Act::SetState(node, StorageState::Lost));
            }
            self.storage[node].tend_watch(&mut self.env, true);
        }
        self.announce(host);
        self.env.pass(Moment::Started, host);
    }

    pub fn stop(&mut self, host: Host, loses_power: bool) {
        note!(self.env, "{host} {}", if loses_power { "loses power" } else { "stops" });
        self.resume(host);
        self.under_scrutiny.clear();
        self.metadata.rehearsing.take_if(|(rehearsing, _)| *rehearsing == host);
        match host {
            Host::Broker(broker) => self.brokers[broker].stop(&mut self.env, loses_power),
            Host::Storage(node) => self.storage[node].stop(&mut self.env, loses_power),
            Host::Client(_) | Host::Metadata => unreachable!("only nodes stop"),
        }
        if loses_power {
            self.env.network.unplug(host);
        }
    }

    pub fn resume(&mut self, host: Host) {
        for event in self.paused.remove(&host).unwrap_or_default() {
            self.env.soon(&mut self.nemesis.dice, 2_000, event);
        }
    }
}

fn deduplicate_by_number(metadata: &Metadata, topic: &str) {
    let own = Retention { deduplication: Some(true), ..Retention::default() };
    metadata.store.set_retention(topic.trim_start_matches("persistent://"), Some(own));
}
