//! One lane's event loop. Its turns are those of a real broker: see [`lane::turn`].

use std::collections::BTreeSet;
use std::mem;

use budget::Budget;
use kafka::Kafka;
use lane::traffic::Pause;
use lane::turn::Step;
use lane::{Decoded, Server};
use ledger::{NodeName, Now, Time};
use mqtt::Mqtt;
use pulsar::{Input, Pulsar};
use records::Change;

use super::wiring::{Output, Port, Wiring, client_of};
use crate::agenda::Alarm;
use crate::devices::FIRST_DEVICE;
use crate::env::Env;
use crate::host::Host;
use crate::kafka::FIRST_KAFKA;
use crate::metadata;
use crate::network::{Packet, Socket};

const CONNECTIONS_MAX: usize = 1000;

pub struct Thread {
    pub server: Server<Pulsar, Mqtt, Kafka>,
    pub wiring: Wiring,
    pub alarm: Alarm,
    pub watch: Option<Socket>,
    /// The brokers that the watch has told of.
    watched: BTreeSet<NodeName>,
    /// When the present turn began, once it has.
    turn_began: Option<Time>,
    pause: Pause,
}

impl Thread {
    pub fn new(server: Server<Pulsar, Mqtt, Kafka>, wiring: Wiring) -> Self {
        Self {
            server,
            wiring,
            alarm: Alarm::default(),
            watch: None,
            watched: BTreeSet::new(),
            turn_began: None,
            pause: Pause::None,
        }
    }

    /// The sockets that have been announced, and not read to their end.
    pub fn unread_sockets(&self) -> impl Iterator<Item = Socket> {
        self.wiring.throttled.iter().chain(&self.wiring.readable).copied()
    }

    /// When the next turn may begin, if that is not yet.
    pub fn paused_until(&self, now: Now) -> Option<Time> {
        self.pause.end().filter(|&end| now.time < end)
    }

    pub fn on_arrival(&mut self, env: &mut Env, now: Now, socket: Socket) {
        let awaits_this = matches!(self.pause, Pause::AwaitStorage(_))
            && self.server.lane.awaits_storage()
            && self.wiring.link_of(socket).is_some();
        if self.paused_until(now).is_none() {
            self.begin_turn(env, now);
            self.read(env, now, socket);
        } else if awaits_this {
            self.read(env, now, socket);
            if !self.server.lane.awaits_storage() {
                probe::reached("broker: a long turn delivers what it has stored");
                self.deliver(env, now);
            }
        } else {
            probe::reached("broker: input waits for a paced turn");
            self.wiring.readable.push(socket);
        }
    }

    fn begin_turn(&mut self, env: &mut Env, now: Now) {
        if self.turn_began.is_none() {
            self.turn_began = Some(now.time);
            self.wiring.traffic.begin_turn(now.time);
            for socket in mem::take(&mut self.wiring.readable) {
                self.read(env, now, socket);
            }
        }
    }

    fn read(&mut self, env: &mut Env, now: Now, socket: Socket) {
        if self.wiring.throttled.contains(&socket) {
            return;
        }
        let mut slice = None;
        loop {
            let work = env.network.peek_due(env.now(), socket).and_then(|packet| match packet {
                Packet::Frame(frame) => Some(pulsar::work_of(frame)),
                Packet::Mqtt(bytes) => Some(mqtt::Frame::Whole(bytes.clone()).work()),
                Packet::Kafka(_) => Some(lane::traffic::Work::Other),
                _ => None,
            });
            let Some(work) = work.filter(|_| self.wiring.clients.contains_key(&socket)) else {
                let Some(packet) = env.receive(socket) else { break };
                self.on_packet(env, now, socket, packet);
                continue;
            };
            slice = slice
                .or_else(|| self.wiring.traffic.begin_read(client_of(socket), now.time + self.wiring.worked));
            let Some(slice) = &mut slice else {
                self.wiring.readable.push(socket);
                break;
            };
            let receive = |port: &mut Port| {
                let Some(Packet::Frame(frame)) = port.env.receive(socket) else { unreachable!("it is due") };
                port.env.checker.on_request(socket, &frame);
                port.wiring.worked += port.wiring.request_cost;
                frame
            };
            let port = &mut Port { wiring: &mut self.wiring, env, now: now.time };
            let step = match port.env.network.peek(socket) {
                Some(Packet::Mqtt(bytes) | Packet::Kafka(bytes)) => {
                    match self.server.read(now, slice, &bytes.clone(), port) {
                        Decoded::Frame(Step::Throttled, _) => Step::Throttled,
                        Decoded::Frame(step, _) => {
                            port.env.receive(socket);
                            step
                        }
                        other => unreachable!("a client's packet is {other:?}"),
                    }
                }
                _ => self.server.take(now, slice, work, receive, port),
            };
            self.server.lane.check_invariants();
            match step {
                Step::Next => continue,
                Step::OutOfTime => self.wiring.readable.push(socket),
                Step::Throttled => _ = self.wiring.throttled.insert(socket),
            }
            break;
        }
        if let Some(slice) = slice {
            self.wiring.traffic.end_read(slice, || now.time + self.wiring.worked);
        }
    }

