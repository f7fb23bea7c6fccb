//! A screen that watches one bay after another, with more bays than it has places, and is slow to ack.
//!
//! At each visit it subscribes, publishes an order or two there, waits for them, and unsubscribes. So the bays' offsets keep
//! close, and a late ack of one bay's order could be taken for the next one's. A second order then shows that the first is lost.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ledger::Time;
use mqtt_proto::v5::{self, Packet as Mqtt};
use mqtt_proto::{Pid, QoS, QosPid};

use super::report::FIRST_DEVICE;
use crate::check::{ensure, violated};
use crate::dice::Dice;
use crate::env::Env;
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;

const BAYS: usize = 5;
const VISITS_MAX: usize = 30;
const KEEP_ALIVE_SECONDS: u16 = 4;

pub struct Screen {
    number: usize,
    dice: Dice,
    brokers: (usize, u16),
    /// The chances at a tick that it drops its connection, and that it sends its acks.
    fickleness: f64,
    promptness: f64,
    level: QoS,
    connection: Option<Connection>,
    /// The visit's orders are numbered from twice its own number, and this is the present one.
    order: usize,
    step: Step,
    /// The orders that it has had, and the IDs at level 2 that have yet to be released.
    had: BTreeSet<usize>,
    received: BTreeSet<Pid>,
}

/// What a visit waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Beginning,
    Suback,
    Pubrec,
    Pubcomp,
    Order,
    Unsuback,
}

struct Connection {
    socket: Socket,
    is_open: bool,
    heard_at: Time,
    pinged_at: Time,
    /// The orders that this connection has been sent, and the acks that it owes.
    sent: BTreeSet<usize>,
    owed: VecDeque<Mqtt>,
}

impl Screen {
    pub fn new(number: usize, scenario: &Scenario, mut dice: Dice) -> Self {
        Self {
            number,
            brokers: (scenario.brokers, scenario.lanes_max),
            fickleness: dice.pick(&[0.0, 0.002, 0.01]),
            promptness: dice.pick(&[0.02, 0.1, 1.0]),
            level: dice.pick(&[QoS::Level1, QoS::Level1, QoS::Level2]),
            dice,
            connection: None,
            order: 0,
            step: Step::Beginning,
            had: BTreeSet::new(),
            received: BTreeSet::new(),
        }
    }

    pub fn host(&self) -> Host {
        Host::Client(FIRST_DEVICE + self.number)
    }

    pub fn unfinished(&self) -> Option<String> {
        let visit = (self.step != Step::Beginning)
            .then(|| format!("the screen's order {} lacks its {:?}", self.order, self.step));
        visit.or_else(|| Some(format!("the screen's {:?} is never released", self.received.first()?)))
    }

    pub fn tick(&mut self, env: &mut Env, is_winding_down: bool) {
        let now = env.now();
        let Some(connection) = &mut self.connection else { return self.connect(env) };
        let is_fickle = !is_winding_down && self.dice.chance(self.fickleness);
        if is_fickle || now - connection.heard_at > Duration::from_secs(KEEP_ALIVE_SECONDS.into()) {
            return self.leave(env);
        }
        if !connection.is_open {
            return;
        }
        let mut packets = VecDeque::new();
        if is_winding_down || self.dice.chance(self.promptness) {
            packets.append(&mut connection.owed);
        }
        if now - connection.pinged_at > Duration::from_secs(2) {
            connection.pinged_at = now;
            packets.push_back(Mqtt::Pingreq);
        }
        packets.into_iter().for_each(|packet| self.send(env, packet));
        match self.step {
            Step::Beginning if !is_winding_down && self.order < 2 * VISITS_MAX => {
                self.go_to(Step::Suback, env)
            }
            Step::Order if self.had.contains(&self.order) => self.go_to(Step::Unsuback, env),
            _ => {}
        }
    }

    fn go_to(&mut self, step: Step, env: &mut Env) {
        self.step = step;
        self.ask(false, env);
    }

