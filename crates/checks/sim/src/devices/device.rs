//! One device, which keeps to MQTT 5 and loses its connection all the time.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ledger::{Level, Time};
use mqtt_proto::v5::{self, Packet as Mqtt};
use mqtt_proto::{Pid, QoS, QosPid};

use super::audit::Audit;
use super::report::{FIRST_DEVICE, ROUTES, Report};
use crate::check::{ensure, violated};
use crate::dice::Dice;
use crate::env::Env;
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;

const SCANS_MAX: usize = 80;
/// So few that each is soon used again.
const PACKET_IDS: u16 = 3;
const KEEP_ALIVE_SECONDS: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It publishes scans. Those of the first truck on the first route are retained, and all at level 2.
    Truck,
    /// It gets everything.
    Dispatcher,
    /// It shares the first route with others.
    Worker,
    /// It comes under a new name each time, and follows the retained scans for a while.
    Visitor,
}

pub struct Device {
    number: usize,
    role: Role,
    dice: Dice,
    brokers: (usize, u16),
    /// The chance that it drops its connection at a tick.
    fickleness: f64,
    /// Whether it acts as after a rollback, in whose lost history it has released its messages. Level 1 cannot tell that.
    outlives_rollbacks: bool,
    /// Whether no message may come twice on one connection. Level 1 cannot promise that.
    forbids_repeats: bool,
    connection: Option<Connection>,
    connections: usize,
    has_session: bool,
    is_subscribed: bool,
    scans: usize,
    /// What it has published and not finished with, in order.
    unfinished: VecDeque<Sent>,
    /// The IDs under which it has been sent messages at level 2, until they are released.
    received: BTreeSet<Pid>,
    /// What its present connection has acked at level 1. A scan that is stored twice comes under two IDs.
    acked: BTreeSet<(Pid, Report)>,
    /// The scans with which a visitor's next may be numbered.
    expected: (usize, usize),
}

struct Connection {
    socket: Socket,
    is_open: bool,
    /// Whether its will is due at its end, so that no return can cancel it.
    has_prompt_will: bool,
    heard_at: Time,
    pinged_at: Time,
}

struct Sent {
    id: QosPid,
    report: Report,
    is_received: bool,
}

impl Device {
    pub fn new(number: usize, role: Role, scenario: &Scenario, mut dice: Dice) -> Self {
        Self {
            number,
            role,
            fickleness: dice.pick(&[0.002, 0.01, 0.04]),
            outlives_rollbacks: scenario.level >= Level::TWO && number == 1,
            forbids_repeats: scenario.level >= Level::TWO,
            dice,
            brokers: (scenario.brokers, scenario.lanes_max),
            connection: None,
            connections: 0,
            has_session: false,
            is_subscribed: false,
            scans: 0,
            unfinished: VecDeque::new(),
            received: BTreeSet::new(),
            acked: BTreeSet::new(),
            expected: (0, 0),
        }
    }

    pub fn host(&self) -> Host {
        Host::Client(FIRST_DEVICE + self.number)
    }

    pub fn unfinished(&self) -> Option<String> {
        let sent = self.unfinished.front().map(|sent| format!("{:?} is not acknowledged", sent.report));
        sent.or_else(|| {
            Some(format!("{:?} is never released", self.received.first().filter(|_| self.has_session)?))
        })
    }

    pub fn tick(&mut self, env: &mut Env, audit: &mut Audit) {
        let (now, has_begun) = (env.now(), audit.unsubscribed.is_empty());
        let is_done = self.role == Role::Visitor && audit.is_winding_down;
        let Some(connection) = &mut self.connection else {
            if !is_done && (has_begun || matches!(self.role, Role::Dispatcher | Role::Worker)) {
                self.connect(env);
                audit.on_connect(self.number, self.connections, now);
            }
            return;
        };
        let is_fickle = !audit.is_winding_down && has_begun && self.dice.chance(self.fickleness);
        if is_done || is_fickle || now - connection.heard_at > Duration::from_secs(KEEP_ALIVE_SECONDS.into())
        {
            return self.leave(env, audit);
        }
        if !connection.is_open {
            return;
        }
        if now - connection.pinged_at > Duration::from_secs(2) {
            connection.pinged_at = now;
            self.send(env, Mqtt::Pingreq);
        }
        if self.role == Role::Truck
            && !audit.is_winding_down
            && self.scans < SCANS_MAX
            && self.dice.chance(0.3)
        {
            self.publish(env, audit);
        }
    }

    fn send(&self, env: &mut Env, packet: impl Into<Mqtt>) {
        if let Some(Connection { socket, .. }) = self.connection {
            let bytes = packet.into().encode().expect("a device's packets are small");
            env.send(socket, Packet::Mqtt(Bytes::copy_from_slice(bytes.as_ref())));
        }
    }

