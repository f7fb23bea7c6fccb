//! The part of a storage process that drives the real [`Reconciler`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::protocol::{Class, Hello, Reply, Request, VERSION};
use ledger::reconcile::News;
use ledger::{ClusterId, Incarnation, Key, NodeName, Seat, Time};
use storage_engine::reconciler::{Input, Output, Progress, Reconciler};
use storage_engine::{MaintenanceId, MaintenanceResult, Node};

use crate::agenda::Alarm;
use crate::clock::Clock;
use crate::env::{Env, Event, Moment};
use crate::host::{Address, Host};
use crate::metadata::{self, Caller, Inquiry, METADATA};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;
use crate::trace::note;

/// The port on which its timer rings. The node's own is zero.
pub const PORT: u16 = 1;
/// A link that has been silent for this long is opened anew.
const LINK_DEAD_AFTER: Duration = Duration::from_secs(4);

pub struct Reconciling {
    reconciler: Reconciler,
    host: Host,
    cluster: ClusterId,
    incarnation: Incarnation,
    pub alarm: Alarm,
    has_input: bool,
    watch: Option<Socket>,
    watched_nodes: BTreeSet<NodeName>,
    watched_generations: BTreeSet<Key>,
    /// Each with when it was last opened or heard.
    links: BTreeMap<NodeName, (Socket, Time)>,
    tasks: BTreeMap<MaintenanceId, Option<Key>>,
    tasks_begun: u64,
}

impl Reconciling {
    pub fn new(host: Host, seat: &Seat, scenario: &Scenario) -> Self {
        Self {
            reconciler: Reconciler::new(seat.clone(), scenario.settings.replication, scenario.reconcile),
            host,
            cluster: scenario.settings.id,
            incarnation: seat.incarnation,
            alarm: Alarm::default(),
            has_input: true,
            watch: None,
            watched_nodes: BTreeSet::new(),
            watched_generations: BTreeSet::new(),
            links: BTreeMap::new(),
            tasks: BTreeMap::new(),
            tasks_begun: 0,
        }
    }

    pub fn progress(&self) -> Progress {
        self.reconciler.progress()
    }

    pub fn sockets(&self) -> impl Iterator<Item = Socket> {
        self.links.values().map(|&(socket, _)| socket).chain(self.watch)
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        self.reconciler.handle(now, input);
        self.has_input = true;
    }

    pub fn wake(&mut self) {
        self.has_input = true;
    }

    pub fn on_task(&mut self, now: Time, id: MaintenanceId, result: MaintenanceResult) {
        let key = self.tasks.remove(&id).expect("each task ends once");
        self.handle(now, Input::Maintenance(key, result));
    }

    pub fn on_packet(&mut self, env: &Env, now: Time, socket: Socket, packet: Packet) {
        let link = self.links.iter_mut().find(|(_, (other, _))| *other == socket);
        match (packet, link) {
            (Packet::News(news), _) => self.on_news(now, news),
            (Packet::Reply(Reply::Read(results)), Some((_, (_, heard_at)))) => {
                *heard_at = env.now();
                self.handle(now, Input::Read(results));
            }
            (Packet::Reply(Reply::Scanned(answer)), Some((_, (_, heard_at)))) => {
                *heard_at = env.now();
                self.handle(now, Input::Scanned(answer));
            }
            (Packet::Closed, Some((node, _))) => {
                let node = node.clone();
                self.links.remove(&node);
                self.handle(now, Input::Unreachable(node));
            }
            (Packet::Closed, None) => self.on_watch_lost(now),
            _ => {}
        }
    }

    fn on_news(&mut self, now: Time, news: Vec<News>) {
        let is_snapshot = news.contains(&News::Following(true));
        let nodes = news.iter().filter_map(|news| match news {
            News::Presence(name, presence) => Some((name.clone(), presence.is_some())),
            _ => None,
        });
        let generations = news.iter().filter_map(|news| match news {
            News::Generation(key, revision) => Some((*key, revision.is_some())),
            _ => None,
        });
        let absent = metadata::follow(&mut self.watched_nodes, nodes, is_snapshot);
        let unnamed = metadata::follow(&mut self.watched_generations, generations, is_snapshot);
        let gone = absent.into_iter().map(|name| News::Presence(name, None));
        for news in gone.chain(unnamed.into_iter().map(|key| News::Generation(key, None))).chain(news) {
            self.handle(now, Input::News(news));
        }
    }

    /// Its watch notices that it has heard nothing for a while, or finds that it can start again.
    pub fn tend_watch(&mut self, env: &mut Env, now: Time, is_in_touch: bool) {
        match self.watch {
            Some(watch) if !is_in_touch => {
                env.close(watch);
                self.on_watch_lost(now);
            }
            None if is_in_touch => {
                let watch = *self.watch.insert(env.connect(self.host, METADATA));
                env.send(watch, Packet::Watch);
            }
            _ => {}
        }
    }

    fn on_watch_lost(&mut self, now: Time) {
        self.watch = None;
        self.handle(now, Input::News(News::Following(false)));
    }

    /// Returns whether there was anything to do.
    pub fn flush(&mut self, env: &mut Env, clock: &Clock, node: &mut Node) -> bool {
        if !std::mem::take(&mut self.has_input) {
            return false;
        }
        for output in self.reconciler.flush(clock.read(env.now()).time) {
            match output {
                Output::Ask(question) => {
                    let caller = Caller {
                        address: Address { host: self.host, port: PORT },
                        incarnation: self.incarnation,
                    };
                    metadata::ask(env, caller, Inquiry::Storage(question));
                }
                Output::Maintenance(task) => {
                    note!(env, "{} begins {:.200}", self.host, format!("{task:?}"));
                    env.checker.on_task(node.seat(), &task);
                    if matches!(
                        task,
                        storage_engine::Maintenance::Adopt(..)
                            | storage_engine::Maintenance::Refill(..)
                            | storage_engine::Maintenance::Drop { .. }
                    ) {
                        env.pass(Moment::Reconciling, self.host);
                    }
                    self.tasks_begun += 1;
                    self.tasks.insert(MaintenanceId(self.tasks_begun), task.key());
                    node.maintain(MaintenanceId(self.tasks_begun), task);
                }
                Output::Read(source, reads) => self.read(env, source, Request::Read(reads)),
                Output::Scan(source, scan) => self.read(env, source, Request::Scan(scan)),
            }
        }
        let deadline = clock.when(self.reconciler.deadline()).max(env.now() + Duration::from_micros(20));
        self.alarm.set(&mut env.agenda, deadline, Event::Wake(Address { host: self.host, port: PORT }));
        true
    }

    fn read(&mut self, env: &mut Env, source: NodeName, request: Request) {
        if let Some(&(socket, _)) =
            self.links.get(&source).filter(|link| env.now() - link.1 > LINK_DEAD_AFTER)
        {
            env.close(socket);
            self.links.remove(&source);
        }
        let (socket, _) = *self.links.entry(source.clone()).or_insert_with(|| {
            let socket = env.connect(self.host, Address { host: Host::named(&source), port: 0 });
            let hello =
                Hello { version: VERSION, cluster: self.cluster, node: source, class: Class::Backlog };
            env.send(socket, Packet::Request(Request::Hello(hello)));
            (socket, env.now())
        });
        env.send(socket, Packet::Request(request));
    }
}
