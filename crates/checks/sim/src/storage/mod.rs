//! A storage process: the real [`Node`] on a faulty disk, with its jobs run in any order, at any pace.

mod inspection;
mod limits_keeper;
mod overlap;
mod reconciling;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::protocol::{Reply, Request};
use ledger::reconcile::Answer;
use ledger::{ClusterId, DiskId, Incarnation, Key, Presence, Ranges, Seat, StorageRecord, StorageState};
use storage_engine::reconciler::{Input, Progress};
use storage_engine::{
    ConnectionId, Done, Job, Maintenance, MaintenanceId, MaintenanceResult, Node, OpenError, Output, Setup,
    catalogue_file,
};

pub use self::inspection::Inspection;
use self::reconciling::Reconciling;
use crate::agenda::Alarm;
use crate::capacity::Pipe;
use crate::check::{Word, violated};
use crate::clock::Clock;
use crate::dice::Dice;
use crate::disk::{Disk, Platter};
use crate::env::{Env, Event, Moment};
use crate::host::{Address, Host};
use crate::layout::rack_name;
use crate::network::{Packet, Socket};
use crate::scenario::{Scenario, draw_store_settings};
use crate::trace::note;

/// The reconciler's tasks have the ids below this.
const OPERATOR_TASKS: u64 = 1 << 32;

/// A job on its way to the disk, or back.
pub struct Work {
    incarnation: Incarnation,
    stage: Stage,
}

enum Stage {
    /// Its number among the process's jobs.
    Queued(u64),
    Finished(Done),
}

/// The disk failed in the middle of an operation, as a fault had arranged, and the process must end.
pub struct DiskFailed;

pub struct Storage {
    pub number: usize,
    pub rack: Option<usize>,
    pub clock: Clock,
    pub disk: Disk,
    /// How fast the disk writes. Each queue of jobs is a flow.
    pub pipe: Pipe,
    /// How many it has read.
    pub pings: usize,
    /// How much longer each job takes that writes anything.
    pub write_time: Duration,
    /// An old copy of the disk, which a careless operator may restore.
    pub backup: Option<Platter>,
    pub job_micros_max: u64,
    dice: Dice,
    process: Option<Process>,
    /// It stands for a file that no fault harms.
    limits_saved: Option<ledger::meta::LimitsVersion>,
}

struct Process {
    node: Node,
    alarm: Alarm,
    /// The jobs that have not run yet, and how many there have been.
    jobs: BTreeMap<u64, Job>,
    job_count: u64,
    sockets: BTreeSet<Socket>,
    /// Sockets whose next frame is an append that the node has no room for.
    throttled: Vec<Socket>,
    word: Word,
    limits: limits_keeper::LimitsKeeper,
    reconciling: Reconciling,
    /// The scrubs that an operator has asked for, with what each has found.
    scrubs: Vec<(Key, Option<Ranges>)>,
}

impl Storage {
    pub fn new(number: usize, mut dice: Dice, scenario: &Scenario) -> Self {
        let (clock, job_micros_max) = (Clock::new(&mut dice, scenario.has_skew), scenario.job_micros_max);
        let rack = scenario.layout.rack_of(number, scenario.all_storage_nodes());
        Self {
            number,
            rack,
            clock,
            disk: Disk::default(),
            pipe: Pipe::default(),
            pings: 0,
            write_time: Duration::ZERO,
            backup: None,
            job_micros_max,
            dice,
            process: None,
            limits_saved: None,
        }
    }

    pub fn host(&self) -> Host {
        Host::Storage(self.number)
    }

    pub fn seat(&self) -> Option<&Seat> {
        Some(self.process.as_ref()?.node.seat())
    }

    pub fn node(&self) -> Option<&Node> {
        Some(&self.process.as_ref()?.node)
    }

    pub fn progress(&self) -> Option<Progress> {
        Some(self.process.as_ref()?.reconciling.progress())
    }

    /// Whether it runs on a disk that cannot answer a roll call.
    pub fn is_empty(&self) -> bool {
        self.progress().is_some_and(|progress| progress.is_empty)
    }

