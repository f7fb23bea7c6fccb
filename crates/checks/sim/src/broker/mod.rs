//! A broker process: the real [`lane::Server`]s, under a driver that takes its input in batches of any size.

mod process;
mod thread;
mod wiring;

use std::rc::Rc;
use std::time::Duration;

use control::aside::Own;
use lane::LaneConfig;
use ledger::{BrokerRecord, Incarnation, Owner, Revision, ShardId};
use pulsar::{Input, Pulsar};
use records::Change;
use topics::admin;

use self::process::Process;
use self::thread::Thread;
use self::wiring::Wiring;
use crate::changes;
use crate::check::violated;
use crate::clock::Clock;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::layout::rack_name;
use crate::metadata::{self, Caller, METADATA};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;
use crate::trace::note;

/// The ID of a request whose outcome nobody awaits.
const UNHEEDED: admin::RequestId = admin::RequestId(0);

pub struct Broker {
    pub host: Host,
    pub clock: Clock,
    dice: Dice,
    /// Present while the process runs.
    pub record: Option<BrokerRecord>,
    /// Whether its record is to say that it is leaving, although it is not stopping.
    pub is_aside: bool,
    /// What a drill says that each of its lanes has used.
    pub cpu_time: std::time::Duration,
    threads: Vec<Thread>,
}

impl Broker {
    pub fn new(number: usize, mut dice: Dice, scenario: &Scenario) -> Self {
        let clock = Clock::new(&mut dice, scenario.has_skew);
        Self {
            host: Host::Broker(number),
            clock,
            dice,
            record: None,
            is_aside: false,
            cpu_time: Default::default(),
            threads: Vec::new(),
        }
    }

    pub fn start(&mut self, env: &mut Env, scenario: &Scenario) -> &BrokerRecord {
        let (incarnation, lanes) = (Incarnation(self.dice.any()), self.dice.within(1..=scenario.lanes_max));
        note!(env, "{} starts as {incarnation} with {lanes} lanes", self.host);
        let me = Owner { name: self.host.name(), incarnation };
        let process = Rc::new(Process::new(&me, scenario.settings, env.bucket.as_ref()));
        for port in 0..lanes {
            let mut tuning = scenario.tuning.clone();
            tuning.log.window_bytes_min = tuning.log.window_bytes_min.min(tuning.log.append_bytes as u64);
            if scenario.has_small_frames {
                tuning.log.frame_bytes = 1;
            }
            if scenario.is_crowded {
                // Each lane has another size, so that some inherit more than they have room for.
                tuning.topics.budgets.fixed_bytes = self.dice.scale(3_000..=40_000) as usize;
            }
            let config = LaneConfig {
                me: me.clone(),
                lane: port,
                settings: scenario.settings,
                tuning,
                seed: self.dice.any(),
                secret: self.dice.bytes(32).try_into().expect("as many as were asked for"),
            };
            let address = Address { host: self.host, port };
            let now = self.clock.read(env.now());
            let wiring = Wiring::new((address, lanes), process.clone(), scenario, now.time);
            let mqtt = mqtt::Mqtt::new(&config, None);
            let kafka = kafka::Kafka::new(&config, None);
            let mut thread = Thread::new(Pulsar::alone(config, None, now).and(mqtt).and_also(kafka), wiring);
            if scenario.tuning.far_rack.is_some() {
                // Nothing takes this cluster's place. The mandate's own rules have a model of their own.
                thread.handle(env, now, Input::Cluster(lane::Input::Mandate(ledger::WallTime(u64::MAX))));
            }
            thread.alarm.set(&mut env.agenda, ledger::Time(0), Event::Wake(address));
            self.threads.push(thread);
        }
        let host = self.host.name();
        self.record.insert(BrokerRecord {
            incarnation,
            host,
            port: 0,
            lanes,
            http_port: 0,
            leaving: false,
            build: "".into(),
            rack: scenario.layout.rack_of_broker(self.host.number()).map(rack_name),
        })
    }

    pub fn stop(&mut self, env: &mut Env, silently: bool) {
        self.record = None;
        self.is_aside = false;
        for thread in self.threads.drain(..) {
            let Wiring { clients, links, neighbours, .. } = &thread.wiring;
            env.abandon(
                clients.keys().chain(links.values()).chain(neighbours).copied().chain(thread.watch),
                silently,
            );
            for socket in thread.unread_sockets() {
                env.agenda.at(env.now(), Event::Arrive(socket));
            }
        }
    }

