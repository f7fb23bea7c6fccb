//! One simulated cluster with its clients: who gets each event, and the life of each process.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Time;

use crate::broker::Broker;
use crate::check::{Checker, ensure, violated};
use crate::client::Client;
use crate::dice::Dice;
use crate::env::{Env, Event, Moment};
use crate::fault::Nemesis;
use crate::host::{Address, Host};
use crate::metadata::{Metadata, is_in_touch};
use crate::network::Network;
use crate::scenario::{NAMESPACE, Scenario};
use crate::storage::{DiskFailed, Storage};
use crate::trace::note;
use crate::workload::Workload;

const RENEW_LEASES_EVERY: Duration = Duration::from_millis(400);
/// How long a healed cluster may take to serve everyone. It covers a silent client's keep-alive.
const PATIENCE: Duration = Duration::from_secs(120);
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
    clients: Vec<Client>,
    workload: Workload,
    /// When each broker that has a lease last renewed it.
    leases: BTreeMap<usize, Time>,
}

impl World {
    pub fn new(scenario: Scenario, dice: &mut Dice, in_words: bool) -> Self {
        let checker = Checker::new(scenario.settings, &scenario.topics, scenario.retention);
        let mut env = Env::new(Network::new(dice.fork(), scenario.weather), checker, in_words);
        note!(env, "{scenario:#?}");
        let metadata = Metadata::new(scenario.settings, dice.fork(), scenario.metadata_flakiness);
        metadata.store.set_retention(NAMESPACE, scenario.retention);
        let mut workload = Workload::new(dice.fork());
        Self {
            brokers: (0..scenario.brokers)
                .map(|number| Broker::new(number, dice.fork(), &scenario))
                .collect(),
            storage: (0..scenario.storage_nodes)
                .map(|number| Storage::new(number, dice.fork(), &scenario))
                .collect(),
            nemesis: Nemesis::new(dice.fork()),
            clients: workload.populate(&mut env, &scenario),
            paused: BTreeMap::new(),
            events: 0,
            leases: BTreeMap::new(),
            scenario,
            env,
            metadata,
            workload,
        }
    }

    /// Faults; then healing, after which everyone must be served; then a power cut, after which
    /// everything must still be there.
    pub fn live(&mut self) {
        self.nodes().into_iter().for_each(|host| self.start(host));
        self.renew_leases();
        self.schedule_strike();
        self.nemesis.rage_until(self.env.now() + self.scenario.duration);
        while self.env.now() < self.nemesis.calm_at {
            self.run_for(self.nemesis.calm_at - self.env.now());
        }
        self.heal();
        self.demand_progress("after healing");

        note!(self.env, "READ-BACK");
        for host in self.nodes() {
            self.stop(host, true);
            self.env.soon(&mut self.nemesis.dice, 100_000, Event::Start(host));
        }
        self.clients.iter_mut().for_each(|client| client.hang_up(&mut self.env));
        self.clients.push(self.workload.auditor(self.clients.len(), &mut self.env, &self.scenario));
        self.demand_progress("after the last power cut");
    }

    fn demand_progress(&mut self, when: &str) {
        self.clients.iter_mut().for_each(Client::wind_down);
        let deadline = self.env.now() + PATIENCE;
        while let Some(unfinished) = self.unfinished() {
            if self.env.now() > deadline {
                let alerts: Vec<_> = self.brokers.iter().flat_map(Broker::alerts).collect();
                violated!(Progress, "{when}, {unfinished}; alerts: {alerts:?}");
            }
            self.run_for(Duration::from_millis(100));
        }
    }

    fn unfinished(&self) -> Option<String> {
        self.clients
            .iter()
            .find_map(|client| client.unfinished(&self.env))
            .or_else(|| self.env.checker.first_owed())
    }

    fn run_for(&mut self, duration: Duration) {
        let limit = self.env.now() + duration;
        while let Some(event) = self.env.agenda.next_by(limit) {
            self.events += 1;
            ensure!(self.events < EVENTS_MAX, Progress, "{EVENTS_MAX} events have not been enough");
            match self.addressee(&event).and_then(|host| self.paused.get_mut(&host)) {
                Some(waiting) => waiting.push(event),
                None => self.dispatch(event),
            }
        }
    }

    fn addressee(&self, event: &Event) -> Option<Host> {
        match event {
            Event::Arrive(socket) => Some(self.env.network.address(*socket).host),
            Event::Wake(address) => Some(address.host),
            Event::Answer(answer) => Some(answer.caller.lane.host),
            Event::Work(node, _) => Some(Host::Storage(*node)),
            _ => None,
        }
    }