    fn connect(&mut self, env: &mut Env) {
        let port = self.dice.index(self.brokers.1.into()) as u16;
        let socket =
            env.connect(self.host(), Address { host: Host::Broker(self.dice.index(self.brokers.0)), port });
        self.connection = Some(Connection {
            socket,
            is_open: false,
            has_prompt_will: false,
            heard_at: env.now(),
            pinged_at: env.now(),
        });
        self.connections += 1;
        self.acked.clear();
        let is_visitor = self.role == Role::Visitor;
        if is_visitor {
            self.is_subscribed = false;
            self.received.clear();
        }
        let name = format!("{}-{}", self.number, if is_visitor { self.connections } else { 0 });
        let mut connect = v5::Connect::new(name.into(), KEEP_ALIVE_SECONDS);
        connect.clean_start = is_visitor;
        connect.properties.session_expiry_interval =
            Some(if is_visitor { self.dice.pick(&[0, 2]) } else { u32::MAX });
        connect.properties.receive_max = Some(self.dice.pick(&[1, 3, 100, 100]));
        let report = Report::Will { device: self.number, connection: self.connections };
        let mut will = v5::LastWill::new(QoS::Level2, name_of(report), report.payload());
        will.properties.delay_interval = Some(self.dice.pick(&[0, 0, 1]));
        let has_prompt_will = self.role == Role::Truck && will.properties.delay_interval == Some(0);
        self.connection.as_mut().expect("it has just been opened").has_prompt_will = has_prompt_will;
        connect.last_will = matches!(self.role, Role::Truck | Role::Visitor).then_some(will);
        self.send(env, connect);
    }

    /// Says goodbye, hangs up, or vanishes.
    fn leave(&mut self, env: &mut Env, audit: &mut Audit) {
        let Some(Connection { socket, is_open, .. }) = self.connection else { return };
        if is_open && self.dice.chance(0.3) {
            self.send(env, v5::Disconnect::new_normal());
            self.connection = None;
            return env.close(socket);
        }
        env.abandon([socket], self.dice.chance(0.5));
        self.on_closed(audit);
    }

    fn on_closed(&mut self, audit: &mut Audit) {
        let owes_will = |own: Connection| own.is_open && (own.has_prompt_will || self.role == Role::Visitor);
        if self.connection.take().is_some_and(owes_will) {
            audit.expect_will(self.number, self.connections);
        }
    }

    fn publish(&mut self, env: &mut Env, audit: &mut Audit) {
        let mut ids = (1..=PACKET_IDS).filter_map(|id| Pid::try_from(id).ok());
        let Some(pid) = ids.find(|&pid| self.unfinished.iter().all(|sent| sent.id.pid() != Some(pid))) else {
            return;
        };
        let route = self.dice.index(ROUTES.len());
        let is_once = (self.number, route) == (0, 0) || self.dice.chance(0.6);
        let id = if is_once { QosPid::Level2(pid) } else { QosPid::Level1(pid) };
        let report = audit.next_scan((self.number, self.connections), route, id.qos() as u8);
        let sent = Sent { id, report, is_received: false };
        self.send(env, sent.packet(false));
        self.unfinished.push_back(sent);
        self.scans += 1;
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket, audit: &mut Audit) {
        while let Some(packet) = env.receive(socket) {
            let Some(connection) = self.connection.as_mut().filter(|own| own.socket == socket) else {
                continue;
            };
            connection.heard_at = env.now();
            match packet {
                Packet::Mqtt(bytes) => match Mqtt::decode(&bytes) {
                    Ok(Some(packet)) => self.on_packet(env, packet, audit),
                    other => violated!(RightAnswer, "a device is sent {bytes:?}, which is {other:?}"),
                },
                _ => self.on_closed(audit),
            }
        }
    }

    fn on_packet(&mut self, env: &mut Env, packet: Mqtt, audit: &mut Audit) {
        match packet {
            Mqtt::Connack(connack) if connack.reason_code == v5::ConnectReasonCode::Success => {
                self.on_connack(env, connack.session_present, audit)
            }
            Mqtt::Suback(suback) if suback.topics.iter().all(|&code| code as u8 <= 2) => {
                self.is_subscribed = true;
                self.expected.1 = audit.progress(0, 0).1;
                audit.unsubscribed.remove(&self.number);
            }
            Mqtt::Puback(v5::Puback { pid, reason_code: v5::PubackReasonCode::Success, .. }) => {
                let index = self.acknowledge(QosPid::Level1(pid), audit);
                self.unfinished.remove(index);
            }
            Mqtt::Pubrec(v5::Pubrec { pid, reason_code: v5::PubrecReasonCode::Success, .. }) => {
                let index = self.acknowledge(QosPid::Level2(pid), audit);
                self.send(env, self.unfinished[index].packet(false));
            }
            Mqtt::Pubcomp(pubcomp) => {
                self.unfinished.retain(|sent| !(sent.is_received && sent.id == QosPid::Level2(pubcomp.pid)))
            }
            Mqtt::Publish(publish) => self.on_publish(env, &publish, audit),
            Mqtt::Pubrel(pubrel) => {
                self.received.remove(&pubrel.pid);
                self.send(env, v5::Pubcomp::new_success(pubrel.pid));
            }
            Mqtt::Pingresp => {}
            Mqtt::Connack(_) | Mqtt::Suback(_) => self.leave(env, audit),
            Mqtt::Disconnect(end) if end.reason_code != v5::DisconnectReasonCode::ProtocolError => {
                self.leave(env, audit)
            }
            other => violated!(RightAnswer, "device {} is sent {other:?}", self.number),
        }
    }