    /// Present while it runs.
    pub fn process(&self) -> Option<&Process> {
        Some(&self.threads.first()?.wiring.process)
    }

    pub fn own(&self) -> Own {
        Own {
            lanes: self.threads.iter().map(|thread| thread.server.lane.stats()).collect(),
            cpu_times: vec![self.cpu_time; self.threads.len()],
            is_pinned: false,
            is_unwell: self.record.as_ref().is_none_or(|record| record.leaving),
            is_throttling: self.threads.iter().any(|thread| thread.wiring.traffic.throttled_clients() > 0),
        }
    }

    pub fn has_heard_of_limits(&self, changed: Revision) -> bool {
        self.threads.iter().all(|thread| thread.server.lane.limits_heard() >= changed)
    }

    /// The limits by which it could drop this shard's messages now, if there are any.
    pub fn leased_limits(&self, env: &Env, shard: ShardId) -> Option<Revision> {
        let wall = self.clock.read(env.now()).wall;
        let mut lanes = self.threads.iter().map(|thread| &thread.server.lane);
        Some(lanes.find(|lane| lane.has_lease_for(shard, wall))?.limits_heard())
    }

    pub fn ping_clients(&mut self, env: &mut Env) {
        for index in 0..self.threads.len() {
            self.threads[index].handle(env, self.clock.read(env.now()), Input::Cluster(lane::Input::Doubted));
            self.flush_soon(env, index);
        }
    }

    pub fn owns_nothing(&self) -> bool {
        self.threads.iter().all(|thread| thread.server.lane.stats().owned_shards == 0)
    }

    /// How many producers and consumers it serves.
    pub fn attached(&self) -> usize {
        let stats = self.threads.iter().map(|thread| thread.server.lane.stats().topics);
        stats.map(|topics| topics.producers + topics.consumers).sum()
    }

    pub fn alerts(&self) -> impl Iterator<Item = String> {
        self.threads.iter().flat_map(|thread| thread.server.lane.stats().alerts)
    }