    pub fn presence(&self) -> Option<Presence> {
        Some(self.process.as_ref()?.node.presence())
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn start(&mut self, env: &mut Env, scenario: &Scenario) -> Result<StorageRecord, DiskFailed> {
        let setup = Setup {
            cluster: scenario.settings.id,
            name: self.host().name(),
            incarnation: Incarnation(self.dice.any()),
            fresh_disk: DiskId(self.dice.any()),
            settings: draw_store_settings(&mut self.dice, scenario),
        };
        let opened = Node::open(&self.disk, setup, self.clock.read(env.now()).time);
        if matches!(opened, Err(OpenError::Full)) && self.disk.platter().is_filled() {
            return Err(DiskFailed);
        }
        let node = self.after_disk_work(env, opened)?;
        let seat = node.seat().clone();
        note!(env, "{} starts as {} on disk {}", self.host(), seat.incarnation, seat.disk);
        self.process = Some(Process {
            node,
            alarm: Alarm::default(),
            jobs: BTreeMap::new(),
            job_count: 0,
            sockets: BTreeSet::new(),
            throttled: Vec::new(),
            word: Word::default(),
            limits: Default::default(),
            scrubs: Vec::new(),
            reconciling: Reconciling::new(self.host(), &seat, scenario),
        });
        self.drain(env);
        Ok(StorageRecord {
            address: format!("{}:0", self.host()).into(),
            http_port: 0,
            disk: seat.disk,
            incarnation: seat.incarnation,
            rack: self.rack.map(rack_name),
            state: StorageState::Active,
            pledge: Default::default(),
            standing: Default::default(),
        })
    }

    /// What a killed process wrote stays in the page cache, and still needs a sync.
    pub fn stop(&mut self, env: &mut Env, loses_power: bool) {
        if let Some(Process { sockets, throttled, reconciling, .. }) = self.process.take() {
            env.abandon(sockets.into_iter().chain(reconciling.sockets()), loses_power);
            throttled.into_iter().for_each(|socket| env.agenda.at(env.now(), Event::Arrive(socket)));
        }
        self.disk.platter().set_fuse(None);
        if loses_power {
            self.disk.platter().lose_power(&mut self.dice);
            self.report_synced(env);
        }
    }

    /// Writes a new copy of the catalogue. Returns false if the disk has no room.
    pub fn save_catalogue(
        &mut self,
        env: &mut Env,
        whole: &ledger::catalogue_copy::Addition,
    ) -> Result<bool, DiskFailed> {
        let disk = &self.disk;
        let saved = catalogue_file::Writer::begin(disk)
            .and_then(|mut writer| Ok(writer.add(disk, whole)? && writer.save(disk)?));
        self.after_disk_work(env, saved)
    }

    pub fn back_up(&mut self) {
        self.backup = Some(self.copy_disk());
    }

    pub fn inspect(&mut self, cluster: ClusterId) -> Inspection {
        Inspection::new(cluster, self.host().name(), self.copy_disk())
    }

    /// The disk as a power cut would leave it. What that spares counts as synced if the copy is ever restored.
    fn copy_disk(&mut self) -> Platter {
        let mut copy = self.disk.platter().clone();
        copy.lose_power(&mut self.dice);

        copy.make_room();
        copy.set_fuse(None);
        copy
    }

    fn report_synced(&mut self, env: &mut Env) {
        for bytes in self.disk.platter().take_newly_synced() {
            env.checker.on_synced(self.number, bytes);
        }
    }

    fn after_disk_work<T>(
        &mut self,
        env: &mut Env,
        outcome: Result<T, impl ToString>,
    ) -> Result<T, DiskFailed> {
        self.report_synced(env);
        if self.disk.platter().has_blown() {
            return Err(DiskFailed);
        }
        Ok(outcome.unwrap_or_else(|error| violated!(NoCrash, "{} stops: {}", self.host(), error.to_string())))
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) {
        let Some(process) = &mut self.process else { return env.refuse(socket) };
        let (now, connection) = (self.clock.read(env.now()).time, ConnectionId(socket.0 as u64));
        loop {
            let is_append = matches!(env.network.peek(socket), Some(Packet::Request(Request::Append { .. })));
            if is_append && !process.node.accepts_appends() {
                probe::reached("storage: stops reading appends");
                process.throttled.push(socket);
                break;
            }
            match env.receive(socket) {
                None => break,
                Some(packet) if socket.is_caller() => process.reconciling.on_packet(env, now, socket, packet),
                Some(Packet::Open) => drop(process.sockets.insert(socket)),
                Some(Packet::Request(request)) => {
                    self.pings += usize::from(matches!(request, Request::Ping));
                    process.word.on_request(socket, &request);
                    process.node.handle(now, connection, request);
                }
                Some(Packet::Closed) => {
                    process.sockets.remove(&socket);
                    process.node.disconnected(now, connection);
                }
                Some(packet) => unreachable!("nobody sends a storage node {packet}"),
            }
        }
        self.drain(env);
    }

    pub fn on_wake(&mut self, env: &mut Env, port: u16) {
        let Some(process) = &mut self.process else { return };
        match port {
            reconciling::PORT if process.reconciling.alarm.rings(env.now()) => process.reconciling.wake(),
            0 if process.alarm.rings(env.now()) => {
                let now = self.clock.read(env.now()).time;
                for socket in process.sockets.iter().filter(|&&socket| env.network.is_trickling(socket)) {
                    process.node.progressed(now, ConnectionId(socket.0 as u64));
                }
                process.node.tick(now);
            }
            _ => return,
        }
        self.drain(env);
    }

    pub fn on_answer(&mut self, env: &mut Env, incarnation: Incarnation, answer: Answer) {
        if let Some(process) =
            self.process.as_mut().filter(|process| process.node.seat().incarnation == incarnation)
        {
            process.reconciling.handle(self.clock.read(env.now()).time, Input::Answer(answer));
            self.drain(env);
        }
    }

    pub fn scrub(&mut self, env: &mut Env, key: Key) {
        let process = self.process.as_mut().expect("only a process scrubs");
        process
            .node
            .maintain(MaintenanceId(OPERATOR_TASKS + process.scrubs.len() as u64), Maintenance::Scrub(key));
        process.scrubs.push((key, None));
        self.drain(env);
    }

    /// What the last scrub of this generation found, once it is over.
    pub fn scrubbed(&self, key: Key) -> Option<&Ranges> {
        self.process.as_ref()?.scrubs.iter().rfind(|(asked, _)| *asked == key)?.1.as_ref()
    }

    pub fn tend_watch(&mut self, env: &mut Env, is_in_touch: bool) {
        if let Some(process) = &mut self.process {
            process.reconciling.tend_watch(env, self.clock.read(env.now()).time, is_in_touch);
            self.drain(env);
        }
    }

    pub fn on_work(&mut self, env: &mut Env, Work { incarnation, stage }: Work) -> Result<(), DiskFailed> {
        let Some(process) =
            self.process.as_mut().filter(|process| process.node.seat().incarnation == incarnation)
        else {
            return Ok(());
        };
        match stage {
            Stage::Queued(number) => {
                // It may have run already, in the middle of another.
                let Some(job) = process.jobs.remove(&number) else { return Ok(()) };
                note!(env, "{} runs {:.160}", self.host(), format!("{job:?}"));
                let jobs = &mut self.process.as_mut().expect("found above").jobs;
                let flow = job.queue() as usize;
                let outcomes = overlap::run(job, jobs, &self.disk, &mut self.dice);
                let written = std::mem::take(&mut self.disk.platter().written_bytes);
                let writing =
                    self.pipe.carry(env.now(), flow, written) + self.write_time * u32::from(written > 0);
                for outcome in outcomes {
                    let stage = Stage::Finished(self.after_disk_work(env, outcome)?);
                    let work = Box::new(Work { incarnation, stage });
                    env.agenda.after(writing + self.dice.micros(1..=1_000), Event::Work(self.number, work));
                }
                env.pass(Moment::DiskWritten, self.host());
            }
            Stage::Finished(done) => {
                process.node.complete(self.clock.read(env.now()).time, done);
                self.drain(env);
            }
        }
        Ok(())
    }

    fn drain(&mut self, env: &mut Env) {
        let host = self.host();
        let process = self.process.as_mut().expect("only a process has output");
        let incarnation = process.node.seat().incarnation;
        loop {
            let Some(output) = process.node.poll() else {
                if process.reconciling.flush(env, &self.clock, &mut process.node) { continue } else { break }
            };
            match output {
                Output::Reply(connection, reply) => {
                    if matches!(reply, Reply::FencedPart(_)) {
                        env.pass(Moment::FenceAnswered, host);
                    }
                    let socket = Socket(connection.0 as usize);
                    env.checker.on_storage_reply(&mut process.word, socket, &reply);
                    env.send(socket, Packet::Reply(reply));
                }
                Output::Job(job) => {
                    process.job_count += 1;
                    process.jobs.insert(process.job_count, job);
                    let work = Box::new(Work { incarnation, stage: Stage::Queued(process.job_count) });
                    let delay = self.dice.micros(self.job_micros_max / 20..=self.job_micros_max);
                    env.agenda.after(delay, Event::Work(self.number, work));
                }
                Output::Maintenance(
                    MaintenanceId(id @ OPERATOR_TASKS..),
                    MaintenanceResult::Inventory(held),
                ) => {
                    process.scrubs[(id - OPERATOR_TASKS) as usize].1 = Some(held.ledgers);
                }
                Output::Maintenance(id, result) => {
                    note!(env, "{host} ends a task: {result:?}");
                    process.reconciling.on_task(self.clock.read(env.now()).time, id, result);
                }
            }
        }
        process.node.check_invariants();
        if process.node.accepts_appends() {
            process.throttled.drain(..).for_each(|socket| env.agenda.at(env.now(), Event::Arrive(socket)));
        }
        let deadline = self.clock.when(process.node.deadline()).max(env.now() + Duration::from_micros(20));
        process.alarm.set(&mut env.agenda, deadline, Event::Wake(Address { host, port: 0 }));
    }
}