    pub fn deliver(&mut self, env: &mut Env, now: Now) {
        self.server.deliver(&mut Port { wiring: &mut self.wiring, env, now: now.time });
    }

    /// Flushes the lane, and returns when the next turn must begin even without input.
    pub fn end_turn(&mut self, env: &mut Env, now: Now) -> Time {
        self.begin_turn(env, now);
        for socket in self.wiring.take_drained(env) {
            self.handle(env, now, Input::ClientDrained(client_of(socket)));
        }
        self.server.end_turn(now, &mut Port { wiring: &mut self.wiring, env, now: now.time });
        self.server.lane.check_invariants();

        let began = self.turn_began.take().expect("the turn has begun");
        let has_work = !self.wiring.readable.is_empty();
        self.pause = self.wiring.traffic.pace.pause_after(began, has_work);
        self.wiring.traffic.pace.count_turn(mem::take(&mut self.wiring.worked), now.time);
        match self.pause {
            Pause::None if has_work => now.time,
            Pause::None => self.server.lane.deadline().min(self.wiring.gathered_until),
            Pause::AwaitStorage(end) => end,
        }
    }

    pub fn handle(&mut self, env: &mut Env, now: Now, input: Input) {
        // Each simulated lane has a watch of its own, and the first one's serves for the control thread's.
        if let (Input::Cluster(lane::Input::Change(change)), 0) = (&input, self.wiring.address.port) {
            self.wiring.process.observe(change);
        }
        self.server.handle(now, input, &mut Port { wiring: &mut self.wiring, env, now: now.time });
        self.server.lane.check_invariants();
    }

    fn open(&mut self, env: &mut Env, now: Now, socket: Socket) {
        let (client, caller) = (client_of(socket), env.network.address(socket.peer()).host);
        self.wiring.clients.insert(socket, Output::default());
        let account = Budget::<String>::new(CONNECTIONS_MAX).account(caller.name().as_str());
        self.wiring.traffic.open(client, &caller.name(), &account).expect("each has a budget of its own");
        self.handle(env, now, Input::ClientOpened(client));
        if let Host::Client(FIRST_DEVICE..FIRST_KAFKA) = caller {
            self.server.pass_to_second(client, now);
            self.server.second.note_age(client, env.now() - env.network.opened_at(socket), now.time);
        }
    }

    /// Takes a device that another lane has moved here.
    pub fn take_in(&mut self, env: &mut Env, now: Now, socket: Socket, mover: mqtt::Mover) {
        self.open(env, now, socket);
        let port = &mut Port { wiring: &mut self.wiring, env, now: now.time };
        let taken = self.server.second.take_in(client_of(socket), mover, &mut self.server.lane, port);
        taken.expect("no device shows a token");
        self.wiring.readable.push(socket);
    }

    fn on_packet(&mut self, env: &mut Env, now: Now, socket: Socket, packet: Packet) {
        let (client, link) = (client_of(socket), self.wiring.link_of(socket));
        let input = match (packet, link) {
            (Packet::Open, _) => {
                return self.open(env, now, socket);
            }
            (Packet::Frame(frame), _) => {
                env.checker.on_request(socket, &frame);
                Input::Client(client, frame)
            }
            (Packet::Reply(reply), Some(link)) => Input::Cluster(lane::Input::Storage(link, reply)),
            (Packet::Mail(mail), _) => {
                if self.wiring.forget(socket) {
                    self.wiring.neighbours.insert(socket);
                    self.handle(env, now, Input::ClientClosed(client));
                }
                Input::Cluster(lane::Input::Mail(mail))
            }
            (Packet::Changes(mut changes), _) => {
                let brokers = changes.iter().filter_map(|change| match change {
                    Change::Broker(name, record) => Some((name.clone(), record.is_some())),
                    _ => None,
                });
                let gone =
                    metadata::follow(&mut self.watched, brokers, changes.contains(&Change::Following(true)));
                changes.splice(..0, gone.into_iter().map(|name| Change::Broker(name, None)));
                return changes
                    .into_iter()
                    .for_each(|change| self.handle(env, now, Input::Cluster(lane::Input::Change(change))));
            }
            (Packet::Closed, Some(link)) => {
                self.wiring.links.remove(&link);
                Input::Cluster(lane::Input::LinkClosed(link))
            }
            (Packet::Closed, None) if self.watch == Some(socket) => {
                probe::reached("fault: watch broken");
                self.watch = None;
                Input::Cluster(lane::Input::Change(Change::Following(false)))
            }
            (Packet::Closed, None) => {
                self.wiring.forget(socket);
                env.checker.on_closed(socket);
                Input::ClientClosed(client)
            }
            (packet, _) => unreachable!("nobody sends a broker {packet}"),
        };
        self.handle(env, now, input);
    }
}