    fn dispatch(&mut self, event: Event) {
        let env = &mut self.env;
        match event {
            Event::Arrive(socket) => match env.network.address(socket).host {
                Host::Broker(broker) => self.brokers[broker].on_arrival(env, socket),
                Host::Storage(node) => self.storage[node].on_arrival(env, socket),
                Host::Client(client) => self.clients[client].on_arrival(env, socket),
                Host::Metadata => self.metadata.on_arrival(env, socket),
            },
            Event::Straggler(socket, packet) => env.network.enqueue(&mut env.agenda, socket, packet),
            Event::Wake(Address { host, port }) => match host {
                Host::Broker(broker) => self.brokers[broker].on_wake(env, port),
                Host::Storage(node) => self.storage[node].on_wake(env),
                Host::Client(client) => self.clients[client].tick(env),
                Host::Metadata => self.renew_leases(),
            },
            Event::Start(host) => self.start(host),
            Event::Question(question) => self.metadata.on_question(env, question),
            Event::Answer(answer) => {
                let Host::Broker(broker) = answer.caller.lane.host else { unreachable!("only brokers ask") };
                self.brokers[broker].on_answer(env, *answer);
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
            .chain([Host::Metadata])
            .collect()
    }

    /// A node announces itself before it serves, so it waits for the metadata store.
    fn start(&mut self, host: Host) {
        let is_startable = match host {
            Host::Broker(broker) => self.brokers[broker].record.is_none(),
            Host::Storage(node) => {
                !(self.storage[node].is_running()
                    || self.nemesis.lost == Some(node) && self.nemesis.lost_is_dead)
            }
            Host::Client(_) | Host::Metadata => false,
        };
        if !is_startable {
            return;
        }
        self.env.network.plug_in(&mut self.env.agenda, host);
        if !is_in_touch(&self.env, host) {
            return self.env.agenda.after(self.metadata.retry_after(), Event::Start(host));
        }
        if let Host::Broker(broker) = host {
            self.brokers[broker].start(&mut self.env, &self.scenario);
            self.announce(broker);
        } else if let Host::Storage(node) = host {
            match self.storage[node].start(&mut self.env, &self.scenario) {
                Ok(record) => drop(self.metadata.store.register_storage(&host.name(), record)),
                Err(DiskFailed) => return self.on_disk_failed(node),
            }
            self.metadata.notify(&mut self.env);
        }
        self.env.pass(Moment::Started, host);
    }

    pub fn stop(&mut self, host: Host, loses_power: bool) {
        note!(self.env, "{host} {}", if loses_power { "loses power" } else { "stops" });
        self.resume(host);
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

    fn announce(&mut self, broker: usize) {
        let record = self.brokers[broker].record.clone().expect("a running broker has a record");
        self.metadata.store.put_broker(&Host::Broker(broker).name(), record);
        self.metadata.notify(&mut self.env);
        self.leases.insert(broker, self.env.now());
    }

    pub fn expire_lease(&mut self, broker: usize) {
        note!(self.env, "the lease of {} ends", Host::Broker(broker));
        self.leases.remove(&broker);
        self.metadata.store.expire_broker(&Host::Broker(broker).name());
        self.metadata.notify(&mut self.env);
    }

    pub fn retire(&mut self, broker: usize) -> Option<()> {
        self.brokers[broker].record.as_mut()?.leaving = true;
        self.announce(broker);
        Some(())
    }

    fn renew_leases(&mut self) {
        let now = self.env.now();
        for number in 0..self.brokers.len() {
            let (host, broker) = (Host::Broker(number), &mut self.brokers[number]);
            let is_awake = broker.record.is_some() && !self.paused.contains_key(&host);
            if !(is_awake && is_in_touch(&self.env, host)) {
                if is_awake && self.nemesis.dice.chance(0.3) {
                    broker.lose_watches(&mut self.env);
                }
                if self.leases.get(&number).is_some_and(|&renewed| now - renewed > self.scenario.lease) {
                    self.expire_lease(number);
                }
            } else if broker.record.as_ref().is_some_and(|record| record.leaving)
                // With nobody to take its shards, it would wait for ever; its supervisor does not.
                && (broker.owns_nothing() || self.nemesis.dice.chance(0.15))
            {
                self.crash(host, false);
                self.expire_lease(number);
            } else if self.leases.insert(number, now).is_none() {
                self.announce(number);
            }
        }
        self.env.agenda.after(RENEW_LEASES_EVERY, Event::Wake(Address { host: Host::Metadata, port: 0 }));
    }
}