    /// Its watches notice that they have heard nothing for a while.
    pub fn lose_watches(&mut self, env: &mut Env) {
        let now = self.clock.read(env.now());
        for thread in &mut self.threads {
            if let Some(watch) = thread.watch.take() {
                env.close(watch);
                thread.handle(env, now, Input::Cluster(lane::Input::Change(Change::Following(false))));
            }
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) {
        let port = env.network.address(socket).port;
        let has_opened =
            |thread: &Thread| thread.watch == Some(socket) || thread.wiring.link_of(socket).is_some();
        let Some(index) = self
            .threads
            .iter()
            .position(has_opened)
            .or(Some(port.into()).filter(|&port| port < self.threads.len()))
        else {
            return env.refuse(socket);
        };
        self.threads[index].on_arrival(env, self.clock.read(env.now()), socket);
        self.flush_soon(env, index);
    }

    pub fn on_answer(&mut self, env: &mut Env, caller: Caller, answer: lane::Input) {
        if self.record.as_ref().is_some_and(|record| record.incarnation == caller.incarnation) {
            let index = usize::from(caller.address.port);
            note!(env, "{} hears {:.80}", self.host, format!("{answer:?}"));
            self.threads[index].handle(env, self.clock.read(env.now()), Input::Cluster(answer));
            self.flush_soon(env, index);
        }
    }

    pub fn on_bucket(&mut self, env: &mut Env) {
        let Some(thread) = self.process().and_then(|process| process.bucket.as_ref()) else { return };
        let replies = thread.borrow_mut().run(env, self.host.number());
        for (caller, reply) in replies {
            self.on_answer(env, caller, reply);
        }
    }

    pub fn beat_answers(&mut self) -> impl Iterator<Item = lane::beat::Cuts> {
        self.threads.iter_mut().flat_map(|thread| thread.server.lane.beat_answers())
    }

    pub fn administer(&mut self, env: &mut Env, request: admin::Request, shards: u32) -> Option<()> {
        self.record.as_ref()?;
        // A lane keeps the outcome of an id with the top bit to itself, as that of a request which it has relayed.
        let id = admin::RequestId(self.dice.any() >> 1);
        env.checker.on_admin_request(id, &request);
        self.ask_lane(env, id, request, shards)
    }

    /// `None` unless the broker runs.
    pub fn ask_lane(
        &mut self,
        env: &mut Env,
        id: admin::RequestId,
        request: admin::Request,
        shards: u32,
    ) -> Option<()> {
        let index = usize::from(
            ShardId::of_topic(&request.topic.to_string(), shards).lane(self.record.as_ref()?.lanes),
        );
        note!(env, "{} is asked {id:?}: {request:?}", self.host);
        self.threads[index].handle(
            env,
            self.clock.read(env.now()),
            Input::Cluster(lane::Input::Admin(id, request)),
        );
        self.flush_soon(env, index);
        Some(())
    }

    /// Mostly at once, but now and then so late that more input comes first. Deliveries may go ahead.
    fn flush_soon(&mut self, env: &mut Env, index: usize) {
        if self.dice.chance(0.7) {
            return self.flush(env, index);
        }
        let (thread, at) = (&mut self.threads[index], env.now() + self.dice.micros(1..=5_000));
        if self.dice.chance(0.5) {
            thread.deliver(env, self.clock.read(env.now()));
        }
        thread.alarm.set(&mut env.agenda, at, Event::Wake(thread.wiring.address));
    }

    pub fn on_wake(&mut self, env: &mut Env, port: u16) {
        if self.threads.get_mut(usize::from(port)).is_some_and(|thread| thread.alarm.rings(env.now())) {
            self.flush(env, port.into());
        }
    }

    fn flush(&mut self, env: &mut Env, index: usize) {
        let (thread, now) = (&mut self.threads[index], self.clock.read(env.now()));
        if let Some(end) = thread.paused_until(now) {
            thread.alarm.set(&mut env.agenda, self.clock.when(end), Event::Wake(thread.wiring.address));
            return;
        }
        let deadline = thread.end_turn(env, now);
        env.checker.on_flushed(thread.wiring.incarnation);
        for shard in thread.server.lane.lost_shards() {
            thread.wiring.process.seats.borrow_mut().forget(shard);
        }
        let passed: Vec<_> =
            thread.server.lane.posts().filter_map(|post| thread.wiring.post(env, post)).collect();
        // Simulated brokers have no admin API on which to call each other.
        let relays: Vec<_> = thread.server.lane.relays().collect();
        let deadline = if relays.is_empty() { deadline } else { now.time };
        for (id, request) in relays {
            // No partition that clients use has been added by a growth, so it has nothing to inherit.
            if request.verb == admin::Verb::Inherit {
                thread.handle(env, now, Input::Cluster(lane::Input::Admin(UNHEEDED, request)));
            }
            thread.handle(env, now, Input::Cluster(lane::Input::Relayed(id, admin::Outcome::Interrupted)));
        }
        for (id, outcome) in thread.server.lane.admin_outcomes() {
            note!(env, "{} answers {id:?}: {outcome:?}", self.host);
            if changes::Step::claims(id) {
                env.agenda
                    .after(Duration::ZERO, Event::Change(Box::new(changes::Step::Outcome(id, outcome))));
            } else if id == UNHEEDED {
                continue;
            } else if crate::kafka::is_inspection(id) {
                env.agenda.after(Duration::ZERO, Event::Inspected(id, Box::new(outcome)));
            } else {
                env.checker.on_admin_outcome(thread.wiring.incarnation, id, &outcome);
            }
        }
        if let Some(fatal) =
            thread.server.lane.fatal().filter(|_| !env.checker.predates_restore(thread.wiring.incarnation))
        {
            violated!(NoCrash, "{} stops: {fatal}", self.host);
        }
        if thread.watch.is_none() && metadata::is_in_touch(env, self.host) {
            let watch = *thread.watch.insert(env.connect(self.host, METADATA));
            env.send(watch, Packet::Watch);
        }
        // A deadline that has already passed would spin a real driver too, but there time goes on.
        let deadline = self.clock.when(deadline).max(env.now() + Duration::from_micros(20));
        thread.alarm.set(&mut env.agenda, deadline, Event::Wake(thread.wiring.address));
        let movers = std::mem::take(&mut thread.wiring.movers);
        let hosts: Vec<_> = movers.iter().map(|&(lane, ..)| usize::from(lane)).collect();
        for (lane, socket, mover) in movers {
            env.network.move_to_port(socket, lane);
            self.threads[usize::from(lane)].take_in(env, now, socket, mover);
        }
        hosts.into_iter().for_each(|lane| self.flush_soon(env, lane));
        for (lane, mail) in passed {
            let (sibling, soon) =
                (&mut self.threads[usize::from(lane)], env.now() + Duration::from_micros(50));
            sibling.handle(env, now, Input::Cluster(lane::Input::Mail(mail)));
            sibling.alarm.set(&mut env.agenda, soon, Event::Wake(sibling.wiring.address));
        }
    }
}
