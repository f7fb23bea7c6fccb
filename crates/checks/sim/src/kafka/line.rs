//! A client's one connection, which it gives up at any error. It then asks any lane where to go.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{FindCoordinatorRequest, MetadataRequest};
use kafka_protocol::protocol::Request;
use ledger::Time;
use rig::kafka;

use super::TOPIC;
use crate::check::ensure;
use crate::dice::Dice;
use crate::env::Env;
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;

const PATIENCE: Duration = Duration::from_secs(4);

/// Whom a client wants to talk to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Goal {
    Leader,
    Coordinator(String),
}

pub struct Line {
    pub dice: Dice,
    host: Host,
    brokers: (usize, u16),
    /// The connection, what it is for, and whether it is the one that was looked for.
    socket: Option<(Socket, Goal, bool)>,
    /// The correlation ID of each open request, and when it was sent.
    unanswered: VecDeque<(i32, Time)>,
    last_correlation: i32,
    /// The last lane that was found for the other goal. Going back there unasked meets owners that have been deposed.
    known: Vec<(Goal, Address)>,
}

impl Line {
    pub fn new(host: Host, scenario: &Scenario, dice: Dice) -> Self {
        let brokers = (scenario.brokers, scenario.lanes_max);
        Self {
            dice,
            host,
            brokers,
            socket: None,
            unanswered: VecDeque::new(),
            last_correlation: 0,
            known: Vec::new(),
        }
    }

    /// Whether it is connected to the lane that it wants. If not, it is on its way there, and has no request open.
    pub fn reach(&mut self, env: &mut Env, goal: &Goal) -> bool {
        if self.unanswered.front().is_some_and(|&(_, sent)| env.now() - sent > PATIENCE) {
            self.fail(env);
        }
        match &self.socket {
            Some((_, own, is_there)) if own == goal => return *is_there,
            Some(_) => self.hang_up(env),
            None => {}
        }
        if let Some(&(_, address)) = self.known.iter().find(|(known, _)| known == goal) {
            self.socket = Some((env.connect(self.host, address), goal.clone(), true));
            return false;
        }
        let any = Address {
            host: Host::Broker(self.dice.index(self.brokers.0)),
            port: self.dice.index(self.brokers.1.into()) as u16,
        };
        self.socket = Some((env.connect(self.host, any), goal.clone(), false));
        match goal {
            Goal::Leader => self.send(env, &kafka::metadata(TOPIC)),
            Goal::Coordinator(group) => {
                self.send(env, &FindCoordinatorRequest::default().with_key(kafka::text(group)))
            }
        }
        false
    }

    pub fn open_requests(&self) -> usize {
        self.unanswered.len()
    }

    pub fn send<R: Request>(&mut self, env: &mut Env, request: &R) {
        let (socket, ..) = self.socket.as_ref().expect("it is connected");
        self.last_correlation += 1;
        self.unanswered.push_back((self.last_correlation, env.now()));
        env.send(*socket, Packet::Kafka(kafka::frame(self.last_correlation, request).into()));
    }

    /// The next answer on this socket that is not about where to go, with the correlation ID that it must bear.
    pub fn receive(&mut self, env: &mut Env, socket: Socket) -> Option<(i32, Bytes)> {
        while let Some(packet) = env.receive(socket) {
            let Some((_, goal, is_there)) = self.socket.clone().filter(|(own, ..)| *own == socket) else {
                continue;
            };
            let Packet::Kafka(frame) = packet else {
                self.fail(env);
                continue;
            };
            let (correlation, _) = self.unanswered.pop_front().expect("only requests are answered");
            if is_there {
                return Some((correlation, frame));
            }
            let found = match goal {
                Goal::Leader => {
                    let answer = kafka::parse::<MetadataRequest>(correlation, frame);
                    let leader = answer.topics[0].partitions.first().map(|partition| partition.leader_id);
                    let code = answer.topics[0].error_code;
                    ensure!(
                        code != ResponseError::UnknownTopicOrPartition.code(),
                        RightAnswer,
                        "{TOPIC} is called unknown"
                    );
                    answer
                        .brokers
                        .into_iter()
                        .find(|it| Some(it.node_id) == leader)
                        .map(|it| (it.host, it.port))
                }
                Goal::Coordinator(_) => {
                    let answer = kafka::parse::<FindCoordinatorRequest>(correlation, frame);
                    (answer.error_code == 0).then_some((answer.host, answer.port))
                }
            };
            self.known.extend(found.map(|(host, port)| (goal, Address::parse(&format!("{host}:{port}")))));
            self.hang_up(env);
        }
        None
    }

    /// Whether an answer with this code is a success. After any other, which must be one that clients try again at, it hangs up.
    pub fn accepts(&mut self, env: &mut Env, code: i16) -> bool {
        let Some(error) = ResponseError::try_from_code(code) else { return true };
        ensure!(error.is_retriable(), RightAnswer, "{:?} is refused for good, with {error:?}", self.host);
        self.fail(env);
        false
    }

    pub fn hang_up(&mut self, env: &mut Env) {
        self.socket.take().into_iter().for_each(|(socket, ..)| env.close(socket));
        self.unanswered.clear();
    }

    fn fail(&mut self, env: &mut Env) {
        self.known.retain(|(goal, _)| self.socket.as_ref().is_none_or(|(_, own, _)| own != goal));
        self.hang_up(env);
    }
}