    fn on_connack(&mut self, env: &mut Env, is_present: bool, audit: &mut Audit) {
        ensure!(is_present || !self.has_session, NeverLost, "device {} has lost its session", self.number);
        self.has_session = self.role != Role::Visitor;
        self.connection.as_mut().expect("it has just been answered").is_open = true;
        audit.on_connack(self.number, self.connections);
        if self.outlives_rollbacks {
            self.unfinished.retain(|sent| !sent.is_received);
        }
        for sent in &self.unfinished {
            self.send(env, sent.packet(true));
        }
        let filters = match self.role {
            _ if self.is_subscribed => return,
            Role::Truck => return,
            Role::Dispatcher => ROUTES.map(|route| format!("{route}/#")).into(),
            Role::Worker => vec![format!("$share/workers/{}/+", ROUTES[0])],
            Role::Visitor => vec![format!("{}/0", ROUTES[0])],
        };
        self.expected = (audit.progress(0, 0).0.saturating_sub(1), usize::MAX);
        let wish = |filter: &String| {
            (
                filter.as_str().try_into().expect("it is well formed"),
                v5::SubscriptionOptions::new(QoS::Level2),
            )
        };
        self.send(env, v5::Subscribe::new(Pid::default() + PACKET_IDS, filters.iter().map(wish).collect()));
    }

    /// Returns the place of the message that this acknowledges, which must be the oldest that waits for that.
    fn acknowledge(&mut self, id: QosPid, audit: &mut Audit) -> usize {
        let oldest = self.unfinished.iter().position(|sent| !sent.is_received);
        let Some(index) = oldest.filter(|&index| self.unfinished[index].id == id) else {
            violated!(Order, "device {} gets an acknowledgement of {id:?} out of turn", self.number)
        };
        self.unfinished[index].is_received = true;
        audit.on_acknowledged(self.unfinished[index].report);
        index
    }

    fn on_publish(&mut self, env: &mut Env, publish: &v5::Publish, audit: &mut Audit) {
        let report = Report::parse(&publish.payload).filter(|&report| name_of(report) == publish.topic_name);
        let Some(report) = report else { violated!(RightAnswer, "nobody has sent {publish:?}") };
        match publish.qos_pid {
            QosPid::Level0 => violated!(RightAnswer, "{report:?} is delivered at level 0"),
            QosPid::Level1(pid) => {
                let is_new = self.acked.insert((pid, report));
                ensure!(is_new || !self.forbids_repeats, RightAnswer, "{report:?} comes again after its ack");
                self.send(env, v5::Puback::new_success(pid))
            }
            QosPid::Level2(pid) => {
                self.send(env, v5::Pubrec::new_success(pid));
                if !self.received.insert(pid) {
                    return;
                }
            }
        }
        match (self.role, report) {
            (Role::Dispatcher, _) => audit.on_dispatched(report),
            (Role::Worker, _) => audit.on_shared(report),
            (Role::Visitor, Report::Scan { truck: 0, route: 0, number }) => {
                let (least, most) = self.expected;
                ensure!(
                    (least..=most).contains(&number),
                    Order,
                    "a visitor gets {report:?}, and not {least} to {most}"
                );
                self.expected = (number + 1, number + 1);
            }
            _ => violated!(RightAnswer, "device {} has not asked for {report:?}", self.number),
        }
    }
}

impl Sent {
    fn packet(&self, dup: bool) -> Mqtt {
        match self.id {
            QosPid::Level2(pid) if self.is_received => v5::Pubrel::new_success(pid).into(),
            id => {
                let retain = matches!(self.report, Report::Scan { truck: 0, route: 0, .. });
                v5::Publish {
                    dup,
                    retain,
                    ..v5::Publish::new(id, name_of(self.report), self.report.payload())
                }
                .into()
            }
        }
    }
}

fn name_of(report: Report) -> mqtt_proto::TopicName {
    report.name().as_str().try_into().expect("it is well formed")
}