    /// Sends the packet whose answer it waits for.
    fn ask(&self, dup: bool, env: &mut Env) {
        let (pid, name) = (Pid::default(), name_of(self.order));
        let filter = name.as_str().try_into().expect("it is well formed");
        match self.step {
            Step::Beginning | Step::Order => {}
            Step::Suback => self
                .send(env, v5::Subscribe::new(pid, vec![(filter, v5::SubscriptionOptions::new(self.level))])),
            Step::Pubrec => {
                let name = name.as_str().try_into().expect("it is well formed");
                let order = v5::Publish::new(QosPid::Level2(pid), name, self.order.to_string().into());
                self.send(env, v5::Publish { dup, ..order })
            }
            Step::Pubcomp => self.send(env, v5::Pubrel::new_success(pid)),
            Step::Unsuback => self.send(env, v5::Unsubscribe::new(pid, vec![filter])),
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
        let (now, sent, owed) = (env.now(), BTreeSet::new(), VecDeque::new());
        self.connection =
            Some(Connection { socket, is_open: false, heard_at: now, pinged_at: now, sent, owed });
        let mut connect =
            v5::Connect { clean_start: false, ..v5::Connect::new("screen".into(), KEEP_ALIVE_SECONDS) };
        connect.properties.session_expiry_interval = Some(u32::MAX);
        self.send(env, connect);
    }

    fn leave(&mut self, env: &mut Env) {
        if let Some(Connection { socket, .. }) = self.connection.take() {
            env.abandon([socket], self.dice.chance(0.5));
        }
    }

    pub fn on_arrival(&mut self, env: &mut Env, socket: Socket) {
        while let Some(packet) = env.receive(socket) {
            let Some(connection) = self.connection.as_mut().filter(|own| own.socket == socket) else {
                continue;
            };
            connection.heard_at = env.now();
            match packet {
                Packet::Mqtt(bytes) => match Mqtt::decode(&bytes) {
                    Ok(Some(packet)) => self.on_packet(env, packet),
                    other => violated!(RightAnswer, "the screen is sent {bytes:?}, which is {other:?}"),
                },
                _ => self.connection = None,
            }
        }
    }

    fn on_packet(&mut self, env: &mut Env, packet: Mqtt) {
        let connection = self.connection.as_mut().expect("it has just been heard");
        match (packet, self.step) {
            (Mqtt::Connack(connack), _) if connack.reason_code == v5::ConnectReasonCode::Success => {
                connection.is_open = true;
                self.ask(true, env);
            }
            (Mqtt::Suback(suback), Step::Suback) if suback.topics[0] as u8 <= 2 => {
                self.go_to(Step::Pubrec, env)
            }
            // Its acks may have been too late for the places that it needs.
            (Mqtt::Suback(_), Step::Suback) => self.step = Step::Beginning,
            (Mqtt::Pubrec(v5::Pubrec { reason_code: v5::PubrecReasonCode::Success, .. }), Step::Pubrec) => {
                self.go_to(Step::Pubcomp, env)
            }
            (Mqtt::Pubcomp(_), Step::Pubcomp)
                if self.order.is_multiple_of(2) && self.order / 2 % BAYS >= 3 =>
            {
                self.order += 1;
                self.go_to(Step::Pubrec, env)
            }
            (Mqtt::Pubcomp(_), Step::Pubcomp) => self.step = Step::Order,
            (Mqtt::Unsuback(_), Step::Unsuback) => {
                (self.order, self.step) = (self.order / 2 * 2 + 2, Step::Beginning)
            }
            (Mqtt::Publish(publish), _) => self.on_order(&publish),
            (Mqtt::Pubrel(pubrel), _) => {
                self.received.remove(&pubrel.pid);
                self.send(env, v5::Pubcomp::new_success(pubrel.pid));
            }
            (Mqtt::Pingresp, _) => {}
            (Mqtt::Disconnect(v5::Disconnect { properties, .. }), _)
                if properties.reason_string.as_ref().is_some_and(|reason| reason.contains("under way")) =>
            {
                violated!(RightAnswer, "the screen is sent away: {:?}", properties.reason_string)
            }
            (Mqtt::Connack(_), _) => self.leave(env),
            (Mqtt::Disconnect(end), _) if end.reason_code != v5::DisconnectReasonCode::ProtocolError => {
                self.leave(env)
            }
            (other, step) => {
                violated!(RightAnswer, "the screen waits for its {step:?}, and is sent {other:?}")
            }
        }
    }

    fn on_order(&mut self, publish: &v5::Publish) {
        let connection = self.connection.as_mut().expect("it has just been heard");
        let order = str::from_utf8(&publish.payload).ok().and_then(|text| text.parse().ok());
        let Some(order) = order.filter(|&order| order <= self.order && name_of(order) == *publish.topic_name)
        else {
            violated!(RightAnswer, "nobody has sent {publish:?}")
        };
        ensure!(connection.sent.insert(order), RightAnswer, "order {order} comes twice on one connection");
        let is_new = self.had.insert(order);
        ensure!(
            self.had.contains(&(order / 2 * 2)),
            NeverLost,
            "order {order} comes, but not the one before it"
        );
        match publish.qos_pid {
            QosPid::Level0 => violated!(RightAnswer, "order {order} is delivered at level 0"),
            QosPid::Level1(pid) => connection.owed.push_back(v5::Puback::new_success(pid).into()),
            QosPid::Level2(pid) => {
                connection.owed.push_back(v5::Pubrec::new_success(pid).into());
                let is_taken_for_new = self.received.insert(pid);
                ensure!(
                    is_new || !is_taken_for_new,
                    StoredOnce,
                    "order {order} is delivered twice at level 2"
                );
                ensure!(
                    !is_new || is_taken_for_new,
                    NeverLost,
                    "order {order} comes under an ID that is in use"
                );
            }
        }
    }
}

fn name_of(order: usize) -> String {
    format!("bay-{}/orders", order / 2 % BAYS)
}
