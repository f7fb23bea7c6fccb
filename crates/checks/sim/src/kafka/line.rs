//! A client's connection to one leader or coordinator, and the search for that.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{ApiKey, FindCoordinatorRequest, MetadataRequest};
use kafka_protocol::protocol::Request;
use ledger::Time;
use rig::kafka;

use super::TOPIC;
use super::codes::{Reaction, reaction_to};
use crate::check::{ensure, violated};
use crate::dice::Dice;
use crate::env::Env;
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};
use crate::scenario::Scenario;

/// A call to join may rightly wait for a whole rebalance.
const PATIENCE: Duration = Duration::from_secs(5);

/// Whom a client wants to talk to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Goal {
    /// That of the partition with this index.
    Leader(usize),
    Coordinator(String),
}

/// Each open request has a note of the type `N`, which comes back with its answer.
pub struct Line<N> {
    pub dice: Dice,
    host: Host,
    brokers: (usize, u16),
    goal: Goal,
    socket: Option<Socket>,
    /// All that it has ever opened.
    sockets: BTreeSet<Socket>,
    /// The lane that was last found. Going back there unasked meets owners that have been deposed.
    found: Option<Address>,
    /// The correlation ID of each open request, and when it was sent. A search has no note.
    unanswered: VecDeque<(i32, Time, Option<N>)>,
    last_correlation: i32,
}

pub struct Answer {
    pub asked_at: Time,
    correlation: i32,
    frame: Bytes,
}

impl Answer {
    pub fn to<R: Request>(self) -> R::Response {
        kafka::parse::<R>(self.correlation, self.frame)
    }
}

impl<N> Line<N> {
    pub fn new(host: Host, goal: Goal, scenario: &Scenario, dice: Dice) -> Self {
        let (brokers, unanswered) = ((scenario.brokers, scenario.lanes_max), VecDeque::new());
        Self {
            dice,
            host,
            brokers,
            goal,
            socket: None,
            sockets: BTreeSet::new(),
            found: None,
            unanswered,
            last_correlation: 0,
        }
    }

    /// Whether it is connected to the lane that it wants. If not, it is on its way there.
    pub fn reach(&mut self, env: &mut Env) -> bool {
        if self.unanswered.front().is_some_and(|&(_, sent, _)| env.now() - sent > PATIENCE) {
            self.search_again(env);
        }
        if self.socket.is_none() {
            let any = Address {
                host: Host::Broker(self.dice.index(self.brokers.0)),
                port: self.dice.index(self.brokers.1.into()) as u16,
            };
            self.socket = Some(env.connect(self.host, self.found.unwrap_or(any)));
            self.sockets.extend(self.socket);
            match &self.goal {
                _ if self.found.is_some() => {}
                Goal::Leader(_) => self.post(env, &kafka::metadata(TOPIC), None),
                Goal::Coordinator(group) => {
                    self.post(env, &FindCoordinatorRequest::default().with_key(kafka::text(group)), None)
                }
            }
        }
        self.found.is_some()
    }

    /// Whether it is connected, and waits for no answer.
    pub fn is_free(&mut self, env: &mut Env) -> bool {
        self.reach(env) && self.unanswered.is_empty()
    }

    pub fn open_requests(&self) -> impl Iterator<Item = &N> {
        self.unanswered.iter().filter_map(|(.., note)| note.as_ref())
    }

    pub fn send<R: Request>(&mut self, env: &mut Env, request: &R, note: N) {
        self.post(env, request, Some(note));
    }

    fn post<R: Request>(&mut self, env: &mut Env, request: &R, note: Option<N>) {
        self.last_correlation += 1;
        self.unanswered.push_back((self.last_correlation, env.now(), note));
        let frame = kafka::frame(self.last_correlation, request);
        env.send(self.socket.expect("it is connected"), Packet::Kafka(frame.into()));
    }

    /// The next answer that is not about where to go, if this is its socket.
    pub fn receive(&mut self, env: &mut Env, socket: Socket) -> Option<(N, Answer)> {
        while self.sockets.contains(&socket) {
            let packet = env.receive(socket)?;
            if self.socket != Some(socket) {
                continue;
            }
            let Packet::Kafka(frame) = packet else {
                self.search_again(env);
                continue;
            };
            let (correlation, asked_at, note) =
                self.unanswered.pop_front().expect("only requests are answered");
            let answer = Answer { asked_at, correlation, frame };
            if let Some(note) = note {
                return Some((note, answer));
            }
            self.found = self.lane_in(answer);
            self.hang_up(env);
        }
        None
    }

    fn lane_in(&self, answer: Answer) -> Option<Address> {
        let (host, port) = if let Goal::Leader(partition) = self.goal {
            let answer = answer.to::<MetadataRequest>();
            let topic = &answer.topics[0];
            ensure!(
                topic.error_code != Code::UnknownTopicOrPartition.code()
                    && (topic.error_code != 0 || partition < topic.partitions.len()),
                RightAnswer,
                "the partition {partition} of {TOPIC} is called unknown"
            );
            let leader = topic.partitions.get(partition)?.leader_id;
            answer.brokers.into_iter().find(|it| it.node_id == leader).map(|it| (it.host, it.port))?
        } else {
            let answer = answer.to::<FindCoordinatorRequest>();
            (answer.error_code == 0).then_some((answer.host, answer.port))?
        };
        Some(Address::parse(&format!("{host}:{port}")))
    }

    /// Reacts to an answer's code. The error has a code only if the client must decide, which it can for those that it
    /// `knows`. Any other would end it.
    pub fn react(
        &mut self,
        env: &mut Env,
        call: ApiKey,
        code: i16,
        knows: &[Code],
    ) -> Result<(), Option<Code>> {
        let Some(code) = Code::try_from_code(code) else { return Ok(()) };
        match reaction_to(call, code) {
            Reaction::Repeat => probe::reached("kafka: a client asks again on the same connection"),
            Reaction::Search => self.search_again(env),
            Reaction::Decide(code) if knows.contains(&code) => return Err(Some(code)),
            Reaction::Decide(code) => {
                violated!(RightAnswer, "the {call:?} of {} at {:?} fails with {code:?}", self.host, self.goal)
            }
        }
        Err(None)
    }

    pub fn hang_up(&mut self, env: &mut Env) {
        self.socket.take().into_iter().for_each(|socket| env.close(socket));
        self.unanswered.clear();
    }

    fn search_again(&mut self, env: &mut Env) {
        self.found = None;
        self.hang_up(env);
    }
}
